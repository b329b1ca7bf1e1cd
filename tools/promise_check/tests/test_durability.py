"""Two schedules for the first promise that random faults are unlikely to produce."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..faults import list_nodes, send_signal, suspend_processes
from ..record import Json, Record, Request
from ..requests import build_proposal_lookup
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
        replicas = [node for node in list_nodes(machines[1:]) if node["role"] == "shard"]
        with suspend_processes(replicas):
            statuses = self.collect_http_statuses(Request("propose", "/v1/proposals", {}, proposal), 6)
            self.assertLessEqual(statuses, {0, 503, 504})
            self.assertNotIn(
                200, self.collect_http_statuses(build_proposal_lookup(proposal["proposal_id"]), 2)
            )
        self.assertEqual(self.call_api("/v1/proposals", proposal)["outcome"], "COMMITTED")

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
