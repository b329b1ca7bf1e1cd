"""A running client follows its token file."""

from pathlib import Path

import pytest
from conftest import run_command
from test_client import build_ring

from folkring import Client, FolkringError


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
