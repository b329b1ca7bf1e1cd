"""Finds where a cluster has accepted its surviving disks, after which its earlier revisions expire."""

from dataclasses import dataclass
from itertools import pairwise

from .record import Record

# A new log generation skips at least this many revisions.
GENERATION_GAP = 2**32
# How long a gateway can lag the recovery.
MARGIN_S = 2.0


@dataclass
class LogLoss:
    """From `started_at` on, a read at a revision below `next_revision` can find it expired."""

    started_at: float
    next_revision: int


def find_log_losses(record: Record) -> list[LogLoss]:
    acknowledged_at: dict[int, float] = {}
    for exchange in sorted(record.exchanges, key=lambda exchange: exchange.received_at):
        if exchange.outcome == "COMMITTED":
            acknowledged_at.setdefault(int(exchange.response["revision"]), exchange.received_at)
    losses = []
    for last_revision, next_revision in pairwise(sorted(acknowledged_at)):
        if next_revision - last_revision >= GENERATION_GAP:
            resumed_at = min(time for revision, time in acknowledged_at.items() if revision > last_revision)
            # The outage is the longest pause in acknowledgements shortly before or at the recovery.
            times = sorted(time for time in acknowledged_at.values() if time <= resumed_at)
            pauses = [(end - start, start) for start, end in pairwise(times) if end > resumed_at - MARGIN_S]
            losses.append(LogLoss(max(pauses)[1] - MARGIN_S, last_revision + GENERATION_GAP))
    return losses
