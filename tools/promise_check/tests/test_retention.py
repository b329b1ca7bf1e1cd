"""What the manual promises at the end of each retention."""

import json
import signal
import time

from ..cluster import RECOVERY_TIMEOUT_S, list_nodes, send_signal, suspend_processes
from ..faults import FaultInjector
from ..record import Json, Record
from ..requests import build_offer_read, generate_uuid_v7
from ..transport import RecordingClient
from .cluster_case import ClusterCase, build_post, build_proposal


class RetentionTest(ClusterCase):
    settings = ("id_retention_ms=8000", "revision_retention_ms=2000", "shard_memtable_bytes=32768")

    def test_forgotten_id_is_not_executed_and_loops_and_text_ids_are_kept(self) -> None:
        writes = [
            ("/v1/proposals", build_proposal(self.post_ring(), proposal_id=generate_uuid_v7())),
            ("/v1/offers", build_post()),
            ("/v1/offers", build_post(request_id=generate_uuid_v7())),
        ]
        *permanent_results, expiring_result = [self.call_api(*write) for write in writes]
        unused_ids = [generate_uuid_v7() for _ in range(1000)]
        while self.send_request("/v1/offers", build_post(request_id=unused_ids.pop()), None)[0] != 410:
            time.sleep(0.1)
        self.assertEqual([self.call_api(*write) for write in writes[:2]], permanent_results)
        retry_result = json.loads(self.send_request(*writes[2], None)[1])
        if retry_result != expiring_result:
            self.assert_fields(retry_result, outcome="UNKNOWN", reason="ID_EXPIRED")
        offer = expiring_result["offer"]
        self.assertEqual(self.call_api(f"/v1/members/{offer['member_id']}/offers")["offers"], [offer])
        old_read = self.call_api(f"/v1/snapshot?revision={offer['version']}", None, 410)
        self.assert_fields(old_read, reason="REVISION_EXPIRED")


def list_replicas(machines: list[Json]) -> list[Json]:
    return [node for node in list_nodes(machines) if node["role"] == "shard"]


class RebuiltReplicaTest(ClusterCase):
    # The revision that the test reads must stay retained on a slow host too.
    settings = ("revision_retention_ms=600000",)

    def setUp(self) -> None:
        injector = FaultInjector(self.cluster, Record([]), seed=1)
        # An empty replica copies its peers only if the log lacks its start, as in a new log generation.
        self.post_ring()
        injector.inject_faults([], 0, ["lose_all_logs_and_power"])
        self.offer = self.post_offer()
        self.change_offer(self.offer, "edit", quantity=20)
        self.machines = injector.machines = self.cluster.wait_until_healthy()
        replicas = list_replicas(self.machines[:1])
        injector.restart_nodes(replicas, lambda: injector.empty_directories(replicas))
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while not all(
            node["counters"].get("shard_first_complete_revision", 0) > int(self.offer["version"])
            for node in list_replicas(self.machines[:1])
        ):
            self.assertLess(time.monotonic(), deadline, "the replicas did not copy their peers")
            self.machines = self.cluster.wait_until_healthy()

    def test_retained_revision_does_not_expire_while_only_a_rebuilt_replica_runs(self) -> None:
        client = RecordingClient(self.target, Record([]), seed=1)
        self.addCleanup(client.close_connections)
        read = build_offer_read([int(self.offer["offer_id"])], int(self.offer["version"]))
        with suspend_processes(self.machines):
            send_signal(list_replicas(self.machines[1:]), signal.SIGKILL)
            self.assertEqual(client.send_request(read, 60).http_status, 503)
        result = client.retry_until_final(read, time.monotonic() + RECOVERY_TIMEOUT_S)
        self.assertEqual(result.response.get("offers"), [self.offer], result)
