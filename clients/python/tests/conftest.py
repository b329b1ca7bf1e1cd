"""One real local cluster for all tests. The `folkring` binary must be on PATH."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from folkring import Cancel, Client


def run_command(*arguments: object) -> Any:
    return json.loads(subprocess.check_output(["folkring", "--json", *map(str, arguments)], timeout=120))


@pytest.fixture(scope="session")
def cluster_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("folkring") / "cluster"
    try:
        run_command("cluster", "start", "--shards", 2, "--directory", directory)
        yield directory
    finally:
        run_command("cluster", "stop", "--directory", directory)


@pytest.fixture
def client(cluster_directory: Path, monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Client:
    """An admin's client of an empty book. Subprocesses inherit its endpoint and token."""
    status = run_command("cluster", "status", "--directory", cluster_directory)
    monkeypatch.setenv("FOLKRING_ENDPOINT", status["endpoints"][0])
    monkeypatch.setenv("FOLKRING_TOKEN_FILE", status["token_file"])
    monkeypatch.chdir(tmp_path)
    client = Client.connect()
    offers = client.open_book().list_offers()
    client.write_batch(Cancel(member_id=offer.member_id, offer_id=offer.offer_id) for offer in offers)
    return client


@pytest.fixture(scope="session")
def gateway_pids(cluster_directory: Path) -> list[int]:
    machines = run_command("cluster", "status", "--directory", cluster_directory)["machines"]
    return [node["pid"] for machine in machines for node in machine["nodes"] if node["role"] == "gateway"]
