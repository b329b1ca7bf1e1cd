"""Builds the native calls that the synchronous and the asyncio client share."""

import os
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any, Generic, TypedDict, TypeVar

import msgspec

from ._awaiting import await_call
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
    ReceiptPage,
    StatusFilter,
    TraderStatistics,
    WriteResult,
)
from ._native import Call, ChangeFeed, Connection, MemberFeed
from ._operations import Operation

T = TypeVar("T")


class ConnectOptions(TypedDict, total=False):
    token: str
    token_file: str | Path
    ca_file: str | Path
    request_timeout_s: float


def prepare_connection(endpoints: str | Sequence[str] | None, options: ConnectOptions) -> Call[Connection]:
    if unknown_names := options.keys() - ConnectOptions.__optional_keys__:
        raise TypeError(f"unknown options: {sorted(unknown_names)}")
    endpoints = endpoints or os.environ.get("FOLKRING_ENDPOINT")
    if not endpoints:
        raise ValueError("pass endpoints or set FOLKRING_ENDPOINT; `folkring cluster status` lists them")
    token: str | Path | None = options.get("token")
    if token is None:
        token_file = options.get("token_file") or os.environ.get("FOLKRING_TOKEN_FILE")
        if not token_file:
            raise ValueError("pass token or token_file, or set FOLKRING_TOKEN_FILE")
        token = Path(token_file)
    ca_file = options.get("ca_file") or os.environ.get("FOLKRING_CA_FILE")
    for path in (token, Path(ca_file) if ca_file else None):
        if isinstance(path, Path):
            path.stat()  # Raises FileNotFoundError, which the native client would report as a FolkringError.
    return Connection.connect(
        endpoints.split(",") if isinstance(endpoints, str) else list(endpoints),
        token,
        Path(ca_file) if ca_file else None,
        options.get("request_timeout_s", 30.0),
    )


class _ReadRequest(TypedDict, total=False):
    """The fields of all reads and commands."""

    offer_ids: list[int]
    goods: list[int]
    member_id: int
    offer_key: str
    revision: int | None
    after_revision: int
    start_time: datetime | None
    end_time: datetime | None
    page_size: int
    page_token: str
    status: str
    order: str
    subject: str
    writes_per_s: int
    open_offers_per_member: int


def _check_types(path: str, value: object, expected_type: Any) -> None:
    """JSON turns NaN into null and bytes into base64, and the native client reads null as the default."""
    try:
        fields = msgspec.to_builtins(value, builtin_types=(bytes, bytearray, memoryview))
        msgspec.convert(fields, expected_type, strict=False)
    except (TypeError, msgspec.ValidationError) as error:
        raise ValueError(f"{path} has a value of the wrong type: {error}") from None


@dataclass
class JsonCall(Generic[T]):
    call: Call[bytes]
    response_type: Any

    def _decode_response(self, response: bytes) -> T:
        # strict=False accepts the JSON mapping's 64-bit integers, which are strings.
        value: T = msgspec.json.decode(response, type=self.response_type, strict=False)
        return value

    def run_blocking(self) -> T:
        return self._decode_response(self.call.run_blocking())

    async def run_async(self) -> T:
        return self._decode_response(await await_call(self.call))


@dataclass
class CallFactory:
    connection: Connection

    def _prepare_read(self, name: str, request: object, response_type: Any) -> JsonCall[Any]:
        if isinstance(request, dict):
            _check_types(name, request, _ReadRequest)
        return JsonCall(self.connection.call_method(name, msgspec.json.encode(request)), response_type)

    def write_batch(self, operations: Iterable[Operation]) -> JsonCall[list[WriteResult]]:
        writes = []
        for index, operation in enumerate(operations):
            _check_types(f"writes[{index}].{operation.operation_name}", operation, type(operation))
            writes.append({operation.operation_name: operation})
        return JsonCall(
            self.connection.write_batch(msgspec.json.encode({"writes": writes})), list[WriteResult]
        )

    def get_offers(self, offer_ids: Iterable[int], revision: int | None) -> JsonCall[OfferPage]:
        return self._prepare_read(
            "get_offers", {"offer_ids": list(offer_ids), "revision": revision}, OfferPage
        )

    def get_offer_by_key(self, member_id: int, offer_key: str) -> JsonCall[KeyedOffer | None]:
        request = {"member_id": member_id, "offer_key": offer_key}
        return self._prepare_read("get_offer_by_key", request, KeyedOffer | None)

    def get_snapshot(
        self, revision: int | None, page_size: int, page_token: str, goods: Iterable[int] | None
    ) -> JsonCall[OfferPage]:
        request = {"revision": revision, "page_size": page_size, "page_token": page_token}
        return self._prepare_read("get_snapshot", request | {"goods": encode_goods(goods)}, OfferPage)

    def list_member_offers(
        self, member_id: int, status: StatusFilter, order: Order, page_size: int, page_token: str
    ) -> JsonCall[OfferPage]:
        request = {"member_id": member_id, "page_size": page_size, "page_token": page_token}
        return self._prepare_read(
            "list_member_offers", request | {"status": status, "order": order}, OfferPage
        )

    def list_member_fills(
        self,
        member_id: int,
        order: Order,
        after_revision: int,
        start_time: datetime | None,
        end_time: datetime | None,
        page_size: int,
        page_token: str,
    ) -> JsonCall[FillPage]:
        request = {"member_id": member_id, "order": order, "page_size": page_size, "page_token": page_token}
        bounds = {"after_revision": after_revision, "start_time": start_time, "end_time": end_time}
        return self._prepare_read("list_member_fills", request | bounds, FillPage)

    def list_fills(self, page_size: int, page_token: str) -> JsonCall[FillPage]:
        return self._prepare_read("list_fills", {"page_size": page_size, "page_token": page_token}, FillPage)

    def get_proposal(self, proposal_id: str) -> JsonCall[WriteResult | None]:
        return self._prepare_read("get_proposal", proposal_id, WriteResult | None)

    def get_fleet_statistics(self) -> JsonCall[list[FleetStatistics]]:
        return self._prepare_read("get_fleet_statistics", None, list[FleetStatistics])

    def get_fleet_conduct(self, revision_count: int) -> JsonCall[list[FleetConduct]]:
        return self._prepare_read("get_fleet_conduct", revision_count, list[FleetConduct])

    def get_trader_statistics(self) -> JsonCall[list[TraderStatistics]]:
        return self._prepare_read("get_trader_statistics", None, list[TraderStatistics])

    def get_controls(self) -> JsonCall[Controls]:
        return self._prepare_read("get_controls", {}, Controls)

    def change_controls(self, name: str, **fields: object) -> JsonCall[object]:
        return self._prepare_read(name, fields, object)

    def set_quota(self, name: str, limit: int | None, **fields: object) -> JsonCall[object]:
        quota = {f"clear_{name}": True} if limit is None else {name: limit}
        return self.change_controls("set_quota", **quota, **fields)

    def wait_for_receipts(self, after_revision: int) -> JsonCall[ReceiptPage]:
        return self._prepare_read("wait_for_receipts", after_revision, ReceiptPage)

    def wait_for_fills(self, after_revision: int) -> JsonCall[FillStreamPage]:
        return self._prepare_read("wait_for_fills", after_revision, FillStreamPage)


def encode_goods(goods: Iterable[int] | None) -> list[int]:
    """The API reads an empty list as no filter, which a caller with an empty selection does not expect."""
    if goods is None:
        return []
    if not (encoded := list(goods)):
        raise ValueError("goods is empty; pass None to select every offer")
    return encoded


def wait_for_events(feed: ChangeFeed | MemberFeed) -> JsonCall[list[ChangeEvent]]:
    return JsonCall(feed.wait_for_events(), list[ChangeEvent])
