"""Runs the examples of the pages that assume a new local cluster."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import run_command
from test_examples import read_examples


@pytest.fixture
def new_cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.chdir(tmp_path)
    try:
        run_command("cluster", "start", "--shards", 2)
        yield
    finally:
        run_command("cluster", "stop")


def run_page(page: str) -> str:
    command = ["bash", "-eo", "pipefail", "-c", read_examples(page, "sh")]
    return subprocess.check_output(command, text=True, timeout=120)


@pytest.mark.usefixtures("new_cluster")
def test_examples_of_members_concepts_and_solver() -> None:
    output = run_page("members.md")
    assert '"put_result":"CREATED"' in output and '"status":"CANCELLED"' in output
    run_command("offer", "cancel-all", "--member-id", 1)
    output = run_page("concepts.md")
    assert "Cleared 1 of 1" in output
    assert output.split()[-1] == "lessons", "the table of fills ends with the offer's key"
    assert len(run_command("receipts")["receipts"]) == 1
    for member_id in range(3):
        terms = "--give-good", member_id, "--quantity", 1, "--want", f"{(member_id + 1) % 3}:1:1"
        run_command("offer", "post", "--member-id", member_id, *terms)
    run_page("solver.md")
    assert run_command("receipts")["receipts"][-1]["solver"] == "first-fleet"
