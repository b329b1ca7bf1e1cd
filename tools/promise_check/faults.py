"""Faults and operator commands for a local cluster."""

import os
import random
import shutil
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from .cluster import RECOVERY_TIMEOUT_S, SHARD_COUNT, LocalCluster, list_nodes, send_signal, suspend_processes
from .log_losses import MARGIN_S
from .record import CLOCK_CORRECTION_DELAY_S, Json, Record

MAX_MACHINE_COUNT = 12
OPERATOR_DELAY_S = 4
DAY_S = 86_400


def replace_directory(directory: Path, replacement: Path) -> None:
    shutil.rmtree(directory, ignore_errors=True)
    replacement.rename(directory)


class FaultInjector:
    """Injects one fault at a time, each once the cluster reports that it recovered from the last."""

    def __init__(self, cluster: LocalCluster, record: Record, seed: int) -> None:
        self.cluster = cluster
        self.record = record
        self.random = random.Random(seed)
        self.machines: list[Json] = []

    def inject_faults(
        self, fault_names: list[str], duration_s: float, first_names: Sequence[str] = ()
    ) -> None:
        """Injects all of `first_names` in order, and then `fault_names` at random until `duration_s` ends."""
        deadline = time.monotonic() + duration_s
        pending = list(reversed(first_names))
        required_names = list(first_names)
        try:
            while required_names or time.monotonic() < deadline:
                required_names = required_names[1:]
                time.sleep(self.random.uniform(0.5, 2))
                self.machines = self.cluster.wait_until_healthy()
                pending = pending or self.random.sample(fault_names, len(fault_names))
                name, started_at = pending.pop(), time.monotonic()
                self.record.faults.append({"name": name, "started_at": started_at})
                getattr(self, name)()
                releases = Counter(machine["version"] for machine in self.cluster.wait_until_healthy())
                elapsed_s = time.monotonic() - started_at
                print(
                    f"{started_at:.1f} {name}: {dict(releases)} healthy after {elapsed_s:.1f} s",
                    file=sys.stderr,
                )
        except TimeoutError as error:
            self.record.liveness_failures.append(f"after {self.record.faults[-1:]}: {error}")

    def list_leaders(self) -> list[Json]:
        return [node for node in list_nodes(self.machines) if node["is_leader"]]

    def list_role(self, *names: str) -> list[Json]:
        """Returns the nodes whose role or job is among `names`."""
        return [node for node in list_nodes(self.machines) if node["role"] in names or node["job"] in names]

    def get_node_directory(self, node: Json) -> Path:
        machine = next(machine for machine in self.machines if node in machine["nodes"])
        return Path(machine["directory"], f"node-{node['node_id']}")

    def choose_proxy(self) -> Json:
        return self.random.choice(self.list_role("proxy"))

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
        self.cluster.start_other_releases(machines)
        with ThreadPoolExecutor(1) as pool:
            start = pool.submit(self.cluster.run_command, "cluster", "start")
            has_started = wait([start], OPERATOR_DELAY_S).done and start.result()["exit_status"] == 0
            if may_need_operator and not has_started:
                self.accept_surviving_disks()
                return
        if start.result()["exit_status"] != 0:
            raise TimeoutError(f"cluster start failed: {start.result()}")

    def accept_surviving_disks(self) -> None:
        """The command refuses while the nodes that it needs are still starting."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        self.record.max_log_loss_count += 1
        while True:
            result = self.cluster.run_command("cluster", "accept-surviving-disks", "--confirm")
            self.record.faults.append({"name": "accept_surviving_disks", "result": result})
            if result["exit_status"] == 0:
                return time.sleep(2 * MARGIN_S)
            if "no disk has to be accepted" in result["stderr"]:
                # The sequencers have recovered by themselves, and `cluster start` waits for a rebuild.
                return None
            if time.monotonic() > deadline:
                raise TimeoutError("accept-surviving-disks kept failing")
            time.sleep(1)

    def restart_nodes(self, nodes: list[Json], change_disks: Callable[[], object]) -> None:
        """All other nodes keep running, with their caches and connections."""
        with suspend_processes(self.machines):
            send_signal(nodes, signal.SIGKILL)
            time.sleep(1)
            change_disks()

    def empty_directories(self, nodes: list[Json]) -> None:
        for directory in map(self.get_node_directory, nodes):
            shutil.rmtree(directory, ignore_errors=True)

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

    def kill_all_proxies(self) -> None:
        """Retries then reach caches that started after the first attempt committed."""
        send_signal(self.list_role("proxy"), signal.SIGKILL)

    def kill_all_proxies_and_pause_shard(self) -> None:
        """The new caches stay partly cold."""
        self.kill_all_proxies()
        shard_id = self.random.randrange(SHARD_COUNT)
        self.pause_processes([node for node in self.list_role("shard") if node["shard_id"] == shard_id])

    def kill_all_gateways(self) -> None:
        send_signal(self.list_role("gateway"), signal.SIGKILL)

    def kill_machine_logs(self) -> None:
        send_signal(self.random.choices(self.list_role("machine log"), k=3), signal.SIGKILL)

    def pause_machine_logs(self) -> None:
        self.pause_processes(self.random.choices(self.list_role("machine log"), k=3))

    def empty_machine_log(self) -> None:
        nodes = [self.random.choice(self.list_role("machine log"))]
        self.restart_nodes(nodes, lambda: self.empty_directories(nodes))

    def roll_back_machine_log(self) -> None:
        node = self.random.choice(self.list_role("machine log"))
        directory = self.get_node_directory(node)
        copy_directory = self.cluster.copy_disk({"pid": None, "nodes": [node], "directory": directory})
        time.sleep(2)
        self.restart_nodes([node], lambda: replace_directory(directory, copy_directory))

    def kill_all_machines_with_lagging_replicas(self) -> None:
        """Of the storage nodes, only the machine logs then have the last acknowledged writes."""
        send_signal(self.list_role("shard"), signal.SIGSTOP)
        time.sleep(self.random.uniform(0.2, 0.8))
        self.kill_all_machines()

    def lose_sequencer_logs(self) -> None:
        """Empties most or all sequencers' disks, while some storage nodes lag and then crash."""
        sequencers, storage_nodes = self.list_role("sequencer"), self.list_role("shard", "machine log")
        lost = self.random.sample(sequencers, len(sequencers) - self.random.choice([0, 0, 1]))
        some_nodes = self.random.sample(storage_nodes, len(storage_nodes) // 2)
        lagging = self.random.choice([self.list_role("shard")] * 2 + [storage_nodes, some_nodes, []])
        self.record.faults[-1] |= {"lost_count": len(lost), "lagging": [node["node_id"] for node in lagging]}
        send_signal(lagging, signal.SIGSTOP)
        time.sleep(self.random.uniform(0.1, 0.6))
        if self.random.random() < 0.5:
            self.restart_machines(self.machines, lambda: self.empty_directories(lost), may_need_operator=True)
        else:
            self.restart_nodes(lost + lagging, lambda: self.empty_directories(lost))
            self.accept_surviving_disks()

    def lose_all_logs_and_power(self) -> None:
        """The worst case of `lose_sequencer_logs`, which draws it only sometimes."""
        sequencers = self.list_role("sequencer")
        send_signal(self.list_role("shard"), signal.SIGSTOP)
        time.sleep(self.random.uniform(0.1, 0.6))
        self.restart_machines(
            self.machines, lambda: self.empty_directories(sequencers), may_need_operator=True
        )

    def interrupt_archive(self) -> None:
        """A file replaces the archive's directory, if the cluster has one."""
        archive = self.cluster.directory / "archive"
        if archive.is_symlink():
            self.cluster.link_archive("admin.token")
            try:
                self.kill_nodes()
                time.sleep(self.random.uniform(2, 6))
            finally:
                self.cluster.link_archive("archive-objects")

    def offset_clocks(self, machines: list[Json], offset_s: int, action: Callable[[], None]) -> None:
        started_at = time.monotonic()
        self.cluster.set_clock_offset(machines, offset_s)
        try:
            time.sleep(1)
            action()
        finally:
            self.cluster.set_clock_offset(machines, 0)
        if len(machines) > 1:
            self.record.clock_steps.append((started_at, time.monotonic(), offset_s))
        # The next fault must not begin before the cluster's time is right again.
        time.sleep(2 * CLOCK_CORRECTION_DELAY_S)

    def step_one_clock(self) -> None:
        offset_s = self.random.choice([-2 * DAY_S, 600, 2 * DAY_S])
        self.offset_clocks([self.choose_machine()], offset_s, self.pause_leader)

    def step_all_clocks(self) -> None:
        offset_s = self.random.choice([-2 * DAY_S, 600, 2 * DAY_S])
        self.offset_clocks(self.machines, offset_s, self.random.choice([self.pause_leader, self.pause_proxy]))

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

    def delay_machine(self) -> None:
        self.emulate_fault({"Delay": {"milliseconds": self.random.choice([10, 50, 200])}})

    def limit_bandwidth(self) -> None:
        self.emulate_fault({"BandwidthLimit": {"mbit_per_s": self.random.choice([0.5, 2])}})

    def restart_cluster(self) -> None:
        result = self.cluster.run_command("cluster", "restart")
        if result["exit_status"] != 0:
            raise TimeoutError(f"cluster restart failed: {result}")

    def kill_machine(self) -> None:
        self.restart_machines([self.choose_machine()])

    def stop_machine(self) -> None:
        """A graceful stop, which a power loss ends if it takes more than a few seconds."""
        machine = self.choose_machine()
        send_signal([machine], signal.SIGTERM)
        time.sleep(self.random.uniform(1, 3))
        self.restart_machines([machine])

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
        directory = Path(machine["directory"])
        self.replace_disk(machine, lambda: replace_directory(directory, copy_directory), loses_log=False)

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
        FaultInjector.stop_machine,
        FaultInjector.kill_all_machines,
        FaultInjector.empty_disk,
        FaultInjector.roll_back_disk,
        FaultInjector.corrupt_disk,
        FaultInjector.kill_machine_until_replaced,
        FaultInjector.drain_machine,
        FaultInjector.add_machine,
        FaultInjector.move_slots,
        FaultInjector.kill_all_proxies,
        FaultInjector.kill_all_proxies_and_pause_shard,
        FaultInjector.kill_all_gateways,
        FaultInjector.kill_machine_logs,
        FaultInjector.pause_machine_logs,
        FaultInjector.empty_machine_log,
        FaultInjector.roll_back_machine_log,
        FaultInjector.kill_all_machines_with_lagging_replicas,
        FaultInjector.lose_sequencer_logs,
        FaultInjector.interrupt_archive,
        FaultInjector.step_one_clock,
        FaultInjector.step_all_clocks,
        FaultInjector.delay_machine,
        FaultInjector.limit_bandwidth,
    )
}
