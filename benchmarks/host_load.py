"""Samples a Linux host's CPU, network, memory and disk use, and tabulates it.

Process times understate the load of a virtual machine, whose kernel and network tunnels share its cores.
"""

import shutil
import statistics
import threading
import time
from itertools import groupby
from pathlib import Path

# Cumulative counters and current levels, by name.
Sample = dict[str, float]
COLUMNS = ["busy %", "stolen %", "packets/s", "MB/s", "memory MiB", "disk MiB"]


def read_sample(data_directory: Path) -> Sample:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    lines = (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    interfaces = [[int(field) for field in fields.split()] for name, fields in lines if name.strip() != "lo"]
    # A tunnel and the interface below it count the same traffic.
    traffic = max(interfaces, key=lambda counts: counts[0] + counts[8], default=[0] * 16)
    memory_kib = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    return {
        "time_s": time.time(),
        "ticks": sum(ticks),
        "busy_ticks": sum(ticks) - ticks[3] - ticks[4] - ticks[7],
        "stolen_ticks": ticks[7],
        "packets": traffic[1] + traffic[9],
        "bytes": traffic[0] + traffic[8],
        "memory_mib": (int(memory_kib["MemTotal:"]) - int(memory_kib["MemAvailable:"])) >> 10,
        "disk_mib": shutil.disk_usage(data_directory).used >> 20,
    }


class LoadSampler:
    """Appends a sample to `samples` every second, until the program exits."""

    def __init__(self, data_directory: Path) -> None:
        self.samples = [read_sample(data_directory)]
        threading.Thread(target=self.record_samples, args=[data_directory], daemon=True).start()

    def record_samples(self, data_directory: Path) -> None:
        while True:
            time.sleep(1)
            self.samples.append(read_sample(data_directory))


def summarize_load(samples: list[Sample], start_s: float, end_s: float) -> list[float]:
    """Returns one value per column: the mean of a rate, and the peak of a level."""
    measured = [sample for sample in samples if start_s - 1 <= sample["time_s"] <= end_s + 1]
    if len(measured) < 2:
        return [float("nan")] * len(COLUMNS)
    increase = {name: value - measured[0][name] for name, value in measured[-1].items()}
    return [
        100 * increase["busy_ticks"] / increase["ticks"],
        100 * increase["stolen_ticks"] / increase["ticks"],
        increase["packets"] / increase["time_s"],
        increase["bytes"] / increase["time_s"] / 1e6,
        max(sample["memory_mib"] for sample in measured),
        max(sample["disk_mib"] for sample in measured),
    ]


def format_load_table(loads: list[tuple[str, str, list[float]]]) -> str:
    """`loads` has each machine's roles, host and summary. Medians and maxima by role precede the machines."""
    rows = []
    for roles, group in groupby(sorted(loads), key=lambda load: load[0]):
        columns = list(zip(*(values for _, _, values in group), strict=True))
        rows.append(
            (roles, f"median of {len(columns[0])}", [statistics.median(column) for column in columns])
        )
        rows.append((roles, "maximum", [max(column) for column in columns]))
    lines = [f"{'roles':32} {'host':16}" + "".join(f"{column:>12}" for column in COLUMNS)]
    for roles, host, values in rows + sorted(loads):
        lines.append(f"{roles:32} {host:16}" + "".join(f"{value:12.0f}" for value in values))
    return "\n".join(lines) + "\n"
