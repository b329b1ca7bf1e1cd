"""Run `folkring bench` with a burst every 4 s, and change the threads' cores and policies between bursts.

Usage, as root: rotate.py BINARY VARIANT,... ROUND_COUNT BENCH_ARGUMENT...

A variant is "-" or a string of these letters: i, replicas with idle priority; b, only their background
threads; r, replicas on any core; l, unpinned clients; n, real-time clients; w, unpinned workers; o, ordinary
workers; a, no reserved cores. For each variant it prints the p99 of each burst, the median p99 of the other
seconds, and for each of `KINDS` the cores used and the threads waiting during the bursts.
See `journal/one-machine-capacity.md`.
"""

import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))
from thread_times import take_sample

PERIOD_S = 4
KINDS = {
    "bench-worker": "W",
    "bench-link": "L",
    "bench-feed": "F",
    "bench-replica": "D",
    "gateway-worker": "C",
    "gateway": "G",
    "proxy": "P",
    "shard": "S",
    "shard disk-background": "B",
}
SERIES = ("cleared", "feed_lag", "send_delay")
ALL_CORES = os.sched_getaffinity(0)


def apply_variant(variant: str, threads: dict[tuple[str, str], tuple[set[int], int]]) -> None:
    shared_cores = next(cores for (kind, _), (cores, _) in threads.items() if kind == "gateway-worker")
    for (kind, thread_id), (cores, policy) in threads.items():
        is_replica = kind.startswith("shard")
        if "i" in variant and is_replica or "b" in variant and kind == "shard disk-background":
            policy = os.SCHED_IDLE
        if "r" in variant and is_replica:
            cores = ALL_CORES
        if "l" in variant and kind == "bench-link" or "w" in variant and kind == "bench-worker":
            cores = shared_cores
        if "o" in variant and kind == "bench-worker":
            policy = os.SCHED_OTHER
        if "n" in variant and kind == "bench-link":
            policy = os.SCHED_RR
        if "a" in variant and (len(cores) > 1 or not kind.startswith("bench")):
            cores = ALL_CORES
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(thread_id), cores)
            priority = (1 + (kind == "bench-worker")) * (policy & 0xFF == os.SCHED_RR)
            os.sched_setscheduler(int(thread_id), policy, os.sched_param(priority))


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def main() -> None:
    binary, variants = Path(sys.argv[1]).resolve(), sys.argv[2].split(",")
    slots = variants * int(sys.argv[3])
    options = f"--json --warmup-s 6 --duration-s {len(slots) * PERIOD_S} --override bursts.0.start_s=1"
    options += f" --override bursts.0.period_s={PERIOD_S}"
    usage: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(lambda: [0.0, 0.0]))
    launch_s = time.time()
    with tempfile.TemporaryFile() as output:
        command = [binary, "bench", *options.split(), *sys.argv[4:]]
        process = subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True)
        line = next(line for line in process.stderr if "warmup ends" in line or "rror" in line)
        start_s = float(re.findall(r"Unix time ([\d.]+)", line)[0])
        sleep_until(start_s - 0.5)
        threads = {}
        for key in take_sample(binary).threads:
            with contextlib.suppress(OSError):
                threads[key] = (os.sched_getaffinity(int(key[1])), os.sched_getscheduler(int(key[1])))
        for index, variant in enumerate(slots):
            sleep_until(start_s + index * PERIOD_S)
            apply_variant(variant, threads)
            sleep_until(start_s + index * PERIOD_S + 0.95)
            first = take_sample(binary)
            sleep_until(start_s + index * PERIOD_S + 1.95)
            last = take_sample(binary)
            divisor = (last.unix_s - first.unix_s) * int(sys.argv[3])
            usage[variant]["st"][0] += (last.stolen_s - first.stolen_s) / divisor
            for key in first.threads.keys() & last.threads.keys():
                for row in usage[variant][KINDS.get(key[0], "O")], usage[variant]["all"]:
                    row[0] += (last.threads[key].running_s - first.threads[key].running_s) / divisor
                    row[1] += (last.threads[key].waiting_s - first.threads[key].waiting_s) / divisor
        process.communicate()
        output.seek(0)
        report = json.load(output)
    latencies = [min(ms or 9999, 9999) for ms in report["timeline"]["cleared_p99_ms"]]
    print(f"loaded {start_s - launch_s:.0f} s, ended {time.time() - launch_s:.0f} s")
    for variant in variants:
        starts = [index * PERIOD_S for index, name in enumerate(slots) if name == variant]
        bursts = ",".join(f"{max(latencies[start + 1 : start + 3]):.0f}" for start in starts)
        quiet = statistics.median(latencies[start + offset] for start in starts for offset in (0, 3))
        rows = (f"{kind}{row[0]:.1f}/{row[1]:.0f}" for kind, row in sorted(usage[variant].items()))
        print(f"{variant}: {bursts} q{quiet:.0f}", *rows)
    stages = [row for row in report["stages_ms"] if row["tail_mean"] >= 2]
    print(*(f"{row['stage']}={row['mean']:.1f}/{row['tail_mean']:.0f}" for row in stages))
    print(*(f"{kind}={min(report['latency_ms'][kind]['p99'], 9999):.1f}" for kind in SERIES))
    servers = report["servers"]
    print(
        "tick",
        servers["median_tick_ms"],
        "maps",
        servers["map_change_count"],
        *(round(value) for value in report["generator"].values() if isinstance(value, (int, float))),
    )
    pattern = "delayed|hedge|evict|miss|refus|switch"
    for role in "gateway", "proxy":
        counters = servers["roles"][role]["counters"].items()
        print(
            *(
                f"{name[len(role) + 1 :]}={value}"
                for name, value in counters
                if value and re.search(pattern, name)
            )
        )


if __name__ == "__main__":
    main()
