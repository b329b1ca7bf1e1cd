"""Does for the manifest's StatefulSets what a kubelet and the cluster's DNS would do.

Each container has its own network, process and mount namespaces, an unprivileged user and a read-only root.
That root has this host's `/usr` instead of the image's. Nothing here emulates scheduling, eviction or
resource limits.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from kubernetes_check.definitions import Resource, find_resource, read_image

NAMESPACE = "exchange"
PATH_VARIABLE = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
HOSTS_FILE_BYTES = 4096


def run_ip(arguments: str) -> None:
    subprocess.run(["ip", *arguments.split()], check=True)


class Environment:
    """A bridge in a network namespace of its own, the names of the pods on it, and their volumes."""

    def __init__(self, directory: Path, binary: Path) -> None:
        self.directory, self.binary = directory, binary
        self.bridge_namespace = f"folkring-{os.getpid()}"
        self.hosts_file = directory / "hosts"
        self.hosts_file.touch()
        self.addresses: dict[str, str] = {}
        self.address_count = 0
        run_ip(f"netns add {self.bridge_namespace}")
        run_ip(f"-n {self.bridge_namespace} link add pods up type bridge")

    def close(self) -> None:
        run_ip(f"netns delete {self.bridge_namespace}")

    def create_network_namespace(self) -> tuple[str, str]:
        """Returns its name and its IP address, which no earlier pod had."""
        self.address_count += 1
        index, bridge = self.address_count, self.bridge_namespace
        name, address = f"{bridge}-{index}", f"192.0.2.{index}"
        run_ip(f"netns add {name}")
        run_ip(f"-n {bridge} link add pod{index} up master pods type veth peer name eth0 netns {name}")
        run_ip(f"-n {name} address add {address}/24 dev eth0")
        run_ip(f"-n {name} link set eth0 up")
        run_ip(f"-n {name} link set lo up")
        return name, address

    def publish_names(self) -> None:
        service = find_resource("Service", "folkring")
        assert service["spec"]["publishNotReadyAddresses"] and service["spec"]["clusterIP"] == "None"
        domain = f"{service['metadata']['name']}.{NAMESPACE}.svc"
        lines = [
            f"{address} {name}\n{address} {domain}\n"
            for name, address in self.addresses.items()
            if name.endswith(f".{domain}")
        ]
        # The containers have mounted this inode, and must never read it empty.
        with self.hosts_file.open("r+") as file:
            file.write("".join(lines).ljust(HOSTS_FILE_BYTES, "\n"))

    def write_secret(self, name: str, files: dict[str, bytes]) -> None:
        pod_spec = find_resource("StatefulSet", "folkring")["spec"]["template"]["spec"]
        (secret,) = [
            volume["secret"] for volume in pod_spec["volumes"] if volume["secret"]["secretName"] == name
        ]
        directory, staged_file = self.directory / name, self.directory / "staged"
        directory.mkdir(exist_ok=True)
        for file_name, contents in files.items():
            staged_file.write_bytes(contents)
            staged_file.chmod(secret["defaultMode"])
            os.chown(staged_file, 0, pod_spec["securityContext"]["fsGroup"])
            staged_file.rename(directory / file_name)


class Pod:
    def __init__(self, environment: Environment, stateful_set: Resource, ordinal: int) -> None:
        self.environment, self.set_spec = environment, stateful_set["spec"]
        self.name = f"{stateful_set['metadata']['name']}-{ordinal}"
        self.host = f"{self.name}.{self.set_spec['serviceName']}.{NAMESPACE}.svc"
        self.spec = self.set_spec["template"]["spec"]
        (self.container,) = self.spec["containers"]
        (claim,) = self.set_spec["volumeClaimTemplates"]
        self.volume_path = environment.directory / self.name
        self.volume_paths = {claim["metadata"]["name"]: self.volume_path}
        for volume in self.spec.get("volumes", []):
            self.volume_paths[volume["name"]] = environment.directory / volume["secret"]["secretName"]
        self.log_file = environment.directory / f"{self.name}.log"
        self.network_namespace: str | None = None
        self.process: subprocess.Popen[bytes] | None = None
        self.container_pid = 0

    def create(self) -> None:
        """Starts the pod with a new IP address, and with an empty volume unless it has one."""
        self.volume_path.mkdir(exist_ok=True)
        os.chown(self.volume_path, 0, self.spec["securityContext"]["fsGroup"])
        self.volume_path.chmod(0o2775)
        self.network_namespace, address = self.environment.create_network_namespace()
        self.environment.addresses[self.host] = address
        self.environment.publish_names()
        self.start_container()

    def delete(self, signal_number: int = signal.SIGTERM) -> int | None:
        """Returns the container's exit status. Raises `TimeoutExpired` if it outlasts the grace period."""
        if self.process is None:
            return None
        try:
            if self.process.poll() is None:
                os.kill(self.container_pid, signal_number)
            return self.process.wait(self.spec["terminationGracePeriodSeconds"] + 5)
        finally:
            self.process.kill()
            self.process.wait()
            self.process = None
            run_ip(f"netns delete {self.network_namespace}")
            del self.environment.addresses[self.host]
            self.environment.publish_names()

    def delete_volume(self) -> None:
        shutil.rmtree(self.volume_path)

    def build_variables(self) -> dict[str, str]:
        fields = {"metadata.name": self.name, "metadata.namespace": NAMESPACE}
        variables = {"PATH": PATH_VARIABLE}
        for entry in self.container["env"]:
            variables[entry["name"]] = (
                entry.get("value") or fields[entry["valueFrom"]["fieldRef"]["fieldPath"]]
            )
        return variables

    def build_user_command(self) -> list[str]:
        context = self.spec["securityContext"]
        assert context["runAsUser"] == read_image().user_id != 0
        options = (
            f"--reuid={context['runAsUser']} --regid={context['runAsGroup']} --groups={context['fsGroup']}"
        )
        return ["setpriv", *options.split(), "--no-new-privs"]

    def start_container(self) -> None:
        image, variables = read_image(), self.build_variables()
        command = self.container.get("command", image.entrypoint) + self.container.get("args", [])
        command = [re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], word) for word in command]
        options = ["--unshare-pid", "--as-pid-1", "--die-with-parent"]
        options += ["--ro-bind", "/usr", "/usr", "--proc", "/proc", "--dev", "/dev"]
        for name in ["bin", "lib", "lib64"]:
            options += ["--symlink", f"usr/{name}", f"/{name}"]
        options += ["--tmpfs", str(Path(image.binary_path).parent)]
        options += ["--ro-bind", str(self.environment.binary), image.binary_path]
        for directory in ["/etc", "/etc/folkring", "/var", "/var/lib"]:
            options += ["--dir", directory]
        options += ["--ro-bind", str(self.environment.hosts_file), "/etc/hosts"]
        # Without this file, a lookup of an unknown name would ask a name server.
        options += ["--ro-bind", str(Path(__file__).with_name("nsswitch.conf")), "/etc/nsswitch.conf"]
        for mount in self.container["volumeMounts"]:
            source = str(self.volume_paths[mount["name"]])
            options += ["--ro-bind" if mount.get("readOnly") else "--bind", source, mount["mountPath"]]
        assert self.container["securityContext"]["readOnlyRootFilesystem"]
        reader, writer = os.pipe()
        options += ["--remount-ro", "/", "--chdir", "/", "--info-fd", str(writer)]
        options += ["--cap-add", "CAP_SETUID", "--cap-add", "CAP_SETGID"]
        namespace = f"--net=/run/netns/{self.network_namespace}"
        with self.log_file.open("ab") as log, open(reader) as information:
            self.process = subprocess.Popen(
                ["nsenter", namespace, "bwrap", *options, *self.build_user_command(), *command],
                env=variables,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                pass_fds=[writer],
            )
            os.close(writer)
            self.container_pid = json.load(information)["child-pid"]
        # A command must not enter the container before its mounts exist.
        while self.process.poll() is None and self.read_process_name() == "bwrap":
            time.sleep(0.01)

    def read_process_name(self) -> str:
        try:
            return Path(f"/proc/{self.container_pid}/comm").read_text().strip()
        except OSError:
            return ""

    def run_command(self, command: list[str], timeout_s: float = 120) -> subprocess.CompletedProcess[bytes]:
        """Like `kubectl exec`."""
        enter = f"nsenter --target {self.container_pid} --mount --net --pid --root --wd".split()
        return subprocess.run(
            [*enter, *self.build_user_command(), *command],
            env=self.build_variables(),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            timeout=timeout_s,
        )

    def has_awaited_bootstrap(self) -> bool:
        # The message precedes the data directory, and this file follows it.
        has_directory = (self.volume_path / "data/volume.json").exists()
        return has_directory and "cluster bootstrap" in self.log_file.read_text()

    def is_ready(self) -> bool:
        """Runs the readiness probe, after restarting the container if it has exited."""
        assert self.process is not None
        if self.process.poll() is not None:
            self.start_container()
            return False
        probe = self.container["readinessProbe"]
        try:
            return self.run_command(probe["exec"]["command"], probe["timeoutSeconds"]).returncode == 0
        except subprocess.TimeoutExpired:
            return False
