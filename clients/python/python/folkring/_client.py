"""The synchronous client."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Self, Unpack

from ._book import Book
from ._calls import CallFactory, ConnectOptions, prepare_connection
from ._models import FillPage, FleetStatistics, OfferPage, Receipt, WriteResult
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

    def get_snapshot(
        self, *, revision: int | None = None, page_size: int = 1000, page_token: str = ""
    ) -> OfferPage:
        """Read one page of the open offers. All pages have the first page's revision."""
        return self._calls.get_snapshot(revision, page_size, page_token).run_blocking()

    def list_member_offers(self, member_id: int, *, page_size: int = 1000, page_token: str = "") -> OfferPage:
        return self._calls.list_member_offers(member_id, page_size, page_token).run_blocking()

    def list_member_fills(self, member_id: int, *, page_size: int = 1000, page_token: str = "") -> FillPage:
        return self._calls.list_member_fills(member_id, page_size, page_token).run_blocking()

    def get_proposal(self, proposal_id: str) -> WriteResult | None:
        """Look up one of the caller's proposals. None means that nothing has committed so far."""
        return self._calls.get_proposal(proposal_id).run_blocking()

    def get_fleet_statistics(self) -> list[FleetStatistics]:
        """Return the caller's win rate, rejection reasons and feed lag; an admin gets every fleet's."""
        return self._calls.get_fleet_statistics().run_blocking()

    def follow_receipts(self, after_revision: int = 0) -> Iterator[Receipt]:
        """Yield each receipt after `after_revision` once, in revision order, waiting for new ones."""
        while True:
            page = self._calls.wait_for_receipts(after_revision).run_blocking()
            yield from page.receipts
            after_revision = page.last_revision

    def open_book(self) -> Book:
        """Download the open offers and keep them current for as long as the result is referenced."""
        replica = self._calls.connection.open_replica().run_blocking()
        return Book(replica)
