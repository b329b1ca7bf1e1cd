"""The synchronous client."""

from collections.abc import Iterable, Iterator, Sequence
from datetime import datetime
from typing import Self, Unpack

from ._book import Book
from ._calls import CallFactory, ConnectOptions, encode_goods, prepare_connection, wait_for_events
from ._finder import LoopFinder
from ._models import (
    ChangeEvent,
    Controls,
    FillPage,
    FillStreamPage,
    FleetConduct,
    FleetStatistics,
    KeyedOffer,
    OfferPage,
    Order,
    Receipt,
    StatusFilter,
    TraderStatistics,
    WriteResult,
)
from ._operations import Operation


class Client:
    """A thread-safe connection to a cluster. It closes when the last reference to it is dropped."""

    def __init__(self, calls: CallFactory) -> None:
        self._calls = calls

    @classmethod
    def connect(cls, endpoints: str | Sequence[str] | None = None, **options: Unpack[ConnectOptions]) -> Self:
        """Connect. The defaults are FOLKRING_ENDPOINT, FOLKRING_TOKEN_FILE and FOLKRING_CA_FILE."""
        connection = prepare_connection(endpoints, options).run_blocking()
        return cls(CallFactory(connection))

    def write(self, operation: Operation) -> WriteResult:
        """Send a write, and retry it under its id until it has a verdict or the request timeout passes."""
        [result] = self._calls.write_batch([operation]).run_blocking()
        return result

    def write_batch(self, operations: Iterable[Operation]) -> list[WriteResult]:
        """Send independent writes, which commit in any order. Results are in the order of `operations`."""
        return self._calls.write_batch(operations).run_blocking()

    def get_offers(self, offer_ids: Iterable[int], *, revision: int | None = None) -> OfferPage:
        """Read up to 10,000 offers at one revision, closed ones included. Unknown ids are omitted."""
        return self._calls.get_offers(offer_ids, revision).run_blocking()

    def get_offer_by_key(self, member_id: int, offer_key: str) -> KeyedOffer | None:
        """Read the latest offer of a key, open or closed. None means that no put has created the key."""
        return self._calls.get_offer_by_key(member_id, offer_key).run_blocking()

    def get_snapshot(
        self,
        *,
        revision: int | None = None,
        page_size: int = 1000,
        page_token: str = "",
        goods: Iterable[int] | None = None,
    ) -> OfferPage:
        """Read one page of the open offers. All pages have the first page's revision."""
        return self._calls.get_snapshot(revision, page_size, page_token, goods).run_blocking()

    def list_member_offers(
        self,
        member_id: int,
        *,
        status: StatusFilter = "open",
        order: Order = "oldest",
        page_size: int = 1000,
        page_token: str = "",
    ) -> OfferPage:
        """Read one page of a member's offers, ordered by the time of their posts."""
        return self._calls.list_member_offers(member_id, status, order, page_size, page_token).run_blocking()

    def list_member_fills(
        self,
        member_id: int,
        *,
        order: Order = "oldest",
        after_revision: int = 0,
        start_time: datetime | None = None,
        end_time: datetime | None = None,
        page_size: int = 1000,
        page_token: str = "",
    ) -> FillPage:
        """Read one page of a member's fills with `start_time <= committed_at < end_time`."""
        call = self._calls.list_member_fills(
            member_id, order, after_revision, start_time, end_time, page_size, page_token
        )
        return call.run_blocking()

    def list_fills(self, *, page_size: int = 1000, page_token: str = "") -> FillPage:
        """Read one page of all fills, grouped by member. All pages have the first page's revision."""
        return self._calls.list_fills(page_size, page_token).run_blocking()

    def get_proposal(self, proposal_id: str) -> WriteResult | None:
        """Look up one of the caller's proposals. None means that nothing has committed so far."""
        return self._calls.get_proposal(proposal_id).run_blocking()

    def get_fleet_statistics(self) -> list[FleetStatistics]:
        """Return the caller's win rate, rejection reasons and feed lag; an admin gets every fleet's."""
        return self._calls.get_fleet_statistics().run_blocking()

    def get_fleet_conduct(self, revision_count: int = 100_000) -> list[FleetConduct]:
        """Describe how each fleet's loops in the last `revision_count` revisions treated the members."""
        return self._calls.get_fleet_conduct(revision_count).run_blocking()

    def get_trader_statistics(self) -> list[TraderStatistics]:
        """Return the caller's write counts; an admin gets every trader's."""
        return self._calls.get_trader_statistics().run_blocking()

    def get_controls(self) -> Controls:
        """Return the halt, the suspended members and the quotas, to an admin or a monitor."""
        return self._calls.get_controls().run_blocking()

    def halt_market(self) -> None:
        """Once this returns, only cancels and expiries commit. Like the next five, it needs an admin."""
        self._calls.change_controls("halt_market").run_blocking()

    def resume_market(self) -> None:
        """End a halt."""
        self._calls.change_controls("resume_market").run_blocking()

    def suspend_member(self, member_id: int) -> None:
        """Once this returns, the member has no open offer, and can only cancel."""
        self._calls.change_controls("suspend_member", member_id=member_id).run_blocking()

    def resume_member(self, member_id: int) -> None:
        """End a suspension."""
        self._calls.change_controls("resume_member", member_id=member_id).run_blocking()

    def set_write_quota(self, subject: str, writes_per_s: int | None) -> None:
        """Limit a subject's writes, except cancels. 0 pauses the subject, and None removes the limit."""
        self._calls.set_quota("writes_per_s", writes_per_s, subject=subject).run_blocking()

    def set_open_offer_quota(self, open_offers_per_member: int | None) -> None:
        """Limit the open offers of every member. None removes the limit."""
        self._calls.set_quota("open_offers_per_member", open_offers_per_member).run_blocking()

    def follow_receipts(self, after_revision: int = 0) -> Iterator[Receipt]:
        """Yield each receipt after `after_revision` once, in revision order, waiting for new ones."""
        while True:
            page = self._calls.wait_for_receipts(after_revision).run_blocking()
            yield from page.receipts
            after_revision = page.last_revision

    def follow_fills(self, after_revision: int = 0) -> Iterator[FillStreamPage]:
        """Yield each fill after `after_revision` once, owners' fills included, waiting for new ones."""
        while True:
            page = self._calls.wait_for_fills(after_revision).run_blocking()
            yield page
            after_revision = page.last_revision

    def follow_changes(
        self, after_revision: int | None = None, *, goods: Iterable[int] | None = None
    ) -> Iterator[ChangeEvent]:
        """Yield each change after `after_revision` once. The default is the revision at the first `next`.

        With `goods`, the posts and edits of offers that give other goods are omitted.
        """
        feed = self._calls.connection.open_feed(after_revision, encode_goods(goods))
        while True:
            yield from wait_for_events(feed).run_blocking()

    def follow_member_events(
        self, member_id: int, after_revision: int | None = None
    ) -> Iterator[ChangeEvent]:
        """Like `follow_changes`, for one member's offers. The member's own token may read them."""
        feed = self._calls.connection.open_member_feed(member_id, after_revision)
        while True:
            yield from wait_for_events(feed).run_blocking()

    def open_book(self, *, goods: Iterable[int] | None = None) -> Book:
        """Download the open offers and keep them current for as long as the result is referenced.

        With `goods`, the book has only the offers that give one of them.
        """
        replica = self._calls.connection.open_replica(encode_goods(goods)).run_blocking()
        return Book(replica)

    def open_loop_finder(self, *, thread_count: int = 1) -> LoopFinder:
        """Start a loop search over a replica of its own, which searches on `thread_count` threads."""
        return LoopFinder(self._calls.connection.open_finder(thread_count).run_blocking())
