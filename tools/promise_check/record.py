"""The record of a run: everything that clients sent and received, timed by one monotonic clock."""

import gzip
import json
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]
DEFAULT_RETENTION_S = 60
# After a forward step the cluster's time runs this much too fast, and after a backward step it stands still.
MAX_CLOCK_SLEW = 0.1
# The time until the leader has learned that the other sequencers' clocks were corrected.
CLOCK_CORRECTION_DELAY_S = 1
WRITE_KINDS = ("post", "put", "edit", "fill", "cancel", "cancel_all", "propose")


@dataclass
class Request:
    """`arguments` holds the path and query parameters."""

    kind: str
    path: str
    arguments: Json = field(default_factory=dict)
    body: Json | None = None

    @property
    def method(self) -> str:
        return "GET" if self.body is None else "PUT" if self.kind == "put" else "POST"

    def list_legs(self) -> list[Json]:
        """Returns the legs of a proposal. The `arguments` of any other request count as its only leg."""
        return list((self.body or {}).get("legs", [self.arguments]))


@dataclass
class Exchange:
    """One attempt. `http_status` is 0 if no response arrived."""

    request: Request
    endpoint: str
    sent_at: float
    received_at: float
    http_status: int
    response: Json

    @property
    def outcome(self) -> str:
        return str(self.response.get("outcome", "UNKNOWN"))

    @property
    def is_final(self) -> bool:
        return self.http_status not in (0, 429, 503, 504)


@dataclass
class Subscription:
    """One connection to the feed, or to the events of `member_id`."""

    after_revision: int
    events: list[Json] = field(default_factory=list)
    member_id: int | None = None


@dataclass
class Record:
    """`max_clock_offset_s` bounds the difference between the clients' clock and the cluster's.
    `retention_s` is the time for which old revisions and feed positions must last.
    `clock_steps` has the start, the end and the offset of each step of most servers' clocks.
    `max_log_loss_count` is the number of times that an operator accepted the surviving disks.
    `load` has parts of the report of a `folkring bench` that ran meanwhile."""

    member_ids: list[int]
    retention_s: float = DEFAULT_RETENTION_S
    max_clock_offset_s: float = 0.01
    monotonic_epoch_unix_s: float = field(default_factory=lambda: time.time() - time.monotonic())
    exchanges: list[Exchange] = field(default_factory=list)
    subscriptions: list[Subscription] = field(default_factory=list)
    faults: list[Json] = field(default_factory=list)
    liveness_failures: list[str] = field(default_factory=list)
    statuses: list[Exchange] = field(default_factory=list)
    revocations: list[Json] = field(default_factory=list)
    clock_steps: list[tuple[float, float, float]] = field(default_factory=list)
    max_log_loss_count: int = 0
    controls: list[Json] = field(default_factory=list)
    load: Json = field(default_factory=dict)

    def get_earliest_time(self, timestamp: float) -> float:
        """Returns the lowest Unix time that the cluster's clock can show at the monotonic `timestamp`."""
        for start, end, offset_s in self.clock_steps:
            if offset_s < 0 and start < timestamp < end + CLOCK_CORRECTION_DELAY_S:
                timestamp = start
        return self.monotonic_epoch_unix_s + timestamp - self.max_clock_offset_s

    def get_latest_time(self, timestamp: float) -> float:
        latest = timestamp
        for start, end, offset_s in self.clock_steps:
            if offset_s > 0 and start < timestamp:
                duration_s = min(timestamp, end + CLOCK_CORRECTION_DELAY_S) - start
                latest = max(latest, start + duration_s * (1 + MAX_CLOCK_SLEW))
        return self.monotonic_epoch_unix_s + latest + self.max_clock_offset_s


def save_record(record: Record, path: Path) -> None:
    path.write_bytes(gzip.compress(json.dumps(record, default=vars).encode(), compresslevel=1))


def load_record(path: Path) -> Record:
    fields = json.loads(gzip.decompress(path.read_bytes()))
    for name in ("exchanges", "statuses"):
        fields[name] = [
            Exchange(**(entry | {"request": Request(**entry["request"])})) for entry in fields[name]
        ]
    fields["subscriptions"] = [Subscription(**entry) for entry in fields["subscriptions"]]
    return Record(**fields)
