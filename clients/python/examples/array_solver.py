"""A solver with a search of its own: loops of three legs among the best offers of each pair of goods.

Live, with FOLKRING_ENDPOINT and FOLKRING_TOKEN_FILE:  array_solver.py --duration-s 10
As a backtest, on a file of `folkring watch --record`:  array_solver.py --recording FILE
"""

import argparse
import time
from collections.abc import Iterator

import numpy

from folkring import Book, BookArrays, Client, Leg, Outcome, Proposal, VersionCheck, build_legs

# The search is cubic in the number of goods, so it takes only the most offered ones.
MAX_GOOD_COUNT = 100


def find_loops(arrays: BookArrays) -> Iterator[list[Leg]]:
    """Yield loops that share no offer, the highest rate product first."""
    goods, offer_counts = numpy.unique(arrays.give_good, return_counts=True)
    goods = numpy.sort(goods[offer_counts.argsort()[-MAX_GOOD_COUNT:]])
    rows = numpy.repeat(numpy.arange(len(arrays.offer_id)), numpy.diff(arrays.want_offsets))
    (wants,) = (numpy.isin(arrays.give_good[rows], goods) & numpy.isin(arrays.want_good, goods)).nonzero()
    log_rates = numpy.log(arrays.limit_give[wants] / arrays.limit_receive[wants])
    pairs = goods.searchsorted(arrays.want_good[wants]), goods.searchsorted(arrays.give_good[rows[wants]])
    best_rates = numpy.full((len(goods), len(goods)), -numpy.inf)
    numpy.maximum.at(best_rates, pairs, log_rates)
    is_best = log_rates == best_rates[pairs]
    best_rows = numpy.zeros(best_rates.shape, int)
    best_rows[pairs[0][is_best], pairs[1][is_best]] = rows[wants[is_best]]

    products = best_rates[:, :, None] + best_rates[None, :, :] + best_rates.T[:, None, :]
    used_rows: set[int] = set()
    for first, second, third in numpy.argwhere(products >= 0)[(-products[products >= 0]).argsort()]:
        cycle = best_rows[[first, second, third], [second, third, first]].tolist()
        if used_rows.isdisjoint(cycle) and (legs := build_legs([arrays.get_row(row) for row in cycle])):
            used_rows.update(cycle)
            yield legs


def run_live(duration_s: float) -> None:
    client = Client.connect()
    book, end_time = client.open_book(), time.monotonic() + duration_s
    proposal_count = cleared_count = 0
    while True:
        arrays = book.to_arrays()
        results = client.write_batch(Proposal(legs, VersionCheck.SAME_TERMS) for legs in find_loops(arrays))
        revisions = [result.revision for result in results if result.outcome is Outcome.COMMITTED]
        proposal_count, cleared_count = proposal_count + len(results), cleared_count + len(revisions)
        if time.monotonic() >= end_time:
            break
        book.wait_for_revision(max(revisions, default=arrays.revision + 1), timeout_s=1)
    print(f"Cleared {cleared_count} of {proposal_count} loops.")


def run_backtest(path: str) -> None:
    book = Book.from_recording(path)
    loops = {frozenset(legs) for legs in find_loops(book.to_arrays())}
    for _ in book.replay(step_ms=100):
        loops.update(frozenset(legs) for legs in find_loops(book.to_arrays()))
    print(f"Found {len(loops)} loops up to revision {book.revision}.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--recording")
    parser.add_argument("--duration-s", type=float, default=10)
    arguments = parser.parse_args()
    if arguments.recording:
        run_backtest(arguments.recording)
    else:
        run_live(arguments.duration_s)
