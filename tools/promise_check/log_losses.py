"""The manual's exceptions for a cluster that has accepted its surviving disks.

Such a cluster can drop a write that was never acknowledged, although reads, the feed or a rejection have
shown its effect. So the record is verified without those observations from around the loss. Acknowledged
writes, their lookups and receipts are never excluded, and neither is anything from after the recovery.
"""

from dataclasses import dataclass, replace
from itertools import pairwise

from .record import Exchange, Record, Subscription

# A new log generation skips at least this many revisions.
GENERATION_GAP = 2**32
# How long a write can be visible without being acknowledged, and how long a gateway can lag the recovery.
MARGIN_S = 2.0
LINEARIZABLE_KINDS = ("offers", "snapshot", "member_offers", "member_fills")


@dataclass
class LogLoss:
    """Observations from `started_at` to `ended_at` can show dropped writes, which have `revisions`."""

    started_at: float
    ended_at: float
    revisions: range

    def overlaps(self, start: float, end: float) -> bool:
        return start <= self.ended_at and end >= self.started_at

    def can_affect(self, exchange: Exchange) -> bool:
        """A linearizable read asks the leader, so a gateway that lags the recovery does not affect it."""
        request = exchange.request
        is_linearizable = request.kind in LINEARIZABLE_KINDS and request.arguments.get("revision") is None
        return self.overlaps(exchange.sent_at + MARGIN_S * is_linearizable, exchange.received_at)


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
            started_at = max(pauses)[1] - MARGIN_S
            certain = [revision for revision, time in acknowledged_at.items() if time < started_at]
            revisions = range(max(certain, default=0) + 1, last_revision + GENERATION_GAP)
            losses.append(LogLoss(started_at, resumed_at + MARGIN_S, revisions))
    return losses


def exclude_uncertain_observations(record: Record, losses: list[LogLoss]) -> Record:
    def is_certain(exchange: Exchange) -> bool:
        return (
            exchange.outcome == "COMMITTED"
            or not exchange.is_final
            or exchange.request.kind in ("lookup", "receipts", "fill_stream")
            or not any(loss.can_affect(exchange) for loss in losses)
        )

    def truncate_subscription(subscription: Subscription) -> Subscription:
        events = [
            event
            for event in subscription.events
            if not any(int(event["revision"]) in loss.revisions for loss in losses)
        ]
        return replace(subscription, events=events)

    subscriptions = list(map(truncate_subscription, record.subscriptions))
    exchanges = [
        exchange if is_certain(exchange) else replace(exchange, http_status=0, response={})
        for exchange in record.exchanges
    ]
    return replace(record, exchanges=exchanges, subscriptions=subscriptions)
