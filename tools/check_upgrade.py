"""Upgrades a running local cluster, measures the pause, and then uses it with the old command line.

Usage: python3 -m tools.check_upgrade OLD_BINARY NEW_BINARY [--offers N]
"""

import argparse
import itertools
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from pathlib import Path

from tools.generate_fixture import ARCHIVE_SETTINGS, SETTINGS, Recorder, record_until_archived
from tools.local_cluster import ENVIRONMENT, TIMEOUT_S, LocalCluster, create_cluster_directory, wait_until

RELEASE_0_1_0_BACKUP_VERSION = 2
HEADER = "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive\n"


def expect_failure(cluster: LocalCluster, expected_text: str, *arguments: object) -> None:
    try:
        cluster.run_command(*arguments)
    except RuntimeError as error:
        assert expected_text in str(error), error
    else:
        raise AssertionError(f"{arguments} succeeded")


def import_offers(cluster: LocalCluster, member_ids: range) -> None:
    """Every three consecutive members form a loop."""
    path = cluster.directory / "offers.csv"
    rows = (f"r{index},{index},{index},10,{index // 3 * 3 + (index + 1) % 3},1,1\n" for index in member_ids)
    path.write_text(HEADER + "".join(rows))
    assert cluster.run_command("import", path)["added_count"] == len(member_ids)


def export_state(cluster: LocalCluster, *access: object) -> list[str]:
    path, rows = cluster.directory / "export.csv", []
    for options in ([], ["--fills"]):
        cluster.run_command("export", path, *options, *access)
        rows += sorted(path.read_text().splitlines())
    return rows


def measure_pause_s(new: LocalCluster, recorder: Recorder) -> float:
    """Returns the longest time between two acknowledged posts during `cluster restart`."""
    commit_times: list[float] = []
    is_finished = threading.Event()

    def post_offers() -> None:
        while not is_finished.wait(0.02):
            try:
                recorder.post_offer(0)
                commit_times.append(time.monotonic())
            except (OSError, HTTPException):
                pass

    with ThreadPoolExecutor(1) as executor:
        executor.submit(post_offers)
        try:
            wait_until(lambda: commit_times)
            assert new.run_command("cluster", "restart")["restarted_machine_count"] == 3
            restarted_at = time.monotonic()
            wait_until(lambda: commit_times[-1] > restarted_at)
        finally:
            is_finished.set()
    return max(end - start for start, end in itertools.pairwise(commit_times))


def check_client_commands(old: LocalCluster, first_member_id: int) -> None:
    offer = old.run_command(
        "offer", "post", "--member-id=1", "--give-good=1", "--quantity=9", "--want=2:1:1"
    )["offer"]
    assert old.run_command("offer", "cancel-all", "--member-id=1")["outcome"] == "COMMITTED"
    watch = old.build_command("watch", "--after-revision", offer["version"], "--count=1")
    assert offer["offer_id"] in subprocess.check_output(watch, env=ENVIRONMENT, text=True, timeout=TIMEOUT_S)
    import_offers(old, range(first_member_id, first_member_id + 30))
    token_path = old.directory / "solver.token"
    token_path.write_text(old.run_command("token", "create", "--role=solver", "--subject=fleet")["token"])
    assert old.run_command("solve", "--until-idle", "--token-file", token_path)["cleared_count"] >= 9
    old.run_command("token", "revoke", "--subject=fleet")
    expect_failure(old, "UNAUTHENTICATED", "fleets", "--token-file", token_path)


def read_backup_version(location: Path) -> int:
    return int(json.loads((location / "archive.json").read_text())["format_version"])


def check_restore(
    binary: Path, client_binary: Path, location: Path, expected: list[str], *options: object
) -> str:
    """Returns the state hash."""
    with create_cluster_directory(binary) as restored:
        state_hash = restored.run_command("restore", location, *options)["state_hash"]
        start_options = options or ("--archive", restored.directory / "history")
        status = restored.run_command("cluster", "start", *start_options)
        # An old command line cannot read the map in a directory that the new release has created.
        access = "--endpoint", status["endpoints"][0], "--token-file", status["token_file"]
        assert export_state(LocalCluster(client_binary, restored.directory), *access) == expected
    return str(state_hash)


def check_backups(old: LocalCluster, new: LocalCluster, location: Path) -> None:
    """Only the new release continues the old one's archive at `location`, and restores it afterwards."""
    expect_failure(old, "release", "backup", location)
    state_hash = new.run_command("backup", location)["state_hash"]
    assert check_restore(new.binary, old.binary, location, export_state(old)) == state_hash
    with create_cluster_directory(old.binary) as restored:
        expect_failure(restored, f"format_version {read_backup_version(location)}", "restore", location)
        assert not (restored.directory / "bundle/cluster.json").exists()


def check_history_archive(old: LocalCluster, new: LocalCluster) -> None:
    """Upgrades a cluster whose early history is only in its history archive, and continues its backup.

    The new release restores the backup as the old one left it, after `backup --follow`, and after `backup`.
    """
    location, archive_option = old.directory / "backup", f"--archive={old.directory / 'history'}"
    settings = [f"--set={setting}" for setting in SETTINGS + ARCHIVE_SETTINGS]
    old.run_command("cluster", "start", "--shards=2", archive_option, *settings)
    recorder = Recorder(old.connect_api())
    record_until_archived(old, recorder)
    expected = export_state(old)
    state_hash = old.run_command("backup", location)["state_hash"]
    new.run_command("cluster", "restart")
    assert export_state(old) == expected
    assert check_restore(new.binary, old.binary, location, expected, archive_option) == state_hash

    command = new.build_command("backup", location, "--follow", "--interval-ms=100")
    with subprocess.Popen(command, env=ENVIRONMENT, stderr=subprocess.DEVNULL) as follower:
        try:
            new.run_command("token", "revoke", "--subject=fleet")
            catalog_directory = old.directory / "history/history-1/catalogs"
            min_catalog_count = len(list(catalog_directory.iterdir())) + 6
            while len(list(catalog_directory.iterdir())) < min_catalog_count:
                recorder.record_loop()
                time.sleep(0.1)
            revision = int(recorder.api.send_request("/v1/offers")["revision"])
            wait_until(lambda: follower.poll() is not None or any(location.glob(f"*/*{revision:020}*")))
            assert follower.poll() is None, "`backup --follow` has exited"
        finally:
            follower.kill()
    check_restore(new.binary, old.binary, location, export_state(old), archive_option)

    recorder.record_loop()
    state_hash = new.run_command("backup", location)["state_hash"]
    assert check_restore(new.binary, old.binary, location, export_state(old), archive_option) == state_hash


def read_machine_files(directory: Path) -> dict[Path, bytes]:
    """Omits the text logs, in which a node states why it refuses its files."""
    paths = directory.glob("machine-*/**/*")
    return {path: path.read_bytes() for path in paths if path.is_file() and path.parent.name != "logs"}


def check_widening(old: LocalCluster, new: LocalCluster, first_member_id: int) -> None:
    expected = export_state(old)
    new.run_command("cluster", "set-layout", "--stripes=2", "--cache-partitions=2")

    def is_wide() -> bool:
        layout = new.run_command("cluster", "status")["layout"]
        return bool(layout["stripe_count"] == 2 and not layout["is_changing"])

    wait_until(is_wide)
    assert export_state(old) == expected
    import_offers(old, range(first_member_id, first_member_id + 30))
    assert old.run_command("solve", "--until-idle")["cleared_count"] >= 9
    print("The upgraded cluster has widened without a stop.")


def check_upgrade(old: LocalCluster, new: LocalCluster, offer_count: int) -> None:
    machines = old.run_command("cluster", "start")["machines"]
    old.run_command("backup", old.directory / "first-backup")
    old_version = read_backup_version(old.directory / "first-backup")
    import_offers(old, range(12, 12 + offer_count))
    loop_count = old.run_command("solve", "--until-idle")["cleared_count"]
    import_offers(old, range(12 + offer_count, 12 + 2 * offer_count))

    for arguments in (["start"], ["restart", "0"]):
        expect_failure(new, "restarts all machines together", "cluster", *arguments)
    status = subprocess.run(new.build_command("cluster", "status"), env=ENVIRONMENT, capture_output=True)
    assert b"restarts all machines together" in status.stdout
    pids = [machine["pid"] for machine in old.run_command("cluster", "status")["machines"]]
    assert pids == [machine["pid"] for machine in machines]

    recorder = Recorder(old.connect_api())
    expected = set(export_state(old))
    pause_s = measure_pause_s(new, recorder)
    print(
        f"Writes paused for {pause_s:.1f} s, with {offer_count} open offers and {loop_count} cleared loops."
    )
    is_release_0_1_0 = old_version == RELEASE_0_1_0_BACKUP_VERSION
    if is_release_0_1_0:
        # That command line finds no gateways in an upgraded directory.
        old.options = ("--endpoint", recorder.api.endpoint)
    for path, body, result in recorder.writes:
        assert recorder.api.send_request(path, body) == result
    for _, body, *_ in recorder.writes + recorder.unresolved_writes:
        recorder.api.send_request(f"/v1/members/{body['member_id']}/cancel-all", {"request_id": "cancel"})
    assert set(export_state(old)) == expected
    new.run_command("cluster", "finalize-upgrade")
    check_client_commands(old, 12 + 2 * offer_count)
    check_widening(old, new, 102 + 2 * offer_count)
    check_backups(old, new, old.directory / "first-backup")

    new.run_command("cluster", "stop")
    expected_files = read_machine_files(new.directory)
    old.options = ()
    if is_release_0_1_0:
        expect_failure(old, "describes a cluster of several hosts", "cluster", "start")
        expect_failure(old, "is not in the cluster map", "machine", "--machine-id=0")
    else:
        expect_failure(old, "which this release does not support", "cluster", "start")
        old.run_command("cluster", "stop")
    changed_paths = {path for path, _ in read_machine_files(new.directory).items() ^ expected_files.items()}
    assert not changed_paths, f"the old server changed {changed_paths}"
    print("The old command line works, and the old server refuses the upgraded data.")
    if not is_release_0_1_0:
        with create_cluster_directory(new.binary) as cluster:
            check_history_archive(LocalCluster(old.binary, cluster.directory), cluster)
        print("The new release continues and restores the backup of a cluster with a history archive.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path)
    parser.add_argument("new_binary", type=Path)
    parser.add_argument("--offers", dest="offer_count", type=int, default=30_000)
    arguments = parser.parse_args()
    with create_cluster_directory(arguments.new_binary) as new:
        check_upgrade(
            LocalCluster(arguments.old_binary.absolute(), new.directory), new, arguments.offer_count
        )


if __name__ == "__main__":
    main()
