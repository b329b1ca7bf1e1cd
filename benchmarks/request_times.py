"""Times every kind of request through every interface, on a small and on a large input."""

import itertools
import statistics
import time
from collections.abc import Callable, Iterator
from functools import partial

from interfaces import Interfaces, Json

from folkring import Client, Leg, Offer, OwnerFill, Post, Proposal, Want

REPEAT_COUNT = 5
LARGE_COUNT = 10_000
MAX_WANT_COUNT = 1_024
UNIQUE_NUMBERS = itertools.count(10**12)

# A method, a description of the input, and a function that prepares the book and returns the request.
Case = tuple[str, str, Callable[[], Json]]


def post_offers(client: Client, offer_count: int) -> list[Offer]:
    member_id = next(UNIQUE_NUMBERS)
    posts = [
        Post(member_id=member_id, give_good=1, quantity=10**9, wants=[Want(2, 1, 1)])
        for _ in range(offer_count)
    ]
    return [result.get_offer() for result in client.write_batch(posts)]


def build_write(**fields: object) -> Json:
    return {"request_id": str(next(UNIQUE_NUMBERS))} | fields


def build_wants(want_count: int) -> list[Json]:
    return [{"good": 2 + index, "limit_give": 1, "limit_receive": 1} for index in range(want_count)]


def build_post(want_count: int) -> Json:
    return build_write(member_id=next(UNIQUE_NUMBERS), give_good=1, quantity=1, wants=build_wants(want_count))


def build_offer_write(client: Client, **fields: object) -> Json:
    [offer] = post_offers(client, 1)
    return build_write(member_id=offer.member_id, offer_id=offer.offer_id, **fields)


def build_cancel_all(client: Client, offer_count: int) -> Json:
    return build_write(member_id=post_offers(client, offer_count)[0].member_id)


def build_proposal(client: Client, leg_count: int) -> Json:
    posts = [
        Post(
            member_id=next(UNIQUE_NUMBERS),
            give_good=index,
            quantity=1,
            wants=[Want((index - 1) % leg_count, 1, 1)],
        )
        for index in range(leg_count)
    ]
    offers = [result.get_offer() for result in client.write_batch(posts)]
    legs = [{"offer_id": offer.offer_id, "version": offer.version, "quantity": 1} for offer in offers]
    return {"proposal_id": str(next(UNIQUE_NUMBERS)), "legs": legs}


def generate_cases(client: Client) -> Iterator[Case]:
    for count in (1, MAX_WANT_COUNT):
        yield "PostOffer", f"{count} wants", partial(build_post, count)
        yield "EditOffer", f"{count} wants", partial(build_offer_write, client, wants=build_wants(count))
    yield "FillOffer", "", partial(build_offer_write, client, quantity=1)
    yield "CancelOffer", "", partial(build_offer_write, client)
    for count in (3, 8):
        yield "SubmitProposal", f"{count} legs", partial(build_proposal, client, count)
    proposal = Proposal([Leg(**leg) for leg in build_proposal(client, 8)["legs"]])
    client.write(proposal).raise_for_outcome()
    yield "GetProposal", "", partial(dict, proposal_id=proposal.proposal_id)
    for count in (1, LARGE_COUNT):
        yield "CancelAllOffers", f"{count} offers", partial(build_cancel_all, client, count)
        offers = post_offers(client, count)
        member_id, offer_ids = offers[0].member_id, [offer.offer_id for offer in offers]
        client.write_batch(
            OwnerFill(member_id=member_id, offer_id=offer.offer_id, quantity=1) for offer in offers
        )
        yield "GetOffers", f"{len(offer_ids)} offers", partial(dict, offer_ids=offer_ids)
        for method in ("ListMemberOffers", "ListMemberFills"):
            yield method, f"{count} rows", partial(dict, member_id=member_id, page_size=count)
            newest = {"member_id": member_id, "page_size": 50, "order": "newest"}
            yield method, f"newest 50 of {count}", partial(dict, newest)
        every_offer = {"member_id": member_id, "page_size": count, "status": "all"}
        yield "ListMemberOffers", f"{count} rows, status all", partial(dict, every_offer)
        for method in ("GetSnapshot", "ListFills", "ReadFillStream", "ListReceipts"):
            yield method, f"page_size {count}", partial(dict, page_size=count)
    for method in ("GetFleetStatistics", "GetActivity", "GetClusterStatus"):
        yield method, "", dict


def print_request_times(interfaces: Interfaces) -> None:
    """Prints a Markdown table of the median time of `REPEAT_COUNT` sequential requests."""
    preparers = (
        interfaces.prepare_grpc_call,
        interfaces.prepare_http_call,
        interfaces.prepare_command,
        interfaces.prepare_python_call,
    )
    print("| Request | Input | gRPC ms | HTTP ms | CLI ms | Python ms |\n|---|---|---|---|---|---|")
    for method, description, build_request in generate_cases(interfaces.client):
        cells = []
        for prepare_call in preparers:
            times_ms: list[float] = []
            while len(times_ms) < REPEAT_COUNT and (call := prepare_call(method, build_request())):
                start = time.monotonic()
                call()
                times_ms.append((time.monotonic() - start) * 1000)
            cells.append(f"{statistics.median(times_ms):.1f}" if times_ms else "")
        print("|", " | ".join([method, description, *cells]), "|", flush=True)
