"""Ranked replica queries and the bound loop search."""

import asyncio
import os
import signal
import time

import pytest
from test_client import build_ring

from folkring import AsyncClient, Cancel, Client, FolkringError, Leg, Post, Proposal, Want


def test_limit_returns_the_best_rates_first(client: Client) -> None:
    posts = [
        Post(member_id=rate, give_good=1 + rate % 2, quantity=1, wants=[Want(9, rate, 10)])
        for rate in (3, 8, 5, 7, 4)
    ]
    offers = [result.get_offer() for result in client.write_batch(posts)]
    book = client.open_book()
    assert [offer.member_id for offer in book.list_offers(want_good=9, limit=3)] == [8, 7, 5]
    assert [offer.member_id for offer in book.list_offers(give_good=1, want_good=9, limit=3)] == [8, 4]
    book.wait_for_revision(client.write(Cancel(member_id=7, offer_id=offers[3].offer_id)).revision)
    assert [offer.member_id for offer in book.list_offers(want_good=9, limit=2)] == [8, 5]
    with pytest.raises(ValueError, match="limit 1 needs give_good or want_good"):
        book.list_offers(limit=1)


def test_found_loop_stays_reserved_until_its_release(client: Client) -> None:
    finder = client.open_loop_finder()
    assert finder.find_loops(until_idle=True) == []
    client.write_batch(build_ring(5))
    [legs] = finder.find_loops(timeout_s=60)
    assert finder.find_loops(timeout_s=0.3) == finder.find_loops(until_idle=True) == []
    finder.release_loop(legs)
    [repeated_legs] = finder.find_loops(until_idle=True)
    assert set(repeated_legs) == set(legs)
    finder.release_loop(legs, client.write(Proposal(legs)).raise_for_outcome())
    assert finder.find_loops(until_idle=True) == []
    with pytest.raises(ValueError, match="thread_count 0"):
        client.open_loop_finder(thread_count=0)


def test_async_finder_returns_at_most_max_count_loops(client: Client) -> None:
    client.write_batch(post for _ in range(3) for post in build_ring(1))

    async def find_twice() -> list[list[list[Leg]]]:
        finder = await (await AsyncClient.connect()).open_loop_finder(thread_count=2)
        return [await finder.find_loops(1), await finder.find_loops(1)]

    [first], [second] = asyncio.run(find_twice())
    assert len({*first, *second}) == 6


def test_goods_limit_the_book_the_snapshot_and_the_feed(client: Client) -> None:
    def post_offers() -> int:
        posts = [
            Post(member_id=good, give_good=good, quantity=1, wants=[Want(9, 1, 1)]) for good in (1, 2, 3)
        ]
        return max(client.write(post).revision for post in posts)

    revision = post_offers()
    assert [offer.give_good for offer in client.get_snapshot(goods=[2]).offers] == [2]
    book = client.open_book(goods={1, 3})
    book.wait_for_revision(post_offers())
    assert sorted(offer.give_good for offer in book.list_offers()) == [1, 1, 3, 3]
    changes = (change for event in client.follow_changes(revision, goods=[3]) for change in event.offers)
    assert next(changes).give_good == 3
    with pytest.raises(ValueError, match="goods is empty"):
        client.open_book(goods=[])


def test_successful_write_has_no_reason(client: Client) -> None:
    offer = client.write(build_ring(1)[0])
    assert not offer.reason
    assert client.write(Cancel(member_id=999, offer_id=offer.get_offer().offer_id)).reason


def test_book_reports_its_lag_and_raises_beyond_the_request_timeout(
    client: Client, gateway_pids: list[int]
) -> None:
    book = Client.connect(request_timeout_s=3).open_book()
    book.wait_for_revision(client.write(build_ring(1)[0]).revision)
    assert 0 <= book.lag_ms <= 3000
    try:
        for pid in gateway_pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(3.2)
        assert book.lag_ms > 3000
        with pytest.raises(FolkringError):
            book.list_offers()
    finally:
        for pid in gateway_pids:
            os.kill(pid, signal.SIGCONT)
