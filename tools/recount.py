#!/usr/bin/env python3
"""Verify a cluster against the CSV file that was imported into it and solved.

Replays every receipt on the file's offers, compares the result with the open offers, and searches
for a remaining loop. Uses only the HTTP API and shares no code with the product. The file must be
plain comma-separated UTF-8, and nobody may have edited, filled or cancelled its offers.
"""

import argparse
import csv
import json
import math
import sys
import urllib.parse
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from fractions import Fraction
from pathlib import Path
from typing import Any

MIN_LEG_COUNT = 3
MAX_LEG_COUNT = 8
MAX_ROUND_COUNT = 100_000
# Rounding matters for small fills, so the search tries each of them separately.
EXACT_FILL_LIMIT = 256


class RecountError(Exception):
    """The cluster disagrees with the recount, or the recount cannot decide."""


@dataclass
class Offer:
    reference: str
    member_id: int
    give_good: int
    remaining: int
    lot_size: int
    minimum_fill: int
    wants: list[tuple[int, int, int]] = field(default_factory=list)
    version: int | None = None

    def round_fill_down(self, quantity: int) -> int:
        """Return the largest valid fill at or below quantity, or 0."""
        fill = min(quantity, self.remaining) // self.lot_size * self.lot_size
        return fill if fill >= min(self.minimum_fill, self.remaining) else 0


@dataclass
class Edge:
    offer: Offer
    want_good: int
    limit_give: int
    limit_receive: int
    rate: float

    def compute_min_receive(self, given: int) -> float:
        """Return a lower bound that ignores lots and minimum fills."""
        return (
            -(-given * self.limit_receive // self.limit_give) if given <= self.offer.remaining else math.inf
        )

    def compute_max_give(self, received: int) -> int:
        return self.offer.round_fill_down(received * self.limit_give // self.limit_receive)


@dataclass
class Cluster:
    endpoint: str
    token: str

    def get_json(self, path: str, **query: object) -> Any:
        url = f"{self.endpoint}/v1/{path}?{urllib.parse.urlencode(query)}"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {self.token}"})
        with urllib.request.urlopen(request, timeout=60) as response:
            return json.load(response)

    def list_open_offers(self) -> tuple[int, list[Any]]:
        page = self.get_json("snapshot")
        offers = page["offers"]
        while page["next_page_token"]:
            page = self.get_json("snapshot", page_token=page["next_page_token"])
            offers += page["offers"]
        return int(page["revision"]), offers

    def list_receipts(self, last_revision: int) -> Iterator[Any]:
        position = 0
        while position < last_revision:
            page = self.get_json("receipts", after_revision=position)
            yield from (item for item in page["receipts"] if int(item["revision"]) <= last_revision)
            position = int(page["last_revision"])

    def get_references(self, offer_ids: list[str]) -> dict[int, str]:
        references = {}
        for start in range(0, len(offer_ids), 200):
            page = self.get_json("offers", offer_ids=",".join(offer_ids[start : start + 200]))
            references.update({int(item["offer_id"]): item["client_reference"] for item in page["offers"]})
        return references


def require_condition(condition: bool, message: str) -> None:
    if not condition:
        raise RecountError(message)


def read_offers(path: Path) -> dict[str, Offer]:
    offers: dict[str, Offer] = {}
    with path.open(newline="", encoding="utf-8-sig") as file:
        for row in csv.DictReader(file):
            offer = Offer(
                reference=row["offer_ref"],
                member_id=int(row["member_id"]),
                give_good=int(row["give_good"]),
                remaining=int(row["quantity"]),
                lot_size=max(int(row.get("lot_size") or 1), 1),
                minimum_fill=int(row.get("minimum_fill") or 0),
            )
            want = int(row["want_good"]), int(row["limit_give"]), int(row["limit_receive"])
            offers.setdefault(offer.reference, offer).wants.append(want)
    return offers


def replay_receipt(receipt: Any, offers: dict[int, Offer]) -> None:
    fills = [{name: int(value) for name, value in fill.items()} for fill in receipt["fills"]]
    for index, fill in enumerate(fills):
        offer, giver = offers[fill["offer_id"]], fills[index - 1]
        given, received = fill["give_quantity"], fill["receive_quantity"]
        checks = {
            "leg count": MIN_LEG_COUNT <= len(fills) <= MAX_LEG_COUNT,
            "distinct members": len({other["member_id"] for other in fills}) == len(fills),
            "identity": (fill["member_id"], fill["give_good"]) == (offer.member_id, offer.give_good),
            "conservation": (fill["receive_good"], received) == (giver["give_good"], giver["give_quantity"]),
            "quantity": 0 < given == offer.round_fill_down(given),
            "version": offer.version in (None, fill["version"])
            and fill["version"] < int(receipt["revision"]),
            "price": any(
                good == fill["receive_good"] and received * limit_give >= given * limit_receive
                for good, limit_give, limit_receive in offer.wants
            ),
        }
        for name, is_valid in checks.items():
            require_condition(is_valid, f"revision {receipt['revision']}, leg {index}: {name} check failed")
        offer.remaining -= given
        offer.version = int(receipt["revision"])


def has_integer_quantities(cycle: list[Edge]) -> bool:
    rates = [Fraction(edge.limit_give, edge.limit_receive) for edge in cycle]
    if math.prod(rates) < 1:
        return False
    quantity = cycle[-1].offer.remaining
    if math.prod(rates) == 1:
        # Every leg trades at its limit, so each partial product must give whole lots.
        lots = (
            Fraction(math.prod(rates[: index + 1]), edge.offer.lot_size) for index, edge in enumerate(cycle)
        )
        quantity -= quantity % math.lcm(*(lot.denominator for lot in lots))
    for _ in range(MAX_ROUND_COUNT):
        initial_quantity = quantity
        for edge in cycle:
            quantity = edge.compute_max_give(quantity)
        if quantity == initial_quantity:
            return quantity > 0
    raise RecountError(f"cannot decide the cycle {[edge.offer.reference for edge in cycle]}")


def compute_requirements(
    edges: list[Edge],
    targets: list[tuple[int, float]],
    hop_count: int,
    get_payment: Callable[[Edge, Any], float],
) -> dict[int, float]:
    """Return the least amount of each good that reaches some (good, amount) target in hop_count edges."""
    required = dict(sorted(targets, reverse=True))
    for _ in range(hop_count):
        previous = dict(required)
        for edge in edges:
            if edge.offer.give_good in previous:
                payment = get_payment(edge, previous[edge.offer.give_good])
                if payment < required.get(edge.want_good, math.inf):
                    required[edge.want_good] = payment
        if required == previous:
            break
    return required


def remove_dominated_edges(edges: list[Edge]) -> list[Edge]:
    """Keep the edges that can affect a bound. The input is sorted by descending rate."""
    largest: dict[tuple[int, int], int] = defaultdict(int)
    kept = []
    for edge in edges:
        if edge.offer.remaining > largest[edge.want_good, edge.offer.give_good]:
            largest[edge.want_good, edge.offer.give_good] = edge.offer.remaining
            kept.append(edge)
    return kept


def find_loop_through(
    roots: list[Edge], fills: range, path: list[Edge], edges: list[Edge]
) -> list[Edge] | None:
    """Extend path, which follows an offer with the alternatives roots that gives a quantity in fills."""
    last = (path or roots)[-1].offer
    for root in roots if len(path) + 1 >= MIN_LEG_COUNT else []:
        if root.want_good == last.give_good and has_integer_quantities([root, *path]):
            return [root, *path]
    hop_count = MAX_LEG_COUNT - len(path) - 2
    if hop_count < 0:
        return None
    quantity, rate = fills[-1], 1 + 1e-9
    for edge in path:
        quantity, rate = edge.compute_max_give(quantity), rate * edge.rate
    edges = [edge for edge in edges if edge.offer.member_id != last.member_id]
    best = remove_dominated_edges(edges)
    targets = [(root.want_good, 1 / root.rate) for root in roots]
    rates = compute_requirements(best, targets, hop_count, lambda edge, amount: float(amount / edge.rate))
    targets = [(root.want_good, root.compute_min_receive(fills[0])) for root in roots]
    quantities = compute_requirements(best, targets, hop_count, Edge.compute_min_receive)
    branches = [
        (fills, [*path, edge])
        for edge in edges
        if edge.want_good == last.give_good
        and rate * edge.rate >= rates.get(edge.offer.give_good, math.inf)
        and edge.compute_max_give(quantity) >= quantities.get(edge.offer.give_good, math.inf)
    ]
    if branches and len(fills) > 1 and fills[0] < EXACT_FILL_LIMIT:
        branches = [(fills[len(fills) // 2 :], path), (fills[: len(fills) // 2], path)]
    return next(filter(None, (find_loop_through(roots, *branch, edges) for branch in branches)), None)


def find_remaining_loop(offers: list[Offer]) -> list[Edge] | None:
    """Search from each offer, smallest first, and then remove it."""
    edges = [Edge(offer, *want, rate=want[1] / want[2]) for offer in offers for want in offer.wants]
    edges.sort(key=lambda edge: Fraction(edge.limit_receive, edge.limit_give))
    for offer in sorted(offers, key=lambda offer: offer.remaining):
        roots = [edge for edge in edges if edge.offer is offer]
        edges = [edge for edge in edges if edge.offer is not offer]
        if loop := find_loop_through(roots, range(1, offer.remaining + 1), [], edges):
            return loop
    return None


def recount_cluster(cluster: Cluster, offers: dict[str, Offer]) -> None:
    revision, open_offers = cluster.list_open_offers()
    receipts = list(cluster.list_receipts(revision))
    references = cluster.get_references(
        list({fill["offer_id"] for item in receipts for fill in item["fills"]})
    )
    require_condition(set(references.values()) <= set(offers), "a receipt names an offer outside the file")
    offers_by_id = {offer_id: offers[reference] for offer_id, reference in references.items()}
    for receipt in receipts:
        replay_receipt(receipt, offers_by_id)
    expected = Counter((offer.reference, offer.remaining) for offer in offers.values() if offer.remaining)
    actual = Counter(
        (item["client_reference"], int(item["quantity"]) - int(item["filled_quantity"]))
        for item in open_offers
    )
    differences = list((actual - expected) + (expected - actual))
    require_condition(not differences, f"open offers differ in (offer_ref, remaining): {differences[:5]}")
    leg_counts = dict(sorted(Counter(len(receipt["fills"]) for receipt in receipts).items()))
    print(
        f"{len(receipts)} receipts are valid (by leg count: {leg_counts}); {len(actual)} open offers match",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--endpoint", required=True)
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument(
        "--receipts-only", action="store_true", help="skip the loop search, which is exponential"
    )
    arguments = parser.parse_args()
    offers = read_offers(arguments.file)
    recount_cluster(Cluster(arguments.endpoint, arguments.token_file.read_text().strip()), offers)
    if not arguments.receipts_only:
        loop = find_remaining_loop([offer for offer in offers.values() if offer.remaining]) or []
        require_condition(not loop, f"a loop remains: offer_refs {[edge.offer.reference for edge in loop]}")
        print(f"no loop of {MIN_LEG_COUNT} to {MAX_LEG_COUNT} legs remains")


if __name__ == "__main__":
    try:
        main()
    except RecountError as error:
        sys.exit(f"error: {error}")
