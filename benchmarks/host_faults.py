"""Runs the supervisor of one server host, and applies the faults of a workload to it.

Partitions, packet loss and the silence of a machine without power are rules of nftables, which need root and
affect only the cluster's ports. The nodes themselves emulate slow disks and slow links.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
from pathlib import Path
from typing import Any

PORT_COUNT = 100
# By fault kind: the variant in the nodes' `faults.json`, and its field.
EMULATED_FAULTS = {
    "slow_disk": ("SlowDisk", "iops"),
    "delay": ("Delay", "milliseconds"),
    "bandwidth_limit": ("BandwidthLimit", "mbit_per_s"),
}


class Machine:
    def __init__(self, binary: str, bundle: Path, host: str, base_port: int, data_directory: Path) -> None:
        self.command = [binary, "machine", "--bundle", str(bundle), "--host", host]
        self.command += ["--data-directory", str(data_directory)]
        self.bundle, self.data_directory, self.base_port = bundle, data_directory, base_port
        self.supervisor: subprocess.Popen[bytes] | None = None
        self.has_rules = False

    def initialize_disk(self) -> None:
        if not json.loads(subprocess.check_output([*self.command, "--initialize", "--json"]))["initialized"]:
            raise ValueError("a cluster with this bundle is already running")

    def start_supervisor(self) -> None:
        self.supervisor = subprocess.Popen(self.command, stdout=subprocess.DEVNULL, process_group=0)

    def stop_supervisor(self) -> None:
        self.remove_rules()
        if self.supervisor:
            self.send_signal(signal.SIGCONT)
            self.supervisor.terminate()
            self.supervisor.wait()

    def send_signal(self, signal_number: int) -> None:
        if self.supervisor:
            os.killpg(self.supervisor.pid, signal_number)

    def start_fault(self, kind: str, magnitude: float, machine_ids: list[int], hosts: list[str]) -> None:
        """The lists name all machines with this fault. In a partition they still reach each other."""
        if kind == "pause":
            self.send_signal(signal.SIGSTOP)
        elif kind in ("partition", "one_way_partition"):
            addresses = "{" + ", ".join(map(socket.gethostbyname, hosts)) + "}"
            inbound = {"input": f"ip saddr != {addresses}"} if kind == "partition" else {}
            self.drop_packets({"output": f"ip daddr != {addresses}", **inbound})
        elif kind == "packet_loss":
            self.drop_packets({"input": f"numgen random mod 10000 < {round(magnitude * 100)}"})
        elif kind in ("power_loss", "destroy"):
            # The rules keep the peers from seeing the connections close.
            self.drop_packets({"input": "", "output": ""})
            self.send_signal(signal.SIGKILL)
            if self.supervisor:
                self.supervisor.wait()
            self.supervisor = None
            for path in self.data_directory.glob("node-*") if kind == "destroy" else []:
                shutil.rmtree(path, ignore_errors=True)
        elif not json.loads((self.bundle / "cluster.json").read_text())["fault_injection"]:
            raise ValueError(f"fault kind {kind} needs `folkring cluster init --fault-injection`")
        else:
            variant, field = EMULATED_FAULTS[kind]
            value = int(magnitude) if kind == "slow_disk" else magnitude
            self.publish_emulated_faults(
                {machine_id: {variant: {field: value}} for machine_id in machine_ids}
            )

    def end_fault(self) -> None:
        self.send_signal(signal.SIGCONT)
        self.remove_rules()
        self.publish_emulated_faults({})
        if not self.supervisor:
            self.start_supervisor()

    def publish_emulated_faults(self, faults: dict[int, Any]) -> None:
        (self.data_directory / "run" / "faults.json").write_text(json.dumps(faults))
        self.send_signal(signal.SIGURG)

    def drop_packets(self, conditions: dict[str, str]) -> None:
        """`conditions` has the match of each netfilter hook."""
        table, ports = f"ip folkring_{self.base_port}", f"{self.base_port}-{self.base_port + PORT_COUNT - 1}"
        lines = [f"add table {table}"]
        for hook, condition in conditions.items():
            lines.append(f"add chain {table} {hook} {{ type filter hook {hook} priority 0; }}")
            lines += [f"add rule {table} {hook} tcp {side}port {ports} {condition} drop" for side in "sd"]
        subprocess.run(["nft", "--file", "-"], input="\n".join(lines), text=True, check=True)
        self.has_rules = True

    def remove_rules(self) -> None:
        if self.has_rules:
            subprocess.run(["nft", "delete", "table", "ip", f"folkring_{self.base_port}"], check=True)
            self.has_rules = False
