"""`folkring watch --record` and the replay of its file."""

import json
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import run_command
from test_client import build_ring

from folkring import Book, Client, Edit, FolkringError, Proposal, build_legs


def list_states(book: Book) -> list[tuple[int, int, int]]:
    return sorted((offer.offer_id, offer.version, offer.remaining_quantity) for offer in book.list_offers())


def record_loop(client: Client) -> dict[int, list[tuple[int, int, int]]]:
    """Record a snapshot of three offers, an edit and a loop in `market`. Return the states by revision."""
    offers = [result.get_offer() for result in client.write_batch(build_ring(5))]
    book = client.open_book()
    states = {book.revision: list_states(book)}
    edit = client.write(Edit(member_id=offers[0].member_id, offer_id=offers[0].offer_id, quantity=9))
    book.wait_for_revision(edit.revision)
    states[edit.revision] = list_states(book)
    revision = client.write(Proposal(build_legs([edit.get_offer(), *offers[1:]]) or [])).revision
    book.wait_for_revision(revision)
    states[revision] = list_states(book)
    summary = run_command("watch", "--record", "market", "--after-revision", min(states), "--count", 2)
    assert (summary["offer_count"], summary["change_count"]) == (3, 4)
    return states


def test_replay_passes_through_every_state_of_the_live_book(client: Client) -> None:
    states = record_loop(client)
    book = Book.from_recording("market")
    assert (book.revision, book.lag_ms, len(book.take_changed_offers())) == (min(states), 0, 3)
    for revision, expected in states.items():
        assert book.wait_for_revision(revision)
        assert (book.revision, list_states(book)) == (revision, expected)
    assert not book.wait_for_revision(max(states) + 1_000_000)
    assert [offer.remaining_quantity for offer in book.take_changed_offers()] == [4]
    assert book.to_arrays().remaining_quantity.tolist() == [4]

    book = Book.from_recording(Path("market"))
    first_time = book.committed_at
    assert list(book.replay(step_ms=3_600_000)) == [book.revision]
    assert list_states(book) == states[max(states)]
    assert first_time
    assert book.committed_at
    assert first_time <= book.committed_at


def test_cut_file_replays_a_prefix_and_damaged_file_raises(client: Client) -> None:
    states = list(record_loop(client).values())
    content, path = Path("market").read_bytes(), Path("copy")
    replayed_count = 0
    for length in range(len(content)):
        path.write_bytes(content[:length])
        try:
            book = Book.from_recording(path)
        except FolkringError:
            assert replayed_count == 0
            continue
        list(book.replay())
        assert list_states(book) in states
        replayed_count += 1
    assert 0 < replayed_count < len(content)
    for offset in range(len(content)):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :])
        with pytest.raises(FolkringError, match="recording copy: "):
            list(Book.from_recording(path).replay())


def test_recorder_stops_at_a_signal_and_never_overwrites_a_file(client: Client) -> None:
    client.write_batch(build_ring(5))
    command = ["folkring", "--json", "watch", "--record", "market"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as recorder:
        try:
            assert recorder.stderr
            assert "Recorded 3 offers" in recorder.stderr.readline()
            assert b"exists already" in subprocess.run(command, capture_output=True, check=False).stdout
        finally:
            recorder.send_signal(signal.SIGINT)
        assert json.loads(recorder.communicate()[0])["offer_count"] == 3
    assert b"exists already" in subprocess.run(command, capture_output=True, check=False).stdout
    assert len(Book.from_recording("market")) == 3


def test_example_solver_finds_the_same_loop_on_a_recording_and_live(client: Client) -> None:
    client.write_batch(build_ring(5))
    run_command("watch", "--record", "market", "--duration-s", 0)
    command = [sys.executable, str(Path(__file__).parents[1] / "examples/array_solver.py")]
    assert b"Found 1 loops" in subprocess.check_output([*command, "--recording", "market"], timeout=120)
    assert b"Cleared 1 of 1 loops" in subprocess.check_output([*command, "--duration-s", "0"], timeout=120)
