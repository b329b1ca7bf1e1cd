"""Times a Python book's download and its conversion to arrays, and measures the memory that workers add.

Usage: python_book.py, with FOLKRING_ENDPOINT and FOLKRING_TOKEN_FILE of a cluster that has a book, such as
one under `folkring bench-market --directory DIR --solver-count 0`. Linux only.
"""

import multiprocessing
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import TypeVar

from folkring import BookArrays, Client

WORKER_COUNT = 4
Result = TypeVar("Result")


def read_private_memory_mb() -> int:
    return int(Path("/proc/self/status").read_text().split("RssAnon:")[1].split()[0]) // 1000


def time_call(name: str, function: Callable[[], Result]) -> Result:
    start_s, start_cpu_s = time.perf_counter(), time.process_time()
    result = function()
    duration_s, cpu_s = time.perf_counter() - start_s, time.process_time() - start_cpu_s
    print(f"{name}: {duration_s:.2f} s, {cpu_s:.2f} s of CPU, {read_private_memory_mb()} MB", flush=True)
    return result


def read_all_columns(arrays: BookArrays) -> int:
    for column in arrays.values():
        column.max(initial=0)
    return read_private_memory_mb()


def main() -> None:
    book = time_call("open_book", Client.connect().open_book)
    print(f"{len(book)} offers, lag {book.lag_ms:.0f} ms")
    for _ in range(3):
        arrays = time_call("to_arrays", book.to_arrays)
    print(f"{sum(column.nbytes for column in arrays.values()) // 10**6} MB of columns")
    with ProcessPoolExecutor(WORKER_COUNT, multiprocessing.get_context("spawn")) as pool:
        print(f"private MB of the workers: {list(pool.map(read_all_columns, [arrays] * WORKER_COUNT))}")
    time_call("first query for a good", lambda: book.list_offers(give_good=5000))


if __name__ == "__main__":
    main()
