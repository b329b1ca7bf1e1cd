"""The asyncio client."""

from collections.abc import AsyncIterator, Iterable, Sequence
from datetime import datetime
from typing import Self, Unpack

from ._awaiting import await_call
from ._book import AsyncBook
from ._calls import CallFactory, ConnectOptions, encode_goods, prepare_connection, wait_for_events
from ._finder import AsyncLoopFinder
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

    async def get_offer_by_key(self, member_id: int, offer_key: str) -> KeyedOffer | None:
        return await self._calls.get_offer_by_key(member_id, offer_key).run_async()

    async def get_snapshot(
        self,
        *,
        revision: int | None = None,
        page_size: int = 1000,
        page_token: str = "",
        goods: Iterable[int] | None = None,
    ) -> OfferPage:
        return await self._calls.get_snapshot(revision, page_size, page_token, goods).run_async()

    async def list_member_offers(
        self,
        member_id: int,
        *,
        status: StatusFilter = "open",
        order: Order = "oldest",
        page_size: int = 1000,
        page_token: str = "",
    ) -> OfferPage:
        return await self._calls.list_member_offers(
            member_id, status, order, page_size, page_token
        ).run_async()

    async def list_member_fills(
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
        call = self._calls.list_member_fills(
            member_id, order, after_revision, start_time, end_time, page_size, page_token
        )
        return await call.run_async()

    async def list_fills(self, *, page_size: int = 1000, page_token: str = "") -> FillPage:
        return await self._calls.list_fills(page_size, page_token).run_async()

    async def get_proposal(self, proposal_id: str) -> WriteResult | None:
        return await self._calls.get_proposal(proposal_id).run_async()

    async def get_fleet_statistics(self) -> list[FleetStatistics]:
        return await self._calls.get_fleet_statistics().run_async()

    async def get_fleet_conduct(self, revision_count: int = 100_000) -> list[FleetConduct]:
        return await self._calls.get_fleet_conduct(revision_count).run_async()

    async def get_trader_statistics(self) -> list[TraderStatistics]:
        return await self._calls.get_trader_statistics().run_async()

    async def get_controls(self) -> Controls:
        return await self._calls.get_controls().run_async()

    async def halt_market(self) -> None:
        await self._calls.change_controls("halt_market").run_async()

    async def resume_market(self) -> None:
        await self._calls.change_controls("resume_market").run_async()

    async def suspend_member(self, member_id: int) -> None:
        await self._calls.change_controls("suspend_member", member_id=member_id).run_async()

    async def resume_member(self, member_id: int) -> None:
        await self._calls.change_controls("resume_member", member_id=member_id).run_async()

    async def set_write_quota(self, subject: str, writes_per_s: int | None) -> None:
        await self._calls.set_quota("writes_per_s", writes_per_s, subject=subject).run_async()

    async def set_open_offer_quota(self, open_offers_per_member: int | None) -> None:
        await self._calls.set_quota("open_offers_per_member", open_offers_per_member).run_async()

    async def follow_receipts(self, after_revision: int = 0) -> AsyncIterator[Receipt]:
        while True:
            page = await self._calls.wait_for_receipts(after_revision).run_async()
            for receipt in page.receipts:
                yield receipt
            after_revision = page.last_revision

    async def follow_fills(self, after_revision: int = 0) -> AsyncIterator[FillStreamPage]:
        while True:
            page = await self._calls.wait_for_fills(after_revision).run_async()
            yield page
            after_revision = page.last_revision

    async def follow_changes(
        self, after_revision: int | None = None, *, goods: Iterable[int] | None = None
    ) -> AsyncIterator[ChangeEvent]:
        feed = self._calls.connection.open_feed(after_revision, encode_goods(goods))
        while True:
            for event in await wait_for_events(feed).run_async():
                yield event

    async def follow_member_events(
        self, member_id: int, after_revision: int | None = None
    ) -> AsyncIterator[ChangeEvent]:
        feed = self._calls.connection.open_member_feed(member_id, after_revision)
        while True:
            for event in await wait_for_events(feed).run_async():
                yield event

    async def open_book(self, *, goods: Iterable[int] | None = None) -> AsyncBook:
        replica = await await_call(self._calls.connection.open_replica(encode_goods(goods)))
        return AsyncBook(replica)

    async def open_loop_finder(self, *, thread_count: int = 1) -> AsyncLoopFinder:
        return AsyncLoopFinder(await await_call(self._calls.connection.open_finder(thread_count)))
