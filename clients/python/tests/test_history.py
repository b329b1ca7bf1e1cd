"""Listings and streams for a back end that mirrors the cluster."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from itertools import islice

import pytest
from test_client import build_proposal, build_ring, pause_processes

from folkring import AsyncClient, Cancel, ChangeEvent, Client, Offer, OfferStatus, OwnerFill, Post, Want


def test_member_listings_select_and_order(client: Client) -> None:
    post = Post(member_id=77, give_good=1, quantity=6, wants=[Want(2, 1, 1)], client_reference="order-1")
    offer_id = client.write(post).get_offer().offer_id
    results = [
        client.write(OwnerFill(member_id=77, offer_id=offer_id, quantity=count)) for count in (1, 2, 3)
    ]
    fills = client.list_member_fills(77, order="newest", after_revision=results[0].revision).fills
    assert [(fill.give_quantity, fill.client_reference) for fill in fills] == [(3, "order-1"), (2, "order-1")]
    later = fills[0].committed_at + timedelta(microseconds=1)
    assert client.list_member_fills(77, start_time=later).fills == ()
    assert len(client.list_member_fills(77, end_time=later).fills) == 3
    assert set(fills) < set(client.list_fills(page_size=10_000).fills)
    assert client.list_member_offers(77).offers == ()
    assert client.list_member_offers(77, status="all").offers == (results[2].offer,)


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_change_feed_starts_at_its_first_next(client: Client, is_asynchronous: bool) -> None:
    async def check_feed() -> None:
        async_client = await AsyncClient.connect()
        events, async_events = client.follow_changes(), async_client.follow_changes()

        async def post_offer() -> Offer:
            post = Post(member_id=1, give_good=1, quantity=6, wants=[Want(2, 1, 1)])
            return (await async_client.write(post)).get_offer()

        async def read_event() -> ChangeEvent:
            return await (anext(async_events) if is_asynchronous else asyncio.to_thread(lambda: next(events)))

        earlier_offer = await post_offer()
        first_event = asyncio.create_task(read_event())
        while not first_event.done():
            await post_offer()
        assert (event := await first_event).revision > earlier_offer.version
        offer = await post_offer()
        while event.revision < offer.version:
            event = await read_event()
        assert [change.offer_id for change in event.offers] == [offer.offer_id]

    asyncio.run(check_feed())


def test_change_feed_groups_changes_by_transaction(client: Client) -> None:
    post = Post(member_id=1, give_good=1, quantity=6, wants=[Want(2, 1, 1)], client_reference="order-2")
    offer = client.write(post).get_offer()
    client.write(Cancel(member_id=1, offer_id=offer.offer_id))
    cleared = client.write(build_proposal(client, 4))
    events = list(islice((event for event in client.follow_changes(offer.version - 1) if event.offers), 6))
    [posted], [cancelled] = events[0].offers, events[1].offers
    assert (posted.wants, posted.client_reference) == (offer.wants, "order-2")
    assert (cancelled.status, cancelled.wants) == (OfferStatus.CANCELLED, None)
    assert (events[5].revision, [change.filled_quantity for change in events[5].offers]) == (
        cleared.revision,
        [4] * 3,
    )

    async def read_next_revisions() -> tuple[int, int]:
        async_client = await AsyncClient.connect()
        changes, pages = (
            async_client.follow_changes(events[4].revision),
            async_client.follow_fills(offer.version),
        )
        return (
            await anext(event.revision async for event in changes if event.offers),
            await anext(fill.revision async for page in pages for fill in page.fills),
        )

    assert asyncio.run(read_next_revisions()) == (cleared.revision, cleared.revision)


def test_followers_wait_through_an_outage_longer_than_the_timeout(
    client: Client, gateway_pids: list[int]
) -> None:
    offer = client.write(build_ring(9)[0]).get_offer()
    client.write(OwnerFill(member_id=offer.member_id, offer_id=offer.offer_id, quantity=7))
    cleared = client.write(build_proposal(client, 1))
    follower = Client.connect(request_timeout_s=0.1)
    fills = (fill.give_quantity for page in follower.follow_fills(offer.version) for fill in page.fills)
    with ThreadPoolExecutor() as executor:
        with pause_processes(gateway_pids):
            receipt = executor.submit(lambda: next(follower.follow_receipts(offer.version)))
            quantities = executor.submit(lambda: list(islice(fills, 4)))
            event = executor.submit(lambda: next(follower.follow_changes(offer.version)))
            time.sleep(4)
        assert (receipt.result(), quantities.result()) == (cleared.receipt, [7, 1, 1, 1])
        assert event.result().revision >= offer.version
