"""Follows the changelog's upgrade steps on a cluster of several hosts with TLS, after a crash.

Usage: python3 -m tools.check_hosts_upgrade OLD_BINARY NEW_BINARY

The hosts are loopback addresses. Each has its own copy of the old bundle, with the old certificates.
"""

import argparse
import os
import random
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from tools.check_upgrade import export_state, import_offers
from tools.local_cluster import ENVIRONMENT, LocalCluster, wait_until

HOST_COUNT = 5


def build_machine_command(binary: Path, root: Path, host: str) -> list[str | Path]:
    paths = ["--bundle", root / host / "bundle", "--data-directory", root / host / "data"]
    return [binary, "machine", "--host", host, *paths]


def is_healthy(cluster: LocalCluster) -> bool:
    with suppress(RuntimeError):
        machines = cluster.run_command("cluster", "status")["machines"]
        return len(machines) == HOST_COUNT and all(
            node["healthy"] for machine in machines for node in machine["nodes"]
        )
    return False


@contextmanager
def run_machines(cluster: LocalCluster, root: Path, hosts: list[str]) -> Iterator[None]:
    """Ends with SIGKILL for every process."""
    commands = [build_machine_command(cluster.binary, root, host) for host in hosts]
    processes = [
        subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.DEVNULL, start_new_session=True)
        for command in commands
    ]
    try:
        wait_until(lambda: is_healthy(cluster))
        yield
    finally:
        for process in processes:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


def clear_loops(cluster: LocalCluster, first_member_id: int) -> None:
    import_offers(cluster, range(first_member_id, first_member_id + 300))
    assert cluster.run_command("solve", "--until-idle")["cleared_count"] >= 100


def check_hosts_upgrade(old: LocalCluster, new: LocalCluster, root: Path) -> None:
    hosts = [
        f"127.{random.randrange(1, 255)}.{random.randrange(255)}.{index + 1}" for index in range(HOST_COUNT)
    ]
    machines = [f"{host}/rack-{index % 3}" for index, host in enumerate(hosts)]
    old.run_command("cluster", "init", "--loopback-tls", "--shards=2", *machines)
    for host in hosts:
        shutil.copytree(old.directory / "bundle", root / host / "bundle")
        command = [*build_machine_command(old.binary, root, host), "--initialize"]
        subprocess.run(command, env=ENVIRONMENT, stdout=subprocess.DEVNULL, check=True)
    old.options = ("--endpoint", f"https://{hosts[0]}:7400", "--ca-file", f"{old.directory}/bundle/ca.pem")
    with run_machines(old, root, hosts):
        clear_loops(old, 0)
        import_offers(old, range(300, 600))
        expected = export_state(old)
    with run_machines(new, root, hosts):
        assert export_state(old) == expected
        version = new.run_command("cluster", "finalize-upgrade")["cluster_version"]
        clear_loops(old, 600)
        expected = export_state(old)
        assert new.run_command("cluster", "restart")["restarted_machine_count"] == HOST_COUNT
    with run_machines(new, root, hosts):
        assert export_state(old) == expected
        clear_loops(new, 900)
    print(f"{HOST_COUNT} hosts with TLS reached cluster version {version}, and serve the old command line.")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("old_binary", type=Path)
    parser.add_argument("new_binary", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="folkring-") as name:
        root = Path(name)
        old, new = (
            LocalCluster(binary.absolute(), root / "operator")
            for binary in (arguments.old_binary, arguments.new_binary)
        )
        check_hosts_upgrade(old, new, root)


if __name__ == "__main__":
    main()
