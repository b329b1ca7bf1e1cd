"""Runs a benchmark on a new multi-host cluster, and reports the load of every machine.

Run the same command on every server and generator host, each with its own --host, through any parallel
launcher. The servers start with empty disks and stop after the last run. The first generator prints each
run's report and load table, and keeps them in --output-directory.
"""

import argparse
import json
import shlex
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from host_load import LoadSampler, Sample, format_load_table, summarize_load

# Bounds the wait for all hosts to join, and then for all nodes to be healthy.
START_TIMEOUT_S = 180


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="this host's name")
    parser.add_argument("--directory", type=Path, required=True, help="what `folkring cluster init` wrote")
    parser.add_argument("--generators", required=True, help="the generator hosts, separated by commas")
    parser.add_argument("--server-count", type=int, required=True)
    parser.add_argument("--run", action="append", required=True, help="arguments of one `folkring bench`")
    parser.add_argument("--data-directory", type=Path, required=True, help="holds a temporary subdirectory")
    parser.add_argument("--output-directory", type=Path, required=True, help="receives reports and logs")
    parser.add_argument("--binary", default="folkring")
    parser.add_argument("--server-binary", help="another version for the servers [default: --binary]")
    parser.add_argument("--other-writers", action="store_true", help="omit `folkring bench --exclusive`")
    parser.add_argument("--port", type=int, default=7290, help="the first generator uses ports from this one")
    arguments = parser.parse_args()
    arguments.generators = arguments.generators.split(",")
    arguments.server_binary = arguments.server_binary or arguments.binary
    return arguments


def join_run(arguments: argparse.Namespace) -> socket.socket:
    """Returns a connection to the first generator once every host has joined."""
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        try:
            connection = socket.create_connection((arguments.generators[0], arguments.port))
            break
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)
    if not connection.recv(1):
        sys.exit("the first generator stopped before every host had joined")
    return connection


def send_samples(connection: socket.socket, host: str, sampler: LoadSampler) -> None:
    """Waits until the first generator has closed its direction of `connection`, after the last run."""
    with connection:
        connection.recv(1)
        connection.sendall(json.dumps({host: sampler.samples}).encode())


def run_server(arguments: argparse.Namespace, data_directory: Path, sampler: LoadSampler) -> None:
    command = [arguments.server_binary, "machine", "--bundle", arguments.directory / "bundle"]
    command += ["--host", arguments.host, "--data-directory", data_directory]
    subprocess.run([*command, "--initialize"], check=True, stdout=subprocess.DEVNULL)
    connection = join_run(arguments)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as supervisor:
        try:
            send_samples(connection, arguments.host, sampler)
        finally:
            supervisor.terminate()
    shutil.copytree(data_directory / "logs", arguments.output_directory / "logs", dirs_exist_ok=True)


def fetch_status(arguments: argparse.Namespace) -> Any:
    command = [arguments.server_binary, "cluster", "status", "--json", "--directory", arguments.directory]
    return json.loads(subprocess.run(command, capture_output=True, check=False).stdout or "{}")


def wait_until_healthy(arguments: argparse.Namespace) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        status = fetch_status(arguments)
        nodes = [node for machine in status.get("machines", []) for node in machine["nodes"]]
        if nodes and all(node["healthy"] for node in nodes):
            return
        if time.monotonic() > deadline:
            sys.exit(f"the cluster is not healthy after {START_TIMEOUT_S} s: {status.get('problems')}")
        time.sleep(1)


def run_workloads(arguments: argparse.Namespace) -> bool:
    """Returns whether every run passed."""
    index, are_all_passed = arguments.generators.index(arguments.host), True
    wait_until_healthy(arguments)
    for run_index, run_arguments in enumerate(arguments.run):
        path = arguments.output_directory / f"run-{run_index}"
        path.with_suffix(".json").write_text("")
        command = [arguments.binary, "bench", *shlex.split(run_arguments), "--directory", arguments.directory]
        command += [] if arguments.other_writers else ["--exclusive"]
        command += ["--timeline", "--output", path.with_suffix(".json")]
        command += ["--generator-count", str(len(arguments.generators)), "--generator-index", str(index)]
        command += ["--coordinator", f"{arguments.generators[0]}:{arguments.port + 1}"]
        with path.with_suffix(".txt").open("w") as report, path.with_suffix(".log").open("w") as log:
            are_all_passed &= subprocess.run(command, stdout=report, stderr=log, check=False).returncode == 0
        if index == 0:
            path.with_suffix(".status").write_text(json.dumps(fetch_status(arguments)))
    return are_all_passed


def describe_roles(machine: Any) -> str:
    roles = {"leader" if node["is_leader"] else node.get("job") or node["role"] for node in machine["nodes"]}
    return "+".join(sorted(roles))


def report_runs(arguments: argparse.Namespace, samples: dict[str, list[Sample]]) -> None:
    (arguments.output_directory / "samples.json").write_text(json.dumps(samples))
    for run_index, run_arguments in enumerate(arguments.run):
        path = arguments.output_directory / f"run-{run_index}"
        print(f"folkring bench {run_arguments}")
        report = json.loads(path.with_suffix(".json").read_text() or "null")
        if report is None:
            print(path.with_suffix(".log").read_text())
            continue
        machines = json.loads(path.with_suffix(".status").read_text()).get("machines", [])
        roles = {machine["host"]: describe_roles(machine) for machine in machines}
        start_s = report["measured_from_unix_s"]
        end_s = start_s + len(report["timeline"]["cleared"])
        loads = [
            (roles.get(host, "generator"), host, summarize_load(host_samples, start_s, end_s))
            for host, host_samples in samples.items()
        ]
        table = format_load_table(loads)
        path.with_suffix(".load").write_text(table)
        print(path.with_suffix(".txt").read_text(), table, sep="\n")


def coordinate_runs(arguments: argparse.Namespace, sampler: LoadSampler) -> bool:
    peer_count = arguments.server_count + len(arguments.generators) - 1
    with socket.create_server((arguments.host, arguments.port), backlog=peer_count) as listener:
        listener.settimeout(START_TIMEOUT_S)
        connections = [listener.accept()[0] for _ in range(peer_count)]
    for connection in connections:
        connection.sendall(b"\n")
    are_all_passed = run_workloads(arguments)
    samples = {arguments.host: sampler.samples}
    for connection in connections:
        try:
            connection.settimeout(10)
            connection.shutdown(socket.SHUT_WR)
            samples.update(json.load(connection.makefile()))
        except (OSError, ValueError) as error:
            print(f"a host sent no load samples: {error}", file=sys.stderr)
    report_runs(arguments, samples)
    return are_all_passed


def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    sampler = LoadSampler(arguments.data_directory)
    if arguments.host == arguments.generators[0]:
        sys.exit(0 if coordinate_runs(arguments, sampler) else 1)
    if arguments.host in arguments.generators:
        connection = join_run(arguments)
        run_workloads(arguments)
        send_samples(connection, arguments.host, sampler)
        return
    with tempfile.TemporaryDirectory(dir=arguments.data_directory) as data_directory:
        run_server(arguments, Path(data_directory), sampler)


if __name__ == "__main__":
    main()
