"""Run `folkring bench` on a local cluster, and print where each kind of thread spends the measured time.

For each kind, it gives the cores used, their share in the kernel, the mean number of threads that wait for a
core, and the thousands of time slices per second. It covers all processes of the binary, and needs Linux.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from single_machine import format_number, read_stolen_s

MIN_PRINTED_CORES = 0.1
MIN_PRINTED_STAGE_MS = 1


class ThreadTimes(NamedTuple):
    running_s: float
    kernel_s: float
    waiting_s: float
    slice_count: float


class Sample(NamedTuple):
    unix_s: float
    stolen_s: float
    # By the thread's kind and id.
    threads: dict[tuple[str, str], ThreadTimes]


def read_thread_times(thread: Path) -> ThreadTimes:
    running_ns, waiting_ns, slice_count = map(int, (thread / "schedstat").read_text().split())
    kernel_ticks = int((thread / "stat").read_text().rpartition(")")[2].split()[12])
    return ThreadTimes(
        running_ns / 1e9, kernel_ticks / os.sysconf("SC_CLK_TCK"), waiting_ns / 1e9, slice_count
    )


def take_sample(binary: Path) -> Sample:
    sample = Sample(time.time(), read_stolen_s(), {})
    for process in Path("/proc").glob("[0-9]*"):
        # A process or a thread can exit at any time.
        with contextlib.suppress(OSError):
            if (process / "exe").readlink() != binary:
                continue
            arguments = (process / "cmdline").read_text().split("\0")
            role = arguments[2] if arguments[1:2] == ["node"] else "generator"
            for thread in (process / "task").iterdir():
                name = "" if thread.name == process.name else (thread / "comm").read_text().strip()
                kind = name if name.startswith((role, "bench")) else f"{role} {name}".strip()
                sample.threads[kind, thread.name] = read_thread_times(thread)
    return sample


def format_threads(first: Sample, last: Sample) -> list[str]:
    duration_s = last.unix_s - first.unix_s
    rates: dict[str, list[list[float]]] = defaultdict(list)
    for key in first.threads.keys() & last.threads.keys():
        pairs = zip(first.threads[key], last.threads[key], strict=True)
        rates[key[0]].append([(end - start) / duration_s for start, end in pairs])
    totals = {kind: ThreadTimes(*map(sum, zip(*rows, strict=True))) for kind, rows in rates.items()}
    lines = [
        f"{kind} x{len(rates[kind])}: {times.running_s:.2f} {times.kernel_s / times.running_s:.0%}"
        f" {times.waiting_s:.2f} {times.slice_count / 1000:.0f}k"
        for kind, times in sorted(totals.items())
        if times.running_s >= MIN_PRINTED_CORES
    ]
    cores = sum(times.running_s for times in totals.values())
    return [*lines, f"all: {cores:.1f}, stolen {(last.stolen_s - first.stolen_s) / duration_s:.2f}"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("options", nargs=argparse.REMAINDER, help="the arguments of `folkring bench`")
    arguments = parser.parse_args()
    binary, samples = arguments.binary.resolve(), []
    with tempfile.TemporaryFile() as output:
        process = subprocess.Popen([binary, "bench", "--json", *arguments.options], stdout=output)
        while process.poll() is None:
            samples.append(take_sample(binary))
            time.sleep(1)
        output.seek(0)
        report = json.load(output)
    start_s, latencies = report["measured_from_unix_s"], report["latency_ms"]
    measured = [sample for sample in samples if 0 <= sample.unix_s - start_s <= report["duration_s"]]
    print("; ".join(format_threads(measured[0], measured[-1])))
    fields = {
        "p50": latencies["cleared"]["p50"],
        **{kind: latencies[kind]["p99"] for kind in ("cleared", "rejected", "feed_lag", "send_delay")},
        "cpu_s/M": report["servers"]["cpu_s_per_million_requests"],
        "MiB": report["measured"]["max_memory_mib"],
        "violations": report["check"]["violation_count"],
    }
    print(*(f"{name}={format_number(value)}" for name, value in fields.items()))
    stages = [stage for stage in report["stages_ms"] if stage["tail_mean"] >= MIN_PRINTED_STAGE_MS]
    print("mean/tail:", *(f"{row['stage']}={row['mean']:.1f}/{row['tail_mean']:.0f}" for row in stages))
    print("p99 by second:", *map(format_number, report["timeline"]["cleared_p99_ms"]))
    print("PASS" if report["passed"] else "FAIL", *(text[:24] for text in report["failures"]), sep="; ")


if __name__ == "__main__":
    main()
