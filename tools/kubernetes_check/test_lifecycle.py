"""The life cycle that `docs/deployment.md` describes. Needs root, bubblewrap and iproute2."""

import io
import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from kubernetes_check.definitions import MANIFEST_FILE, find_resource
from kubernetes_check.pods import NAMESPACE, Environment, Pod

TIMEOUT_S = 120
SERVICE_NAME = f"folkring.{NAMESPACE}.svc"


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition was not met within {TIMEOUT_S} s"
        time.sleep(0.2)


def wait_until_ready(pods: list[Pod]) -> None:
    wait_until(lambda: all([pod.is_ready() for pod in pods]))


class ManifestTest(unittest.TestCase):
    def test_manifest_matches_the_kubernetes_schema(self) -> None:
        subprocess.run([sys.executable, "-m", "kubernetes_validate", "--strict", MANIFEST_FILE], check=True)

    def test_service_and_disruption_budget_select_exactly_the_machines(self) -> None:
        selectors = [
            find_resource("Service", "folkring")["spec"]["selector"],
            find_resource("PodDisruptionBudget", "folkring")["spec"]["selector"]["matchLabels"],
        ]
        for name, expected in [("folkring", True), ("folkring-admin", False)]:
            labels = find_resource("StatefulSet", name)["spec"]["template"]["metadata"]["labels"]
            self.assertEqual([selector.items() <= labels.items() for selector in selectors], [expected] * 2)


class LifecycleTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="folkring-pods-")))
        self.environment = Environment(directory, Path(os.environ["KUBERNETES_CHECK_BINARY"]).resolve())
        self.addCleanup(self.environment.close)
        self.admin = self.add_pod("folkring-admin", 0)
        self.admin.create()
        replica_count = find_resource("StatefulSet", "folkring")["spec"]["replicas"]
        self.pods = [self.add_pod("folkring", ordinal) for ordinal in range(replica_count)]
        self.offer_ids: list[str] = []
        self.is_posting = True
        self.run_with_hosts(f"cluster init --cores 2 --shards 2 --tls-name {SERVICE_NAME}", self.pods)
        self.publish_bundle()
        for pod in self.pods:
            pod.create()
        wait_until_ready(self.pods)

    def add_pod(self, set_name: str, ordinal: int) -> Pod:
        pod = Pod(self.environment, find_resource("StatefulSet", set_name), ordinal)
        self.addCleanup(pod.delete, signal.SIGKILL)
        return pod

    def run_folkring(self, arguments: str) -> Any:
        command = ["folkring", "--json", *arguments.split()]
        result = self.admin.run_command(command)
        self.assertEqual(result.returncode, 0, result.stderr)
        return json.loads(result.stdout)

    def run_with_hosts(self, arguments: str, pods: list[Pod]) -> None:
        self.run_folkring(
            f"{arguments} {' '.join(f'{pod.host}/zone-{index}' for index, pod in enumerate(pods))}"
        )

    def publish_bundle(self, name: str = "cluster") -> None:
        result = self.admin.run_command(["tar", "-cf", "-", "-C", f"/var/lib/folkring/{name}", "bundle"])
        with tarfile.open(fileobj=io.BytesIO(result.stdout)) as archive:
            files = {Path(member.name).name: archive.extractfile(member) for member in archive}
            contents = {name: file.read() for name, file in files.items() if file}
        self.environment.write_secret("folkring-bundle", contents)

    def post_offer(self) -> None:
        post = f"offer post --member-id {len(self.offer_ids) + 1} --give-good 1 --quantity 1 --want 2:1:1"
        self.offer_ids.append(self.run_folkring(post)["offer"]["offer_id"])

    def post_offers(self) -> None:
        while self.is_posting:
            self.post_offer()

    def assert_offers_exist(self) -> None:
        options = f"--directory /var/lib/folkring/cluster --endpoint https://{SERVICE_NAME}:7400"
        offers = self.run_folkring(f"offer get {' '.join(self.offer_ids)} {options}")["offers"]
        self.assertEqual([offer["offer_id"] for offer in offers], self.offer_ids)

    def replace_pod(self, pod: Pod, keeps_volume: bool) -> None:
        self.assertEqual(pod.delete(), 0)
        if not keeps_volume:
            pod.delete_volume()
        pod.create()
        wait_until_ready([pod])

    def test_no_write_fails_while_pods_are_replaced_and_added(self) -> None:
        self.assertEqual(self.pods[0].read_process_name(), "folkring")
        with ThreadPoolExecutor() as executor:
            load = executor.submit(self.post_offers)
            try:
                for keeps_volume in [True, False]:
                    for pod in reversed(self.pods):
                        self.replace_pod(pod, keeps_volume)
                added_pods = [self.add_pod("folkring", ordinal) for ordinal in range(3, 6)]
                for pod in added_pods:
                    pod.create()
                self.run_with_hosts("cluster add-machines --cores 2", added_pods)
                self.publish_bundle()
                wait_until_ready(self.pods + added_pods)
            finally:
                self.is_posting = False
            load.result()
        self.assertEqual(len(self.run_folkring("cluster status")["machines"]), 6)
        self.assert_offers_exist()

    def test_emptied_pods_never_form_a_cluster_although_the_manifest_is_applied_again(self) -> None:
        self.post_offer()
        wait_until(lambda: "has started." in self.admin.log_file.read_text())
        for pod in [self.admin, *self.pods]:
            pod.delete(signal.SIGKILL)
        for pod in self.pods:
            pod.volume_path.rename(pod.volume_path.with_suffix(".saved"))
            pod.log_file.unlink()
        for pod in [self.admin, *self.pods]:
            pod.create()
        wait_until(lambda: all(pod.has_awaited_bootstrap() for pod in self.pods))
        wait_until(lambda: "has started before" in self.admin.log_file.read_text())
        self.assertFalse(any(pod.is_ready() for pod in self.pods))

        for pod in self.pods:
            self.assertEqual(pod.delete(), 0)
            pod.delete_volume()
            shutil.move(pod.volume_path.with_suffix(".saved"), pod.volume_path)
            pod.create()
        wait_until_ready(self.pods)
        self.assert_offers_exist()

    def test_restored_pods_have_the_offers_and_accept_the_earlier_token(self) -> None:
        self.post_offer()
        wait_until(lambda: "has started." in self.admin.log_file.read_text())
        self.run_folkring("backup /var/lib/folkring/backup")
        for pod in self.pods:
            pod.delete(signal.SIGKILL)
            pod.delete_volume()
            pod.log_file.unlink()
        volume = self.admin.volume_path
        (volume / "cluster").rename(volume / "lost")
        restore = "restore /var/lib/folkring/backup --keep-credentials /var/lib/folkring/lost --cores 2"
        self.run_with_hosts(f"{restore} --directory /var/lib/folkring/restored", self.pods)
        self.publish_bundle("restored")
        for pod, source in zip(self.pods, sorted(volume.glob("restored/machine-*")), strict=True):
            pod.create()
            wait_until(pod.has_awaited_bootstrap)
            subprocess.run(["cp", "-aT", source, pod.volume_path / "data"], check=True)
        (volume / "restored").rename(volume / "cluster")
        self.assertTrue(self.run_folkring("cluster bootstrap")["bootstrapped"])
        wait_until_ready(self.pods)
        shutil.copyfile(volume / "lost/admin.token", volume / "cluster/admin.token")
        self.assert_offers_exist()
