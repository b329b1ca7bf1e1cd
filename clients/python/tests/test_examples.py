"""Runs the manual's examples, the example solver, and the commands against the independent recount."""

import os
import random
import re
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import run_command

from folkring import Client, Post, Want

REPOSITORY = Path(__file__).parents[3]


def read_examples(page: str, language: str) -> str:
    blocks = re.findall(rf"```{language}\n(.*?)```", (REPOSITORY / "docs" / page).read_text(), re.DOTALL)
    assert blocks
    return "\n".join(blocks)


@pytest.mark.usefixtures("client")
def test_python_manual() -> None:
    output = subprocess.check_output(
        [sys.executable, "-c", read_examples("python.md", "python")], timeout=120
    )
    assert b"3 owes 2 of good 30" in output


@pytest.mark.usefixtures("client")
def test_command_line_manual() -> None:
    output = subprocess.check_output(
        ["bash", "-eo", "pipefail", "-c", read_examples("cli.md", "sh")], timeout=120
    )
    assert b'proposal "first"' in output
    assert b"autumn" in output


def test_controls_manual(client: Client) -> None:
    subprocess.run(["bash", "-ec", read_examples("controls.md", "sh")], check=True, timeout=120)
    assert client.get_controls().suspended_member_ids == (23,)
    client.resume_member(23)


def test_readme_and_backup_manual(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    script = re.sub(r"(?m)^(cargo|scripts/).*", "", read_examples("../README.md", "sh"))
    script += "folkring cluster start\n" + read_examples("backup.md", "sh").partition("export AWS_")[0]
    try:
        assert b"Cleared 1 of 1" in subprocess.check_output(["bash", "-ec", script], timeout=300)
        assert run_command("export", "restored.csv", "--fills", "--directory", "restored") == {
            "fill_count": 3
        }
        assert Path("restored.csv").read_text() == Path("fills.csv").read_text()
    finally:
        for token_file in tmp_path.glob("*/admin.token"):
            run_command("cluster", "stop", "--directory", token_file.parent)


def test_operations_manual(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Omits `folkring machine`, which would contact the example's hosts."""
    monkeypatch.chdir(tmp_path)
    script = re.sub(r"(?m)^folkring (machine|cluster stop).*", "", read_examples("operations.md", "sh"))
    try:
        assert b"Revoked" in subprocess.check_output(["bash", "-ec", script], timeout=300)
        assert Path("production/bundle/machine-2.pem").exists()
    finally:
        run_command("cluster", "stop")


def test_manual_links_name_existing_files_and_headings() -> None:
    for page in [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/*.md")]:
        for path, anchor in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", page.read_text()):
            target = page.parent / (path or page.name)
            assert target.exists(), f"{page.name}: {path}"
            if anchor:
                headings = re.findall(r"(?m)^#+ (.*)", target.read_text().lower())
                anchors = [re.sub(r"[^\w -]", "", heading).replace(" ", "-") for heading in headings]
                assert anchor in anchors, f"{page.name}: {path}"


def test_example_solver_clears_rings_of_every_length(client: Client) -> None:
    client.write_batch(
        Post(
            member_id=index,
            give_good=10 * size + index,
            quantity=3,
            wants=[Want(10 * size + (index + 1) % size, 1, 1)],
        )
        for size in range(3, 9)
        for index in range(size)
    )
    subprocess.run(
        [sys.executable, REPOSITORY / "clients/python/examples/solver.py", "--until-idle"],
        check=True,
        timeout=120,
    )
    assert client.get_snapshot().offers == ()


def write_market(path: Path) -> None:
    generator = random.Random(1)
    rows = ["offer_ref,member_id,give_good,quantity,lot_size,want_good,limit_give,limit_receive"]
    for index in range(200):
        member_id, give_good = generator.randrange(150), generator.randrange(80)
        terms = f"={index},{member_id},{give_good},{generator.randint(1, 50)},{index % 3}"
        rows += [f"{terms},{generator.randrange(80)},{generator.randint(5, 13)},10" for _ in range(2)]
    path.write_text("\n".join(rows) + "\n")


def test_recount_confirms_an_imported_and_solved_file(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    write_market(Path("market.csv"))
    Path("invalid.csv").write_text(Path("market.csv").read_text() + "=0,999,1,1,1,1,1,1\n")
    try:
        run_command("cluster", "start", "--shards", 2)
        status = run_command("cluster", "status")
        recount = [sys.executable, os.fspath(REPOSITORY / "tools/recount.py"), "market.csv"]
        recount += ["--endpoint", status["endpoints"][0], "--token-file", status["token_file"]]
        with pytest.raises(subprocess.CalledProcessError):
            run_command("import", "invalid.csv")
        assert run_command("import", "market.csv")["added_count"] == 200
        assert run_command("export", "export.csv") == {"offer_count": 200}
        assert run_command("import", "export.csv")["added_count"] == 0
        assert b"a loop remains" in subprocess.run(recount, capture_output=True, timeout=120).stderr
        cleared_count = run_command("solve", "--until-idle")["cleared_count"]
        assert run_command("import", "market.csv")["added_count"] == 0
        assert subprocess.check_output(recount, text=True, timeout=120).startswith(
            f"{cleared_count} receipts are valid"
        )
    finally:
        run_command("cluster", "stop")


def test_busy_solvers_stop_cleanly(client: Client) -> None:
    command = ["folkring", "solve", "--duration-s", "2"]
    solvers = [subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) for _ in range(4)]
    while any(solver.poll() is None for solver in solvers):
        client.write_batch(
            Post(member_id=index, give_good=index % 3, quantity=1, wants=[Want((index + 1) % 3, 1, 1)])
            for index in range(30)
        )
    assert [(solver.returncode, solver.communicate()[1]) for solver in solvers] == [(0, b"")] * 4


def test_demo_passes_and_leaves_no_file(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    assert run_command("demo", "--duration-s", 3)["passed"]
    assert not list(tmp_path.iterdir())
