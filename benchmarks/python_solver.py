"""Compares the example Python solver with one thread of `folkring solve`, and times the replica's queries.

Usage: python_solver.py OFFER_COUNT DURATION_S [RUN_COUNT]. It needs `folkring` and the Python package.
Each run gets a new local cluster with the same market. Its time includes the download of the book.
"""

import json
import math
import os
import random
import subprocess
import sys
import tempfile
import timeit
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from folkring import Client, Post, Want

EXAMPLE = Path(__file__).resolve().parents[1] / "clients/python/examples/solver.py"
SOLVERS = {
    "folkring solve": ["folkring", "solve", "--thread-count=1"],
    "solver.py": [sys.executable, str(EXAMPLE)],
}


def generate_posts(offer_count: int) -> Iterator[Post]:
    """10,000 goods with Zipf popularity and hidden values. A sixth of the offers have a surplus."""
    generator = random.Random(1)
    values = [generator.randint(1_000, 100_000) for _ in range(10_010)]
    for _ in range(offer_count):
        give_good, good = (round(generator.uniform(0.87, 6.31) ** 5) for _ in range(2))
        want = Want(good, int(values[good] * math.exp(generator.uniform(-0.1, 0.02))), values[give_good])
        member_id, quantity = generator.randrange(offer_count), generator.randint(1_000, 50_000)
        yield Post(member_id=member_id, give_good=give_good, quantity=quantity, wants=[want])


@contextmanager
def start_market(offer_count: int) -> Iterator[Client]:
    with tempfile.TemporaryDirectory() as directory:
        command = ["folkring", "--json", "--directory", f"{directory}/cluster", "cluster"]
        try:
            subprocess.check_output([*command, "start", "--shards=4"])
            status = json.loads(subprocess.check_output([*command, "status"]))
            os.environ.update(
                FOLKRING_ENDPOINT=status["endpoints"][0], FOLKRING_TOKEN_FILE=status["token_file"]
            )
            client = Client.connect()
            client.write_batch(generate_posts(offer_count))
            yield client
        finally:
            for name in ("FOLKRING_ENDPOINT", "FOLKRING_TOKEN_FILE"):
                os.environ.pop(name, None)
            subprocess.check_output([*command, "stop"])


def print_query_times(client: Client) -> None:
    book = client.open_book()
    for filters in (
        {"want_good": 1},
        {"want_good": 1, "limit": 10},
        {"want_good": 1, "give_good": 2, "limit": 10},
    ):
        times_s = timeit.repeat(partial(book.list_offers, **filters), number=1, repeat=21)
        first_us, median_us = times_s[0] * 1e6, sorted(times_s)[10] * 1e6
        print(f"list_offers({filters}): first {first_us:.0f} us, median {median_us:.1f} us")


def main(offer_count: int, duration_s: int, run_count: int = 3) -> None:
    for index, (name, command) in enumerate([*SOLVERS.items()] * run_count):
        with start_market(offer_count) as client:
            if index == 0:
                print_query_times(client)
            with suppress(subprocess.TimeoutExpired):
                subprocess.run(command, stdout=subprocess.DEVNULL, timeout=duration_s, check=True)
            cleared_count = sum(fleet.cleared_count for fleet in client.get_fleet_statistics())
            print(f"{name}: {cleared_count} loops in {duration_s} s", flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
