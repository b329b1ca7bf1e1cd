"""The verifier accepts a real record, and reports each kind of violation that is seeded into it."""

import copy
import time
from collections.abc import Callable
from typing import Any

from ..faults import FaultInjector
from ..log_losses import find_log_losses
from ..record import Exchange, Json, Record
from ..verify import verify_record
from ..workload import Workload
from .cluster_case import ClusterCase


def list_successes(record: Record, kind: str) -> list[Exchange]:
    return [
        exchange
        for exchange in record.exchanges
        if exchange.request.kind == kind and exchange.http_status == 200
    ]


def find_loop_attempts(record: Record) -> list[Exchange]:
    request = list_successes(record, "propose")[0].request
    return [attempt for attempt in list_successes(record, "propose") if attempt.request == request]


def append_loop(record: Record, first_leg: Json, **fields: Any) -> None:
    """Acknowledges a changed copy of a cleared loop after everything else."""
    attempt = copy.deepcopy(find_loop_attempts(record)[0])
    attempt.request.body = (attempt.request.body or {}) | fields
    attempt.request.body["legs"][0] |= first_leg
    attempt.response["revision"] = attempt.response["receipt"]["revision"] = str(10**9)
    record.exchanges.append(attempt)


def lose_acknowledged_fill(record: Record) -> None:
    listings = reversed(list_successes(record, "member_fills"))
    next(page for listing in listings for page in listing.response["pages"] if page["fills"])["fills"].pop()


def lose_one_leg(record: Record) -> None:
    reads = reversed(list_successes(record, "offers"))
    offers = (offer for read in reads for offer in read.response["offers"])
    next(offer for offer in offers if offer["filled_quantity"] != "0")["filled_quantity"] = "0"


def exceed_limits(record: Record) -> None:
    for attempt in find_loop_attempts(record):
        (attempt.request.body or {})["legs"][0]["quantity"] = 10**6


def spend_version_twice(record: Record) -> None:
    append_loop(record, {}, proposal_id="second", version_check="EXACT")


def consume_cancelled_offer(record: Record) -> None:
    offer = list_successes(record, "cancel")[0].response["offer"]
    append_loop(record, {name: int(offer[name]) for name in ("offer_id", "version")}, proposal_id="late")


def commit_id_with_two_bodies(record: Record) -> None:
    append_loop(record, {"quantity": 999})


def commit_retry_again(record: Record) -> None:
    append_loop(record, {})


def reject_committed_loop(record: Record) -> None:
    append_loop(record, {})
    record.exchanges[-1].response = {"outcome": "REJECTED", "reason": "STALE_VERSION", "leg_index": 0}


def reject_without_cause(record: Record) -> None:
    rejection = next(
        exchange
        for exchange in record.exchanges
        if exchange.outcome == "REJECTED" and exchange.request.kind == "propose"
    )
    rejection.response["reason"] = "OFFER_NOT_FOUND"


def report_named_version_as_current(record: Record) -> None:
    for exchange in record.exchanges:
        if exchange.request.kind == "propose" and "current_version" in exchange.response:
            leg = exchange.request.list_legs()[exchange.response["leg_index"]]
            exchange.response["current_version"] = str(leg["version"])


def omit_offer_from_snapshot(record: Record) -> None:
    next(page for page in list_successes(record, "snapshot")[-1].response["pages"] if page["offers"])[
        "offers"
    ].pop()


def serve_stale_read(record: Record) -> None:
    read = list_successes(record, "offers")[0]
    read.sent_at = read.received_at = time.monotonic()


def forget_proposal(record: Record) -> None:
    lookup = list_successes(record, "lookup")[0]
    lookup.sent_at = lookup.received_at = time.monotonic()
    lookup.http_status, lookup.response = 404, {"reason": "NOT_FOUND"}


def find_loop_event(record: Record) -> tuple[list[Json], Json]:
    revisions = {attempt.response["revision"] for attempt in list_successes(record, "propose")}
    return next(
        (subscription.events, event)
        for subscription in record.subscriptions
        if not subscription.member_id
        for event in subscription.events[:-1]
        if event["revision"] in revisions and event["offers"]
    )


def skip_feed_event(record: Record) -> None:
    events, event = find_loop_event(record)
    events.remove(event)


def split_loop_in_feed(record: Record) -> None:
    find_loop_event(record)[1]["offers"].pop()


def skip_receipt(record: Record) -> None:
    list_successes(record, "receipts")[-1].response["receipts"].pop()


def leave_offers_open(record: Record) -> None:
    for exchange in record.exchanges:
        for offer in exchange.response.get("offers", []):
            offer["status"] = "OPEN"


def omit_fill_from_full_listing(record: Record) -> None:
    next(page for page in list_successes(record, "fills")[0].response["pages"] if page["fills"])[
        "fills"
    ].pop()


def skip_streamed_fill(record: Record) -> None:
    list_successes(record, "fill_stream")[-1].response["fills"].pop()


def accept_revoked_token(record: Record) -> None:
    record.revocations[0]["http_statuses"][0] = 200


def commit_revoked_write(record: Record) -> None:
    offer = list_successes(record, "revoked_offers")[0].response["pages"][0]["offers"][0]
    offer["client_reference"] = record.revocations[0]["client_reference"]


def create_second_offer_for_key(record: Record) -> None:
    result = next(put for put in list_successes(record, "put") if put.response["put_result"] != "CREATED")
    for put in list_successes(record, "put"):
        if put.request == result.request:
            put.response["put_result"] = "CREATED"
            put.response["offer"]["offer_id"] = "1"


def forget_key(record: Record) -> None:
    lookup = list_successes(record, "offer_by_key")[0]
    lookup.sent_at = lookup.received_at = time.monotonic()
    lookup.http_status, lookup.response = 404, {"reason": "NOT_FOUND"}


def extend_halt(record: Record) -> None:
    next(period for period in record.controls if period["name"] == "halt")["revision"] = 0


def fill_other_offer_during_halt(record: Record) -> None:
    period = next(period for period in record.controls if period["name"] == "halt")
    period["changes"].append({"offer_id": "1", "filled_quantity": "1", "status": "OPEN"})


def cancel_offers_after_resume(record: Record) -> None:
    record.controls[0]["resumed_offer_count"] = 0


def lose_report_of_load(record: Record) -> None:
    record.load = {"error": "the final book could not be read"}


def exceed_open_offer_limits(record: Record) -> None:
    for period in record.controls:
        period["open_offer_count"] = period.get("limit", 0) + 1


def skip_member_events(record: Record) -> None:
    for subscription in record.subscriptions:
        if subscription.member_id:
            subscription.events[:] = [event | {"offers": []} for event in subscription.events]


def lose_log_without_operator(record: Record) -> None:
    record.max_log_loss_count = 0


def lose_last_acknowledged_post_with_log(record: Record) -> None:
    next_revision = find_log_losses(record)[0].next_revision
    posts = [
        post for post in list_successes(record, "post") if int(post.response["revision"]) < next_revision
    ]
    offer_id = max(int(post.response["offer"]["offer_id"]) for post in posts)
    for read in list_successes(record, "offers"):
        if int(read.response["revision"]) >= next_revision:
            read.response["offers"] = [
                offer for offer in read.response["offers"] if int(offer["offer_id"]) != offer_id
            ]


SEEDED_VIOLATIONS: dict[str, Callable[[Record], None]] = {
    "halt_allows_only_cancels": extend_halt,
    "halted_feed_has_only_cancels": fill_other_offer_during_halt,
    "resume_keeps_new_offers": cancel_offers_after_resume,
    "load_has_no_violation": lose_report_of_load,
    "suspension_limits_open_offers": exceed_open_offer_limits,
    "quota_limits_open_offers": exceed_open_offer_limits,
    "member_events_are_gapless": skip_member_events,
    "fill_stream_is_gapless": skip_streamed_fill,
    "put_finds_offer_of_key": create_second_offer_for_key,
    "key_lookup_matches_book": forget_key,
    "revoked_token_fails": accept_revoked_token,
    "revoked_write_has_no_effect": commit_revoked_write,
    "fills_match_book": lose_acknowledged_fill,
    "all_fills_match_book": omit_fill_from_full_listing,
    "read_matches_book": lose_one_leg,
    "commit_is_within_limits": exceed_limits,
    "version_is_spent_once": spend_version_twice,
    "closed_offer_is_not_consumed": consume_cancelled_offer,
    "id_commits_once": commit_id_with_two_bodies,
    "retry_returns_original": commit_retry_again,
    "rejection_is_final": reject_committed_loop,
    "rejection_is_justified": reject_without_cause,
    "rejection_state_matches_book": report_named_version_as_current,
    "snapshot_matches_book": omit_offer_from_snapshot,
    "read_is_linearizable": serve_stale_read,
    "lookup_matches_result": forget_proposal,
    "feed_is_gapless": skip_feed_event,
    "feed_matches_book": split_loop_in_feed,
    "receipts_are_gapless": skip_receipt,
    "cancel_all_is_complete": leave_offers_open,
}


class VerifierTest(ClusterCase):
    def test_real_record_passes_and_seeded_violations_are_reported(self) -> None:
        # The cluster's time lags by the delay of a message between sequencers, which a loaded host prolongs.
        record = Record(list(range(1, 25)), max_clock_offset_s=1)

        def inject_faults() -> None:
            injector = FaultInjector(self.cluster, record, seed=1)
            for _ in range(20):
                injector.inject_faults(["kill_leader"], duration_s=0.1)
                kinds = ("propose", "cancel", "lookup", "put", "offer_by_key")
                counts = [len(list_successes(record, kind)) for kind in kinds]
                if min(counts) >= 10 and record.revocations and len(record.controls) >= 3:
                    return

        Workload(self.target, record, seed=1, interval_s=0.03, reads_whole_book=True).run_with_faults(
            inject_faults
        )
        self.assertEqual(verify_record(record).violations, {})
        for rule, seed_violation in SEEDED_VIOLATIONS.items():
            with self.subTest(seed_violation.__name__):
                changed_record = copy.deepcopy(record)
                seed_violation(changed_record)
                self.assertIn(rule, list(verify_record(changed_record).violations))


class LostLogTest(ClusterCase):
    def test_exceptions_for_a_lost_log_do_not_cover_an_acknowledged_write(self) -> None:
        record = Record(list(range(1, 25)), max_clock_offset_s=1)

        def inject_faults() -> None:
            injector = FaultInjector(self.cluster, record, seed=1)
            for _ in range(20):
                injector.inject_faults(["kill_all_proxies"], duration_s=0.1)
                if len(list_successes(record, "propose")) >= 10:
                    break
            injector.inject_faults(["lose_sequencer_logs"], duration_s=0.1)

        Workload(self.target, record, seed=1, interval_s=0.03, reads_whole_book=True).run_with_faults(
            inject_faults
        )
        self.assertEqual(verify_record(record).violations, {})
        lose_last_acknowledged_post_with_log(record)
        lose_log_without_operator(record)
        self.assertGreaterEqual(
            set(verify_record(record).violations), {"read_matches_book", "log_generation_needs_operator"}
        )
