"""A member's events and the neighbours of its fills, against a real cluster."""

import asyncio

from folkring import AsyncClient, ChangeEvent, Client, Leg, Post, Proposal, Want


def test_member_learns_of_a_fill_and_to_whom_to_deliver(client: Client) -> None:
    events = client.follow_member_events(91)
    start = next(events)
    posts = [
        Post(member_id=90 + i, give_good=i, quantity=5, wants=[Want((i + 2) % 3, 1, 1)]) for i in range(3)
    ]
    offers = [result.get_offer() for result in client.write_batch(posts)]
    legs = [Leg(offer_id=offer.offer_id, version=offer.version, quantity=2) for offer in offers]
    receipt = client.write(Proposal(legs=legs)).raise_for_outcome().receipt
    changes = (event for event in events if event.offers)
    posted, filled = next(changes), next(changes)
    assert [change.wants for change in posted.offers + filled.offers] == [offers[1].wants, None]
    assert (filled.offers[0].offer_id, filled.offers[0].filled_quantity) == (offers[1].offer_id, 2)
    [fill] = client.list_member_fills(91, after_revision=posted.revision).fills
    assert receipt
    for record in (fill, receipt.fills[1]):
        assert (record.give_to_member_id, record.receive_from_member_id) == (92, 90)

    async def read_first_change() -> ChangeEvent:
        async_client = await AsyncClient.connect()
        return await anext(e async for e in async_client.follow_member_events(91, start.revision) if e.offers)

    assert asyncio.run(read_first_change()) == posted
