"""Runs a benchmark on a new multi-host cluster, and reports where the time goes.

Run the same command on every server and generator host, each with its own --host, through any parallel
launcher. The servers start with empty disks and stop after the last run. The first generator prints each
run's reports, and keeps them in --output-directory. It also passes each fault of a workload to its servers.
"""

import argparse
import json
import shlex
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from host_faults import Machine
from host_load import LoadSampler, Sample, format_load_table, measure_syncs_ms, summarize_load
from time_report import Probes, format_time_report

# Bounds the wait for all hosts to join, and then for all nodes to be healthy.
START_TIMEOUT_S = 180
REPLY_TIMEOUT_S = 20
ROUND_TRIP_COUNT = 10
# The probes run in turn, so a large cluster is sampled.
MAX_PROBED_SERVER_COUNT = 50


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
    parser.add_argument("--base-port", type=int, default=7400, help="that of `folkring cluster init`")
    arguments = parser.parse_args()
    arguments.generators = arguments.generators.split(",")
    arguments.server_binary = arguments.server_binary or arguments.binary
    return arguments


class Connection:
    """Carries lines of JSON: the first generator's requests to a host, and that host's replies."""

    def __init__(self, stream: socket.socket) -> None:
        self.stream, self.reader = stream, stream.makefile()

    def send_value(self, value: Any) -> None:
        self.stream.sendall(json.dumps(value).encode() + b"\n")

    def receive_value(self) -> Any:
        if not (line := self.reader.readline()):
            raise ConnectionError("the other host has stopped")
        return json.loads(line)

    def request_value(self, name: str) -> Any:
        self.send_value([name])
        return self.receive_value()

    def serve_requests(self, handlers: dict[str, Callable[..., Any]], last_name: str) -> None:
        name = None
        while name != last_name:
            name, *parameters = self.receive_value()
            try:
                reply = handlers[name](*parameters)
            except (OSError, ValueError, subprocess.CalledProcessError) as error:
                reply = f"{name} failed: {error}"
            self.send_value(reply)


def join_run(arguments: argparse.Namespace) -> Connection:
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        try:
            connection = Connection(socket.create_connection((arguments.generators[0], arguments.port)))
            connection.send_value(arguments.host)
            return connection
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)


def run_server(arguments: argparse.Namespace, data_directory: Path, sampler: LoadSampler) -> None:
    bundle = arguments.directory / "bundle"
    machine = Machine(arguments.server_binary, bundle, arguments.host, arguments.base_port, data_directory)
    handlers: dict[str, Callable[..., Any]] = {
        "ping": lambda: None,
        "syncs": lambda: measure_syncs_ms(data_directory),
        "initialize": machine.initialize_disk,
        "start": machine.start_supervisor,
        "start_fault": machine.start_fault,
        "end_fault": machine.end_fault,
        "samples": lambda: sampler.samples,
    }
    try:
        join_run(arguments).serve_requests(handlers, "samples")
    finally:
        machine.stop_supervisor()
        if (data_directory / "logs").exists():
            shutil.copytree(data_directory / "logs", arguments.output_directory / "logs", dirs_exist_ok=True)


def send_requests(connections: dict[str, Connection], *request: Any) -> str:
    """Lets the hosts work in parallel. Returns their errors."""
    for connection in connections.values():
        connection.send_value(request)
    replies = {host: connection.receive_value() for host, connection in connections.items()}
    return "; ".join(f"{host}: {error}" for host, error in replies.items() if error)


def probe_servers(connections: list[Connection]) -> Probes:
    probes = Probes([], [])
    for connection in connections:
        for _ in range(ROUND_TRIP_COUNT):
            started_at = time.monotonic()
            connection.request_value("ping")
            probes.round_trips_ms.append((time.monotonic() - started_at) * 1e3)
        probes.syncs_ms += connection.request_value("syncs")
    return probes


def forward_faults(
    listener: socket.socket, hosts: dict[int, str], connections: dict[str, Connection]
) -> None:
    """Serves the `--fault-socket` of `folkring bench`. `hosts` is indexed by machine id."""
    while True:
        with listener.accept()[0] as stream:
            request = Connection(stream).receive_value()
            targets = {hosts[id_]: connections[hosts[id_]] for id_ in request["machine_ids"]}
            if fault := request["fault"]:
                parameters = fault["kind"], fault["magnitude"], request["machine_ids"], list(targets)
                errors = send_requests(targets, "start_fault", *parameters)
            else:
                errors = send_requests(targets, "end_fault")
            stream.sendall(errors.encode() + b"\n")


def fetch_status(arguments: argparse.Namespace) -> Any:
    command = [arguments.server_binary, "cluster", "status", "--json", "--directory", arguments.directory]
    return json.loads(subprocess.run(command, capture_output=True, check=False).stdout or "{}")


def wait_until_healthy(arguments: argparse.Namespace) -> Any:
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        status = fetch_status(arguments)
        nodes = [node for machine in status.get("machines", []) for node in machine["nodes"]]
        if nodes and all(node["healthy"] for node in nodes):
            return status
        if time.monotonic() > deadline:
            sys.exit(f"the cluster is not healthy after {START_TIMEOUT_S} s: {status.get('problems')}")
        time.sleep(1)


def run_workloads(arguments: argparse.Namespace, fault_socket: Path) -> bool:
    """Returns whether every run passed. Only the first generator connects to `fault_socket`."""
    index, are_all_passed = arguments.generators.index(arguments.host), True
    for run_index, run_arguments in enumerate(arguments.run):
        path = arguments.output_directory / f"run-{run_index}"
        path.with_suffix(".json").write_text("")
        command = [arguments.binary, "bench", *shlex.split(run_arguments), "--directory", arguments.directory]
        command += [] if "--external-faults" in command else ["--fault-socket", fault_socket]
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


def report_runs(arguments: argparse.Namespace, probes: Probes, samples: dict[str, list[Sample]]) -> None:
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
        loads = [
            (roles.get(host, "generator"), host, load)
            for host, host_samples in samples.items()
            if (load := summarize_load(host_samples, start_s, start_s + report["duration_s"]))
        ]
        path.with_suffix(".load").write_text(format_load_table(sorted(loads)))
        path.with_suffix(".time").write_text(format_time_report(report, probes, loads))
        print(path.with_suffix(".txt").read_text(), path.with_suffix(".time").read_text(), sep="\n")


def accept_hosts(arguments: argparse.Namespace) -> dict[str, Connection]:
    peer_count, connections = arguments.server_count + len(arguments.generators) - 1, {}
    with socket.create_server((arguments.host, arguments.port), backlog=peer_count) as listener:
        listener.settimeout(START_TIMEOUT_S)
        for _ in range(peer_count):
            connection = Connection(listener.accept()[0])
            connection.stream.settimeout(REPLY_TIMEOUT_S)
            connections[connection.receive_value()] = connection
    return connections


def coordinate_runs(arguments: argparse.Namespace, fault_socket: Path, sampler: LoadSampler) -> bool:
    connections = accept_hosts(arguments)
    servers = {host: connections[host] for host in connections.keys() - arguments.generators}
    probes = probe_servers(list(servers.values())[:MAX_PROBED_SERVER_COUNT])
    # Every host has joined, so no server of an earlier cluster with this bundle still runs.
    if errors := send_requests(servers, "initialize") or send_requests(servers, "start"):
        sys.exit(errors)
    hosts = {machine["machine_id"]: machine["host"] for machine in wait_until_healthy(arguments)["machines"]}
    listener = socket.create_server(str(fault_socket), family=socket.AF_UNIX)
    threading.Thread(target=forward_faults, args=[listener, hosts, connections], daemon=True).start()
    send_requests({host: connections[host] for host in arguments.generators[1:]}, "start")
    are_all_passed = run_workloads(arguments, fault_socket)
    samples = {arguments.host: sampler.samples}
    for host, connection in connections.items():
        try:
            samples[host] = connection.request_value("samples")
        except OSError as error:
            print(f"host {host} sent no load samples: {error}", file=sys.stderr)
    (arguments.output_directory / "samples.json").write_text(json.dumps(samples))
    report_runs(arguments, probes, samples)
    return are_all_passed


def main() -> None:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    sampler = LoadSampler(arguments.data_directory)
    with tempfile.TemporaryDirectory(dir=arguments.data_directory) as directory:
        fault_socket = Path(directory) / "faults"
        if arguments.host == arguments.generators[0]:
            sys.exit(0 if coordinate_runs(arguments, fault_socket, sampler) else 1)
        elif arguments.host in arguments.generators:
            connection = join_run(arguments)
            connection.serve_requests({"start": lambda: None}, "start")
            run_workloads(arguments, fault_socket)
            connection.serve_requests({"samples": lambda: sampler.samples}, "samples")
        else:
            run_server(arguments, Path(directory), sampler)


if __name__ == "__main__":
    main()
