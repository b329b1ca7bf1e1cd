"""Follows the cluster with a backup during the faults, and repeats the audit on a restore of it."""

import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .cluster import RECOVERY_TIMEOUT_S, LocalCluster
from .workload import Workload


@contextmanager
def follow_backup(cluster: LocalCluster) -> Iterator[None]:
    command: list[str | Path] = [cluster.binaries[-1], "backup", cluster.directory / "backup", "--follow"]
    with (
        (cluster.directory / "backup.log").open("w") as log,
        subprocess.Popen([*command, "--directory", cluster.directory], stdout=log, stderr=log) as follower,
    ):
        try:
            yield
        finally:
            follower.terminate()


def wait_for_backup(cluster: LocalCluster, revision: int) -> bool:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while time.monotonic() < deadline:
        ranges = cluster.run_command("backup", cluster.directory / "backup", "--list").get("ranges")
        if ranges and int(ranges[-1]["last_revision"]) >= revision:
            return True
        time.sleep(1)
    return False


def audit_restored_cluster(cluster: LocalCluster, workload: Workload) -> None:
    """The restored cluster must give the original's answers, so both go into one record."""
    failures = workload.record.liveness_failures
    if not wait_for_backup(cluster, workload.view.revision):
        return failures.append(f"the backup did not reach revision {workload.view.revision}")
    cluster.run_command("cluster", "stop")
    restored = LocalCluster(cluster.binaries[-1], cluster.directory / "restored")
    try:
        for arguments in (("restore", cluster.directory / "backup"), ("cluster", "start")):
            if (result := restored.run_command(*arguments))["exit_status"] != 0:
                return failures.append(f"{arguments} failed: {result}")
        workload.target.endpoints = result["endpoints"]
        workload.target.token = Path(result["token_file"]).read_text().strip()
        workload.record.faults.append({"name": "restore"})
        workload.complete_requests(workload.writes)
        workload.complete_requests(workload.list_audit_reads())
    finally:
        restored.run_command("cluster", "stop")
