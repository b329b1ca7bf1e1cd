"""Checks a record: first the writes, then every read and feed event against the rebuilt book."""

from bisect import bisect_right
from collections import Counter, defaultdict

from .controls import verify_controls
from .keys import get_key
from .log_losses import LogLoss, find_log_losses
from .model import parse_offer, parse_offer_fields
from .record import Exchange, Json, Record, Subscription
from .revocation import verify_revocations
from .verify_times import verify_times
from .verify_writes import Report, WriteVerifier, match_fills


def verify_record(record: Record) -> Report:
    report = Report()
    report.check_rule("cluster_recovers", not record.liveness_failures, *record.liveness_failures[:3])
    log_losses = find_log_losses(record)
    report.check_rule(
        "log_generation_needs_operator", len(log_losses) <= record.max_log_loss_count, log_losses
    )
    if record.load:
        check = record.load.get("check", {})
        report.check_rule("load_has_no_violation", check.get("violation_count") == 0, check or record.load)
    verify_revocations(record, report)
    writes = WriteVerifier(record, report)
    writes.verify_writes()
    verify_times(record, writes)
    verify_controls(record, writes)
    reads = ReadVerifier(record, writes, log_losses)
    report.check_rule("loops_were_cleared", bool(reads.loops), "no proposal committed")
    for exchange in writes.exchanges:
        reads.check_exchange(exchange)
    for subscription in record.subscriptions:
        (reads.check_member_events if subscription.member_id else reads.check_subscription)(subscription)
    return report


class ReadVerifier:
    def __init__(self, record: Record, writes: WriteVerifier, log_losses: list[LogLoss]) -> None:
        self.log_losses = log_losses
        self.writes = writes
        self.book = writes.book
        self.check_rule = writes.check_rule
        self.member_ids = set(record.member_ids)
        self.feed_events: dict[int, Json] = {}
        self.loops = {
            write.scoped_id[1]: result for write, result in writes.commits if write.request.kind == "propose"
        }
        self.loop_revisions = sorted(int(result.response["revision"]) for result in self.loops.values())
        self.fill_revisions = sorted(self.book.fills)
        self.member_fills: dict[int, list[Json]] = defaultdict(list)
        for fills in self.book.fills.values():
            for fill in fills:
                self.member_fills[fill["member_id"]].append(fill)

    def check_exchange(self, exchange: Exchange) -> None:
        kind = exchange.request.kind
        if not exchange.is_final:
            return
        if kind == "lookup":
            self.check_lookup(exchange)
        elif kind == "offer_by_key":
            self.check_key_lookup(exchange)
        elif kind == "dry_run":
            possible_causes = self.writes.list_possible_causes(exchange, exchange.sent_at)
            outcomes = {"REJECTED" if causes else "VALID" for causes in possible_causes}
            if exchange.response["reason"] == "OFFER_CLOSED" and self.writes.is_expiry_pending(exchange):
                outcomes.add("REJECTED")
            self.check_rule("dry_run_matches_book", exchange.outcome in outcomes, possible_causes, exchange)
        elif exchange.request.body is not None:
            return
        elif exchange.http_status != 200:
            revision = exchange.request.arguments.get("revision")
            may_expire = revision is not None and self.may_expire(revision, exchange.received_at)
            self.check_rule("valid_read_is_served", exchange.http_status == 410 and may_expire, exchange)
        elif kind == "offers":
            self.check_offer_read(exchange)
        elif kind in ("snapshot", "member_offers"):
            self.check_offer_listing(exchange)
        elif kind == "member_fills":
            self.check_member_fills(exchange)
        elif kind == "fills":
            self.check_all_fills(exchange)
        elif kind == "receipts":
            self.check_receipt_page(exchange)
        elif kind == "fill_stream":
            self.check_fill_stream_page(exchange)

    def may_expire(self, revision: int, timestamp: float) -> bool:
        """True if a later revision can be older than `retention_s`, or if the log of `revision` was lost."""
        return revision < self.writes.get_upper_bound(timestamp - self.writes.record.retention_s) or any(
            revision < loss.next_revision and timestamp > loss.started_at for loss in self.log_losses
        )

    def check_read_revision(self, exchange: Exchange, revision: int) -> None:
        bounds = (
            self.writes.get_lower_bound(exchange.sent_at),
            self.writes.get_upper_bound(exchange.received_at),
        )
        self.check_rule("read_is_linearizable", bounds[0] <= revision <= bounds[1], bounds, exchange)

    def check_offer_read(self, exchange: Exchange) -> None:
        arguments, revision = exchange.request.arguments, int(exchange.response["revision"])
        if arguments["revision"] is None:
            self.check_read_revision(exchange, revision)
        else:
            self.check_rule("read_has_requested_revision", revision == arguments["revision"], exchange)
        offers = (self.book.get_offer(offer_id, revision) for offer_id in arguments["offer_ids"])
        expected = Counter(offer for offer in offers if offer)
        actual = Counter(map(parse_offer, exchange.response["offers"]))
        self.check_rule(
            "read_matches_book", actual == expected, revision, expected - actual, actual - expected
        )

    def check_key_lookup(self, exchange: Exchange) -> None:
        actual, revision = None, self.writes.get_lower_bound(exchange.sent_at)
        if exchange.http_status == 200:
            actual, revision = parse_offer(exchange.response["offer"]), int(exchange.response["revision"])
            self.check_read_revision(exchange, revision)
        expected = self.writes.keys.get_offer(get_key(exchange.request), revision)
        holds = actual == expected and exchange.http_status in (200, 404)
        self.check_rule("key_lookup_matches_book", holds, expected, exchange)

    def check_offer_listing(self, exchange: Exchange) -> None:
        pages = exchange.response["pages"]
        revisions = [int(page["revision"]) for page in pages]
        self.check_rule("pages_share_revision", len(set(revisions)) == 1, revisions, exchange.request)
        self.check_read_revision(exchange, revisions[0])
        offers = (parse_offer(fields) for page in pages for fields in page["offers"])
        actual = Counter(offer for offer in offers if offer.member_id in self.member_ids)
        expected = Counter(
            self.book.list_open_offers(revisions[0], exchange.request.arguments.get("member_id"))
        )
        evidence = (exchange.request, revisions[0], expected - actual, actual - expected)
        self.check_rule(f"{exchange.request.kind}_matches_book", actual == expected, *evidence)

    def check_member_fills(self, exchange: Exchange) -> None:
        actual = [fill for page in exchange.response["pages"] for fill in page["fills"]]
        expected = self.member_fills[exchange.request.arguments["member_id"]]
        lower_bound = self.writes.get_lower_bound(exchange.sent_at)
        required_count = sum(fill["revision"] <= lower_bound for fill in expected)
        expected = expected[: max(required_count, len(actual))]
        difference = {int(fill["revision"]) for fill in actual} ^ {fill["revision"] for fill in expected}
        evidence = (exchange.request, exchange.sent_at, lower_bound, sorted(difference))
        self.check_rule("fills_match_book", match_fills(actual, expected), *evidence)

    def check_all_fills(self, exchange: Exchange) -> None:
        """The audit lists all fills after the last write, so the listing must be complete."""
        actual: dict[int, list[Json]] = defaultdict(list)
        for page in exchange.response["pages"]:
            for fill in page["fills"]:
                actual[int(fill["member_id"])].append(fill)
        for member_id in self.member_ids:
            holds = match_fills(actual[member_id], self.member_fills[member_id])
            self.check_rule("all_fills_match_book", holds, member_id, actual[member_id])

    def check_receipt_page(self, exchange: Exchange) -> None:
        after_revision = exchange.request.arguments["after_revision"]
        last_revision = int(exchange.response["last_revision"])
        expected = [
            revision for revision in self.loop_revisions if after_revision < revision <= last_revision
        ]
        actual = []
        for receipt in exchange.response["receipts"]:
            if any(int(fill["member_id"]) in self.member_ids for fill in receipt["fills"]):
                self.writes.check_receipt(receipt)
                actual.append(int(receipt["revision"]))
        self.check_rule("receipts_are_gapless", actual == expected, expected, actual, exchange)

    def check_fill_stream_page(self, exchange: Exchange) -> None:
        start = bisect_right(self.fill_revisions, exchange.request.arguments["after_revision"])
        end = bisect_right(self.fill_revisions, int(exchange.response["last_revision"]))
        expected = [fill for revision in self.fill_revisions[start:end] for fill in self.book.fills[revision]]
        actual = [fill for fill in exchange.response["fills"] if int(fill["member_id"]) in self.member_ids]
        self.check_rule("fill_stream_is_gapless", match_fills(actual, expected), expected, exchange)

    def check_lookup(self, exchange: Exchange) -> None:
        result = self.loops.get(exchange.request.arguments["proposal_id"])
        if exchange.outcome == "COMMITTED":
            holds = result is not None and result.response == exchange.response
        else:
            lower_bound = self.writes.get_lower_bound(exchange.sent_at)
            holds = result is None or int(result.response["revision"]) > lower_bound
        self.check_rule("lookup_matches_result", holds, exchange, result)

    def check_subscription(self, subscription: Subscription) -> None:
        position = subscription.after_revision
        for event in subscription.events:
            revision = int(event["revision"])
            if revision == position and not event["offers"]:
                continue
            self.check_rule("feed_is_gapless", revision == position + 1, position, event)
            position = revision
            first_event = self.feed_events.setdefault(revision, event)
            self.check_rule("subscribers_agree", event == first_event, event, first_event)
            self.check_feed_event(event, revision)

    def check_member_events(self, subscription: Subscription) -> None:
        member_id, events = subscription.member_id, subscription.events
        positions = [subscription.after_revision, *(int(event["revision"]) for event in events)]
        expected = sorted(
            revision
            for revision, offers in self.book.changes.items()
            if positions[0] < revision <= positions[-1]
            and any(offer.member_id == member_id for offer in offers)
        )
        changes = [event for event in events if event["offers"]]
        actual = [int(event["revision"]) for event in changes]
        holds = actual == expected and positions == sorted(positions)
        self.check_rule("member_events_are_gapless", holds, member_id, expected, actual, positions)
        for event, revision in zip(changes, actual, strict=True):
            self.check_feed_event(event, revision, member_id)

    def check_feed_event(self, event: Json, revision: int, member_id: int | None = None) -> None:
        offers = self.book.changes.get(revision, [])
        expected = {offer.offer_id: vars(offer) for offer in offers if member_id in (None, offer.member_id)}
        changes = [
            change
            for change in map(parse_offer_fields, event["offers"])
            if change["offer_id"] in self.book.histories or change.get("member_id") in self.member_ids
        ]
        holds = sorted(change["offer_id"] for change in changes) == sorted(expected) and all(
            {"expires_at": None} | change == expected[change["offer_id"]]
            if revision in self.book.terms_revisions
            else change.items() - {("offer_key", "")} <= expected[change["offer_id"]].items()
            for change in changes
        )
        self.check_rule("feed_matches_book", holds, expected, event)
