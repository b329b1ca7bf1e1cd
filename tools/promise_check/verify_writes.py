"""Rebuilds the book from the acknowledged writes, and checks each write's outcome against it.

The audit gives every write a final outcome, so the writes determine the book without the feed. Only the
revision of an expiry and the offers that a cancel-all covered are taken from reads.
"""

import json
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from datetime import datetime
from itertools import accumulate

from .keys import Keys, get_key
from .model import Book, Cause, Offer, parse_offer
from .record import WRITE_KINDS, Exchange, Json, Record, Request

MAX_REVISION = 2**64
HTTP_STATUSES = {
    "COMMITTED": (200,),
    "REJECTED": (400, 404, 409),
    "REFUSED": (429, 503),
    "UNKNOWN": (0, 504),
}


@dataclass
class Report:
    check_counts: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=dict)

    def check_rule(self, rule: str, holds: bool, *evidence: object) -> bool:
        self.check_counts[rule] += 1
        if not holds:
            self.violations.setdefault(rule, []).append(" | ".join(map(str, evidence)))
        return holds


@dataclass
class Write:
    """All attempts with one id and one body."""

    request: Request
    scoped_id: tuple[int | None, str]
    attempts: list[Exchange] = field(default_factory=list)

    @property
    def first_sent_at(self) -> float:
        return min(attempt.sent_at for attempt in self.attempts)

    def list_attempts(self, *outcomes: str) -> list[Exchange]:
        return [attempt for attempt in self.attempts if attempt.outcome in outcomes]


def group_writes(exchanges: list[Exchange]) -> list[Write]:
    writes: dict[str, Write] = {}
    for exchange in exchanges:
        request = exchange.request
        if request.kind in WRITE_KINDS and request.body:
            fields = request.arguments | request.body
            scoped_id = (fields.get("member_id"), fields.get("request_id") or fields["proposal_id"])
            key = request.path + json.dumps(request.body, sort_keys=True)
            writes.setdefault(key, Write(request, scoped_id)).attempts.append(exchange)
    return list(writes.values())


def match_fills(actual: list[Json], expected: list[Json]) -> bool:
    return len(actual) == len(expected) and all(
        str(actual_fill.get(name)) == str(value)
        for actual_fill, expected_fill in zip(actual, expected, strict=True)
        for name, value in expected_fill.items()
    )


class WriteVerifier:
    def __init__(self, record: Record, report: Report) -> None:
        self.check_rule = report.check_rule
        self.record = record
        self.book = Book()
        self.keys = Keys(self.book)
        self.exchanges = sorted(record.exchanges, key=lambda exchange: exchange.received_at)
        self.writes = group_writes(self.exchanges)
        self.commits = [
            (write, attempts[0]) for write in self.writes if (attempts := write.list_attempts("COMMITTED"))
        ]
        successes = [exchange for exchange in self.exchanges if exchange.http_status == 200]
        self.observation_times = [exchange.received_at for exchange in successes]
        revisions = (int(exchange.response.get("revision", 0)) for exchange in successes)
        self.observed_revisions = list(accumulate(revisions, max, initial=0))
        # A cancel of a closed offer changes nothing, so it need not have a revision of its own.
        starts = sorted(
            (write.first_sent_at, int(result.response["revision"]))
            for write, result in self.commits
            if write.request.kind != "cancel"
        )
        self.start_times = [sent_at for sent_at, _ in starts]
        later_revisions = (revision - 1 for _, revision in reversed(starts))
        self.upper_bounds = list(accumulate(later_revisions, min, initial=MAX_REVISION))[::-1]

    def get_lower_bound(self, timestamp: float) -> int:
        """Returns the highest revision that some client had received before `timestamp`."""
        return self.observed_revisions[bisect_left(self.observation_times, timestamp)]

    def get_upper_bound(self, timestamp: float) -> int:
        """Returns the highest revision that can have committed at `timestamp`."""
        return self.upper_bounds[bisect_right(self.start_times, timestamp)]

    def verify_writes(self) -> None:
        self.replay_commits()
        writes_by_id = defaultdict(list)
        for write in self.writes:
            writes_by_id[write.scoped_id].append(write)
        for writes in writes_by_id.values():
            committed = [write.request for write in writes if write.list_attempts("COMMITTED")]
            self.check_rule("id_commits_once", len(committed) <= 1, committed)
            for write in writes:
                self.check_attempts(write, is_id_reused=len(writes) > 1)

    def check_attempts(self, write: Write, is_id_reused: bool) -> None:
        commits, rejections = write.list_attempts("COMMITTED"), write.list_attempts("REJECTED")
        self.check_rule("write_is_resolved", bool(commits or rejections), write.attempts[-1])
        for attempt in write.attempts:
            is_listed = attempt.http_status in HTTP_STATUSES.get(attempt.outcome, ())
            self.check_rule("status_matches_outcome", is_listed, attempt)
        for retry in commits[1:]:
            self.check_rule(
                "retry_returns_original", retry.response == commits[0].response, retry, commits[0]
            )
        if commits and write.request.kind != "cancel":
            # A refused attempt has no effect, so it cannot be the one that committed.
            sent_at = min(attempt.sent_at for attempt in write.list_attempts("COMMITTED", "UNKNOWN"))
            is_ordered = int(commits[0].response["revision"]) > self.get_lower_bound(sent_at)
            self.check_rule("write_is_linearizable", is_ordered, write)
        for rejection in rejections:
            self.check_rule("rejection_is_final", not commits, rejection, commits[:1])
            cause = (rejection.response["reason"], rejection.response.get("leg_index"))
            causes = set().union(*self.list_possible_causes(rejection, write.first_sent_at))
            if cause[0] == "OFFER_CLOSED" and self.is_expiry_pending(rejection):
                causes.add(cause)
            if is_id_reused:
                causes.add(("ID_CONFLICT", None))
            self.check_rule("rejection_is_justified", cause in causes, causes, rejection)
            if "current_version" in rejection.response and write.request.kind != "put":
                self.check_rejection_state(rejection, cause)

    def check_rejection_state(self, rejection: Exchange, cause: Cause) -> None:
        """`current_version` and `remaining_quantity` must be a state of the offer that has `cause`."""
        version = int(rejection.response["current_version"])
        offer = self.book.get_offer(rejection.request.list_legs()[cause[1] or 0]["offer_id"], version)
        holds = offer is not None and offer.version == version
        if offer and holds:
            remaining_quantity = (offer.quantity - offer.filled_quantity) * (offer.status == "OPEN")
            holds = int(rejection.response["remaining_quantity"]) == remaining_quantity and (
                cause[0] in self.book.find_state_errors(rejection.request, cause[1] or 0, offer)
                or (cause[0] == "OFFER_CLOSED" and self.is_expiry_pending(rejection))
            )
        self.check_rule("rejection_state_matches_book", holds, offer, rejection)

    def is_expiry_pending(self, rejection: Exchange) -> bool:
        """An offer is closed from `expires_at` until its expiry commits, and must never trade again."""
        leg = rejection.request.list_legs()[rejection.response.get("leg_index", 0)]
        offer = self.book.get_offer(leg["offer_id"], self.get_upper_bound(rejection.received_at))
        if offer is None or offer.expires_at is None:
            return False
        if offer.expires_at > self.record.get_latest_time(rejection.received_at):
            return False
        later_offers = [
            later for later in self.book.histories[offer.offer_id] if later.version > offer.version
        ]
        return all(later.status in ("EXPIRED", "CANCELLED") for later in later_offers)

    def list_possible_causes(self, exchange: Exchange, sent_at: float) -> list[set[Cause]]:
        """Returns the causes of rejection for each state that the request can have been decided on."""
        request = exchange.request
        lower_bound, upper_bound = self.get_lower_bound(sent_at), self.get_upper_bound(exchange.received_at)
        revisions = {lower_bound}
        for leg in request.list_legs():
            revisions.update(self.book.list_versions(leg.get("offer_id", 0), lower_bound, upper_bound))
        if request.kind == "put":
            revisions.update(self.keys.list_revisions(request, lower_bound, upper_bound))
        return [self.find_causes(request, revision) for revision in revisions]

    def find_causes(self, request: Request, revision: int) -> set[Cause]:
        return (self.keys if request.kind == "put" else self.book).find_causes(request, revision)

    def replay_commits(self) -> None:
        closures: dict[int, dict[str, Json]] = defaultdict(dict)
        for exchange in self.exchanges:
            for fields in exchange.response.get("offers", []):
                if fields["status"] in ("CANCELLED", "EXPIRED"):
                    closures[int(fields["version"])][fields["offer_id"]] = fields
        commits = defaultdict(list)
        for write, result in self.commits:
            commits[int(result.response["revision"])].append((write, result))
        latest_expiry = 0.0
        for revision in sorted(commits.keys() | closures.keys()):
            requests = [write.request for write, _ in commits[revision] if write.request.kind != "cancel"]
            self.check_rule("revision_is_unique", len(requests) <= 1, revision, requests)
            for offer in map(parse_offer, closures[revision].values()):
                self.replay_closure(offer, requests)
                if offer.status == "EXPIRED":
                    latest_expiry = max(latest_expiry, offer.expires_at or 0)
            for write, result in sorted(commits[revision], key=lambda pair: pair[0].request.kind == "cancel"):
                self.replay_write(write, result, revision)
                if receipt := result.response.get("receipt"):
                    committed_at = datetime.fromisoformat(receipt["committed_at"]).timestamp()
                    self.check_rule(
                        "expiry_is_not_early", latest_expiry <= committed_at, latest_expiry, result
                    )

    def replay_closure(self, closed: Offer, requests: list[Request]) -> None:
        """Applies an observed closure if an expiry or a cancel-all among `requests` explains it."""
        offer = self.book.get_offer(closed.offer_id, closed.version)
        if offer is None or offer.status != "OPEN":
            return
        if closed.status == "EXPIRED":
            is_explained = offer.expires_at is not None
        else:
            is_explained = any(request.arguments == {"member_id": offer.member_id} for request in requests)
        if is_explained:
            self.book.store_offer(replace(offer, version=closed.version, status=closed.status))

    def replay_write(self, write: Write, result: Exchange, revision: int) -> None:
        request, book = write.request, self.book
        body = request.body or {}
        reasons = {reason for reason, _ in self.find_causes(request, revision)}
        self.check_rule("closed_offer_is_not_consumed", "OFFER_CLOSED" not in reasons, result)
        self.check_rule("version_is_spent_once", "STALE_VERSION" not in reasons, result)
        self.check_rule(
            "commit_is_within_limits", reasons <= {"OFFER_CLOSED", "STALE_VERSION"}, reasons, result
        )
        if "OFFER_NOT_FOUND" in reasons:
            return
        if request.kind == "propose":
            book.apply_loop(body, revision)
            self.check_receipt(result.response["receipt"])
        elif request.kind == "put":
            actual = parse_offer(result.response["offer"])
            put_result = self.keys.apply_put(request, revision, actual.offer_id)
            expected = self.keys.get_offer(get_key(request), revision)
            holds = (result.response["put_result"], actual) == (put_result, expected)
            self.check_rule("put_finds_offer_of_key", holds, put_result, expected, result)
        elif request.kind == "cancel_all":
            lower_bound = self.get_lower_bound(write.first_sent_at)
            open_offers = book.list_open_offers(revision, request.arguments["member_id"])
            missed = [offer for offer in open_offers if book.get_offer(offer.offer_id, lower_bound)]
            self.check_rule("cancel_all_is_complete", not missed, missed, result)
        else:
            actual = parse_offer(result.response["offer"])
            if request.kind == "post":
                self.check_rule("offer_id_is_unique", actual.offer_id not in book.histories, result)
                book.terms_revisions.add(revision)
                book.store_offer(parse_offer(body | {"offer_id": actual.offer_id, "version": revision}))
            else:
                self.keys.record_cancel(request)
                book.apply_offer_write(request, revision)
            expected = book.get_offer(request.arguments.get("offer_id", actual.offer_id), revision)
            self.check_rule("result_matches_book", actual == expected, expected, result)

    def check_receipt(self, receipt: Json) -> None:
        expected = self.book.fills.get(int(receipt["revision"]), [])
        actual = [receipt | fill for fill in receipt["fills"]]
        self.check_rule("receipt_matches_book", match_fills(actual, expected), expected, receipt)
