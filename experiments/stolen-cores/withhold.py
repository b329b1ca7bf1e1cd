"""Run a command while every core is withheld for a share of the time, in stalls of random length.

A process with the highest real-time priority causes the stalls, so this needs root. Unlike with a
hypervisor's stalls, the scheduler sees them and can move threads away. See journal/core-affinity.md.
"""

import argparse
import multiprocessing
import os
import random
import subprocess
import sys
import time


def withhold_core(core: int, share: float, mean_stall_s: float) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
    generator = random.Random(core)
    while True:
        time.sleep(generator.expovariate(share / (1 - share) / mean_stall_s))
        end_s = time.monotonic() + generator.expovariate(1 / mean_stall_s)
        while time.monotonic() < end_s:
            pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--share", type=float, default=0.1)
    parser.add_argument("--mean-stall-ms", type=float, default=8)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    for core in os.sched_getaffinity(0):
        parameters = (core, arguments.share, arguments.mean_stall_ms / 1000)
        multiprocessing.Process(target=withhold_core, args=parameters, daemon=True).start()
    sys.exit(subprocess.run(arguments.command, check=False).returncode)


if __name__ == "__main__":
    main()
