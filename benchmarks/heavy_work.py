"""Measures how much heavy reads and a mass expiry delay clearing.

`run` performs each kind of work in turn while `folkring bench` applies its load, and records the times.
`report` joins that record with the benchmark's timeline. Only the standard library is needed.
"""

import argparse
import http.client
import json
import math
import re
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from functools import cache
from pathlib import Path
from statistics import median
from typing import Any
from urllib.parse import urlsplit

KINDS = ["resumed_feeds", "stalled_feeds", "receipts", "wide_offers", "snapshots", "expiry"]
# Each kind follows QUIET_S without any work, and its effects may last for RECOVERY_S after it.
QUIET_S, WORK_S, RECOVERY_S = 5, 8, 2
EXPIRY_TIMEOUT_S = 70
REQUEST_TIMEOUT_S, RETRY_COUNT = 15, 10
READER_COUNT, STALLED_FEED_COUNT = 30, 600
WIDE_OFFER_COUNT, WIDE_WANT_COUNT = 900, 1024
# `folkring bench` trades no offer of a member above its `member_count`.
FIRST_MEMBER_ID, FIRST_GOOD = 1_000_000_000, 1_000_000
TRANSPORT_ERRORS = (OSError, http.client.HTTPException)


@cache
def create_tls_context(ca_file: Path) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_file)


@dataclass(frozen=True)
class Gateway:
    """Uses the first of `urls` that accepts a connection, because a machine's role can change."""

    urls: list[str]
    token: str
    ca_file: Path

    def open_connection(self) -> http.client.HTTPConnection:
        for url in map(urlsplit, self.urls):
            connection = http.client.HTTPConnection(url.netloc, timeout=REQUEST_TIMEOUT_S)
            if url.scheme == "https":
                context = create_tls_context(self.ca_file)
                connection = http.client.HTTPSConnection(
                    url.netloc, timeout=REQUEST_TIMEOUT_S, context=context
                )
            with suppress(OSError):
                connection.connect()
                return connection
        raise ConnectionError(f"none of {len(self.urls)} gateways accepts a connection")

    def rotate_urls(self, count: int) -> "Gateway":
        index = count % len(self.urls)
        return replace(self, urls=self.urls[index:] + self.urls[:index])

    def fetch_gateways(self, job: str) -> "Gateway":
        lists = self.request_json("/v1/gateways")
        return replace(self, urls=lists.get(f"{job}_endpoints") or lists["endpoints"])

    def send_request(self, stack: ExitStack, path: str, body: Any = None) -> http.client.HTTPResponse:
        """Returns a response with status 200, on a new connection that closes with `stack`."""
        connection = stack.enter_context(closing(self.open_connection()))
        method, payload = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
        connection.request(method, path, payload, {"Authorization": f"Bearer {self.token}"})
        response = stack.enter_context(connection.getresponse())
        if response.status != 200:
            raise http.client.HTTPException(f"HTTP {response.status} {json.load(response).get('reason')}")
        return response

    def request_json(self, path: str, body: Any = None) -> Any:
        for attempt_index in range(RETRY_COUNT):
            with suppress(*TRANSPORT_ERRORS), ExitStack() as stack:
                return json.load(self.rotate_urls(attempt_index).send_request(stack, path, body))
            time.sleep(0.2)
        with ExitStack() as stack:
            return json.load(self.send_request(stack, path, body))


# Makes one attempt at a path until a Unix time, and adds its progress to the counts.
Reader = Callable[[Gateway, str, float, Counter[str]], None]


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def read_feed(gateway: Gateway, path: str, end_s: float, counts: Counter[str]) -> None:
    with ExitStack() as stack:
        response = gateway.send_request(stack, path)
        counts["feeds"] += 1
        while time.time() < end_s:
            if not (data := response.read1(1 << 20)):
                raise http.client.HTTPException("the feed ended")
            counts["bytes"] += len(data)


def stall_feeds(gateway: Gateway, path: str, end_s: float, counts: Counter[str]) -> None:
    with ExitStack() as stack:
        for _ in range(STALLED_FEED_COUNT // READER_COUNT):
            gateway.send_request(stack, path)
            counts["feeds"] += 1
        sleep_until(end_s)


def read_pages(gateway: Gateway, path: str, end_s: float, counts: Counter[str]) -> None:
    """Finds the next position in the end of each page, because parsing it would limit the rate."""
    position = ""
    while time.time() < end_s:
        with ExitStack() as stack:
            page = gateway.send_request(stack, path + position).read()
        counts.update(pages=1, bytes=len(page))
        match = re.search(
            r'"(next_page_token|last_revision)":"([^"]+)"', page[-1000:].decode(errors="ignore")
        )
        if not match or b'"receipts":[]' in page[:100]:
            return
        position = f"&{'page_token' if match[1] == 'next_page_token' else 'after_revision'}={match[2]}"
        # A short page of receipts is the newest one, so the next attempt starts from the oldest again.
        if match[1] == "last_revision" and page.count(b'"proposal_id"') < 5_000:
            return


def run_reader(reader: Reader, gateway: Gateway, path: str, end_s: float) -> Counter[str]:
    counts: Counter[str] = Counter()
    while time.time() < end_s:
        try:
            reader(gateway, path, end_s, counts)
        except TRANSPORT_ERRORS as error:
            counts[f"errors ({error})"] += 1
            time.sleep(0.1)
    return counts


def wait_for_gateways(arguments: argparse.Namespace) -> Gateway:
    """Waits until the cluster is healthy, and returns its gateways for reads."""
    command = [arguments.binary, "cluster", "status", "--json", "--directory", arguments.directory]
    while time.time() < arguments.measure_at_unix_s:
        status = json.loads(subprocess.run(command, capture_output=True, check=False).stdout or "{}")
        if status.get("state") == "healthy":
            credentials = (
                Path(status["token_file"]).read_text().strip(),
                arguments.directory / "bundle" / "ca.pem",
            )
            return Gateway(status["endpoints"], *credentials).fetch_gateways("read")
        time.sleep(1)
    sys.exit(f"the cluster of {arguments.directory} was not healthy before --measure-at-unix-s")


def post_wide_offers(gateway: Gateway) -> list[str]:
    wants = [
        {"good": FIRST_GOOD + 1 + index, "limit_give": 1, "limit_receive": 1}
        for index in range(WIDE_WANT_COUNT)
    ]

    def post_offer(index: int) -> str:
        post = {"request_id": str(uuid.uuid4()), "member_id": FIRST_MEMBER_ID + index, "quantity": 1}
        post |= {"give_good": FIRST_GOOD, "wants": wants}
        return str(gateway.request_json("/v1/offers", post)["offer"]["offer_id"])

    with ThreadPoolExecutor(32) as executor:
        return list(executor.map(post_offer, range(WIDE_OFFER_COUNT)))


def write_expiring_offers(path: Path, member_ids: range, expires_at_s: float) -> None:
    expires_at = datetime.fromtimestamp(expires_at_s, UTC).isoformat(timespec="milliseconds")
    terms = f"{FIRST_GOOD},1,{FIRST_GOOD + 1},1,1,{expires_at}"
    with path.open("w") as file:
        file.write("offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive,expires_at\n")
        file.writelines(f"{member_id:x},{member_id},{terms}\n" for member_id in member_ids)


def import_offers(
    arguments: argparse.Namespace, gateway: Gateway, path: Path, member_ids: range
) -> list[str]:
    """Returns the ids of about 100 of the offers."""
    command = [arguments.binary, "import", path, "--directory", arguments.directory]
    subprocess.run(command, check=True)
    paths = [f"/v1/members/{member_id}/offers" for member_id in member_ids[:: len(member_ids) // 100 + 1]]
    with ThreadPoolExecutor(32) as executor:
        return [page["offers"][-1]["offer_id"] for page in executor.map(gateway.request_json, paths)]


def wait_for_expiry(gateway: Gateway, offer_ids: list[str]) -> Counter[str]:
    deadline, expired_count = time.time() + EXPIRY_TIMEOUT_S, 0
    while expired_count < len(offer_ids) and time.time() < deadline:
        time.sleep(1)
        with suppress(*TRANSPORT_ERRORS):
            offers = gateway.request_json("/v1/offers/lookup", {"offer_ids": offer_ids})["offers"]
            expired_count = sum(offer["status"] == "EXPIRED" for offer in offers)
    return Counter({"percent expired": 100 * expired_count // len(offer_ids)})


def sample_memory(gateway: Gateway, samples: list[Any]) -> None:
    """Appends the time and each node's resident memory every second, until the program exits."""
    while True:
        with suppress(*TRANSPORT_ERRORS):
            machines = gateway.request_json("/v1/cluster")["machines"]
            resident_mib = {
                str(machine["machine_id"]): sum(
                    int(node["counters"].get("resident_bytes", 0)) >> 20 for node in machine["nodes"]
                )
                for machine in machines
            }
            samples.append({"time_s": time.time(), "resident_mib": resident_mib})
        time.sleep(1)


def run_work(arguments: argparse.Namespace, executor: ProcessPoolExecutor, record: Any) -> None:
    kinds = [kind for kind in KINDS if kind in arguments.kinds]
    start_times = {
        kind: arguments.measure_at_unix_s + QUIET_S + index * (QUIET_S + WORK_S + RECOVERY_S)
        for index, kind in enumerate(kinds)
    }
    first_member_id = FIRST_MEMBER_ID + WIDE_OFFER_COUNT
    member_ids = range(first_member_id, first_member_id + arguments.expiring_offer_count)
    with tempfile.TemporaryDirectory() as temporary_directory:
        csv_path = Path(temporary_directory, "offers.csv")
        if "expiry" in kinds:
            write_expiring_offers(csv_path, member_ids, start_times["expiry"])
        gateway = wait_for_gateways(arguments).rotate_urls(-1)
        wide_ids = post_wide_offers(gateway) if "wide_offers" in kinds else []
        expiring_ids = import_offers(arguments, gateway, csv_path, member_ids) if "expiry" in kinds else []
    record["prepared_at_s"] = time.time()
    print(
        f"prepared {arguments.measure_at_unix_s - time.time():.0f} s before --measure-at-unix-s", flush=True
    )
    threading.Thread(target=sample_memory, args=[gateway, record["memory"]], daemon=True).start()

    def run_readers(reader: Reader, path: str, reader_count: int) -> Counter[str]:
        gateways, end_s = gateway.fetch_gateways(arguments.gateways), time.time() + WORK_S
        futures = [
            executor.submit(run_reader, reader, gateways.rotate_urls(index), path, end_s)
            for index in range(reader_count)
        ]
        return sum((future.result() for future in futures), Counter())

    def run_feeds(reader: Reader, lag_revision_count: int) -> Counter[str]:
        revision = max(0, int(gateway.request_json("/v1/offers")["revision"]) - lag_revision_count)
        return run_readers(reader, f"/v1/changes?after_revision={revision}", READER_COUNT)

    runners: dict[str, Callable[[], Counter[str]]] = {
        "resumed_feeds": lambda: run_feeds(read_feed, arguments.lag_revision_count),
        "stalled_feeds": lambda: run_feeds(stall_feeds, 0),
        "receipts": lambda: run_readers(read_pages, "/v1/receipts?page_size=10000", 1),
        "wide_offers": lambda: run_readers(read_pages, f"/v1/offers?offer_ids={','.join(wide_ids)}", 1),
        "snapshots": lambda: run_readers(read_pages, "/v1/snapshot?page_size=10000", READER_COUNT),
        "expiry": lambda: wait_for_expiry(gateway, expiring_ids),
    }
    for kind in kinds:
        if record["prepared_at_s"] > start_times[kind]:
            print(f"{kind}: skipped, because its start preceded the end of the preparation", flush=True)
            continue
        sleep_until(start_times[kind])
        start_s, counts = time.time(), runners[kind]()
        record["phases"].append({"kind": kind, "start_s": start_s, "end_s": time.time(), "counts": counts})
        print(f"{kind}: {format_counts(counts)}", flush=True)


def record_work(arguments: argparse.Namespace) -> None:
    record: Any = {"prepared_at_s": math.inf, "phases": [], "memory": []}
    with arguments.record.open("w") as file, ProcessPoolExecutor(READER_COUNT) as executor:
        # Starts every process now, while this one has no other thread and nothing is measured.
        list(executor.map(time.sleep, [0.1] * READER_COUNT))
        try:
            run_work(arguments, executor, record)
        finally:
            file.write(json.dumps(record))


def format_counts(counts: dict[str, int]) -> str:
    return ", ".join(
        f"{count / 1e6:.0f} MB" if name == "bytes" else f"{count} {name}" for name, count in counts.items()
    )


def print_report(arguments: argparse.Namespace) -> None:
    record, report = json.loads(arguments.record.read_text()), json.loads(arguments.bench_report.read_text())
    timeline, origin_s = report["timeline"], report["measured_from_unix_s"]
    # A second in which no loop cleared has no quantile.
    p99_ms = [math.inf if value is None else value for value in timeline["cleared_p99_ms"]]

    def list_seconds(start_s: float, end_s: float) -> list[int]:
        return [index for index in range(len(p99_ms)) if start_s <= origin_s + index + 0.5 < end_s]

    def list_memory(seconds: list[int]) -> list[dict[str, int]]:
        samples = record["memory"]
        return [sample["resident_mib"] for sample in samples if (sample["time_s"] - origin_s) // 1 in seconds]

    def print_row(name: str, seconds: list[int], affected_seconds: list[int], detail: str) -> None:
        values = [p99_ms[index] for index in seconds] or [math.nan]
        memory = list_memory(affected_seconds)
        cells = [
            name,
            len(seconds),
            f"{median(values):.0f}",
            f"{median(values) / median(p99_ms[index] for index in quiet_seconds):.2f}",
            f"{max(values):.0f}",
            sum(timeline["cleared"][index] for index in seconds) // len(values),
            sum(timeline["failed_attempts"][index] for index in affected_seconds),
            max((max(sample.values()) for sample in memory), default=""),
            max((sum(sample.values()) for sample in memory), default=""),
            detail,
        ]
        print(f"| {' | '.join(map(str, cells))} |")

    phases = record["phases"]
    affected = [list_seconds(phase["start_s"], phase["end_s"] + RECOVERY_S) for phase in phases]
    last_start_s = max((phase["start_s"] for phase in phases), default=0)
    quiet_seconds = sorted(
        set(list_seconds(record["prepared_at_s"] + RECOVERY_S, last_start_s)).difference(*affected)
    )
    if not quiet_seconds:
        sys.exit(f"{arguments.bench_report} has no quiet second before a phase of {arguments.record}")
    print("| Work | Seconds | Median p99, ms | Ratio | Worst p99, ms | Cleared/s | Failed attempts |", end="")
    print(" Peak MiB of a machine | Peak MiB of all | Completed |\n" + "|---" * 10 + "|")
    print_row("quiet", quiet_seconds, quiet_seconds, "")
    for phase, affected_seconds in zip(phases, affected, strict=True):
        seconds = list_seconds(phase["start_s"], phase["end_s"])
        print_row(phase["kind"], seconds, affected_seconds, format_counts(phase["counts"]))
    check = report["check"]
    print(f"\nHistory check: {check['violation_count']} violations, {check['unverified_count']} unverified")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True, dest="command")
    run = commands.add_parser("run", help="perform the work, and record its times")
    run.set_defaults(run_command=record_work)
    run.add_argument("record", type=Path, help="the JSON file to write")
    run.add_argument("--directory", type=Path, required=True, help="the cluster's directory")
    run.add_argument("--measure-at-unix-s", type=float, required=True, help="as for `folkring bench`")
    run.add_argument("--binary", default="folkring")
    run.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    run.add_argument(
        "--gateways", choices=["read", "write"], default="read", help="the endpoints to read from"
    )
    run.add_argument("--lag-revision-count", type=int, default=200_000, help="of the resumed feeds")
    run.add_argument("--expiring-offer-count", type=int, default=2_000_000)
    report = commands.add_parser("report", help="print a table of each kind's effect on clearing")
    report.set_defaults(run_command=print_report)
    report.add_argument("record", type=Path, help="what `run` wrote")
    report.add_argument("bench_report", type=Path, help="what `folkring bench --output` wrote")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    parsed_arguments.run_command(parsed_arguments)
