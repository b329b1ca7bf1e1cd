"""Check that the files which an earlier release imported or exported post nothing twice after an upgrade.

Usage: python3 -m tools.check_import_upgrade OLD_BINARY NEW_BINARY
"""

import argparse
import csv
from pathlib import Path
from typing import Any

from tools.local_cluster import Api, LocalCluster, create_cluster_directory, wait_until

HEADER = "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive\n"
# What the owners of the first members do with their imported offers.
HISTORIES: list[list[tuple[str, dict[str, Any]]]] = [
    [("fill", {"quantity": 100})],
    [("cancel", {})],
    [("edit", {"quantity": 70}), ("cancel", {})],
    [("edit", {"client_reference": "renamed"}), ("cancel", {})],
    [("edit", {"client_reference": "renamed-too"})],
]


def list_open_offers(cluster: LocalCluster) -> list[tuple[str, ...]]:
    """Omits `offer_ref`, which an adoption can change."""
    path = cluster.directory / "state.csv"
    cluster.run_command("export", path)
    with path.open() as file:
        return sorted(tuple(row.values())[1:7] for row in csv.DictReader(file))


def wait_for_removal(api: Api, offer_id: str) -> None:
    wait_until(lambda: not api.send_request(f"/v1/offers?offer_ids={offer_id}")["offers"])


def check_files(old: LocalCluster, new: LocalCluster, member_count: int, settings: list[str]) -> None:
    old.run_command("cluster", "start", "--shards=2", *settings)
    imported, exported = old.directory / "imported.csv", old.directory / "exported.csv"
    rows = (f"r{index},{index},1,100,{good},1,1\n" for good in (3, 2) for index in range(member_count))
    imported.write_text(HEADER + "".join(rows))
    old.run_command("import", imported)
    for member_id, reference in enumerate(["", "posted", "posted"], member_count):
        terms = ("--give-good=1", "--quantity=9", "--want=2:1:1", f"--client-reference={reference}")
        old.run_command("offer", "post", f"--member-id={member_id}", *terms)
    old.run_command("export", exported)
    api = old.connect_api()
    for member_id, history in enumerate(HISTORIES):
        [offer] = api.send_request(f"/v1/members/{member_id}/offers")["offers"]
        for action, fields in history:
            body = {"request_id": action, "member_id": member_id, **fields}
            api.send_request(f"/v1/offers/{offer['offer_id']}/{action}", body)
        if settings and history[-1][0] == "cancel":
            wait_for_removal(api, offer["offer_id"])
    expected = list_open_offers(old)
    old.run_command("cluster", "stop")
    new.run_command("cluster", "start")
    for path in [imported, exported] * 2:
        plan = new.run_command("import", path, "--dry-run")
        assert plan["absent_count"] == 0, (path, plan)
        report = new.run_command("import", path)
        assert (report["added_count"], report["closed_count"]) == (0, 4), report
        assert list_open_offers(new) == expected
    # The adopted offers have keys, so a sync cancels this member's.
    imported.write_text(f"{HEADER}other,{member_count - 1},1,5,2,1,1\n")
    assert new.run_command("import", imported, "--sync")["cancelled_count"] == 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path)
    parser.add_argument("new_binary", type=Path)
    arguments = parser.parse_args()
    for member_count in (10, 1000):
        for settings in ([], ["--set=fill_retention_ms=2000", "--set=revision_retention_ms=1000"]):
            with create_cluster_directory(arguments.new_binary) as new:
                check_files(
                    LocalCluster(arguments.old_binary.absolute(), new.directory), new, member_count, settings
                )
            print(f"{member_count} members, settings {settings}: passed", flush=True)


if __name__ == "__main__":
    main()
