"""A local cluster, controlled only through the command line, signals and its directories."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from pathlib import Path

from .record import Json, Record
from .transport import Target

SHARD_COUNT = 4
MAX_MACHINE_COUNT = 12
RECOVERY_TIMEOUT_S = 90
OPERATOR_DELAY_S = 4


class LocalCluster:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary.resolve()
        self.directory = directory

    def run_command(self, *arguments: object) -> Json:
        """Returns the command's JSON output, with `exit_status` and `stderr` added."""
        command = [str(word) for word in (self.binary, *arguments, "--directory", self.directory, "--json")]
        process = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
        output: Json = json.loads(process.stdout or "{}")
        return output | {"exit_status": process.returncode, "stderr": process.stderr}

    def create_cluster(self, machine_count: int, settings: list[str]) -> Target:
        """With `--fault-injection`, a killed node loses its unsynced writes, as in a power loss."""
        options = [f"--set={setting}" for setting in settings]
        status = self.run_command(
            "cluster",
            "start",
            "--machines",
            machine_count,
            "--shards",
            SHARD_COUNT,
            "--fault-injection",
            *options,
        )
        if status["exit_status"] != 0:
            raise RuntimeError(f"cluster start failed: {status}")
        return Target(status["endpoints"], Path(status["token_file"]).read_text().strip())

    def publish_faults(self, machines: list[Json], faults: dict[int, str | Json]) -> None:
        """Sets the link and disk faults that the nodes emulate, by machine id, as `folkring bench` does."""
        for machine in machines:
            (self.directory / f"run/machine-{machine['machine_id']}/faults.json").write_text(
                json.dumps(faults)
            )
        send_signal(list_nodes(machines), signal.SIGURG)

    def copy_disk(self, machine: Json) -> Path:
        """Copies the machine's directory while its nodes are paused, so that no file changes meanwhile."""
        with suspend_processes(machine["nodes"]):
            time.sleep(0.1)
            return Path(shutil.copytree(machine["directory"], self.directory / "old-disk"))

    def wait_until_healthy(self) -> list[Json]:
        """Returns the machines once every node is healthy."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while True:
            status = self.run_command("cluster", "status")
            machines: list[Json] = status.get("machines", [])
            unhealthy = [
                (node["role"], node["node_id"], node["detail"], node["last_error"])
                for node in list_nodes(machines)
                if not node["healthy"]
            ]
            if machines and not unhealthy:
                return machines
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"unhealthy after {RECOVERY_TIMEOUT_S} s: {status.get('problems')} {unhealthy}"
                )
            time.sleep(0.3)


def list_nodes(machines: list[Json]) -> list[Json]:
    return [node for machine in machines for node in machine["nodes"]]


def send_signal(processes: list[Json], signal_number: int) -> None:
    for process in processes:
        if process["pid"]:
            with suppress(ProcessLookupError):
                os.kill(process["pid"], signal_number)


@contextmanager
def suspend_processes(processes: list[Json]) -> Iterator[None]:
    send_signal(processes, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(processes, signal.SIGCONT)


class FaultInjector:
    """Injects one fault at a time, each once the cluster reports that it recovered from the last."""

    def __init__(self, cluster: LocalCluster, record: Record, seed: int) -> None:
        self.cluster = cluster
        self.record = record
        self.random = random.Random(seed)
        self.machines: list[Json] = []

    def inject_faults(self, fault_names: list[str], duration_s: float) -> None:
        deadline = time.monotonic() + duration_s
        pending: list[str] = []
        try:
            while time.monotonic() < deadline:
                time.sleep(self.random.uniform(0.5, 2))
                self.machines = self.cluster.wait_until_healthy()
                pending = pending or self.random.sample(fault_names, len(fault_names))
                name, started_at = pending.pop(), time.monotonic()
                self.record.faults.append({"name": name, "started_at": started_at})
                FAULTS[name](self)
                self.cluster.wait_until_healthy()
                print(
                    f"{started_at:.1f} {name}: healthy after {time.monotonic() - started_at:.1f} s",
                    file=sys.stderr,
                )
        except TimeoutError as error:
            self.record.liveness_failures.append(f"after {self.record.faults[-1:]}: {error}")

    def list_leaders(self) -> list[Json]:
        return [node for node in list_nodes(self.machines) if node["is_leader"]]

    def choose_proxy(self) -> Json:
        return self.random.choice([node for node in list_nodes(self.machines) if node["role"] == "proxy"])

    def choose_machine(self) -> Json:
        """Prefers the leader's machine."""
        weights = [1 + 2 * any(node["is_leader"] for node in machine["nodes"]) for machine in self.machines]
        return self.random.choices(self.machines, weights)[0]

    def pause_processes(self, processes: list[Json]) -> None:
        with suspend_processes(processes):
            time.sleep(self.random.uniform(0.5, 4))

    def restart_machines(
        self,
        machines: list[Json],
        change_disk: Callable[[], object] | None = None,
        may_need_operator: bool = False,
    ) -> None:
        send_signal(machines + list_nodes(machines), signal.SIGKILL)
        time.sleep(self.random.uniform(1, 2))
        if change_disk:
            change_disk()
        with ThreadPoolExecutor(1) as pool:
            start = pool.submit(self.cluster.run_command, "cluster", "start")
            has_started = wait([start], OPERATOR_DELAY_S).done and start.result()["exit_status"] == 0
            if may_need_operator and not has_started:
                result = self.cluster.run_command("cluster", "accept-surviving-disks", "--confirm")
                self.record.faults.append({"name": "accept_surviving_disks", "result": result})
                return
        if start.result()["exit_status"] != 0:
            raise TimeoutError(f"cluster start failed: {start.result()}")

    def kill_nodes(self) -> None:
        send_signal(self.random.sample(list_nodes(self.machines), self.random.randint(1, 8)), signal.SIGKILL)

    def pause_nodes(self) -> None:
        self.pause_processes(self.random.sample(list_nodes(self.machines), self.random.randint(1, 8)))

    def kill_leader(self) -> None:
        send_signal(self.list_leaders(), signal.SIGKILL)

    def pause_leader(self) -> None:
        self.pause_processes(self.list_leaders())

    def pause_proxy(self) -> None:
        self.pause_processes([self.choose_proxy()])

    def pause_leader_and_proxy(self) -> None:
        """A gateway must wait for the election, and still leave the silent proxy."""
        self.pause_processes([*self.list_leaders(), self.choose_proxy()])

    def kill_leader_and_proxy(self) -> None:
        send_signal([*self.list_leaders(), self.choose_proxy()], signal.SIGKILL)

    def pause_shard_majority(self) -> None:
        shard_id = self.random.randrange(SHARD_COUNT)
        replicas = [node for node in list_nodes(self.machines) if node["shard_id"] == shard_id]
        self.pause_processes(self.random.sample(replicas, 2))

    def pause_machine(self) -> None:
        self.pause_processes(self.choose_machine()["nodes"])

    def emulate_fault(self, fault: str | Json) -> None:
        self.cluster.publish_faults(self.machines, {self.choose_machine()["machine_id"]: fault})
        try:
            time.sleep(self.random.uniform(1, 5))
        finally:
            self.cluster.publish_faults(self.machines, {})

    def partition_machine(self) -> None:
        self.emulate_fault("Partition")

    def partition_machine_one_way(self) -> None:
        self.emulate_fault("OneWayPartition")

    def throttle_disk(self) -> None:
        self.emulate_fault({"SlowDisk": {"iops": self.random.choice([2, 20])}})

    def drop_packets(self) -> None:
        self.emulate_fault({"PacketLoss": {"percent": 10}})

    def restart_cluster(self) -> None:
        result = self.cluster.run_command("cluster", "restart")
        if result["exit_status"] != 0:
            raise TimeoutError(f"cluster restart failed: {result}")

    def kill_machine(self) -> None:
        self.restart_machines([self.choose_machine()])

    def kill_all_machines(self) -> None:
        self.restart_machines(self.machines)

    def replace_disk(self, machine: Json, change_disk: Callable[[], object], loses_log: bool = True) -> None:
        """Changes the disk after `cluster stop`, or after killing its machine or every machine."""
        if self.random.random() < 0.33:
            self.cluster.run_command("cluster", "stop")
            self.restart_machines([], change_disk)
            return
        machines = self.random.choice([[machine], self.machines])
        # As documented, two restarted sequencers of three wait for an operator if the third lost its log.
        self.restart_machines(machines, change_disk, may_need_operator=loses_log and len(machines) > 1)

    def empty_disk(self) -> None:
        machine = self.choose_machine()

        def delete_files() -> None:
            shutil.rmtree(machine["directory"])
            os.mkdir(machine["directory"])

        self.replace_disk(machine, delete_files)

    def roll_back_disk(self) -> None:
        machine = self.choose_machine()
        copy_directory = self.cluster.copy_disk(machine)
        time.sleep(3)

        def restore_copy() -> None:
            shutil.rmtree(machine["directory"])
            copy_directory.rename(machine["directory"])

        self.replace_disk(machine, restore_copy, loses_log=False)

    def corrupt_disk(self) -> None:
        machine = self.choose_machine()

        def corrupt_files() -> None:
            for path in sorted(Path(machine["directory"]).glob("node-*/*")):
                # Log segments are preallocated, so only the bytes before the zero padding hold data.
                if path.is_file() and (data_length := len(path.read_bytes().rstrip(b"\0"))):
                    with path.open("r+b") as file:
                        file.seek(self.random.randrange(data_length))
                        if self.random.random() < 0.3:
                            file.truncate()
                        else:
                            file.write(self.random.randbytes(8))

        self.replace_disk(machine, corrupt_files)

    def kill_machine_until_replaced(self) -> None:
        """Outlasts the default `replacement_delay_ms`. Only a cluster with spare machines replaces nodes."""
        self.restart_machines(
            [self.choose_machine()], lambda: time.sleep(30 if len(self.machines) > 3 else 5)
        )

    def drain_machine(self) -> None:
        machine_id = self.choose_machine()["machine_id"]
        self.record.faults[-1]["result"] = self.cluster.run_command("cluster", "drain-machine", machine_id)
        time.sleep(self.random.uniform(0, 1))
        self.kill_nodes()
        time.sleep(4)
        self.cluster.run_command("cluster", "resume-machine", machine_id)

    def add_machine(self) -> None:
        if len(self.machines) < MAX_MACHINE_COUNT:
            self.record.faults[-1]["result"] = self.cluster.run_command(
                "cluster", "add-machines", "--count", 1
            )

    def move_slots(self) -> None:
        """Starts a move, which continues during the next faults. The cluster may refuse it."""
        first_slot, shard_id = self.random.randrange(3072), self.random.randrange(SHARD_COUNT)
        arguments = ("cluster", "move-slots", first_slot, first_slot + 1023, "--shard-id", shard_id)
        self.record.faults[-1]["result"] = self.cluster.run_command(*arguments)


FAULTS: dict[str, Callable[[FaultInjector], None]] = {
    fault.__name__: fault
    for fault in (
        FaultInjector.kill_nodes,
        FaultInjector.pause_nodes,
        FaultInjector.kill_leader,
        FaultInjector.pause_leader,
        FaultInjector.pause_proxy,
        FaultInjector.pause_leader_and_proxy,
        FaultInjector.kill_leader_and_proxy,
        FaultInjector.pause_shard_majority,
        FaultInjector.pause_machine,
        FaultInjector.partition_machine,
        FaultInjector.partition_machine_one_way,
        FaultInjector.throttle_disk,
        FaultInjector.drop_packets,
        FaultInjector.restart_cluster,
        FaultInjector.kill_machine,
        FaultInjector.kill_all_machines,
        FaultInjector.empty_disk,
        FaultInjector.roll_back_disk,
        FaultInjector.corrupt_disk,
        FaultInjector.kill_machine_until_replaced,
        FaultInjector.drain_machine,
        FaultInjector.add_machine,
        FaultInjector.move_slots,
    )
}
