"""Controls a local cluster of any release, through its command line and its HTTP API alone."""

import json
import os
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TIMEOUT_S = 120
# A FOLKRING_ variable or a proxy could redirect a request to another cluster.
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("FOLKRING_")}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition was not met within {TIMEOUT_S} s")
        time.sleep(0.01)


@dataclass
class Api:
    endpoint: str
    token: str

    def send_request(self, path: str, body: object = None) -> Any:
        """Raises OSError unless the request succeeds."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(
            self.endpoint + path, data, {"Authorization": f"Bearer {self.token}"}
        )
        with OPENER.open(request, timeout=TIMEOUT_S) as response:
            return json.load(response)


@dataclass
class LocalCluster:
    binary: Path
    directory: Path
    # Further options of every command.
    options: tuple[str, ...] = ()

    def build_command(self, *arguments: object) -> list[str]:
        words = self.binary, *arguments, *self.options, "--json", "--directory", self.directory
        return [str(word) for word in words]

    def run_command(self, *arguments: object) -> Any:
        """Raises RuntimeError with the command's error message."""
        command = self.build_command(*arguments)
        result = subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, timeout=TIMEOUT_S)
        if result.returncode:
            raise RuntimeError(result.stderr)
        return json.loads(result.stdout)

    def connect_api(self) -> Api:
        status = self.run_command("cluster", "status")
        return Api(status["endpoints"][0], Path(status["token_file"]).read_text().strip())


@contextmanager
def create_cluster_directory(binary: Path) -> Iterator[LocalCluster]:
    """Stops and removes whatever cluster the caller starts in it."""
    with tempfile.TemporaryDirectory(prefix="folkring-") as directory:
        cluster = LocalCluster(binary.absolute(), Path(directory))
        try:
            yield cluster
        finally:
            subprocess.run(cluster.build_command("cluster", "stop"), env=ENVIRONMENT, capture_output=True)
