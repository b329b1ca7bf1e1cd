"""The statements of docs/operations.md and docs/backup.md about tokens, secrets, restarts and restores."""

import tempfile
import time
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

from ..cluster import SHARD_COUNT, LocalCluster
from ..record import Json
from ..transport import Target
from .cluster_case import ClusterCase, build_post, build_proposal


class OperationsTest(ClusterCase):
    def run_command(self, *arguments: object) -> None:
        self.assert_fields(self.cluster.run_command(*arguments), exit_status=0)

    def read_stream_error(self, events: Iterator[Json]) -> Json:
        """An idle feed sends one event per second, so this fails if the stream lasts another minute."""
        return next(event for event in islice(events, 60) if "reason" in event)

    def test_grpc_and_http_share_request_ids(self) -> None:
        body = build_post()
        options = [f"--{name.replace('_', '-')}={value}" for name, value in body.items() if name != "wants"]
        result = self.cluster.run_command("offer", "post", *options, "--want=2:1:1")
        self.assertEqual(self.call_api("/v1/offers", body)["offer"], result["offer"])

    def test_revocation_and_feed_position_survive_restart(self) -> None:
        token = self.create_token("solver", "revoked-fleet")
        first, second = self.post_offer(), self.post_offer()
        events = self.read_events(int(second["version"]), token)
        self.run_command("token", "revoke", "--subject", "revoked-fleet")
        self.assertIn("revoked", self.read_stream_error(events)["message"])
        self.run_command("cluster", "stop")
        self.run_command("cluster", "start")
        for _ in self.target.endpoints:
            self.call_api("/v1/snapshot", None, 401, token)
        events = self.read_events(0, self.target.token, last_event_id=first["version"])
        self.assertEqual(next(event for event in events if event["offers"])["offers"], [second])

    def test_expired_token_ends_its_stream(self) -> None:
        token = self.create_token("solver", "expiring-fleet", "--expires-in", "6s")
        events = self.read_events(int(self.post_offer()["version"]), token)
        self.assertIn("expired", self.read_stream_error(events)["message"])
        self.call_api("/v1/snapshot", None, 401, token)

    def test_files_are_private_and_logs_hold_no_secret(self) -> None:
        self.call_api("/v1/snapshot", None, 401, self.target.token + "A")
        paths = [path for path in self.cluster.directory.rglob("*") if path.is_file()]
        self.assertEqual([path for path in paths if path.stat().st_mode & 0o077], [])
        logs = "".join(path.read_text() for path in paths if path.parent.name == "logs")
        self.assertTrue(logs)
        for secret in (self.target.token[-20:], "PRIVATE KEY"):
            self.assertNotIn(secret, logs)

    def test_restore_keeps_results_up_to_its_revision(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        proposal, later_proposal = build_proposal(self.post_ring()), build_proposal(self.post_ring())
        result, old_token = self.call_api("/v1/proposals", proposal), self.target.token
        self.run_command("backup", directory / "archive")
        self.call_api("/v1/proposals", later_proposal)
        self.cluster = LocalCluster(self.cluster.binary, directory / "restored")
        self.run_command("restore", directory / "archive", "--shards", 2)
        self.addCleanup(self.cluster.run_command, "cluster", "stop")
        status = self.cluster.run_command("cluster", "start")
        self.target = Target(status["endpoints"], Path(status["token_file"]).read_text().strip())
        self.assertEqual(self.call_api("/v1/proposals", proposal), result)
        self.call_api(f"/v1/proposals/{later_proposal['proposal_id']}", None, 404)
        self.assertGreaterEqual(int(self.call_api("/v1/proposals", later_proposal)["revision"]), 2**44)
        self.call_api(f"/v1/changes?after_revision={result['revision']}", None, 410)
        self.call_api("/v1/snapshot", None, 401, old_token)


class FullDiskTest(ClusterCase):
    def test_full_disk_refuses_every_write_but_cancels(self) -> None:
        offers = self.post_ring()
        self.cluster.run_command("cluster", "settings", "--set", f"disk_reserve_bytes={2**60}")
        self.assert_fields(self.cluster.run_command("cluster", "restart"), exit_status=0)
        deadline = time.monotonic() + 60
        while sum("full disk" in text for text in self.call_api("/v1/cluster")["problems"]) < SHARD_COUNT:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)
        for path, body in (("/v1/offers", build_post()), ("/v1/proposals", build_proposal(offers))):
            self.assertIn(b'"REFUSED"', self.send_request(path, body, None)[1])
        self.change_offer(offers[0], "cancel")
        self.call_api(f"/v1/members/{offers[1]['member_id']}/cancel-all", {"request_id": "all"})
        self.assertEqual([self.read_offer(offer)["status"] for offer in offers[:2]], ["CANCELLED"] * 2)
        self.assertEqual(self.read_offer(offers[2]), offers[2])
