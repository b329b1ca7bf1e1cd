"""The halt, suspensions and quotas against a real cluster."""

import asyncio

import pytest

from folkring import AsyncClient, Client, Controls, Outcome, Post, RefusedError, Want


def build_post(member_id: int) -> Post:
    return Post(member_id=member_id, give_good=1, quantity=10, wants=[Want(2, 1, 1)])


def test_reports_a_halt_and_a_suspension_without_retrying(client: Client) -> None:
    def count_refusals() -> int:
        traders = client.get_trader_statistics()
        return sum(trader.reason_counts.get("MARKET_HALTED", 0) for trader in traders)

    client.halt_market()
    try:
        with pytest.raises(RefusedError, match="MARKET_HALTED"):
            client.write(build_post(80)).raise_for_outcome()
        assert client.get_controls().market_halted
        assert count_refusals() <= 3
    finally:
        client.resume_market()

    async def suspend_and_resume() -> None:
        admin = await AsyncClient.connect()
        (await admin.write(build_post(80))).raise_for_outcome()
        await admin.suspend_member(80)
        assert (await admin.get_controls()).suspended_member_ids == (80,)
        assert (await admin.list_member_offers(80)).offers == ()
        assert (await admin.write(build_post(80))).reason == "MEMBER_SUSPENDED"
        await admin.resume_member(80)

    asyncio.run(suspend_and_resume())
    assert client.get_controls() == Controls(False, (), {})


def test_waits_out_a_rate_and_reports_the_other_quotas(client: Client) -> None:
    try:
        client.set_write_quota("admin", 20)
        client.set_open_offer_quota(30)
        assert client.get_controls() == Controls(False, (), {"admin": 20}, 30)
        results = client.write_batch(build_post(81) for _ in range(32))
        refusals = [result for result in results if result.outcome is not Outcome.COMMITTED]
        assert [(result.reason, result.retry_after_s) for result in refusals] == [
            ("QUOTA_EXCEEDED", None)
        ] * 2
        client.set_write_quota("admin", 0)
        assert client.write(build_post(82)).reason == "QUOTA_EXCEEDED"
    finally:
        client.set_write_quota("admin", None)
        client.set_open_offer_quota(None)
