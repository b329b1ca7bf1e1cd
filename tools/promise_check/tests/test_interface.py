"""Each statement of docs/api.md and docs/concepts.md about valid requests, on a healthy cluster."""

import json
from datetime import UTC, datetime, timedelta
from urllib.parse import quote

from ..record import Json
from .cluster_case import ClusterCase, build_post, build_proposal, build_want

MAX_QUANTITY = 2**63 - 1


class InterfaceTest(ClusterCase):
    def assert_rejected(self, proposal: Json, reason: str, leg_index: int) -> None:
        for body in (proposal | {"dry_run": True}, proposal, proposal):
            http_status, content = self.send_request("/v1/proposals", body, None)
            self.assertIn(http_status, (400, 404, 409), content)
            self.assert_fields(json.loads(content), outcome="REJECTED", reason=reason, leg_index=leg_index)

    def test_offer_keeps_extreme_values(self) -> None:
        terms = {
            "member_id": str(2**64 - 1),
            "give_good": 2**32 - 1,
            "quantity": str(MAX_QUANTITY),
            "wants": [
                {"good": good, "limit_give": str(MAX_QUANTITY), "limit_receive": "1"} for good in range(1024)
            ],
            "client_reference": "é" * 32,
            "expires_at": "2999-01-01T00:00:00Z",
        }
        offer = self.post_offer(**terms)
        self.assert_fields(offer, filled_quantity="0", lot_size="0", status="OPEN", **terms)
        self.assertEqual(self.read_offer(offer), offer)
        self.assert_fields(self.post_offer(member_id=0, give_good=0), member_id="0", give_good=0)

    def test_edit_changes_only_named_terms(self) -> None:
        offer = self.post_offer(lot_size=2, client_reference="a", expires_at="2099-01-01T02:00:00+02:00")
        result = self.change_offer(offer, "edit", quantity=20, expected_version=offer["version"])
        self.assertEqual(result["offer"], offer | {"quantity": "20", "version": result["revision"]})
        stale = self.change_offer(offer, "edit", 409, quantity=30, expected_version=offer["version"])
        self.assertEqual(stale["reason"], "STALE_VERSION")
        self.assertIsNone(self.change_offer(offer, "edit", clear_expires_at=True)["offer"].get("expires_at"))
        self.change_offer(offer, "fill", quantity=6)
        closed = self.change_offer(offer, "edit", quantity=2)["offer"]
        self.assert_fields(closed, status="FILLED", quantity="6", filled_quantity="6")
        self.assertEqual(self.change_offer(offer, "edit", 409, quantity=30)["reason"], "OFFER_CLOSED")
        self.assertEqual(self.change_offer(offer, "cancel")["offer"], closed)

    def test_rejected_fill_stays_rejected_after_total_is_raised(self) -> None:
        offer = self.post_offer()
        for _ in range(2):
            result = self.change_offer(offer, "fill", 409, quantity=11, request_id="fill")
            self.assertEqual(result["reason"], "QUANTITY_EXCEEDED")
            self.change_offer(offer, "edit", quantity=100)

    def test_loop_clears_at_inclusive_limit_with_largest_quantities(self) -> None:
        offers = self.post_ring(8, quantity=MAX_QUANTITY)
        underpaid = build_proposal(offers, [MAX_QUANTITY - 1] + [MAX_QUANTITY] * 7)
        self.assert_rejected(underpaid, "PRICE_LIMIT_EXCEEDED", 1)
        self.call_api("/v1/proposals", build_proposal(offers, [MAX_QUANTITY] * 8))
        self.assertEqual([self.read_offer(offer)["status"] for offer in offers], ["FILLED"] * 8)

    def test_rejection_names_reason_and_leg(self) -> None:
        edits: dict[str, Json] = {
            "QUANTITY_EXCEEDED": {"quantity": 3},
            "PRICE_LIMIT_EXCEEDED": {"wants": [build_want(0, 4, 5)]},
            "GOODS_MISMATCH": {"wants": [build_want(7), build_want(0)]},
            "LOT_SIZE_MISMATCH": {"lot_size": 5},
            "BELOW_MINIMUM_FILL": {"minimum_fill": 5},
        }
        for reason, terms in edits.items():
            with self.subTest(reason):
                offers = self.post_ring()
                offers[1] = self.change_offer(offers[1], "edit", **terms)["offer"]
                self.assert_rejected(build_proposal(offers), reason, 1)
        first, second, third = self.post_ring()
        self.assert_rejected(build_proposal([first, second, first]), "DUPLICATE_OFFER", 2)
        same_member = self.post_offer(member_id=first["member_id"], give_good=2, wants=[build_want(1)])
        self.assert_rejected(build_proposal([first, second, same_member]), "DUPLICATE_MEMBER", 2)
        self.assert_rejected(build_proposal([first, second | {"offer_id": 1}, third]), "OFFER_NOT_FOUND", 1)
        self.change_offer(third, "edit", quantity=11)
        for version_check in ("EXACT", "SAME_TERMS"):
            self.assert_rejected(
                build_proposal([first, second, third], version_check=version_check), "STALE_VERSION", 2
            )
        third = self.change_offer(third, "cancel")["offer"]
        self.assert_rejected(build_proposal([first, second, third]), "OFFER_CLOSED", 2)

    def test_future_version_is_refused(self) -> None:
        offers = self.post_ring()
        offers[0]["version"] = 10**9
        result = self.call_api("/v1/proposals", build_proposal(offers), 503)
        self.assert_fields(result, outcome="REFUSED", reason="FUTURE_VERSION")

    def test_same_terms_commits_against_later_version_and_takes_remainder(self) -> None:
        offers = self.post_ring(minimum_fill=5)
        first = self.call_api("/v1/proposals", build_proposal(offers, [6] * 3))
        second = self.call_api("/v1/proposals", build_proposal(offers, version_check="SAME_TERMS"))
        self.assertEqual([fill["version"] for fill in second["receipt"]["fills"]], [first["revision"]] * 3)

    def test_any_string_is_an_id_and_dry_run_does_not_use_it(self) -> None:
        for proposal_id in ("a/b?c#d %+", "é" * 32, '\0\n"<b>', " ", ".."):
            with self.subTest(proposal_id):
                offers = self.post_ring()
                proposal = build_proposal(offers, proposal_id=proposal_id)
                lookup_path = f"/v1/proposals/{quote(proposal_id, safe='')}"
                dry_run = build_proposal(offers, [5] * 3, proposal_id=proposal_id, dry_run=True)
                self.assertEqual(self.call_api("/v1/proposals", dry_run)["outcome"], "VALID")
                self.call_api(lookup_path, http_status=404)
                result = self.call_api("/v1/proposals", proposal)
                self.assertEqual(
                    self.call_api("/v1/proposals", proposal | {"version_check": "EXACT"}), result
                )
                self.assertEqual(self.call_api(lookup_path), result)
                conflict = self.call_api("/v1/proposals", dry_run | {"dry_run": False}, 409)
                self.assertEqual(conflict["reason"], "ID_CONFLICT")

    def test_id_is_scoped_to_subject_and_member_and_is_case_sensitive(self) -> None:
        body = build_post(request_id="a3bb189e-8bf9-4888-9912-ace4e6543002")
        results = [
            self.call_api("/v1/offers", body),
            self.call_api("/v1/offers", body | {"member_id": 1}),
            self.call_api("/v1/offers", body | {"request_id": body["request_id"].upper()}),
            self.call_api("/v1/offers", body, token=self.create_token("trader", "other")),
        ]
        self.assertEqual(len({result["offer"]["offer_id"] for result in results}), 4)
        conflict = self.change_offer(results[0]["offer"], "cancel", 409, request_id=body["request_id"])
        self.assertEqual(conflict["reason"], "ID_CONFLICT")

    def test_cancel_all_covers_many_offers_and_its_retry_covers_no_more(self) -> None:
        for _ in range(300):
            self.post_offer(member_id=2)
        result = self.call_api("/v1/members/2/cancel-all", {"request_id": "all"})
        later_offer = self.post_offer(member_id=2)
        self.assertEqual(self.call_api("/v1/members/2/cancel-all", {"request_id": "all"}), result)
        self.assert_fields(self.call_api("/v1/members/2/offers"), offers=[later_offer], next_page_token="")

    def test_feed_reports_post_expiry_and_progress(self) -> None:
        offer = self.post_offer(expires_at=(datetime.now(UTC) + timedelta(seconds=3)).isoformat())
        events = self.read_events(int(offer["version"]) - 1, self.target.token)
        changes = (event for event in events if event["offers"])
        self.assertEqual(next(changes), {"revision": offer["version"], "offers": [offer]})
        self.assert_fields(next(changes)["offers"][0], offer_id=offer["offer_id"], status="EXPIRED")
        self.assertEqual(next(events)["offers"], [])

    def test_roles_limit_routes_and_fields(self) -> None:
        offers = self.post_ring(client_reference="private")
        own, other = offers[:2]
        solver, trader = self.create_token("solver", "fleet"), self.create_token("trader", "back-end")
        member = self.create_token("trader", "member", "--member-id", own["member_id"])
        for path in ("/v1/snapshot", f"/v1/offers?offer_ids={own['offer_id']}"):
            self.assertNotIn("private", str(self.call_api(path, token=solver)))
            self.assertIn("private", str(self.call_api(path, token=trader)))
        changes = (event for event in self.read_events(int(own["version"]), solver) if event["offers"])
        self.assertNotIn("private", str(next(changes)))
        proposal = build_proposal(offers)
        other_path = f"/v1/members/{other['member_id']}"
        denials: list[tuple[str, Json | None, list[str]]] = [
            ("/v1/offers", build_post(), [solver, member]),
            ("/v1/proposals", proposal, [trader, member]),
            (f"{other_path}/cancel-all", {"request_id": "a"}, [solver, member]),
            (f"{other_path}/fills", None, [solver, member]),
            (f"{other_path}/offers", None, [member]),
            (f"/v1/offers?offer_ids={other['offer_id']}", None, [member]),
            ("/v1/snapshot", None, [member]),
            ("/v1/changes?after_revision=0", None, [member]),
            ("/v1/receipts?after_revision=0", None, [solver, member]),
            ("/v1/fills", None, [solver, member]),
            ("/v1/cluster", None, [solver, trader, member]),
            ("/v1/tokens/revoke", {"subject": "nobody"}, [solver, trader, member]),
            ("/metrics", None, []),
        ]
        for path, body, tokens in denials:
            with self.subTest(path):
                for token in ("", "invalid", self.target.token[:-4]):
                    self.call_api(path, body, 401, token)
                for token in tokens:
                    self.call_api(path, body, 403, token)
        result = self.change_offer(other, "cancel", 409, member, member_id=own["member_id"])
        self.assert_fields(result, reason="NOT_OWNER", offer=None, remaining_quantity=None)
        self.assertEqual(self.call_api("/v1/proposals", proposal, token=solver)["receipt"]["solver"], "fleet")
        self.call_api(
            f"/v1/proposals/{proposal['proposal_id']}", None, 404, self.create_token("solver", "rival")
        )
        self.assertEqual(
            len(self.call_api(f"/v1/members/{own['member_id']}/fills", token=member)["fills"]), 1
        )
        self.assertEqual([self.send_request(path, None, "")[0] for path in ("/healthz", "/")], [200, 200])

    def test_rejection_for_future_offer_stays_final_once_offer_exists(self) -> None:
        first, second, third = self.post_ring()
        # An offer id is its revision times 4,096 plus the member's slot. Each rejection may use a revision.
        slot, revision = int(third["offer_id"]) % 4096, int(third["version"]) + 8
        future = third | {"offer_id": str(revision * 4096 + slot), "version": str(revision)}
        for is_posted in (False, True):
            self.change_offer(future, "cancel", 404, request_id="early-cancel")
            self.change_offer(future, "fill", 404, request_id="early-fill", quantity=1)
            while not is_posted:
                offer = self.post_offer(member_id=third["member_id"], give_good=2, wants=third["wants"])
                is_posted = int(offer["version"]) >= revision
        self.call_api("/v1/proposals", build_proposal([first, second, future]))

    def test_uuid_older_than_retention_is_never_executed_twice(self) -> None:
        body = build_post(request_id="01000000-0000-7000-8000-000000000000")
        responses = [self.send_request("/v1/offers", body, None) for _ in range(3)]
        self.assertEqual(responses, responses[:1] * 3)
        self.assertIn(responses[0][0], (200, 410))
