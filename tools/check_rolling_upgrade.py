"""Upgrades a local cluster under load, rolls it back, cuts its power in the mixed state, and finalizes.

Usage: python3 -m tools.check_rolling_upgrade OLD_BINARY NEW_BINARY [--scale X] [-- START_OPTIONS]

The load lasts as long as the steps. The tool prints each step's longest gap in clearing and failed attempts,
and each run's failed requests and violations. The exit status is 1 after a violation, or after a failed
request or a gap above 100 ms in any run but that of the power loss.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tools.check_upgrade import expect_failure
from tools.local_cluster import ENVIRONMENT, LocalCluster, create_cluster_directory, wait_until

WORKLOAD = Path(__file__).parent.parent / "benchmarks/workloads/folkring.toml"
MAX_GAP_MS = 100
# The benchmark reports a gap only if this many loops would have cleared in it.
MIN_GAP_LOOP_COUNT = 30
PAUSE_BETWEEN_STEPS_S = 2
WARMUP_S = 5
FAILURE_REASONS = ("OVERLOADED", "UNAVAILABLE", "TIMEOUT")
STEP_TIMEOUT_S = 600

Step = tuple[str, Callable[[], object]]


@dataclass
class Upgrade:
    old: LocalCluster
    new: LocalCluster
    options: argparse.Namespace

    def list_machines(self) -> list[Any]:
        return list(self.new.run_command("cluster", "status")["machines"])

    def restart_machines(self, cluster: LocalCluster, machine_ids: list[int]) -> None:
        """The machines of a local cluster restart with the binary of the command."""
        command = cluster.build_command("cluster", "restart", *machine_ids)
        subprocess.run(
            command, env=ENVIRONMENT, stdout=subprocess.DEVNULL, timeout=STEP_TIMEOUT_S, check=True
        )
        versions = {
            machine["version"] for machine in self.list_machines() if machine["machine_id"] in machine_ids
        }
        assert versions == {read_release(cluster.binary)}, versions

    def cycle_power(self) -> None:
        """With --fault-injection, SIGKILL loses the unsynced writes. Each machine keeps its binary."""
        machines = self.list_machines()
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for machine in machines:
                os.killpg(machine["pid"], number)
        clusters = {read_release(cluster.binary): cluster for cluster in (self.old, self.new)}
        for machine in machines:
            command = clusters[machine["version"]].build_command(
                "machine", "--machine-id", machine["machine_id"]
            )
            subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.DEVNULL, start_new_session=True)
        wait_until(
            lambda: all(node["healthy"] for machine in self.list_machines() for node in machine["nodes"])
        )
        assert [machine["version"] for machine in self.list_machines()] == [
            machine["version"] for machine in machines
        ]

    def run_under_load(self, steps: list[Step]) -> tuple[bool, bool]:
        """Returns whether the run had no violation, and whether it had no failed request or long gap."""
        stop_path = self.new.directory / "stop-load"
        stop_path.unlink(missing_ok=True)
        command = self.new.build_command(
            *("bench", WORKLOAD, "--exclusive", "--scale", self.options.scale, "--warmup-s", WARMUP_S),
            *("--duration-s", len(steps) * STEP_TIMEOUT_S, "--stop-file", stop_path),
            *("--feed-count", self.options.feed_count, "--ideal-cleared-per-s", 1),
        )
        periods, log_path = [], self.new.directory / "load.log"
        with (
            log_path.open("w") as log,
            subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.PIPE, stderr=log) as bench,
        ):
            try:
                wait_for_load(bench, log_path)
                for title, run_step in steps:
                    step_start = time.time()
                    run_step()
                    periods.append((title, step_start, time.time()))
                    time.sleep(PAUSE_BETWEEN_STEPS_S)
            finally:
                stop_path.touch()
                output = bench.communicate()[0]
        report = json.loads(output)
        assert "timeline" in report, report
        timeline, origin = report["timeline"], report["measured_from_unix_s"]
        assert origin <= periods[0][1] and periods[-1][2] < origin + report["duration_s"], periods
        for title, step_start, step_end in periods:
            seconds = slice(int(step_start - origin), int(step_end - origin) + 2)
            print(
                f"{title}: {step_end - step_start:.1f} s, "
                f"longest gap {max(timeline['longest_gap_ms'][seconds])} ms, "
                f"{sum(timeline['failed_attempts'][seconds])} failed attempts, "
                f"of which {sum(timeline['refused_attempts'][seconds])} were refused"
            )
        check, failed_share = report["check"], report["measured"]["max_refused_share"]
        print(
            f"  {check['counts']['request_count']} requests, a share of {failed_share:.2g} failed, "
            f"{check['violation_count']} violations, {check['unverified_count']} unverified, "
            f"longest gap {max(timeline['longest_gap_ms'])} ms "
            f"(gaps below {1_000 * MIN_GAP_LOOP_COUNT / report['cleared_per_s']:.0f} ms are not detected)",
            flush=True,
        )
        reasons = {name: count for name, count in report["reason_counts"].items() if name in FAILURE_REASONS}
        latencies = report["all_phases_cleared_latency_ms"]
        print(f"  failed attempts: {reasons}; cleared loops in ms: {latencies}", flush=True)
        is_correct = check["violation_count"] + check["unverified_count"] == 0
        return is_correct, failed_share == 0 and max(timeline["longest_gap_ms"]) <= MAX_GAP_MS


def wait_for_load(bench: subprocess.Popen[bytes], log_path: Path) -> None:
    """Returns when the benchmark has posted its book and ended its warmup."""
    while not (match := re.search(r"warmup ends at Unix time (\S+)\n", log_path.read_text())):
        assert bench.poll() is None, log_path.read_text()
        time.sleep(0.1)
    time.sleep(max(0, float(match[1]) + 1 - time.time()))


def read_release(binary: Path) -> str:
    return subprocess.check_output([binary, "--version"], text=True).split()[1]


@contextmanager
def follow_backup(cluster: LocalCluster, location: Path) -> Iterator[None]:
    command = cluster.build_command("backup", location, "--follow")
    with subprocess.Popen(
        command, env=ENVIRONMENT, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as follower:
        try:
            yield
            assert follower.poll() is None, "`backup --follow` has exited"
        finally:
            follower.terminate()


def check_restore(source: LocalCluster, binary: Path, location: Path) -> None:
    """Restores the idle `source` from an archive that follows it, and starts the result."""
    status = source.run_command("cluster", "status")
    wait_until(
        lambda: (
            int(source.run_command("backup", location, "--list")["ranges"][-1]["last_revision"])
            >= status["revision"]
        )
    )
    with create_cluster_directory(binary) as restored:
        result = restored.run_command("restore", location)
        assert restored.run_command("cluster", "start")["cluster_version"] == status["cluster_version"]
    print(
        f"{read_release(binary)} restored {result['offer_count']} offers "
        f"at cluster version {status['cluster_version']}"
    )


def run_upgrade(upgrade: Upgrade) -> bool:
    old, new = upgrade.old, upgrade.new
    status = old.run_command("cluster", "start", "--fault-injection", *upgrade.options.start_options)
    all_ids = [machine["machine_id"] for machine in status["machines"]]
    first_ids, other_ids = all_ids[: len(all_ids) // 2], all_ids[len(all_ids) // 2 :]
    location = old.directory / "backups"
    with follow_backup(new, location):
        rolling = upgrade.run_under_load(
            [
                ("forward", lambda: upgrade.restart_machines(new, all_ids)),
                ("back", lambda: upgrade.restart_machines(old, all_ids)),
                ("forward, the first machines", lambda: upgrade.restart_machines(new, first_ids)),
            ]
        )
        expect_failure(new, "does not support cluster version", "cluster", "finalize-upgrade")
        is_power_loss_correct, _ = upgrade.run_under_load(
            [("power loss in the mixed state", upgrade.cycle_power)]
        )
        check_restore(old, old.binary, location)
        finalizing = upgrade.run_under_load(
            [
                ("forward, the other machines", lambda: upgrade.restart_machines(new, other_ids)),
                ("finalize", lambda: new.run_command("cluster", "finalize-upgrade")),
                ("restart after the finalization", lambda: upgrade.restart_machines(new, all_ids)),
            ]
        )
        assert (
            new.run_command("cluster", "finalize-upgrade")["cluster_version"] == status["cluster_version"] + 1
        )
        check_restore(new, new.binary, location)
    expect_failure(old, "is too old", "cluster", "restart")
    expect_failure(old, "is too old", "backup", location, "--list")
    return is_power_loss_correct and all(rolling + finalizing)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("old_binary", type=Path)
    parser.add_argument("new_binary", type=Path, help="must support the next cluster version")
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--feed-count", type=int, default=300)
    parser.add_argument("start_options", nargs="*", help="such as: -- --machines 5 --stripes 2")
    options = parser.parse_intermixed_args()
    # The new binary can stop the cluster at either version.
    with create_cluster_directory(options.new_binary) as new:
        old = LocalCluster(options.old_binary.absolute(), new.directory)
        sys.exit(0 if run_upgrade(Upgrade(old, new, options)) else 1)


if __name__ == "__main__":
    main()
