"""Compares what an old and a new release read from the old one's cluster, backup and history archive.

Usage: python3 -m tools.check_stored_data OLD_BINARY NEW_BINARY [--scale X] [-- START_OPTIONS]

The old release runs a workload with `backup --follow`, and then stops cleanly or loses its power. Each
release opens its own copy of the files, and restores the backup. Offers, fills and receipts must be equal.
"""

import argparse
import itertools
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tools.generate_fixture import WRITER_COUNT, Recorder, create_tokens, record_until_archived
from tools.local_cluster import ENVIRONMENT, Api, LocalCluster, create_cluster_directory, wait_until

WORKLOAD = Path(__file__).parent.parent / "benchmarks/workloads/folkring.toml"
LOAD_DURATION_S = 10
LOOKUP_SIZE = 2_000
# These limits produce checkpoints and history runs within the load's duration.
SETTINGS = ["shard_checkpoint_log_bytes=262144", "shard_memtable_bytes=131072"]
ARCHIVE_SETTINGS = ["revision_retention_ms=20000", "replica_log_bytes=131072", "local_history_bytes=1"]
VERSION_FIELDS = {"offers": "version", "fills": "revision", "receipts": "revision"}


@dataclass
class State:
    revision: int
    # For each key of VERSION_FIELDS, the items by their identity.
    tables: dict[str, dict[tuple[Any, ...], Any]]

    def __str__(self) -> str:
        return ", ".join(f"{len(items)} {name}" for name, items in self.tables.items())


def list_pages(api: Api, path: str, field: str) -> Iterator[Any]:
    page = api.send_request(f"{path}?page_size=10000")
    yield from page[field]
    while token := page.get("next_page_token"):
        page = api.send_request(f"{path}?page_size=10000&page_token={token}")
        yield from page[field]


def read_state(cluster: LocalCluster, known_offer_ids: set[str]) -> State:
    """Includes the closed offers that have a fill or are in `known_offer_ids`."""
    api = cluster.connect_api()
    revision, position, receipts = int(api.send_request("/v1/offers")["revision"]), 0, []
    while position < revision:
        page = api.send_request(f"/v1/receipts?after_revision={position}&page_size=10000")
        receipts += page["receipts"]
        position = int(page["last_revision"])
    fills, offers = (
        list(list_pages(api, "/v1/fills", "fills")),
        list(list_pages(api, "/v1/snapshot", "offers")),
    )
    named_ids = known_offer_ids | {fill["offer_id"] for fill in fills}
    closed_ids = sorted(named_ids - {offer["offer_id"] for offer in offers})
    for index in range(0, len(closed_ids), LOOKUP_SIZE):
        offers += api.send_request(f"/v1/offers?offer_ids={','.join(closed_ids[index:][:LOOKUP_SIZE])}")[
            "offers"
        ]
    tables = {
        name: {(item.get("offer_id"), item.get("revision")): item for item in items}
        for name, items in {"offers": offers, "fills": fills, "receipts": receipts}.items()
    }
    assert [len(table) for table in tables.values()] == [len(offers), len(fills), len(receipts)], "duplicates"
    return State(revision, tables)


def drop_new_fields(actual: Any, expected: Any) -> Any:
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {name: drop_new_fields(actual.get(name), value) for name, value in expected.items()}
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        return list(map(drop_new_fields, actual, expected))
    return actual


def assert_equal_states(actual: State, expected: State, last_revision: int) -> None:
    """Ignores what changed after `last_revision`, because either release may drop an unacknowledged write."""
    assert min(actual.revision, expected.revision) >= last_revision, (actual.revision, expected.revision)
    for name, field in VERSION_FIELDS.items():
        assert expected.tables[name], f"the workload produced no {name}"
        for key in actual.tables[name].keys() | expected.tables[name].keys():
            pair = actual.tables[name].get(key), expected.tables[name].get(key)
            if all(item is None or int(item[field]) <= last_revision for item in pair):
                assert drop_new_fields(*pair) == pair[1], f"{name}: {pair[0]} instead of {pair[1]}"


@contextmanager
def run_in_background(cluster: LocalCluster, *arguments: object) -> Iterator[None]:
    command = cluster.build_command(*arguments)
    with subprocess.Popen(
        command, env=ENVIRONMENT, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as process:
        try:
            yield
        finally:
            process.kill()


def stop_under_load(old: LocalCluster, recorder: Recorder, is_crash: bool) -> None:
    """With --fault-injection, SIGKILL discards the unsynced writes."""
    pids = [machine["pid"] for machine in old.run_command("cluster", "status")["machines"]]
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(recorder.record_until_failure) for _ in range(WRITER_COUNT)]
        time.sleep(1)
        is_loaded = not any(writer.done() for writer in writers)
        if is_crash:
            for signal_number, pid in itertools.product((signal.SIGSTOP, signal.SIGKILL), pids):
                os.killpg(pid, signal_number)
        old.run_command("cluster", "stop")
    assert is_loaded, "a writer failed before the stop"


def run_workload(
    old: LocalCluster, scale: float, has_archive: bool, is_crash: bool
) -> tuple[Recorder, set[str]]:
    """Returns the recorded writes, and the ids of the offers that were open when the load began."""
    recorder, location = Recorder(old.connect_api()), old.directory / "backup"
    bench = "bench", WORKLOAD, "--quiet", "--scale", scale, "--duration-s=600", "--feed-count=2"
    with run_in_background(old, *bench, "--ideal-cleared-per-s=1"):
        wait_until(lambda: time.sleep(0.5) or any(old.run_command("receipts")["receipts"]))
        offer_ids = {offer["offer_id"] for offer in list_pages(recorder.api, "/v1/snapshot", "offers")}
        with run_in_background(old, "backup", location, "--follow", "--interval-ms=100"):
            wait_until(lambda: any(location.glob("manifests/*.json")))
            time.sleep(LOAD_DURATION_S)
            if has_archive:
                record_until_archived(old, recorder)
            stop_under_load(old, recorder, is_crash)
    return recorder, offer_ids | {offer["offer_id"] for offer, _ in recorder.offers}


def check_restores(old: LocalCluster, new: LocalCluster, offer_ids: set[str]) -> State:
    """Returns the state that the new release has restored."""
    states, hashes = [], []
    for binary in (old.binary, new.binary):
        with create_cluster_directory(binary) as restored:
            options = []
            if (old.directory / "history").exists():
                options = [
                    "--archive",
                    shutil.copytree(old.directory / "history", restored.directory / "history"),
                ]
            location = shutil.copytree(old.directory / "backup", restored.directory / "backup")
            result = restored.run_command("restore", location, *options)
            restored.run_command("cluster", "start")
            # The cluster's own revision is the start of a new epoch, which differs between restores.
            states.append(State(int(result["revision"]), read_state(restored, offer_ids).tables))
            hashes.append((result["revision"], result["state_hash"]))
    assert hashes[0] == hashes[1], hashes
    assert_equal_states(states[1], states[0], states[0].revision)
    return states[1]


def check_requests(new: LocalCluster, recorder: Recorder, tokens: list[tuple[str, int]]) -> None:
    """A retry returns its original result, and a token keeps its validity."""
    api = new.connect_api()
    for path, body, result in recorder.writes:
        assert drop_new_fields(api.send_request(path, body), result) == result, (path, body)
    for token, expected_status in tokens:
        try:
            Api(api.endpoint, token).send_request("/v1/offers")
            status = 200
        except OSError as error:
            status = getattr(error, "code", None)
        assert status == expected_status, (status, expected_status)


def check_stored_data(
    old: LocalCluster, new: LocalCluster, arguments: argparse.Namespace, has_archive: bool, is_crash: bool
) -> str:
    options = [f"--set={setting}" for setting in SETTINGS + ARCHIVE_SETTINGS * has_archive]
    options += [f"--archive={old.directory / 'history'}"] * has_archive
    old.run_command("cluster", "start", "--shards=2", "--fault-injection", *options, *arguments.start_options)
    tokens = create_tokens(old)
    recorder, offer_ids = run_workload(old, arguments.scale, has_archive, is_crash)
    last_revision = max(int(result["revision"]) for _, _, result in recorder.writes)
    restored = check_restores(old, new, offer_ids)
    offer_ids |= {offer_id for offer_id, _ in restored.tables["offers"]}

    # The bundle holds absolute paths, so both releases must use the same directory.
    with create_cluster_directory(old.binary) as saved:
        subprocess.run(["cp", "--archive", f"{old.directory}/.", saved.directory], check=True)
        old.run_command("cluster", "start")
        expected = read_state(old, offer_ids)
        old.run_command("cluster", "stop")
        shutil.rmtree(old.directory)
        subprocess.run(["cp", "--archive", saved.directory, old.directory], check=True)
    assert_equal_states(restored, expected, restored.revision)
    offer_ids |= {offer_id for offer_id, _ in expected.tables["offers"]}

    new.run_command("cluster", "start")
    upgraded = read_state(new, offer_ids)
    assert_equal_states(upgraded, expected, last_revision)
    check_requests(new, recorder, tokens)
    version = new.run_command("cluster", "finalize-upgrade")["cluster_version"]
    new.run_command("cluster", "stop")
    new.run_command("cluster", "start")
    assert_equal_states(read_state(new, offer_ids), upgraded, upgraded.revision)
    check_requests(new, recorder, tokens)
    recorder.api = new.connect_api()
    recorder.record_loop()
    wait_until(lambda: not new.run_command("cluster", "status")["problems"])
    return (
        f"{upgraded} and {len(recorder.writes)} retries at cluster version {version}; "
        f"revision {upgraded.revision} (old release: {expected.revision}); backup: {restored}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("old_binary", type=Path)
    parser.add_argument("new_binary", type=Path)
    parser.add_argument("--scale", type=float, default=0.02, help="of the benchmark's base workload")
    parser.add_argument("start_options", nargs="*", help="such as: -- --machines 14")
    arguments = parser.parse_intermixed_args()
    supports_archive = b"--archive" in subprocess.check_output([arguments.old_binary, "restore", "--help"])
    for has_archive, is_crash in itertools.product([False, True][: 1 + supports_archive], [False, True]):
        with create_cluster_directory(arguments.new_binary) as new:
            old = LocalCluster(arguments.old_binary.absolute(), new.directory)
            summary = check_stored_data(old, new, arguments, has_archive, is_crash)
        title = ("Power loss" if is_crash else "Clean stop") + " with a history archive" * has_archive
        print(f"{title}: {summary}", flush=True)


if __name__ == "__main__":
    main()
