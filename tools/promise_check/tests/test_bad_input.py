"""Invalid requests get a JSON error that names the field, restart no process and change nothing."""

from typing import Any

from ..cluster import list_nodes
from ..record import Json
from .cluster_case import ClusterCase, build_post, build_proposal, build_want

INVALID_INTEGERS: list[Any] = [-1, 1.5, 2**64, "ten", "", True, [], {}]
INVALID_TERMS: dict[str, list[Any]] = {
    "request_id": ["", "é" * 33, "x" * 100_000, 7],
    "member_id": INVALID_INTEGERS,
    "quantity": [0, 2**63, *INVALID_INTEGERS],
    "lot_size": [2**63, *INVALID_INTEGERS],
    "minimum_fill": [2**63, *INVALID_INTEGERS],
    "give_good": [2**32, *INVALID_INTEGERS],
    "wants": [
        [build_want(good) for good in range(2, 1027)],
        [build_want(2, 0, 1)],
        [build_want(2, 1, 2**63)],
        [build_want(2) | {"price": 1}],
        [None],
        "all",
    ],
    "expires_at": ["tomorrow", "2099-02-30T00:00:00Z", "2099-01-01", "1970-01-01T00:00:00Z", 5],
    "client_reference": ["x" * 65, 5],
    "colour": ["red"],
}


class BadInputTest(ClusterCase):
    def get_cluster_state(self) -> tuple[list[int], list[Json]]:
        process_ids = [node["pid"] for node in list_nodes(self.cluster.wait_until_healthy())]
        return process_ids, self.call_api("/v1/snapshot")["offers"]

    def setUp(self) -> None:
        self.offers = self.post_ring()
        self.initial_state = self.get_cluster_state()

    def tearDown(self) -> None:
        self.assertEqual(self.get_cluster_state(), self.initial_state)
        self.assertEqual([self.read_offer(offer) for offer in self.offers], self.offers)

    def assert_names_field(self, result: Json, name: str, value: Any) -> None:
        self.assert_fields(result, outcome="REJECTED", reason="INVALID_ARGUMENT")
        self.assertIn(name, result["message"])
        if type(value) in (int, str) and name != "colour" and len(str(value)) < 20:
            self.assertIn(str(value), result["message"])

    def test_invalid_terms(self) -> None:
        for name, values in INVALID_TERMS.items():
            for value in values:
                with self.subTest(name=name, value=str(value)[:40]):
                    result = self.call_api("/v1/offers", build_post(**{name: value}), 400)
                    self.assert_names_field(result, name, value)
                    self.assertIn(
                        name, self.change_offer(self.offers[0], "edit", 400, **{name: value})["message"]
                    )

    def test_missing_terms(self) -> None:
        for name in build_post():
            with self.subTest(name):
                body = {key: value for key, value in build_post().items() if key != name}
                self.assert_names_field(self.call_api("/v1/offers", body, 400), name, None)

    def test_invalid_proposals(self) -> None:
        legs = build_proposal(self.offers)["legs"]
        changes: list[tuple[str, Any]] = [
            *[("legs", value) for value in (legs[:0], legs[:2], legs * 3, legs * 3000)],
            *[("legs", [legs[0] | {"quantity": value}, *legs[1:]]) for value in (0, -1, 2**63)],
            ("version_check", "LATEST"),
            ("version_check", 7),
            ("proposal_id", ""),
            ("dry_run", "yes"),
            ("colour", "red"),
        ]
        for name, value in changes:
            with self.subTest(name=name, value=str(value)[:80]):
                result = self.call_api("/v1/proposals", build_proposal(self.offers) | {name: value}, 400)
                self.assert_names_field(result, name, value)

    def test_undecodable_and_oversized_bodies(self) -> None:
        offer_path = f"/v1/offers/{self.offers[0]['offer_id']}"
        paths = ["/v1/offers", "/v1/proposals", "/v1/members/1/cancel-all", "/v1/cluster/commands"]
        bodies = [
            b"",
            b"{",
            b"[]",
            b"null",
            b"{}",
            b"{} {}",
            b"\xff\xfe",
            b'{"request_id": "\\ud800"}',
            b"[" * 200_000,
        ]
        for path in paths + [f"{offer_path}/{operation}" for operation in ("edit", "fill", "cancel")]:
            for body in bodies:
                with self.subTest(path=path, body=body[:30]):
                    self.call_api(path, body, 400)
            self.call_api(path, b" " * 2**21, 413)

    def test_invalid_paths_and_parameters(self) -> None:
        names = {
            "/v1/offers?offer_ids=1,x": "offer_ids",
            "/v1/offers?offer_ids=" + "1," * 10_000 + "1": "offer_ids",
            "/v1/offers?offer_ids=1&revision=-1": "revision",
            "/v1/snapshot?page_size=many": "page_size",
            "/v1/snapshot?page_token=AAAA": "page_token",
            "/v1/snapshot?colour=red": "colour",
            "/v1/changes?after_revision=x": "after_revision",
            "/v1/members/x/offers": "member_id",
            f"/v1/members/{2**64}/fills": "member_id",
            "/v1/members/1/fills?page_token=%ff": "page_token",
            "/v1/proposals/" + "x" * 65: "proposal_id",
            "/v1/proposals/%ff": "proposal_id",
        }
        for path, name in names.items():
            with self.subTest(path[:60]):
                self.assertIn(name, self.call_api(path, None, 400)["message"])
        self.call_api("/v1/nothing", None, 404)
        self.call_api("/v1/snapshot", {}, 405)
