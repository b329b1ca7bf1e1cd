"""Faults of log servers and caches, and changes of the layout. They need a cluster that starts with both."""

import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from .cluster import RECOVERY_TIMEOUT_S, send_signal
from .faults import FaultInjector, replace_directory
from .record import Json


class WideFaultInjector(FaultInjector):
    def choose_stripe(self, server_count: int = 3) -> list[Json]:
        """Returns `server_count` log servers of one stripe, or none while the layout has no stripe."""
        servers = self.list_role("log_server")
        stripe_id = servers and self.random.choice(servers)["stripe_id"]
        servers = [server for server in servers if server["stripe_id"] == stripe_id]
        self.record.faults[-1] |= {"stripe_id": stripe_id, "server_count": server_count}
        return self.random.sample(servers, min(server_count, len(servers)))

    def choose_log_servers(self) -> list[Json]:
        return self.choose_stripe(self.random.randint(1, 3))

    def choose_caches(self) -> list[Json]:
        caches = self.list_role("cache")
        return self.random.sample(caches, min(len(caches), self.random.randint(1, 4)))

    def pause_storage(self) -> list[Json]:
        """The entries that follow are ordered but not stable. Returns the nodes, which must be killed."""
        nodes = self.list_role("shard", "machine log")
        send_signal(nodes, signal.SIGSTOP)
        time.sleep(self.random.uniform(0.2, 0.6))
        return nodes

    def kill_log_servers(self) -> None:
        send_signal(self.choose_log_servers(), signal.SIGKILL)

    def pause_log_servers(self) -> None:
        self.pause_processes(self.choose_log_servers())

    def kill_leader_and_log_servers(self) -> None:
        send_signal(self.list_leaders() + self.choose_log_servers(), signal.SIGKILL)

    def pause_leader_and_log_servers(self) -> None:
        self.pause_processes(self.list_leaders() + self.choose_log_servers())

    def kill_caches(self) -> None:
        send_signal(self.choose_caches(), signal.SIGKILL)

    def pause_caches(self) -> None:
        self.pause_processes(self.choose_caches())

    def choose_frame_relays(self) -> list[Json]:
        """Only a large cluster has any, such as one of 54 machines."""
        relays = self.list_role("frame relay")
        return self.random.sample(relays, min(len(relays), self.random.randint(1, 3)))

    def kill_frame_relays_and_log_servers(self) -> None:
        send_signal(
            self.choose_frame_relays() + self.choose_stripe(self.random.randint(0, 3)), signal.SIGKILL
        )

    def pause_frame_relays(self) -> None:
        self.pause_processes(self.choose_frame_relays())

    def kill_leader_and_pause_caches(self) -> None:
        send_signal(self.list_leaders(), signal.SIGKILL)
        self.pause_caches()

    def kill_log_servers_with_lagging_storage(self) -> None:
        """Only the disks of the log servers then have the last ordered bodies."""
        send_signal(self.pause_storage() + self.list_role("log_server", "proxy", "cache"), signal.SIGKILL)

    def empty_log_server_with_lagging_storage(self) -> None:
        """A body has two synced copies, so one remains."""
        lost = self.choose_stripe(1)
        nodes = self.pause_storage() + self.list_role("log_server", "proxy")
        self.restart_nodes(nodes, lambda: self.empty_directories(lost))

    def empty_log_servers_in_turn(self) -> None:
        for server in self.choose_stripe():
            self.machines = self.cluster.wait_until_healthy()
            nodes = [node for node in self.list_role("log_server") if node["node_id"] == server["node_id"]]
            self.restart_nodes(nodes, lambda nodes=nodes: self.empty_directories(nodes))  # type: ignore[misc]
            time.sleep(2)

    def roll_back_log_server(self) -> None:
        for node in self.choose_stripe(1):
            directory = self.get_node_directory(node)
            copy_directory = self.cluster.copy_disk({"pid": None, "nodes": [node], "directory": directory})
            time.sleep(2)
            self.restart_nodes([node], lambda: replace_directory(directory, copy_directory))  # noqa: B023

    def empty_stripe_majority(self) -> None:
        """The proxies keep the bodies that are not stable."""
        lost = self.choose_stripe(self.random.randint(2, 3))
        self.restart_nodes(self.pause_storage() + lost, lambda: self.empty_directories(lost))

    def lose_ordered_bodies(self) -> None:
        """The leader recovers the log by itself."""
        lost = self.choose_stripe()
        self.record.max_log_loss_count += 1
        nodes = self.pause_storage() + self.list_role("log_server", "proxy")
        self.restart_nodes(nodes, lambda: self.empty_directories(lost))
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        time.sleep(5)
        while (status := self.cluster.run_command("cluster", "status")).get("state") != "healthy":
            if time.monotonic() > deadline:
                raise TimeoutError(f"the log was not recovered: {status.get('problems')}")
            time.sleep(1)

    def change_layout(self) -> None:
        """Starts a change, which continues during a crash and the next faults."""
        options = ("--stripes", self.random.randrange(4), "--cache-partitions", self.random.randrange(4))
        result = self.cluster.run_command("cluster", "set-layout", *options)
        self.record.faults[-1] |= {"options": options, "result": result}
        time.sleep(self.random.uniform(0, 3))
        self.random.choice([self.kill_nodes, self.kill_leader, self.pause_nodes, self.kill_all_machines])()

    def fill_log_server_disks(self) -> None:
        """Moves the servers to small file systems. Run it only under `unshare --map-root-user --mount`."""
        nodes = self.choose_log_servers()
        directories = [self.get_node_directory(node) for node in nodes]

        def mount_file_systems() -> None:
            for directory in (directory for directory in directories if not directory.is_mount()):
                original = directory.rename(directory.with_name(f"original-{directory.name}"))
                directory.mkdir()
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m", "none", directory], check=True)
                subprocess.run(["cp", "-a", f"{original}/.", directory], check=True)

        self.restart_nodes(nodes, mount_file_systems)
        self.cluster.wait_until_healthy()
        paths = [Path(directory, "filler") for directory in directories]
        for path in paths:
            subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=1M"], capture_output=True, check=False)
        time.sleep(self.random.uniform(3, 6))
        self.kill_log_servers()
        time.sleep(3)
        for path in paths:
            path.unlink()


def index_faults(
    *faults: Callable[[WideFaultInjector], None],
) -> dict[str, Callable[[WideFaultInjector], None]]:
    return {fault.__name__: fault for fault in faults}


WIDE_FAULTS = index_faults(
    WideFaultInjector.kill_log_servers,
    WideFaultInjector.pause_log_servers,
    WideFaultInjector.kill_leader_and_log_servers,
    WideFaultInjector.pause_leader_and_log_servers,
    WideFaultInjector.kill_caches,
    WideFaultInjector.pause_caches,
    WideFaultInjector.kill_frame_relays_and_log_servers,
    WideFaultInjector.pause_frame_relays,
    WideFaultInjector.kill_leader_and_pause_caches,
    WideFaultInjector.kill_log_servers_with_lagging_storage,
    WideFaultInjector.empty_log_server_with_lagging_storage,
    WideFaultInjector.empty_log_servers_in_turn,
    WideFaultInjector.roll_back_log_server,
    WideFaultInjector.change_layout,
)
# These run only if `--faults` names them. The first two can shorten the feed's retention.
OPTIONAL_FAULTS = index_faults(
    WideFaultInjector.empty_stripe_majority,
    WideFaultInjector.lose_ordered_bodies,
    WideFaultInjector.fill_log_server_disks,
    WideFaultInjector.lose_all_logs_and_power,
)
