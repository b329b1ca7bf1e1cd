"""Schedules for the first promise that random faults are unlikely to produce."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..cluster import list_nodes, send_signal, suspend_processes
from ..faults import FaultInjector
from ..record import Json, Record, Request
from ..requests import build_proposal_lookup, generate_uuid_v7
from ..transport import RecordingClient
from .cluster_case import ClusterCase, build_proposal


class DurabilityTest(ClusterCase):
    def collect_http_statuses(self, request: Request, duration_s: float) -> set[int]:
        client = RecordingClient(self.target, Record([]), seed=1)
        self.addCleanup(client.close_connections)
        deadline = time.monotonic() + duration_s
        # The timeout exceeds the gateway's, so only a gateway that is down gives no response.
        while not client.send_request(request, timeout_s=30).is_final and time.monotonic() < deadline:
            time.sleep(0.1)
        return {exchange.http_status for exchange in client.record.exchanges}

    def kill_machines(self, machines: list[Json]) -> None:
        send_signal(machines + list_nodes(machines), signal.SIGKILL)
        time.sleep(1)

    def test_loop_is_not_acknowledged_without_majority_of_replicas(self) -> None:
        proposal = build_proposal(self.post_ring())
        machines = self.cluster.wait_until_healthy()
        # A replica's durable state includes its machine log.
        storage_nodes = [node for node in list_nodes(machines[1:]) if node["role"] in ("shard", "relay")]
        with suspend_processes(storage_nodes):
            statuses = self.collect_http_statuses(Request("propose", "/v1/proposals", {}, proposal), 6)
            self.assertLessEqual(statuses, {0, 503, 504})
            self.assertNotIn(
                200, self.collect_http_statuses(build_proposal_lookup(proposal["proposal_id"]), 2)
            )
        self.assertEqual(self.call_api("/v1/proposals", proposal)["outcome"], "COMMITTED")

    def test_loop_that_only_two_machine_logs_have_survives_the_loss_of_all_other_copies(self) -> None:
        # A machine log covers a paused replica for only a second, which a stall of the host can exceed.
        for _ in range(10):
            offers = self.post_ring()
            proposal = build_proposal(offers, proposal_id=generate_uuid_v7())
            machines = self.cluster.wait_until_healthy()
            with suspend_processes([node for node in list_nodes(machines[1:]) if node["role"] == "shard"]):
                if 200 in self.collect_http_statuses(Request("propose", "/v1/proposals", {}, proposal), 0):
                    self.kill_machines(machines)
                    break
        else:
            self.fail("no loop was acknowledged while two machines' replicas were paused")
        for machine in machines:
            for node in machine["nodes"]:
                if node["role"] == "sequencer" or machine is machines[0]:
                    shutil.rmtree(Path(machine["directory"], f"node-{node['node_id']}"))
        FaultInjector(self.cluster, Record([]), seed=1).restart_machines([], may_need_operator=True)
        self.cluster.wait_until_healthy()
        self.assertEqual([self.read_offer(offer)["filled_quantity"] for offer in offers], ["4"] * 3)
        self.assert_fields(self.call_api(f"/v1/proposals/{proposal['proposal_id']}"), outcome="COMMITTED")

    def test_rolled_back_and_lagging_machines_do_not_answer_without_third(self) -> None:
        proposal = build_proposal(self.post_ring())
        rolled_back, lagging, current = self.cluster.wait_until_healthy()
        self.kill_machines([lagging])
        old_disk = self.cluster.copy_disk(rolled_back)
        self.assertIn(200, self.collect_http_statuses(Request("propose", "/v1/proposals", {}, proposal), 60))
        self.kill_machines([rolled_back, current])
        shutil.rmtree(rolled_back["directory"])
        old_disk.rename(rolled_back["directory"])
        # A file in place of its directory keeps the only machine that has the loop from starting.
        directory = Path(current["directory"])
        current_disk = directory.rename(self.cluster.directory / "current-disk")
        directory.touch()
        lookup = build_proposal_lookup(proposal["proposal_id"])
        with ThreadPoolExecutor(1) as pool:
            pool.submit(self.cluster.run_command, "cluster", "start")
            statuses = self.collect_http_statuses(lookup, 12)
            directory.unlink()
            current_disk.rename(directory)
            self.cluster.run_command("cluster", "start")
        self.assertTrue(statuses <= {0, 503, 504} and statuses != {0}, statuses)
        self.assertEqual(self.call_api(lookup.path)["outcome"], "COMMITTED")
