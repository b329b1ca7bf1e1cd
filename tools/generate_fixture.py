"""Stores a cluster of any release as a fixture, which all later releases must open.

Usage: python3 -m tools.generate_fixture BINARY SCENARIO OUTPUT.tar.gz

A fixture holds the nodes' files, the bundle, a backup and what the clients received, but no signing key.
Its tokens are valid only for the fixture. crates/folkring/tests/cluster/stored_cluster.rs reads it.
"""

import argparse
import itertools
import json
import os
import signal
import subprocess
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from pathlib import Path
from typing import Any

from tools.local_cluster import ENVIRONMENT, Api, LocalCluster, create_cluster_directory, wait_until

# Small limits produce every kind of file, and no history expires however old the fixture becomes.
SETTINGS = [
    "revision_retention_ms=2000",
    "id_retention_ms=3000000000000",
    "sequencer_segment_bytes=8192",
    "shard_segment_bytes=8192",
    "shard_checkpoint_log_bytes=4096",
    "shard_memtable_bytes=8192",
]
# With these and SETTINGS, all history leaves the local disks within seconds.
ARCHIVE_SETTINGS = ["shard_tick_ms=20", "replica_log_bytes=8192", "local_history_bytes=1"]
WRITER_COUNT = 4


class Recorder:
    def __init__(self, api: Api) -> None:
        self.api, self.numbers = api, itertools.count(1)
        self.writes: list[Any] = []
        self.unresolved_writes: list[Any] = []
        self.offers: list[Any] = []

    def record_write(self, path: str, **body: object) -> Any:
        number = next(self.numbers)
        # Text ids and UUIDv7 ids are stored differently.
        time_digits = f"{time.time_ns() // 10**6:012x}"
        uuid = f"{time_digits[:8]}-{time_digits[8:]}-7000-8000-{number:012x}"
        body["proposal_id" if "legs" in body else "request_id"] = uuid if number % 3 else f"fixture-{number}"
        self.unresolved_writes.append((path, body))
        result = self.api.send_request(path, body)
        self.writes.append((path, body, result))
        self.unresolved_writes.remove((path, body))
        return result

    def post_offer(self, good: int) -> Any:
        wants = [{"good": want, "limit_give": 2, "limit_receive": 1} for want in ((good + 2) % 3, 9)]
        return self.record_write(
            "/v1/offers",
            member_id=10**9 + next(self.numbers),
            give_good=good,
            quantity=100,
            wants=wants[: 1 + good % 2],
            lot_size=5,
            minimum_fill=10,
            client_reference=f"offer-{good}",
            expires_at="2200-01-01T00:00:00Z",
        )["offer"]

    def record_loop(self) -> None:
        """Clears a loop, and then edits, fills and cancels one of its offers each."""
        offers = [self.post_offer(good) for good in range(3)]
        legs = [
            {"offer_id": offer["offer_id"], "version": offer["version"], "quantity": 10} for offer in offers
        ]
        self.record_write("/v1/proposals", legs=legs)
        changes = [("edit", {"quantity": 50}), ("fill", {"quantity": 20}), ("cancel", {})]
        for offer, (action, fields) in zip(offers, changes, strict=True):
            member_id = offer["member_id"]
            result = self.record_write(
                f"/v1/offers/{offer['offer_id']}/{action}", member_id=member_id, **fields
            )
            self.offers.append(
                (result["offer"], self.api.send_request(f"/v1/members/{member_id}/fills")["fills"])
            )

    def record_until_failure(self) -> None:
        try:
            while True:
                self.record_loop()
        except (OSError, HTTPException):
            pass


def create_tokens(cluster: LocalCluster) -> list[tuple[str, int]]:
    """Returns tokens, each with the HTTP status of its requests."""
    valid, revoked, revoked_subject = (
        cluster.run_command("token", "create", "--role=admin", "--subject", subject, "--expires-in=60000d")
        for subject in ("valid", "valid", "revoked")
    )
    cluster.run_command("token", "revoke", "--token-id", revoked["token_id"])
    cluster.run_command("token", "revoke", "--subject", "revoked")
    return [(valid["token"], 200), (revoked["token"], 401), (revoked_subject["token"], 401)]


def record_until_archived(cluster: LocalCluster, recorder: Recorder) -> None:
    """Returns once every replica has deleted local history, so that only the archive has it."""
    while True:
        nodes = (
            node
            for machine in cluster.run_command("cluster", "status")["machines"]
            for node in machine["nodes"]
        )
        if all("shard_history_evictions" in node["counters"] for node in nodes if node["role"] == "shard"):
            return
        recorder.record_loop()
        time.sleep(0.5)


def write_backup(cluster: LocalCluster, recorder: Recorder) -> None:
    """Archives a snapshot, and one more loop as log."""
    location = cluster.directory / "backup"
    command = cluster.build_command("backup", location, "--follow", "--interval-ms=100")
    with subprocess.Popen(command, env=ENVIRONMENT, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: any(location.glob("manifests/*.json")))
            recorder.record_loop()
            revision = int(recorder.api.send_request("/v1/offers")["revision"])
            wait_until(lambda: any(location.glob(f"log/*-{revision:020}")))
        finally:
            process.kill()


def cut_power(cluster: LocalCluster, recorder: Recorder, moves_slots: bool) -> None:
    """With --fault-injection, SIGKILL discards the unsynced writes."""
    pids = [machine["pid"] for machine in cluster.run_command("cluster", "status")["machines"]]
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        try:
            if moves_slots:
                cluster.run_command("cluster", "move-slots", 0, 2047, "--shard-id=1")
            min_write_count = len(recorder.writes) + 60
            for _ in range(WRITER_COUNT):
                executor.submit(recorder.record_until_failure)
            wait_until(lambda: len(recorder.writes) >= min_write_count)
        finally:
            for signal_number, pid in itertools.product((signal.SIGSTOP, signal.SIGKILL), pids):
                os.killpg(pid, signal_number)


def generate_fixture(cluster: LocalCluster, scenario: str, settings: list[str], output_path: Path) -> None:
    if scenario == "slot-move":
        settings = [*settings, "shard_step_count=4"]
    options = [f"--set={setting}" for setting in SETTINGS + settings]
    if scenario == "history-archive":
        options += [f"--set={setting}" for setting in ARCHIVE_SETTINGS]
        options.append(f"--archive={cluster.directory / 'history'}")
    cluster.run_command("cluster", "start", "--shards=2", "--fault-injection", *options)
    recorder, tokens, directory = Recorder(cluster.connect_api()), create_tokens(cluster), cluster.directory
    while not all(any(directory.rglob(name)) for name in ("sequencer.checkpoint", "g0.checkpoint", "*.run")):
        recorder.record_loop()
        time.sleep(0.2)
    if scenario == "history-archive":
        record_until_archived(cluster, recorder)
    write_backup(cluster, recorder)
    results = {
        "writes": recorder.writes,
        "offers": recorder.offers,
        "unresolved_writes": recorder.unresolved_writes,
    }
    (directory / "backup-results.json").write_text(json.dumps(results))
    position = int(recorder.api.send_request("/v1/receipts?after_revision=0&page_size=2")["last_revision"])
    if scenario in ("clean-stop", "history-archive"):
        cluster.run_command("cluster", "stop")
    else:
        cut_power(cluster, recorder, scenario == "slot-move")
    (directory / "results.json").write_text(
        json.dumps({**results, "tokens": tokens, "receipt_position": position})
    )
    cluster_patterns = ("bundle/cluster.json", "*/map", "*/map-*", "machine-*/node-*")
    patterns = ("*results.json", "backup", "history", *cluster_patterns)
    with tarfile.open(output_path, "x:gz") as archive:
        for path in sorted(path for pattern in patterns for path in directory.glob(pattern)):
            archive.add(path, path.relative_to(directory))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("scenario", choices=["clean-stop", "history-archive", "power-loss", "slot-move"])
    parser.add_argument(
        "output_path", type=Path, help="must not exist, because a fixture is never regenerated"
    )
    parser.add_argument("--set", dest="settings", action="append", default=[], metavar="NAME=VALUE")
    arguments = parser.parse_args()
    with create_cluster_directory(arguments.binary) as cluster:
        generate_fixture(cluster, arguments.scenario, arguments.settings, arguments.output_path)


if __name__ == "__main__":
    main()
