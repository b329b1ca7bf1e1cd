"""A local cluster, controlled only through the command line, signals and its directories."""

import json
import os
import shutil
import signal
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from .record import Json
from .transport import Target

SHARD_COUNT = 4
RECOVERY_TIMEOUT_S = 90
# All history leaves the local disks within seconds.
ARCHIVE_SETTINGS = ("local_history_bytes=1", "shard_memtable_bytes=32768", "shard_checkpoint_log_bytes=65536")


class LocalCluster:
    def __init__(self, binary: Path, directory: Path, new_binary: Path | None = None) -> None:
        self.binaries = [path.resolve() for path in (binary, new_binary) if path]
        # The one that runs the commands.
        self.binary = self.binaries[0]
        self.directory = directory
        self.environment = dict(os.environ)

    def run_command(self, *arguments: object) -> Json:
        """Returns the command's JSON output, with `exit_status` and `stderr` added."""
        command = [str(word) for word in (self.binary, *arguments, "--directory", self.directory, "--json")]
        process = subprocess.run(
            command, env=self.environment, capture_output=True, text=True, timeout=300, check=False
        )
        output: Json = json.loads(process.stdout or "{}")
        return output | {"exit_status": process.returncode, "stderr": process.stderr}

    def create_cluster(
        self, machine_count: int, settings: list[str], has_archive: bool = False, is_wide: bool = False
    ) -> Target:
        """With `--fault-injection`, a killed node loses its unsynced writes, as in a power loss."""
        options = [f"--set={setting}" for setting in (*ARCHIVE_SETTINGS * has_archive, *settings)]
        if is_wide:
            options += ["--stripes=2", "--cache-partitions=2"]
        if has_archive:
            (self.directory / "archive-objects").mkdir()
            self.link_archive("archive-objects")
            options.append(f"--archive={self.directory / 'archive'}")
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
        token = Path(status["token_file"]).read_text().strip()
        return Target(status["endpoints"], token, create_token=self.create_trader_token, may_halt=True)

    def start_other_releases(self, machines: list[Json]) -> None:
        """Starts those of the stopped `machines` to which `cluster start` would give another release."""
        for binary in set(self.binaries) - {self.binary}:
            for machine in (machine for machine in machines if machine["version"] == read_release(binary)):
                options = [f"--directory={self.directory}", f"--machine-id={machine['machine_id']}"]
                subprocess.run(
                    ["setsid", "--fork", binary, "machine", *options],
                    env=self.environment,
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                    check=True,
                )
                # `cluster start` leaves a machine alone once its supervisor holds the lock.
                time.sleep(0.3)

    def link_archive(self, target: str) -> None:
        """Atomically points the archive's path to `target`, a name in the cluster's directory."""
        link = self.directory / "archive.new"
        link.symlink_to(target)
        link.rename(self.directory / "archive")

    def create_trader_token(self, subject: str) -> str:
        return str(self.run_command("token", "create", "--role", "trader", "--subject", subject)["token"])

    def enable_clock_offsets(self) -> None:
        """Affects the machines that start afterwards. It needs a C compiler."""
        library, offsets_file = self.directory / "clock_offsets.so", self.directory / "clock_offsets"
        source = Path(__file__).with_name("clock_offsets.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        offsets_file.write_bytes(bytes(struct.calcsize("2048q")))
        self.environment |= {"LD_PRELOAD": str(library), "CLOCK_OFFSETS_FILE": str(offsets_file)}

    def set_clock_offset(self, machines: list[Json], offset_s: int) -> None:
        with open(self.environment["CLOCK_OFFSETS_FILE"], "r+b") as file:
            for machine in machines:
                file.seek(machine["machine_id"] * struct.calcsize("q"))
                file.write(struct.pack("q", offset_s))

    def publish_faults(self, machines: list[Json], faults: dict[int, str | Json]) -> None:
        """Sets the link and disk faults that the nodes emulate, by machine id, as `folkring bench` does."""
        for machine in machines:
            (self.directory / f"run/machine-{machine['machine_id']}/faults.json").write_text(
                json.dumps(faults)
            )
        send_signal(list_nodes(machines), signal.SIGURG)

    def copy_disk(self, machine: Json) -> Path:
        """Copies the machine's directory while it is paused, so that no file changes meanwhile."""
        with suspend_processes([machine, *machine["nodes"]]):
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


def read_release(binary: Path) -> str:
    return subprocess.check_output([binary, "--version"], text=True).split()[1]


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
