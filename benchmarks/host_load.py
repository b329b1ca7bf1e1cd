"""Samples what a Linux host does with its cores, network, memory and disk, and tabulates it.

Process times understate the load of a virtual machine, whose kernel and network tunnels share its cores.
"""

import contextlib
import os
import shutil
import statistics
import threading
import time
from collections.abc import Iterator
from itertools import groupby
from pathlib import Path

# Cumulative counters and current levels, by name.
Sample = dict[str, float]
# A machine's roles, its host, and a value for each column.
Load = tuple[str, str, dict[str, float]]
SYNC_COUNT = 20
LEGEND = """\
Percent of all cores: `compute` and `syscalls` are the user and system time of Folkring's processes, and
`network` is all other busy time. Percent of the elapsed time: `run queue` is the sum of their main threads'
waits for a core, and `disk` is the time with a request in flight.
"""


def list_descendants(pid: int) -> Iterator[int]:
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in map(int, path.read_text().split()):
            yield child
            yield from list_descendants(child)


def read_process_times(pid: int) -> Sample:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    run_queue_ns = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1])
    return {"user_ticks": int(fields[11]), "system_ticks": int(fields[12]), "run_queue_s": run_queue_ns / 1e9}


def read_host_sample(data_directory: Path) -> Sample:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    lines = (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    interfaces = {name.strip(): [int(field) for field in fields.split()] for name, fields in lines}
    del interfaces["lo"]
    memory_kib = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    device = data_directory.stat().st_dev
    disks = (line.split() for line in Path("/proc/diskstats").read_text().splitlines())
    return {
        "time_s": time.time(),
        "ticks": sum(ticks),
        "idle_ticks": ticks[3] + ticks[4],
        "stolen_ticks": ticks[7],
        "disk_s": sum(int(disk[12]) / 1e3 for disk in disks if os.makedev(*map(int, disk[:2])) == device),
        **{f"packets {name}": counts[1] + counts[9] for name, counts in interfaces.items()},
        **{f"bytes {name}": counts[0] + counts[8] for name, counts in interfaces.items()},
        "memory_mib": (int(memory_kib["MemTotal:"]) - int(memory_kib["MemAvailable:"])) >> 10,
        "disk_mib": shutil.disk_usage(data_directory).used >> 20,
    }


def measure_syncs_ms(data_directory: Path) -> list[float]:
    """Times the syncs of an overwritten block, as in a log whose segments are reused."""
    path, times_ms = data_directory / "sync-probe", []
    with path.open("wb", buffering=0) as file:
        for _ in range(SYNC_COUNT + 1):
            started_at = time.monotonic()
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())
            times_ms.append((time.monotonic() - started_at) * 1e3)
    path.unlink()
    return times_ms[1:]


class LoadSampler:
    """Appends a sample to `samples` every second, until the program exits."""

    def __init__(self, data_directory: Path) -> None:
        self.samples: list[Sample] = []
        threading.Thread(target=self.record_samples, args=[data_directory], daemon=True).start()

    def record_samples(self, data_directory: Path) -> None:
        # A process that has ended keeps its last times.
        processes: dict[int, Sample] = {}
        while True:
            with contextlib.suppress(OSError):
                processes.update((pid, read_process_times(pid)) for pid in list_descendants(os.getpid()))
            names = ("user_ticks", "system_ticks", "run_queue_s")
            totals = {name: sum(times[name] for times in processes.values()) for name in names}
            self.samples.append(read_host_sample(data_directory) | totals)
            time.sleep(1)


def summarize_load(samples: list[Sample], start_s: float, end_s: float) -> dict[str, float] | None:
    """Returns the mean of each rate and the peak of each level, or `None` without two samples."""
    measured = [sample for sample in samples if start_s - 1 <= sample["time_s"] <= end_s + 1]
    if len(measured) < 2:
        return None
    increase = {name: value - measured[0].get(name, 0) for name, value in measured[-1].items()}
    user, system, stolen, idle = (
        100 * increase[f"{name}_ticks"] / increase["ticks"] for name in ("user", "system", "stolen", "idle")
    )
    # A tunnel and the interface below it count the same traffic.
    packet_count, byte_count = (
        max((value for name, value in increase.items() if name.startswith(prefix)), default=0)
        for prefix in ("packets ", "bytes ")
    )
    return {
        "compute %": user,
        "syscalls %": system,
        "network %": max(0, 100 - user - system - stolen - idle),
        "stolen %": stolen,
        "idle %": idle,
        "run queue %": 100 * increase["run_queue_s"] / increase["time_s"],
        "disk %": 100 * increase["disk_s"] / increase["time_s"],
        "packets/s": packet_count / increase["time_s"],
        "MB/s": byte_count / increase["time_s"] / 1e6,
        "memory MiB": max(sample["memory_mib"] for sample in measured),
        "disk MiB": max(sample["disk_mib"] for sample in measured),
    }


def summarize_roles(loads: list[Load]) -> list[Load]:
    """Returns the median and the maximum of each column, for the machines with equal roles."""
    rows = []
    for roles, group in groupby(sorted(loads), key=lambda load: load[0]):
        machines = [values for _, _, values in group]
        columns = {name: [values[name] for values in machines] for name in machines[0]}
        medians = {name: statistics.median(values) for name, values in columns.items()}
        rows.append((roles, f"median of {len(machines)}", medians))
        if len(machines) > 1:
            rows.append((roles, "maximum", {name: max(values) for name, values in columns.items()}))
    return rows


def format_load_table(loads: list[Load]) -> str:
    lines = [f"{'roles':32} {'host':16}" + "".join(f"{name:>12}" for name in loads[0][2])]
    for roles, host, values in loads:
        lines.append(f"{roles:32} {host:16}" + "".join(f"{value:12.0f}" for value in values.values()))
    return "\n".join(lines) + "\n"
