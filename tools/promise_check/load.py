"""Runs `folkring bench` beside the recorder, whose own clients send only a few hundred requests per second.

The two trade different members' offers. `folkring bench` checks its own requests, the feed and the snapshots.
"""

import json
import re
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from .cluster import LocalCluster
from .record import Json, Record

WORKLOAD = Path(__file__).parents[2] / "benchmarks/workloads/folkring.toml"
FEED_COUNT = 30
# The faults may outlast `duration_s` by this much.
MARGIN_S = 900
REPORT_TIMEOUT_S = 600


@dataclass
class Load:
    process: subprocess.Popen[bytes]
    directory: Path

    def wait_for_warmup(self) -> None:
        log = self.directory / "bench.log"
        while not (match := re.search(r"warmup ends at Unix time ([\d.]+)\n", log.read_text())):
            if self.process.poll() is not None:
                raise RuntimeError(f"folkring bench has exited: {log.read_text()[-1000:]}")
            time.sleep(0.2)
        time.sleep(max(0, float(match[1]) - time.time()))

    def request_stop(self) -> None:
        (self.directory / "bench.stop").touch()

    def wait_for_report(self) -> Json:
        """Ignores the exit status, because a run with these faults misses the workload's latency limits."""
        self.process.wait(REPORT_TIMEOUT_S)
        report: Json = json.loads((self.directory / "bench.json").read_text() or "{}")
        if "check" not in report:
            return {"error": (self.directory / "bench.log").read_text()[-1000:], **report}
        names = ("check", "measured_from_unix_s", "duration_s", "reason_counts", "timeline")
        return {name: report[name] for name in names}


def start_load(cluster: LocalCluster, scale: float, duration_s: float, history: Path | None) -> Load:
    options = {
        "--directory": cluster.directory,
        "--scale": scale,
        "--warmup-s": 2,
        "--duration-s": round(duration_s + MARGIN_S),
        "--stop-file": cluster.directory / "bench.stop",
        "--feed-count": FEED_COUNT,
        "--ideal-cleared-per-s": 1,
        "--history": history or cluster.directory / "bench.history",
    }
    command: list[str | Path] = [
        cluster.binaries[-1],
        "bench",
        WORKLOAD,
        "--json",
        *(f"{name}={value}" for name, value in options.items()),
    ]
    print(f"loading the book of scale {scale}", file=sys.stderr)
    with (
        (cluster.directory / "bench.json").open("w") as out,
        (cluster.directory / "bench.log").open("w") as log,
    ):
        return Load(subprocess.Popen(command, stdout=out, stderr=log), cluster.directory)


def summarize_load(record: Record) -> Json:
    """Gives the checker's verdict, and the rates in the second before each fault."""
    if "check" not in record.load:
        return record.load
    timeline = record.load["timeline"]
    rates = [sum(counts) for counts in zip(timeline["proposals"], timeline["trader_operations"], strict=True)]
    lines = []
    for fault in (fault for fault in record.faults if "started_at" in fault):
        second = int(
            record.monotonic_epoch_unix_s + fault["started_at"] - record.load["measured_from_unix_s"]
        )
        index = max(0, second - 1)
        counts = (
            f"{rates[index]} requests, {timeline['cleared'][index]} loops" if index < len(rates) else "idle"
        )
        lines.append(f"{second} s: {fault['name']} after a second of {counts}")
    return {
        "faults": lines,
        "requests_per_s": round(sum(rates) / len(rates)),
        "reason_counts": record.load["reason_counts"],
        "check": record.load["check"],
    }
