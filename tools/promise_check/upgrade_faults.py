"""The steps of a rolling upgrade, between which other faults can meet machines of two releases."""

from .cluster import read_release
from .record import Json
from .wide_faults import WideFaultInjector


class UpgradeFaultInjector(WideFaultInjector):
    """`cluster.binaries` must hold the old binary and then the new one."""

    def install_binary(self, binary_index: int, machines: list[Json]) -> None:
        """The machines of a local cluster restart with the binary of the command."""
        binary, machine_ids = self.cluster.binaries[binary_index], [item["machine_id"] for item in machines]
        self.cluster.binary = binary
        result = self.cluster.run_command("cluster", "restart", *machine_ids)
        releases = {item["machine_id"]: item["version"] for item in self.cluster.wait_until_healthy()}
        if result["exit_status"] != 0 or any(releases[id_] != read_release(binary) for id_ in machine_ids):
            raise TimeoutError(f"machines {machine_ids} did not restart with {binary}: {releases}, {result}")

    def list_machines_without(self, binary_index: int) -> list[Json]:
        release = read_release(self.cluster.binaries[binary_index])
        return [machine for machine in self.machines if machine["version"] != release]

    def upgrade_some_machines(self) -> None:
        self.install_binary(1, self.random.sample(self.machines, (len(self.machines) + 1) // 2))

    def upgrade_other_machines(self) -> None:
        self.install_binary(1, self.list_machines_without(1))

    def roll_back_upgrade(self) -> None:
        self.install_binary(0, self.list_machines_without(0))

    def finalize_upgrade(self) -> None:
        old_version = self.cluster.run_command("cluster", "status")["cluster_version"]
        result = self.record.faults[-1]["result"] = self.cluster.run_command("cluster", "finalize-upgrade")
        if result.get("cluster_version") != old_version + 1:
            raise TimeoutError(f"cluster_version did not rise from {old_version}: {result}")


UPGRADE_FAULTS = ("upgrade_some_machines", "upgrade_other_machines", "roll_back_upgrade", "finalize_upgrade")
