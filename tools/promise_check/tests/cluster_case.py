"""A local cluster for each test class, and assertions on its HTTP responses."""

import itertools
import json
import os
import tempfile
import unittest
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from ..cluster import LocalCluster
from ..record import Json
from ..transport import Target

UNIQUE_NUMBERS = itertools.count(1000)


def build_want(good: int, limit_give: int = 1, limit_receive: int = 1) -> Json:
    return {"good": good, "limit_give": limit_give, "limit_receive": limit_receive}


def build_post(**terms: Any) -> Json:
    number = next(UNIQUE_NUMBERS)
    body = {"request_id": f"post-{number}", "member_id": number, "give_good": 1, "quantity": 10}
    return body | {"wants": [build_want(2)]} | terms


def build_proposal(offers: list[Json], quantities: list[int] | None = None, **fields: Any) -> Json:
    legs = [
        {"offer_id": offer["offer_id"], "version": offer["version"], "quantity": quantity}
        for offer, quantity in zip(offers, quantities or [4] * len(offers), strict=True)
    ]
    return {"proposal_id": f"loop-{next(UNIQUE_NUMBERS)}", "legs": legs} | fields


class ClusterCase(unittest.TestCase):
    cluster: LocalCluster
    target: Target
    settings: tuple[str, ...] = ()

    @classmethod
    def setUpClass(cls) -> None:
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.cluster = LocalCluster(Path(os.environ["PROMISE_CHECK_BINARY"]), directory)
        cls.addClassCleanup(cls.cluster.run_command, "cluster", "stop")
        cls.target = cls.cluster.create_cluster(3, list(cls.settings))

    def send_request(self, path: str, body: Json | bytes | None, token: str | None) -> tuple[int, bytes]:
        """Uses the gateways in turn, and repeats the request while the cluster asks for a retry."""
        token = self.target.token if token is None else token
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        for _ in range(10):
            endpoint = self.target.endpoints[next(UNIQUE_NUMBERS) % len(self.target.endpoints)]
            with closing(self.target.open_connection(endpoint, 60)) as connection:
                # The gateway may answer an oversized request before all of it has been sent.
                with suppress(BrokenPipeError, ConnectionResetError):
                    connection.request("GET" if data is None else "POST", path, data, headers)
                response = connection.getresponse()
                content = response.read()
            if response.status not in (429, 503, 504) or b"FUTURE_VERSION" in content:
                break
            self.cluster.wait_until_healthy()
        return response.status, content

    def call_api(
        self, path: str, body: Json | bytes | None = None, http_status: int = 200, token: str | None = None
    ) -> Json:
        actual_status, content = self.send_request(path, body, token)
        self.assertEqual(actual_status, http_status, f"{path[:100]}: {content[:500]!r}")
        result: Json = json.loads(content)
        if http_status != 200:
            self.assertTrue(0 < len(result["message"]) < 1000, content[:500])
        return result

    def post_offer(self, **terms: Any) -> Json:
        return dict(self.call_api("/v1/offers", build_post(**terms))["offer"])

    def post_ring(self, leg_count: int = 3, **terms: Any) -> list[Json]:
        return [
            self.post_offer(give_good=index, wants=[build_want((index - 1) % leg_count)], **terms)
            for index in range(leg_count)
        ]

    def change_offer(
        self, offer: Json, operation: str, http_status: int = 200, token: str | None = None, **fields: Any
    ) -> Json:
        body = {"request_id": f"change-{next(UNIQUE_NUMBERS)}", "member_id": offer["member_id"]} | fields
        return self.call_api(f"/v1/offers/{offer['offer_id']}/{operation}", body, http_status, token)

    def read_offer(self, offer: Json) -> Json:
        return dict(self.call_api(f"/v1/offers?offer_ids={offer['offer_id']}")["offers"][0])

    def read_events(self, after_revision: int, token: str, last_event_id: str = "") -> Iterator[Json]:
        connection = self.enterContext(closing(self.target.open_connection(self.target.endpoints[1], 60)))
        headers = {"Authorization": f"Bearer {token}"}
        headers |= {"Last-Event-ID": last_event_id} if last_event_id else {}
        connection.request("GET", f"/v1/changes?after_revision={after_revision}", headers=headers)
        response = connection.getresponse()
        self.assertEqual(response.headers.get_content_type(), "text/event-stream")
        return (json.loads(line[5:]) for line in response if line.startswith(b"data:"))

    def create_token(self, role: str, subject: str, *options: object) -> str:
        return str(
            self.cluster.run_command("token", "create", "--role", role, "--subject", subject, *options)[
                "token"
            ]
        )

    def assert_fields(self, actual: Json, **expected: Any) -> None:
        self.assertEqual({name: actual.get(name) for name in expected}, expected, actual)
