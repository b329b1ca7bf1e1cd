"""Processes that fork. Each case runs in a new interpreter, because this one has already connected."""

import os
import subprocess
import sys
from collections.abc import Callable

import pytest

from folkring import CancelAll, Client


def run_in_forked_child(function: Callable[[], str]) -> str:
    read_descriptor, write_descriptor = os.pipe()
    process_id = os.fork()
    if process_id == 0:
        try:
            os.write(write_descriptor, function().encode())
        except RuntimeError as error:
            os.write(write_descriptor, str(error).encode())
        finally:
            os._exit(0)
    os.close(write_descriptor)
    with open(read_descriptor) as pipe:
        output = pipe.read()
    os.waitpid(process_id, 0)
    return output


def check_children_generate_different_ids() -> None:
    def generate_random_suffix() -> str:
        return CancelAll(member_id=1).request_id[-12:]

    # Equal suffixes make equal ids whenever two children generate them in the same millisecond.
    suffixes = [generate_random_suffix()]
    suffixes += [run_in_forked_child(generate_random_suffix) for _ in range(4)]
    assert len(set(suffixes)) == 5, suffixes


def check_child_cannot_use_the_connection_of_its_parent() -> None:
    client = Client.connect()
    book = client.open_book()
    assert "before fork()" in run_in_forked_child(lambda: str(client.write(CancelAll(member_id=1))))
    assert "before fork()" in run_in_forked_child(lambda: str(book.list_offers()))
    assert "before fork()" in run_in_forked_child(lambda: str(book.take_changed_offers()))
    assert book.wait_for_revision(client.write(CancelAll(member_id=1)).revision, 60)


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize(
    "check", [check_children_generate_different_ids, check_child_cannot_use_the_connection_of_its_parent]
)
def test_fork(check: Callable[[], None]) -> None:
    subprocess.run([sys.executable, __file__, check.__name__], check=True, timeout=120)


if __name__ == "__main__":
    globals()[sys.argv[1]]()
