"""Time each feature through gRPC, HTTP, the command line and Python, on a temporary cluster.

Usage: commands.py OFFER_COUNT. Needs `folkring` on PATH and the Python package, both as release builds,
and `pip install grpcio-tools`.
"""

import asyncio
import json
import math
import os
import random
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from interfaces import Interfaces
from request_times import print_request_times

from folkring import AsyncClient, Client, Post, Want

WRITE_COUNT = 20_000


def write_book(path: Path, offer_count: int) -> None:
    """Zipf-distributed goods with hidden values. One offer in a hundred gives more value than it asks."""
    generator = random.Random(1)
    values = [generator.randint(1000, 100_000) for _ in range(10_000)]
    with path.open("w") as file:
        file.write("offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive\n")
        for index in range(offer_count):
            give, want = (int(generator.uniform(0.87, 6.3) ** 5) for _ in range(2))
            limit_give = int(values[want] * math.exp(generator.uniform(-0.1, 0) + 0.1 * (index % 100 == 0)))
            member_id, quantity = generator.randrange(offer_count // 2), generator.randint(1000, 50_000)
            file.write(f"offer-{index},{member_id},{give},{quantity},{want},{limit_give},{values[give]}\n")


def time_command(*arguments: str) -> Any:
    start = time.monotonic()
    with subprocess.Popen(["folkring", "--json", *arguments], stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout
        output = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, output
    resources = f"{usage.ru_utime + usage.ru_stime:.2f} s CPU, {usage.ru_maxrss >> 10} MiB"
    print(f"{' '.join(arguments)}: {time.monotonic() - start:.2f} s, {resources}", flush=True)
    return json.loads(output)


@contextmanager
def time_block(name: str) -> Iterator[None]:
    start, start_cpu = time.monotonic(), time.process_time()
    yield
    print(
        f"{name}: {time.monotonic() - start:.2f} s, {time.process_time() - start_cpu:.2f} s CPU", flush=True
    )


def build_posts(count: int) -> list[Post]:
    return [Post(member_id=index, give_good=1, quantity=1, wants=[Want(2, 1, 1)]) for index in range(count)]


async def write_concurrently() -> None:
    client = await AsyncClient.connect()
    for result in await asyncio.gather(*map(client.write, build_posts(WRITE_COUNT))):
        result.raise_for_outcome()


def time_python_package() -> None:
    client = Client.connect()
    with time_block("Python: open_book"):
        book = client.open_book()
    print(f"Python: {len(book)} offers, {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MiB")
    with time_block("Python: take 100,000 changed offers"):
        book.take_changed_offers(100_000)
    with time_block("Python: 10,000 queries by pair of goods"):
        for good in range(10_000):
            book.list_offers(give_good=1, want_good=good)
    with time_block("Python: 200 sequential writes"):
        for post in build_posts(200):
            client.write(post).raise_for_outcome()
    with time_block(f"Python: a batch of {WRITE_COUNT} writes"):
        for result in client.write_batch(build_posts(WRITE_COUNT)):
            result.raise_for_outcome()
    with time_block(f"Python: {WRITE_COUNT} concurrent asyncio writes"):
        asyncio.run(write_concurrently())


def time_streams(interfaces: Interfaces) -> None:
    """Reads the last `WRITE_COUNT` changes, and up to 100 pages of a snapshot."""
    revision = interfaces.client.get_snapshot(page_size=1).revision - WRITE_COUNT
    with time_block(f"HTTP: {WRITE_COUNT} feed events"):
        interfaces.read_feed_events(revision, WRITE_COUNT)
    with time_block(f"watch: {WRITE_COUNT} feed events"):
        command = ["folkring", "watch", "--json", f"--after-revision={revision}", f"--count={WRITE_COUNT}"]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    fields, offer_count = {"page_size": 10_000, "page_token": ""}, 0
    with time_block("HTTP: snapshot pages"):
        for _ in range(100):
            page = interfaces.prepare_http_call("GetSnapshot", fields)()
            fields["page_token"], offer_count = page["next_page_token"], offer_count + len(page["offers"])
            if not page["next_page_token"]:
                break
    print(f"HTTP: {offer_count} offers")


def main() -> None:
    offer_count = int(sys.argv[1])
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.environ["FOLKRING_DIRECTORY"] = "cluster"
        os.environ.pop("FOLKRING_ENDPOINT", None)
        write_book(Path("book.csv"), offer_count)
        try:
            time_command("cluster", "start")
            status = time_command("cluster", "status")
            os.environ.update(
                FOLKRING_ENDPOINT=status["endpoints"][0], FOLKRING_TOKEN_FILE=status["token_file"]
            )
            assert time_command("import", "book.csv")["added_count"] == offer_count
            assert time_command("export", "export.csv")["offer_count"] == offer_count
            assert time_command("import", "export.csv")["added_count"] == 0
            print(time_command("solve", "--until-idle", "--duration-s", "60"))
            time_command("export", "fills.csv", "--fills")
            time_command("receipts")
            time_python_package()
            interfaces = Interfaces(status["endpoints"][0], Path(status["token_file"]).read_text().strip())
            time_streams(interfaces)
            print_request_times(interfaces)
            time_command("backup", "archive")
            time_command("restore", "archive", "--directory", "restored")
        finally:
            time_command("cluster", "stop")


if __name__ == "__main__":
    main()
