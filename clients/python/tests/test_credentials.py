"""A running client follows its token file."""

from pathlib import Path

import pytest
from conftest import run_command
from test_client import build_ring

from folkring import Client, FolkringError, Outcome, Post, Want


@pytest.mark.usefixtures("client")
def test_open_streams_continue_with_a_replaced_token(cluster_directory: Path, tmp_path: Path) -> None:
    def create_token(subject: str) -> str:
        created = run_command(
            "token", "create", "--role=trader", "--subject", subject, "--directory", cluster_directory
        )
        return str(created["token"])

    token_file = tmp_path / "service.token"
    with pytest.raises(FileNotFoundError):
        Client.connect(token_file=token_file)
    token_file.write_text(create_token("old-service"))
    service = Client.connect(token_file=token_file)
    book = service.open_book()
    service.write_batch(build_ring(1))
    token_file.write_text(create_token("new-service"))
    run_command("token", "revoke", "--subject", "old-service", "--directory", cluster_directory)
    versions = [service.write(post).get_offer().version for post in build_ring(1)]
    assert book.wait_for_revision(versions[-1], timeout_s=60) and len(book) == 6

    run_command("token", "revoke", "--subject", "new-service", "--directory", cluster_directory)
    with pytest.raises(FolkringError, match="UNAUTHENTICATED"):
        book.wait_for_revision(versions[-1] + 1000, timeout_s=60)


@pytest.mark.usefixtures("client")
def test_writes_use_a_replaced_token_while_the_old_one_is_valid(
    cluster_directory: Path, tmp_path: Path
) -> None:
    token_file = tmp_path / "member.token"

    def write_token(member_id: int) -> None:
        options = (
            "--role=trader",
            "--subject=shop",
            "--member-id",
            member_id,
            "--directory",
            cluster_directory,
        )
        token_file.write_text(run_command("token", "create", *options)["token"])

    write_token(1)
    service = Client.connect(token_file=token_file)
    for member_id in (1, 2, 3):
        write_token(member_id)
        posts = [Post(member_id=member_id, give_good=1, quantity=5, wants=[Want(2, 1, 1)]) for _ in range(10)]
        assert [result.outcome for result in service.write_batch(posts)] == [Outcome.COMMITTED] * 10
