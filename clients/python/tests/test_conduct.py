"""How fleets divide the surplus of their loops."""

from pathlib import Path

import pytest
from conftest import run_command

from folkring import Client, Edit, FolkringError, Leg, Post, Proposal, Want


def test_conduct_shows_a_fleet_that_takes_the_surplus(
    client: Client, cluster_directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def clear_loop(subject: str, members: list[int], limits: list[Want], quantities: list[int]) -> list[Leg]:
        goods = [want.good for want in [*limits[1:], limits[0]]]
        posts = [
            Post(member_id=member_id, give_good=good, quantity=2000, wants=[want])
            for member_id, good, want in zip(members, goods, limits, strict=True)
        ]
        offers = [result.get_offer() for result in client.write_batch(posts)]
        legs = [
            Leg(offer.offer_id, offer.version, size) for offer, size in zip(offers, quantities, strict=True)
        ]
        with monkeypatch.context() as patch:
            patch.delenv("FOLKRING_ENDPOINT")
            patch.delenv("FOLKRING_TOKEN_FILE")
            options = ("--role", "solver", "--subject", subject, "--directory", cluster_directory)
            token = run_command("token", "create", *options)["token"]
        Client.connect(token=token).write(Proposal(legs)).raise_for_outcome()
        return legs

    ring = [Want(3, 1331, 1000), Want(1, 1, 1), Want(2, 1, 1)]
    legs = clear_loop("fair", [1, 2, 3], ring, [1210, 1100, 1000])
    # The limit at the time of the loop counts.
    client.write(Edit(member_id=1, offer_id=legs[0].offer_id, wants=[Want(3, 9, 1)])).raise_for_outcome()
    for first in (10, 20):
        members = [first, first + 1, first + 2, 99]
        clear_loop("skimmer", members, [*ring, Want(3, 1, 1)], [1331, 1331, 1331, 1000])
        clear_loop("hider", members, [*ring, Want(3, 1000, 1331)], [1331, 1331, 1331, 1000])

    fleets = {fleet.subject: fleet for fleet in client.get_fleet_conduct()}
    fair, skimmer, hider = fleets["fair"], fleets["skimmer"], fleets["hider"]
    assert (fair.measured_loop_count, fair.at_limit_share, fair.median_fill_quantity) == (1, 0, 1100)
    assert [fair.evenness, fair.median_gain, fair.median_fill_share] == pytest.approx([1, 0.1, 0.55])
    assert skimmer.evenness == pytest.approx(0, abs=1e-9)
    assert (skimmer.at_limit_share, skimmer.top_member_id, skimmer.top_member_share) == (0.75, 99, 1)
    assert (hider.evenness, hider.at_limit_share, hider.top_member_id, hider.loop_count) == (None, 1, 99, 2)
    assert [fleet["subject"] for fleet in run_command("fleets", "--conduct")["fleets"]] == list(fleets)
    with pytest.raises(FolkringError, match="revision_count 0 is outside"):
        client.get_fleet_conduct(0)
