"""Run the single-machine cases of docs/performance.md and print one line per case.

The cases are sized for 32 cores and 128 GiB. Times are milliseconds, and latencies are p99 unless labelled.
"""

import argparse
import json
import math
import os
import socket
import statistics
import subprocess
import tempfile
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

Report = dict[str, Any]

WORKLOAD_DIRECTORY = Path(__file__).parent / "workloads"
# The result of `folkring bench folkring.toml --reference` at scale 1.
IDEAL_CLEARED_PER_S = 8400
SMALL_BOOK_OFFER_COUNT = 600_000
SCALE_1_OFFER_COUNT = 6_000_000
OVERLOAD_SERVER_CORE_COUNT = 2
# Each of the three gateways gets one thread for its connections, which the second scale overloads.
HTTP_SERVER_CORE_COUNT = 9
HTTP_SCALES = (0.5, 1.0, 2.0)
IDLE_SAMPLE_COUNT = 200

# Name: (scale, options). Options are split at spaces.
FULL_BOOK_CASES = {
    "scale-1": (1, ""),
    "shards-2": (1, "--shards 2"),
    "shards-1": (1, "--shards 1"),
    "wants-64": (1, "--want-count 64"),
    "snapshot": (
        1,
        "--override pass.max_resync_s=10 "
        "--override events=[{kind='fleet_resync',start_s=1,period_s=0,duration_s=1,fraction=0.0034}]",
    ),
}
# Name: (workload, scale). These run for the workload's own duration.
COMPLETE_CASES = {
    f"{workload}-{scale}": (workload, scale)
    for workload in ("folkring", "faults", "overload")
    for scale in range(1, 11)
}
SMALL_BOOK_CASES = {
    "exact": (1, ""),
    "same-terms": (1, "--same-terms"),
    "no-stale-filter": (1, "--set stale_filter_entries=0"),
    "hot-owners": (1, "--override hot_set.selection=top_owners --override book.owner_zipf_exponent=1.2"),
    "eight-legs": (1, "--override proposals.leg_count_weights=[0,0,0,0,0,1]"),
    "partial-fills": (1, "--override proposals.max_fill_share=0.1"),
    "many-wants": (1, "--want-count 64"),
    "old-snapshots": (1, "--override fleet_classes.1.snapshot_age_ms=[[0,10000],[1,20000]]"),
    "retry-storm": (1, "--override retries.duplicate_share=1 --override retries.timeout_ms=10"),
    "text-ids": (1, "--text-ids"),
    "unbatched": (1, "--max-batch-size 1"),
    "http": (0.2, "--http"),
}


def format_number(value: float | None) -> str:
    if value is None:
        return "none"
    if value > 1e300:
        return "inf"
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def format_timeline(latencies_ms: list[float | None]) -> str:
    """Return the median of the per-second latencies, and the three highest as LATENCY@SECOND."""
    seconds = sorted((ms or math.inf, second) for second, ms in enumerate(latencies_ms)) or [(math.inf, 0)]
    highest = ",".join(f"{format_number(ms)}@{second}" for ms, second in seconds[-3:])
    return f"per_second={format_number(seconds[len(seconds) // 2][0])},{highest}"


def format_report(report: Report) -> str:
    latencies, measured, servers = report["latency_ms"], report["measured"], report["servers"] or {}
    values = {
        "loops/s": report["cleared_per_s"],
        "p50": latencies.get("cleared", {}).get("p50"),
        **{
            kind: latencies[kind]["p99"]
            for kind in ("cleared", "rejected", "cancel", "overload_cancel", "feed_lag", "send_delay")
            if kind in latencies
        },
        "efficiency": measured.get("min_clear_efficiency"),
        "cores": servers.get("cores"),
        "cpu_s/M": servers.get("cpu_s_per_million_requests"),
        "p99.9": measured.get("cleared_p999_ms"),
        "MiB": measured.get("max_memory_mib"),
        "violations": report["check"]["violation_count"],
        **{key: measured[key] for key in ("max_resync_s", "max_in_doubt_ms") if key in measured},
    }
    fields = [f"{name}={format_number(value)}" for name, value in values.items()]
    for fault in report["faults"]:
        fields.append(f"{fault['kind']}:{fault['target']}={format_number(fault['recovery_ms'])}")
    for overload in report["overloads"]:
        fields += [f"{key}={format_number(overload[key])}" for key in ("goodput_ratio", "recovery_ms")]
    if report["overloads"]:
        fields.append(f"peak_proposals/s={max(report['timeline']['proposals'])}")
        fields.append(f"refused={report['reason_counts'].get('OVERLOADED', 0)}")
    fields += [f"{row['stage']}_mean={format_number(row['mean'])}" for row in report.get("stages_ms", [])]
    fields += [f"{role}_cores={use['cores']:.2f}" for role, use in servers.get("roles", {}).items()]
    fields.append(format_timeline(report["timeline"]["cleared_p99_ms"]))
    verdict = "PASS" if report["passed"] else "FAIL " + "; ".join(text[:32] for text in report["failures"])
    return " ".join([*fields, verdict])


def build_small_book_options(scale: float, total_offer_count: int = SMALL_BOOK_OFFER_COUNT) -> str:
    """Return overrides that keep `total_offer_count` offers, so that `scale` changes only the rates."""
    offer_count = round(total_offer_count / scale)
    sizes = f"--override book.offer_count={offer_count} --override book.member_count={offer_count // 2}"
    # IDEAL_CLEARED_PER_S does not apply to another book or workload.
    return f"{sizes} --override pass.min_ideal_ratio=0"


def encode_post_request(host: str, token: str, member_id: int, request_id: str) -> bytes:
    wants = [{"good": 2, "limit_give": 1, "limit_receive": 1}]
    offer = {"request_id": request_id, "member_id": member_id, "give_good": 1, "quantity": 1, "wants": wants}
    body = json.dumps(offer)
    headers = f"Host: {host}\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}"
    return f"POST /v1/offers HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()


def create_uuid_v7() -> str:
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | uuid.uuid4().int % 2**76))


def measure_median_ms(operation: Callable[[int], None]) -> float:
    """Time calls of `operation(index)`, each after a pause longer than any batching interval."""
    durations = []
    for index in range(IDLE_SAMPLE_COUNT):
        time.sleep(0.01)
        start = time.perf_counter()
        operation(index)
        durations.append(time.perf_counter() - start)
    return statistics.median(durations) * 1000


@dataclass
class Runner:
    binary: str
    scale_factor: float
    bench_options: str

    def run_bench(self, scale: float, options: str, workload: str = "folkring") -> Report:
        scale *= self.scale_factor
        # A history on disk would compete with the servers' syncs.
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            command = [self.binary, "bench", str(WORKLOAD_DIRECTORY / f"{workload}.toml")]
            command += f"--json --quiet --scale {scale} --history {directory}/history".split()
            command += ["--ideal-cleared-per-s", str(IDEAL_CLEARED_PER_S * scale)]
            command += f"{options} {self.bench_options}".split()
            process = subprocess.run(command, capture_output=True, text=True, check=False)
        report: Report = json.loads(process.stdout or "{}")
        if "passed" not in report:
            raise RuntimeError(
                f"exit status {process.returncode}: {(process.stdout + process.stderr)[-300:]}"
            )
        return report

    @contextmanager
    def start_cluster(self, options: str = "", cores: list[int] | None = None) -> Iterator[str]:
        """Yield the directory of a new cluster whose processes run only on `cores`, if given."""
        prefix = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []
        with tempfile.TemporaryDirectory() as parent_directory:
            directory = f"{parent_directory}/cluster"
            command = [self.binary, "--directory", directory, "cluster"]
            try:
                subprocess.check_output([*prefix, *command, "start", *options.split()])
                yield directory
            finally:
                subprocess.check_output([*command, "stop"])

    def measure_full_book(self, name: str) -> str:
        scale, options = FULL_BOOK_CASES[name]
        return format_report(self.run_bench(scale, f"--warmup-s 5 --duration-s 20 {options}"))

    def measure_small_book(self, name: str) -> str:
        scale, options = SMALL_BOOK_CASES[name]
        # Snapshots reach their specified age only after a warmup of that length.
        options += f" --warmup-s {20 if name == 'old-snapshots' else 4} --duration-s 6"
        return format_report(self.run_bench(scale, f"{options} {build_small_book_options(scale)}"))

    def measure_rates(self, scale: int) -> str:
        """Run the rates of `scale` with the book of scale 1, until two bursts have passed."""
        options = build_small_book_options(scale, SCALE_1_OFFER_COUNT)
        return format_report(self.run_bench(scale, f"--warmup-s 3 --duration-s 47 {options}"))

    def measure_burst(self, scale: int) -> str:
        """Run the rates of `scale` for 6 s, of which one is a burst, with a tenth of its book."""
        options = build_small_book_options(scale, SMALL_BOOK_OFFER_COUNT * scale)
        options += " --warmup-s 4 --duration-s 6 --override bursts.0.start_s=2"
        return format_report(self.run_bench(scale, options))

    def run_on_restricted_servers(
        self, scale: float, options: str, core_count: int = OVERLOAD_SERVER_CORE_COUNT
    ) -> Report:
        """Confine the servers to a few cores, so that a generator on the others can overload them."""
        cores = sorted(os.sched_getaffinity(0))
        with self.start_cluster("--shards 1", cores[:core_count]) as directory:
            options += f" --directory {directory} --exclusive {build_small_book_options(scale)}"
            os.sched_setaffinity(0, cores[core_count:])
            try:
                return self.run_bench(scale, options)
            finally:
                os.sched_setaffinity(0, cores)

    def measure_overload(self) -> str:
        """Bisect for the highest scale that meets every criterion, then offer 5 times that for 10 s."""
        passing_scale, failing_scale = 0.25, 4.0
        generator_options = f"--feed-count 30 --worker-count {len(os.sched_getaffinity(0)) // 2}"
        probes = []
        for _ in range(4):
            scale = round(math.sqrt(passing_scale * failing_scale), 2)
            report = self.run_on_restricted_servers(scale, f"{generator_options} --warmup-s 3 --duration-s 5")
            is_passing = all(criterion["passed"] for criterion in report["criteria"])
            passing_scale, failing_scale = (scale, failing_scale) if is_passing else (passing_scale, scale)
            latency = format_number(report["measured"]["cleared_p99_ms"])
            probes.append(f"scale {scale} cleared={latency} {'PASS' if is_passing else 'FAIL'}")
        burst = (
            "start_s=6,period_s=0,duration_ms=10000,trader_multiplier=5,proposal_multiplier=5,"
            "fleet_class='all',overload=true"
        )
        options = f"{generator_options} --warmup-s 4 --duration-s 27 --override bursts=[{{{burst}}}]"
        options += (
            " --override pass.min_overload_goodput_ratio=0.8 --override pass.overload_cancel_p99_ms=250"
        )
        options += " --override pass.max_overload_recovery_ms=5000"
        report = self.run_on_restricted_servers(passing_scale, options)
        return f"({', '.join(probes)}) 5 x scale {passing_scale}: {format_report(report)}"

    def measure_http_overload(self) -> str:
        lines = []
        for scale in HTTP_SCALES:
            # Each worker opens up to 1,536 connections, and all need to fit in a limit of 20,000 descriptors.
            options = "--http --worker-count 10 --warmup-s 3 --duration-s 5"
            report = self.run_on_restricted_servers(scale, options, HTTP_SERVER_CORE_COUNT)
            refused_share = format_number(report["measured"]["max_refused_share"])
            lines.append(f"scale {scale}: refused={refused_share} {format_report(report)}")
        return "\n".join(lines)

    def measure_complete_workload(self, name: str) -> str:
        workload, scale = COMPLETE_CASES[name]
        return format_report(self.run_bench(scale, "", workload))

    def measure_idle_request(self) -> str:
        with self.start_cluster() as directory, tempfile.TemporaryFile(dir=directory) as file:
            command = [self.binary, "--directory", directory, "--json", "cluster", "status"]
            status = json.loads(subprocess.check_output(command))
            host, port = status["endpoints"][0].removeprefix("http://").split(":")
            token = Path(status["token_file"]).read_text().strip()
            # `http.client` would add 0.3 to 0.6 ms of its own to each request.
            connection = socket.create_connection((host, int(port)))

            def post_offer(requests: list[bytes], index: int) -> None:
                connection.sendall(requests[index])
                response = connection.recv(4096)
                if b"COMMITTED" not in response or not response.rstrip().endswith(b"}"):
                    raise RuntimeError(f"post {index} has no complete COMMITTED response: {response!r}")

            def sync_block(_index: int) -> None:
                os.pwrite(file.fileno(), bytes(4096), 0)
                os.fdatasync(file.fileno())

            fields = []
            # The client library sends a UUIDv7. Any other id needs a check at a shard.
            for name, request_id in [("post", create_uuid_v7()), ("text_id_post", "a")]:
                member_ids = range(IDLE_SAMPLE_COUNT)
                requests = [
                    encode_post_request(host, token, member_id, request_id) for member_id in member_ids
                ]
                fields.append(f"{name}_p50={measure_median_ms(partial(post_offer, requests)):.2f}")
            return " ".join([*fields, f"sync_p50={measure_median_ms(sync_block):.2f}"])


def read_stolen_s() -> float:
    """Return for how long the hypervisor has kept this machine's cores waiting."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


@contextmanager
def sample_stolen_cores() -> Iterator[list[float]]:
    """Yield a list that receives, for each second, how many cores waited for the hypervisor."""
    samples: list[float] = []
    stop_event = threading.Event()

    def collect_samples() -> None:
        previous_s = read_stolen_s()
        while not stop_event.wait(1):
            stolen_s = read_stolen_s()
            samples.append(stolen_s - previous_s)
            previous_s = stolen_s

    thread = threading.Thread(target=collect_samples)
    thread.start()
    try:
        yield samples
    finally:
        stop_event.set()
        thread.join()


def run_case(name: str, measure: Callable[[], str]) -> str:
    """Return the line for a case. An error is part of that line, so that later cases still run."""
    start = time.monotonic()
    with sample_stolen_cores() as samples:
        try:
            result = measure()
        except (RuntimeError, subprocess.CalledProcessError) as error:
            result = f"ERROR {error}"
    samples = samples or [0]
    stolen = f"{statistics.mean(samples):.2f} cores stolen, {max(samples):.1f} in the worst second"
    return f"{name} ({time.monotonic() - start:.0f} s, {stolen}): {result}"


def main() -> None:
    cases: dict[str, Callable[[Runner], str]] = {
        **{name: partial(Runner.measure_full_book, name=name) for name in FULL_BOOK_CASES},
        **{name: partial(Runner.measure_small_book, name=name) for name in SMALL_BOOK_CASES},
        **{name: partial(Runner.measure_complete_workload, name=name) for name in COMPLETE_CASES},
        **{f"rates-{scale}": partial(Runner.measure_rates, scale=scale) for scale in range(2, 11)},
        **{f"burst-{scale}": partial(Runner.measure_burst, scale=scale) for scale in range(2, 11)},
        "overload": Runner.measure_overload,
        "http-overload": Runner.measure_http_overload,
        "idle": Runner.measure_idle_request,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=cases, metavar="CASE", help=", ".join(cases))
    parser.add_argument("--binary", default="target/dist/folkring")
    parser.add_argument("--scale-factor", type=float, default=1, help="multiplies the scale of every case")
    parser.add_argument("--bench-options", default="", help="additional options for `folkring bench`")
    arguments = parser.parse_args()
    runner = Runner(arguments.binary, arguments.scale_factor, arguments.bench_options)
    for name in arguments.cases:
        print(run_case(name, partial(cases[name], runner)), flush=True)


if __name__ == "__main__":
    main()
