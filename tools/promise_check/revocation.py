"""Revokes tokens under load, and checks that nothing sent with one afterwards succeeds.

The gateway that receives such a request may be partitioned or lagging, and so may lack the revocation.
"""

import time
from collections.abc import Callable
from dataclasses import replace

from . import requests
from .record import Json, Record, Request
from .transport import RecordingClient
from .verify_writes import Report

# The posts belong to a member outside the verified book, because a revoked token cannot resolve its writes.
MEMBER_ID_OFFSET = 10**15
STEP_TIMEOUT_S = 5
PROBE_COUNT = 3


def build_post(client: RecordingClient, member_id: int) -> Request:
    request_id = requests.generate_id(client.random)
    body = {"request_id": request_id, "client_reference": request_id, "member_id": member_id, "quantity": 1}
    terms = {"give_good": requests.GOODS[0], "wants": requests.generate_wants(client.random)}
    return Request("post", "/v1/offers", {}, body | terms)


def record_revocation(client: RecordingClient, create_token: Callable[[str], str]) -> None:
    """Posts with a new token, revokes it, and then sends a new post, a retry and a read with it."""
    subject = f"revoked-{requests.generate_uuid_v7()}"
    member_id = client.record.member_ids[0] + MEMBER_ID_OFFSET
    admin, holder = (
        RecordingClient(replace(client.target, token=token), Record([]), client.random.getrandbits(32))
        for token in (client.target.token, create_token(subject))
    )
    post = build_post(holder, member_id)
    if holder.retry_until_final(post, time.monotonic() + STEP_TIMEOUT_S).http_status == 200:
        request = Request("revoke", "/v1/tokens/revoke", {}, {"subject": subject})
        revocation = admin.retry_until_final(request, time.monotonic() + STEP_TIMEOUT_S)
        if revocation.http_status == 200:
            new_post = build_post(holder, member_id)
            probes = [post, new_post, requests.build_offer_read([1])] * PROBE_COUNT
            holder.random.shuffle(probes)
            client.record.revocations.append(
                {
                    "sent_at": revocation.sent_at,
                    "http_statuses": [holder.send_request(probe, 0.5).http_status for probe in probes],
                    "client_reference": (new_post.body or {})["client_reference"],
                    "ended_at": time.monotonic(),
                }
            )
    admin.close_connections()
    holder.close_connections()


def build_audit_listing(record: Record) -> Request:
    listing = requests.build_member_listing("offers", record.member_ids[0] + MEMBER_ID_OFFSET, 500)
    return replace(listing, kind="revoked_offers")


def verify_revocations(record: Record, report: Report) -> None:
    listings = [exchange for exchange in record.exchanges if exchange.request.kind == "revoked_offers"]
    pages: list[Json] = [page for listing in listings for page in listing.response["pages"]]
    references = {offer["client_reference"] for page in pages for offer in page["offers"]}
    for revocation in record.revocations:
        has_failed = set(revocation["http_statuses"]) <= {0, 401, 429, 503, 504}
        report.check_rule("revoked_token_fails", has_failed, revocation)
        is_absent = revocation["client_reference"] not in references
        report.check_rule("revoked_write_has_no_effect", is_absent, revocation)
