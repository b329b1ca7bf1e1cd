"""The asyncio client."""

from collections.abc import AsyncIterator, Iterable, Sequence
from typing import Self, Unpack

from ._awaiting import await_call
from ._book import AsyncBook
from ._calls import CallFactory, ConnectOptions, prepare_connection
from ._models import FillPage, FleetStatistics, OfferPage, Receipt, WriteResult
from ._operations import Operation


class AsyncClient:
    """The methods of `Client` as coroutines. Cancelling a write leaves its outcome unknown."""

    def __init__(self, calls: CallFactory) -> None:
        self._calls = calls

    @classmethod
    async def connect(
        cls, endpoints: str | Sequence[str] | None = None, **options: Unpack[ConnectOptions]
    ) -> Self:
        connection = await await_call(prepare_connection(endpoints, options))
        return cls(CallFactory(connection))

    async def write(self, operation: Operation) -> WriteResult:
        [result] = await self._calls.write_batch([operation]).run_async()
        return result

    async def write_batch(self, operations: Iterable[Operation]) -> list[WriteResult]:
        return await self._calls.write_batch(operations).run_async()

    async def get_offers(self, offer_ids: Iterable[int], *, revision: int | None = None) -> OfferPage:
        return await self._calls.get_offers(offer_ids, revision).run_async()

    async def get_snapshot(
        self, *, revision: int | None = None, page_size: int = 1000, page_token: str = ""
    ) -> OfferPage:
        return await self._calls.get_snapshot(revision, page_size, page_token).run_async()

    async def list_member_offers(
        self, member_id: int, *, page_size: int = 1000, page_token: str = ""
    ) -> OfferPage:
        return await self._calls.list_member_offers(member_id, page_size, page_token).run_async()

    async def list_member_fills(
        self, member_id: int, *, page_size: int = 1000, page_token: str = ""
    ) -> FillPage:
        return await self._calls.list_member_fills(member_id, page_size, page_token).run_async()

    async def get_proposal(self, proposal_id: str) -> WriteResult | None:
        return await self._calls.get_proposal(proposal_id).run_async()

    async def get_fleet_statistics(self) -> list[FleetStatistics]:
        return await self._calls.get_fleet_statistics().run_async()

    async def follow_receipts(self, after_revision: int = 0) -> AsyncIterator[Receipt]:
        while True:
            page = await self._calls.wait_for_receipts(after_revision).run_async()
            for receipt in page.receipts:
                yield receipt
            after_revision = page.last_revision

    async def open_book(self) -> AsyncBook:
        replica = await await_call(self._calls.connection.open_replica())
        return AsyncBook(replica)
