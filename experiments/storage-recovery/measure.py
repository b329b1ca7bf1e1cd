"""Measure a storage machine's CPU time, a restart, a rebuild and a slot move under `folkring.toml`.

Usage: measure.py BINARY [--scale SCALE] [--move]. It needs root, x86-64 and about 16 idle cores.

It emulates one-core storage machines: on each local machine, the machine log and two replicas share one core.
Two further shards start without slots, and receive half of them. `journal/replica-copies.md` has the results.
"""

import argparse
import ctypes
import http.client
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import tempfile
import threading
import time
import uuid
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

WORKLOAD = Path(__file__).parents[2] / "benchmarks/workloads/folkring.toml"
CORES = sorted(os.sched_getaffinity(0))
STORAGE_CORES = CORES[-1:-7:-2]
SYS_SCHED_SETATTR = 314


def configure_threads(pid: int, core: int, policy: int, niceness: int, time_slice_us: int) -> None:
    for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
        is_background = "background" in Path(f"/proc/{pid}/task/{thread_id}/comm").read_text()
        fields = (48, policy, 0, niceness + 3 * is_background, 0, time_slice_us * 1000, 0, 0)
        attributes = struct.pack("IIQiIQQQ", *fields)
        os.sched_setaffinity(thread_id, [core])
        ctypes.CDLL(None).syscall(SYS_SCHED_SETATTR, thread_id, attributes, 0)


class Cluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.command = [binary, "--directory", str(directory)]
        self.directory = directory
        self.phase = ""
        self.latencies_ms: dict[str, list[float]] = defaultdict(list)
        self.endpoints = self.run_command("start", "--shards", "4")["endpoints"]

    def run_command(self, *arguments: str) -> Any:
        command = [*self.command, "--json", "cluster", *arguments]
        return json.loads(subprocess.run(command, capture_output=True, check=False).stdout)

    def list_storage_nodes(self, machine_id: int) -> list[Any]:
        nodes = self.run_command("status")["machines"][machine_id]["nodes"]
        return [node for node in nodes if node["role"] == "relay" or node["shard_id"] in (0, 1)]

    def pin_storage_nodes(self, niceness: int = 0, time_slice_us: int = 0) -> None:
        for machine, core in zip(self.run_command("status")["machines"], STORAGE_CORES, strict=True):
            # Nodes measure the load of their supervisor's cores.
            os.sched_setaffinity(machine["pid"], [core])
            for node in self.list_storage_nodes(machine["machine_id"]):
                if node["role"] == "relay":
                    configure_threads(node["pid"], core, os.SCHED_OTHER, 0, 300)
                else:
                    configure_threads(node["pid"], core, os.SCHED_BATCH, niceness, time_slice_us)

    def probe_latency(self) -> None:
        token = (self.directory / "admin.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        connection = http.client.HTTPConnection(self.endpoints[0].removeprefix("http://"))
        while self.phase != "end":
            request_id = time.time_ns() // 10**6 << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)
            post = {
                "request_id": str(uuid.UUID(int=request_id)),
                "member_id": random.randrange(10**9, 2 * 10**9),
                "give_good": 10**6,
                "quantity": 1,
                "wants": [{"good": 10**6 + 1, "limit_give": 1, "limit_receive": 1}],
            }
            start = time.monotonic()
            connection.request("POST", "/v1/offers", json.dumps(post), headers)
            is_committed = b"COMMITTED" in connection.getresponse().read()
            latency_ms = (time.monotonic() - start) * 1000 if is_committed else float("inf")
            self.latencies_ms[self.phase].append(latency_ms)
            time.sleep(random.uniform(0, 0.005))

    def time_phase(self, name: str, timeout_s: float, is_done: Callable[[], bool]) -> None:
        self.phase, start = name, time.monotonic()
        time.sleep(1)
        while not is_done() and time.monotonic() < start + timeout_s:
            time.sleep(0.25)
        duration_s, self.phase = time.monotonic() - start, ""
        if name:
            print(f"{name}: {'unfinished after ' * (duration_s > timeout_s)}{duration_s:.1f} s")

    def move_slots(self, name: str, moves: list[tuple[int, int, int]]) -> None:
        for first_slot, last_slot, shard_id in moves:
            self.run_command("move-slots", str(first_slot), str(last_slot), "--shard-id", str(shard_id))
        self.time_phase(name, 170, lambda: self.run_command("status")["slots"]["moving_slot_count"] == 0)

    def measure_steady_state(self) -> None:
        def read_totals() -> list[int]:
            nodes = self.list_storage_nodes(0)
            totals = [
                sum(node["counters"]["cpu_us"] for node in nodes if node["role"] == role)
                for role in ("shard", "relay")
            ]
            return [*totals, nodes[0]["revision"]]

        before = read_totals()
        for niceness, time_slice_us in [(0, 0), (5, 5000)] * 5:
            self.pin_storage_nodes(niceness, time_slice_us)
            self.phase = f"niceness {niceness}"
            time.sleep(7)
            self.phase = ""
        replicas_us, log_us, count = (end - start for start, end in zip(before, read_totals(), strict=True))
        print(f"us per transaction: replicas {replicas_us / count:.2f}, machine log {log_us / count:.2f}")
        self.pin_storage_nodes()

    def measure_recovery(self) -> None:
        def list_replicas() -> list[Any]:
            return [node for node in self.list_storage_nodes(2) if node["role"] == "shard"]

        for node in list_replicas():
            os.kill(node["pid"], signal.SIGKILL)
        self.time_phase("open", 60, lambda: all(node["counters"] for node in list_replicas()))
        for node in list_replicas():
            os.kill(node["pid"], signal.SIGSTOP)
            shutil.rmtree(self.directory / f"machine-2/node-{node['node_id']}")
            os.kill(node["pid"], signal.SIGKILL)
        self.time_phase("rebuild", 80, lambda: all(node["healthy"] for node in list_replicas()))
        print(
            "copied MB:", [node["counters"].get("shard_copied_bytes", 0) // 10**6 for node in list_replicas()]
        )


def run_phases(cluster: Cluster, scale: float, includes_move: bool) -> None:
    cluster.move_slots("", [(0, 2047, 0), (2048, 4095, 1)])
    options = ["--scale", str(scale), "--feed-count", "1", "--duration-s", "600", "--quiet"]
    command = [*cluster.command, "bench", str(WORKLOAD), "--endpoint", ",".join(cluster.endpoints), *options]
    probe = threading.Thread(target=cluster.probe_latency)
    with subprocess.Popen(command) as load:
        try:
            cluster.time_phase("load", 90, lambda: cluster.run_command("status")["revision"] > 6e6 * scale)
            time.sleep(2)
            probe.start()
            cluster.measure_steady_state()
            cluster.measure_recovery()
            if includes_move:
                cluster.pin_storage_nodes()
                cluster.move_slots("move", [(1024, 2047, 2), (3072, 4095, 3)])
                nodes = cluster.run_command("status")["machines"][0]["nodes"]
                print("moved slots:", sum(node["counters"].get("shard_slots_imported", 0) for node in nodes))
        finally:
            cluster.phase = "end"
            load.kill()
    probe.join()
    for phase, latencies_ms in cluster.latencies_ms.items():
        if phase not in ("", "end"):
            latencies_ms.sort()
            quantiles = [round(latencies_ms[int((len(latencies_ms) - 1) * q)], 1) for q in (0.5, 0.99, 1)]
            print(f"{phase}: p50, p99 and maximum of a post: {quantiles} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--move", action="store_true")
    arguments = parser.parse_args()
    os.sched_setaffinity(0, CORES[:-6])
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments.binary, Path(directory) / "cluster")
        try:
            run_phases(cluster, arguments.scale, arguments.move)
        finally:
            cluster.run_command("stop")


if __name__ == "__main__":
    main()
