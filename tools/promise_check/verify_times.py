"""Checks expiries and commit times against the clients' clock.

A request is decided between its first transmission and its response. Each rule widens that interval by the
record's `max_clock_offset_s`, so it reports only what no such offset between the clocks explains.
"""

from datetime import datetime

from .model import parse_offer
from .record import Exchange, Json, Record
from .verify_writes import Write, WriteVerifier


def list_returned_offers(exchange: Exchange) -> list[Json]:
    response = exchange.response
    return [response["offer"]] if response.get("offer") else list(response.get("offers", []))


def verify_times(record: Record, writes: WriteVerifier) -> None:
    for exchange in record.exchanges:
        for fields in list_returned_offers(exchange):
            if fields["status"] == "EXPIRED":
                expires_at = parse_offer(fields).expires_at
                is_due = expires_at is not None and expires_at <= record.get_latest_time(exchange.received_at)
                writes.check_rule("expiry_is_not_early", is_due, fields, exchange.received_at)
    previous_time = 0.0
    for write, result in sorted(writes.commits, key=lambda commit: int(commit[1].response["revision"])):
        earliest_time = record.get_earliest_time(write.first_sent_at)
        if receipt := result.response.get("receipt"):
            committed_at = datetime.fromisoformat(receipt["committed_at"]).timestamp()
            is_ordered = previous_time <= committed_at <= record.get_latest_time(result.received_at)
            writes.check_rule("commit_time_is_ordered", is_ordered, previous_time, result)
            previous_time, earliest_time = committed_at, max(earliest_time, committed_at)
        if write.request.kind in ("edit", "fill", "propose"):
            check_unexpired_offers(writes, write, int(result.response["revision"]), earliest_time)


def check_unexpired_offers(writes: WriteVerifier, write: Write, revision: int, earliest_time: float) -> None:
    for leg in write.request.list_legs():
        offer = writes.book.get_offer(leg["offer_id"], revision - 1)
        if offer and offer.expires_at is not None:
            evidence = (f"{earliest_time - offer.expires_at:.3f} s after expires_at", offer, write)
            writes.check_rule("expired_offer_is_not_changed", earliest_time < offer.expires_at, *evidence)


def measure_expiry_delays(record: Record) -> list[float]:
    """Returns, for each offer that a read showed `OPEN` after `expires_at`, the longest such delay.

    A retry can commit after its own `expires_at`, so a delay starts no earlier than its version was returned.
    """
    delays: dict[int, float] = {}
    returned_at: dict[int, float] = {}
    for exchange in record.exchanges:
        for fields in list_returned_offers(exchange):
            returned_at.setdefault(int(fields["version"]), exchange.received_at)
        if exchange.request.kind == "offers" and exchange.request.arguments["revision"] is None:
            for offer in map(parse_offer, list_returned_offers(exchange)):
                if offer.status == "OPEN" and offer.expires_at is not None:
                    delay_s = record.get_earliest_time(exchange.sent_at) - offer.expires_at
                    delay_s = min(delay_s, exchange.sent_at - returned_at[offer.version])
                    delays[offer.offer_id] = max(delay_s, delays.get(offer.offer_id, 0))
    return sorted(delay_s for delay_s in delays.values() if delay_s > 0)
