"""Puts and lookups by key against a real cluster."""

import asyncio
from typing import Any

from folkring import AsyncClient, Cancel, Client, Outcome, OwnerFill, Put, PutResult, Want


def build_put(offer_key: str, quantity: int = 10, **options: Any) -> Put:
    wants = [Want(2, 1, 1)]
    return Put(member_id=70, offer_key=offer_key, give_good=1, quantity=quantity, wants=wants, **options)


def test_put_creates_updates_and_reopens_a_key(client: Client) -> None:
    assert client.get_offer_by_key(70, "a/ü") is None
    assert client.write(build_put("a/ü", dry_run=True)).outcome is Outcome.VALID
    created = client.write(build_put("a/ü"))
    offer = created.get_offer()
    assert (created.put_result, offer.offer_key) == (PutResult.CREATED, "a/ü")
    assert client.write(OwnerFill(member_id=70, offer_id=offer.offer_id, quantity=4)).put_result is None
    assert client.write(build_put("a/ü")).put_result is PutResult.UNCHANGED
    assert client.write(build_put("a/ü", 11, create_only=True)).reason == "KEY_CONFLICT"
    assert client.write(build_put("a/ü", quantity_is_remaining=True)).get_offer().quantity == 14
    assert client.list_member_fills(70).fills[-1].offer_key == "a/ü"

    closed = client.write(Cancel(member_id=70, offer_id=offer.offer_id, allow_reopen=True)).get_offer()
    found = client.get_offer_by_key(70, "a/ü")
    assert found and found.offer == closed
    assert client.write(build_put("a/ü")).put_result is PutResult.CLOSED
    assert client.write(build_put("a/ü", reopen_unless_cancelled=True)).put_result is PutResult.CREATED


def test_concurrent_puts_create_one_offer(client: Client) -> None:
    async def put_concurrently() -> None:
        async_client = await AsyncClient.connect()
        results = await asyncio.gather(*(async_client.write(build_put("b")) for _ in range(50)))
        assert sorted(str(result.put_result) for result in results) == ["CREATED"] + ["UNCHANGED"] * 49
        found = await async_client.get_offer_by_key(70, "b")
        assert found and {result.offer for result in results} == {found.offer}

    asyncio.run(put_concurrently())
