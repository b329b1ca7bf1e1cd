"""The package against a real cluster."""

import asyncio
import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from itertools import islice
from pathlib import Path

import pytest
from conftest import run_command
from msgspec.structs import replace

from folkring import (
    AsyncClient,
    Client,
    Edit,
    FolkringError,
    Outcome,
    OwnerFill,
    Post,
    Proposal,
    RejectedError,
    UnknownOutcomeError,
    VersionCheck,
    Want,
    build_legs,
)


def build_ring(quantity: int) -> list[Post]:
    return [
        Post(member_id=good, give_good=good, quantity=quantity, wants=[Want((good - 1) % 3, 1, 1)])
        for good in range(3)
    ]


def build_proposal(client: Client, quantity: int) -> Proposal:
    legs = build_legs([result.get_offer() for result in client.write_batch(build_ring(10))])
    assert legs
    return Proposal([replace(leg, quantity=quantity) for leg in legs])


@contextmanager
def pause_processes(pids: list[int]) -> Iterator[None]:
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_extreme_values_round_trip(client: Client) -> None:
    want, expires_at = Want(2**32 - 1, 2**63 - 1, 2**63 - 2), datetime(2099, 1, 31, tzinfo=UTC)
    post = Post(member_id=2**64 - 1, give_good=0, quantity=2**63 - 1, wants=[want], expires_at=expires_at)
    offer_id = client.write(post).get_offer().offer_id
    offer = client.write(OwnerFill(member_id=post.member_id, offer_id=offer_id, quantity=1)).get_offer()
    assert client.list_member_offers(post.member_id).offers == client.get_snapshot().offers == (offer,)
    assert [fill.give_quantity for fill in client.list_member_fills(post.member_id).fills] == [1]
    for copy in (offer, client.open_book().get_offer(offer_id)):
        assert copy and (copy.member_id, copy.remaining_quantity) == (2**64 - 1, 2**63 - 2)
        assert (list(copy.wants), copy.expires_at) == ([want], expires_at)


def test_invalid_value_names_its_field_and_sends_nothing(client: Client) -> None:
    post = build_ring(1)[0]
    for quantity in (-1, 4.0):
        with pytest.raises(ValueError, match=r"writes\[1\].post.quantity .*expected an unsigned integer"):
            client.write_batch([post, replace(post, quantity=quantity)])
    with pytest.raises(ValueError, match="expires_at"):
        client.write(replace(post, expires_at=datetime(2099, 1, 31)))
    with pytest.raises(ValueError, match="wants"):
        Edit(member_id=1, offer_id=1, wants=[])
    assert client.get_snapshot().offers == ()


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("quantity", float("nan")),
        ("expected_version", float("inf")),
        ("member_id", None),
        ("wants", [{"limit_give": 1, "limit_receive": 1}]),
        ("client_reference", b"box"),
        ("lot_size", object()),
    ],
)
def test_value_that_json_would_change_is_an_error(client: Client, name: str, value: object) -> None:
    offer = client.write(build_ring(1)[0]).get_offer()
    with pytest.raises(ValueError, match=r"writes\[0\].edit"):
        client.write(replace(Edit(member_id=offer.member_id, offer_id=offer.offer_id), **{name: value}))
    assert client.get_offers([offer.offer_id]).offers == (offer,)


def test_read_with_a_missing_number_is_an_error(client: Client) -> None:
    with pytest.raises(ValueError, match="member_id"):
        client.list_member_offers(float("nan"))  # type: ignore[arg-type]
    with pytest.raises(ValueError, match="revision"):
        client.get_snapshot(revision=float("nan"))  # type: ignore[arg-type]


def test_edit_replaces_keeps_and_clears_the_client_reference(client: Client) -> None:
    offer = client.write(replace(build_ring(1)[0], client_reference="old")).get_offer()
    for reference, expected in [("new", "new"), (None, "new"), ("", "")]:
        edit = Edit(
            member_id=offer.member_id, offer_id=offer.offer_id, quantity=9, client_reference=reference
        )
        assert client.write(edit).get_offer().client_reference == expected


def test_rejection_names_the_leg_version_and_remainder(client: Client) -> None:
    proposal = build_proposal(client, 10)
    edited = client.write(Edit(member_id=1, offer_id=proposal.legs[1].offer_id, quantity=7)).get_offer()
    result = client.write(proposal)
    assert (result.leg_index, result.current_version, result.remaining_quantity) == (1, edited.version, 7)
    with pytest.raises(RejectedError, match="STALE_VERSION"):
        result.raise_for_outcome()
    assert client.get_proposal(proposal.proposal_id) is None


def test_solver_sees_its_own_statistics_and_cannot_post(client: Client, cluster_directory: Path) -> None:
    created = run_command(
        "token", "create", "--role=solver", "--subject=fleet", "--directory", cluster_directory
    )
    solver, legs = Client.connect(token=created["token"]), build_proposal(client, 1).legs
    outcomes = [solver.write(Proposal(legs)).outcome for _ in range(4)]
    assert outcomes == [Outcome.COMMITTED] + [Outcome.REJECTED] * 3
    [statistics] = solver.get_fleet_statistics()
    assert (statistics.cleared_count, statistics.reason_counts["STALE_VERSION"]) == (1, 3)
    assert solver.write(build_ring(1)[0]).reason == "PERMISSION_DENIED"
    with pytest.raises(FolkringError, match="UNAUTHENTICATED"):
        Client.connect(token="invalid")


def test_receipts_resume_without_gap_or_duplicate(client: Client) -> None:
    legs = build_proposal(client, 1).legs
    expected = [client.write(Proposal(legs, VersionCheck.SAME_TERMS)).receipt for _ in range(10)]
    first = list(islice(client.follow_receipts(legs[0].version), 4))
    assert first + list(islice(Client.connect().follow_receipts(first[-1].revision), 6)) == expected


@pytest.mark.usefixtures("client")
def test_async_book_follows_concurrent_writes() -> None:
    async def post_offers() -> None:
        client = await AsyncClient.connect()
        book = await client.open_book()
        results = await asyncio.gather(*(client.write(post) for _ in range(100) for post in build_ring(5)))
        assert await book.wait_for_revision(max(result.revision for result in results))
        assert (len(book), len(book.list_offers(give_good=1, want_good=0))) == (300, 100)
        assert [len(book.take_changed_offers(200)) for _ in range(3)] == [200, 100, 0]
        assert not await book.wait_for_revision(book.revision + 1000, timeout_s=0.01)

    asyncio.run(post_offers())


def test_writes_and_feed_fail_over_from_each_hung_gateway(client: Client, gateway_pids: list[int]) -> None:
    book = client.open_book()
    for pid in gateway_pids:
        with pause_processes([pid]):
            versions = [client.write(post).get_offer().version for post in build_ring(1)]
            assert book.wait_for_revision(versions[-1], timeout_s=60)
    assert len(book) == len(client.get_snapshot().offers) == 3 * len(gateway_pids)


def test_timeout_is_unknown_and_its_retry_posts_once(client: Client, gateway_pids: list[int]) -> None:
    short_timeout_client, post = Client.connect(request_timeout_s=0.1), build_ring(1)[0]
    for earlier_post in build_ring(1):
        short_timeout_client.write(earlier_post)
        client.write(earlier_post).raise_for_outcome()
    with pause_processes(gateway_pids), pytest.raises(UnknownOutcomeError, match=post.request_id):
        short_timeout_client.write(post).raise_for_outcome()
    assert client.write(post).outcome is Outcome.COMMITTED
    assert len(client.get_snapshot().offers) == 4


def test_build_legs_uses_the_best_alternative_and_shares_the_surplus(client: Client) -> None:
    posts = build_ring(5000)
    posts[0] = replace(posts[0], quantity=1210, wants=[Want(2, 1, 1), Want(2, 1331, 1000), Want(2, 1, 2)])
    cycle = [result.get_offer() for result in client.write_batch(posts)]
    assert [(leg.quantity, leg.want_index) for leg in build_legs(cycle) or []] == [
        (1210, 1),
        (1100, 0),
        (1000, 0),
    ]
    assert build_legs([replace(offer, member_id=1) for offer in cycle]) is None
    with pytest.raises(ValueError, match="does not want good"):
        build_legs(cycle[::-1])
