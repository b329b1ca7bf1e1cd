"""The verifier's rules about time, on records of one offer that expires at `EXPIRES_AT_S`."""

import unittest
from datetime import UTC, datetime

from ..record import Exchange, Json, Record, Request
from ..requests import build_offer_read
from ..verify import verify_record
from .cluster_case import build_post

EXPIRES_AT_S = 100
POST = build_post(member_id=1, expires_at=datetime.fromtimestamp(EXPIRES_AT_S, UTC).isoformat())
OFFER = POST | {"offer_id": "7", "version": "1", "status": "OPEN"}
FILL = Request(
    "fill", "/v1/offers/7/fill", {"offer_id": 7}, {"request_id": "f", "member_id": 1, "quantity": 1}
)


def list_violated_rules(request: Request, timestamp: float, http_status: int, response: Json) -> set[str]:
    result = {"outcome": "COMMITTED", "revision": "1", "offer": OFFER}
    exchanges = [
        Exchange(Request("post", "/v1/offers", {}, POST), "", 1, 2, 200, result),
        Exchange(request, "", timestamp, timestamp + 0.1, http_status, response),
    ]
    record = Record([1], monotonic_epoch_unix_s=0, exchanges=exchanges)
    return set(verify_record(record).violations) - {"loops_were_cleared"}


class TimeRuleTest(unittest.TestCase):
    def test_open_offer_is_closed_only_from_expires_at(self) -> None:
        rejection = {"outcome": "REJECTED", "reason": "OFFER_CLOSED"}
        self.assertEqual(
            list_violated_rules(FILL, EXPIRES_AT_S - 1, 409, rejection), {"rejection_is_justified"}
        )
        self.assertEqual(list_violated_rules(FILL, EXPIRES_AT_S - 0.05, 409, rejection), set())

    def test_status_is_expired_only_from_expires_at(self) -> None:
        read, page = (
            build_offer_read([7]),
            {"revision": "2", "offers": [OFFER | {"version": "2", "status": "EXPIRED"}]},
        )
        self.assertEqual(list_violated_rules(read, EXPIRES_AT_S - 1, 200, page), {"expiry_is_not_early"})
        self.assertEqual(list_violated_rules(read, EXPIRES_AT_S - 0.05, 200, page), set())

    def test_fill_commits_only_if_sent_before_expires_at(self) -> None:
        result = {
            "outcome": "COMMITTED",
            "revision": "2",
            "offer": OFFER | {"version": "2", "filled_quantity": 1},
        }
        self.assertEqual(list_violated_rules(FILL, EXPIRES_AT_S - 0.05, 200, result), set())
        self.assertEqual(
            list_violated_rules(FILL, EXPIRES_AT_S + 0.05, 200, result), {"expired_offer_is_not_changed"}
        )
