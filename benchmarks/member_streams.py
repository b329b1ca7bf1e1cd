"""Holds many members' event streams on one gateway, and measures its memory and their delay behind the feed.

The streams are HTTP/1.1 connections in other processes. This process posts offers for a few further
members, and receives each post on the feed and on its member's stream.
See `journal/member-events.md`.
"""

import argparse
import asyncio
import json
import os
import re
import resource
import ssl
import statistics
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

PROCESS_COUNT = 4
PROBE_MEMBER_IDS = range(10**9, 10**9 + 20)
CONCURRENT_CONNECT_COUNT = 100


async def send_request(arguments: argparse.Namespace, path: str, body: str = "") -> asyncio.StreamReader:
    url = urlsplit(arguments.endpoint)
    reader, writer = await asyncio.open_connection(url.hostname, url.port, ssl=arguments.tls_context)
    headers = f"Host: {url.netloc}\r\nAuthorization: Bearer {arguments.token}\r\nContent-Length: {len(body)}"
    writer.write(f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
    arguments.writers.append(writer)
    response = await reader.readuntil(b"\r\n\r\n")
    if not response.startswith(b"HTTP/1.1 200"):
        raise RuntimeError(f"{path} returned {response + await reader.read(300)!r}")
    return reader


def load_credentials(arguments: argparse.Namespace) -> argparse.Namespace:
    context = ssl.create_default_context(cafile=arguments.ca_file) if arguments.ca_file else None
    token = arguments.token_file.read_text().strip()
    return argparse.Namespace(**vars(arguments), token=token, tls_context=context, writers=[])


async def read_events(reader: asyncio.StreamReader, handle_change: Callable[[int], None]) -> None:
    async for line in reader:
        if (match := re.match(rb'data: ?{"revision":"(\d+)","offers":\[{', line)) is not None:
            handle_change(int(match[1]))
    raise RuntimeError("the gateway has closed a stream")


def hold_streams(arguments: argparse.Namespace, process_index: int, end_time: float) -> tuple[float, int]:
    """Returns the seconds until all streams were open, and the number of their changes."""

    async def run_streams(arguments: argparse.Namespace) -> tuple[float, int]:
        start, permits = time.monotonic(), asyncio.Semaphore(CONCURRENT_CONNECT_COUNT)
        open_times: list[float] = []
        revisions: list[int] = []

        async def follow_member(member_id: int) -> None:
            async with permits:
                reader = await send_request(arguments, f"/v1/members/{member_id}/events")
            open_times.append(time.monotonic() - start)
            await read_events(reader, revisions.append)

        member_ids = range(process_index, arguments.stream_count, PROCESS_COUNT)
        streams = asyncio.gather(*map(follow_member, member_ids))
        if (await asyncio.wait([streams], timeout=end_time - time.monotonic()))[0]:
            streams.result()
        streams.add_done_callback(lambda future: future.exception())
        return max(open_times) if len(open_times) == len(member_ids) else float("inf"), len(revisions)

    return asyncio.run(run_streams(load_credentials(arguments)))


async def measure_delays(arguments: argparse.Namespace, end_time: float) -> list[float]:
    """Returns, for each post, the milliseconds from its event on the feed to that on its member's stream."""
    feed_times: dict[int, float] = {}
    member_times: dict[int, float] = {}

    async def follow_path(path: str, times: dict[int, float]) -> asyncio.Task[None]:
        reader = await send_request(arguments, path)
        return asyncio.create_task(read_events(reader, lambda key: times.update({key: time.monotonic()})))

    tasks = [await follow_path(f"/v1/members/{member}/events", member_times) for member in PROBE_MEMBER_IDS]
    tasks.append(await follow_path("/v1/changes?goods=4000000000", feed_times))
    terms = {
        "give_good": 4_000_000_000,
        "quantity": 1,
        "wants": [{"good": 1, "limit_give": 1, "limit_receive": 1}],
    }
    while time.monotonic() < end_time:
        for member_id in PROBE_MEMBER_IDS:
            body = {"request_id": uuid.uuid4().hex, "member_id": member_id} | terms
            await send_request(arguments, "/v1/offers", json.dumps(body))
            arguments.writers.pop().close()
            await asyncio.sleep(0.01)
    await asyncio.sleep(1)
    return [1000 * (arrival - feed_times[revision]) for revision, arrival in member_times.items()]


def read_usage(pid: int) -> tuple[int, float]:
    """Returns the peak resident MB and the CPU seconds."""
    peak_kb = Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]
    ticks = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
    return int(peak_kb) * 1024 // 10**6, sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoint", required=True)
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument("--ca-file", type=Path)
    parser.add_argument("--gateway-pid", type=int, required=True)
    parser.add_argument("--stream-count", type=int, default=10_000)
    parser.add_argument("--duration-s", type=float, default=20, help="of the warm-up and of the measurement")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    initial_mb, end_time = read_usage(arguments.gateway_pid)[0], time.monotonic() + 2 * arguments.duration_s
    with ProcessPoolExecutor(PROCESS_COUNT) as pool:
        holders = [
            pool.submit(hold_streams, arguments, index, end_time + 2) for index in range(PROCESS_COUNT)
        ]
        time.sleep(arguments.duration_s)
        initial_cpu_s = read_usage(arguments.gateway_pid)[1]
        delays = asyncio.run(measure_delays(load_credentials(arguments), end_time - 1))
        peak_mb, cpu_s = read_usage(arguments.gateway_pid)
        open_times, change_counts = zip(*(holder.result() for holder in holders), strict=True)
    percentiles = statistics.quantiles(delays, n=100)
    print(f"{arguments.stream_count} streams opened in {max(open_times):.1f} s, {sum(change_counts)} changes")
    print(f"gateway: {initial_mb} MB before, {peak_mb} MB at most, ", end="")
    print(f"{(cpu_s - initial_cpu_s) / arguments.duration_s:.2f} cores")
    print(f"{len(delays)} posts behind the feed: p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms")


if __name__ == "__main__":
    main()
