"""Columns for numpy, and their use in worker processes."""

import multiprocessing
import os
import pickle
from concurrent.futures import ProcessPoolExecutor
from datetime import UTC, datetime

import pytest
from test_client import build_ring

from folkring import ArrayOffer, BookArrays, Cancel, Client, Leg, OwnerFill, Post, Proposal, Want, build_legs


def test_rows_equal_the_offers_across_blocks_and_gaps(client: Client) -> None:
    assert [len(column) for column in client.open_book().to_arrays().values()] == [0] * 8 + [1] + [0] * 3
    posts = [
        Post(
            member_id=2**64 - 1 - index,
            give_good=2**32 - 1 - index,
            quantity=2**63 - 1 - index,
            wants=[Want(good, 2**63 - 1, index + 1) for good in range(1 + index % 3)],
            lot_size=5 * (index == 7),
            minimum_fill=9 * (index == 8),
            expires_at=datetime(2100, 1, 1, tzinfo=UTC) if index == 9 else None,
        )
        for index in range(9000)
    ]
    offers = [result.get_offer() for result in client.write_batch(posts)]
    book = client.open_book()
    client.write_batch(Cancel(member_id=offer.member_id, offer_id=offer.offer_id) for offer in offers[::100])
    fill = client.write(OwnerFill(member_id=offers[1].member_id, offer_id=offers[1].offer_id, quantity=3))
    book.wait_for_revision(fill.raise_for_outcome().revision)

    arrays = book.to_arrays()
    expected = [tuple(getattr(offer, name) for name in ArrayOffer._fields) for offer in book.list_offers()]
    assert [arrays.get_row(index) for index in range(len(arrays.offer_id))] == expected
    assert (len(expected), arrays.revision) == (8910, fill.revision)
    assert arrays["limit_give"] is arrays.limit_give
    assert pickle.loads(pickle.dumps(arrays)).get_row(-1) == expected[-1]
    with pytest.raises(ValueError, match="read-only"):
        arrays.remaining_quantity[0] = 0


def build_legs_in_worker(arrays: BookArrays) -> tuple[int, list[Leg] | None]:
    cycle = [arrays.get_row(index) for index in arrays.give_good.argsort()]
    return os.fstat(arrays._descriptor).st_ino, build_legs(cycle)


@pytest.mark.parametrize("start_method", ["spawn", "fork"])
def test_workers_share_the_columns_and_build_legs_from_them(client: Client, start_method: str) -> None:
    client.write_batch(build_ring(5))
    arrays = client.open_book().to_arrays()
    with ProcessPoolExecutor(2, multiprocessing.get_context(start_method)) as pool:
        results = list(pool.map(build_legs_in_worker, [arrays] * 3))
    assert results == [build_legs_in_worker(arrays)] * 3
    assert results[0][1]
    client.write(Proposal(results[0][1])).raise_for_outcome()
