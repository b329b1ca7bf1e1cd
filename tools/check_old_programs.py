"""Runs the tests and the manual's examples of release af3ef0f against a new binary.

Usage: python3 -m tools.check_old_programs OLD_SOURCE_DIRECTORY NEW_BINARY

The directory must hold `git archive af3ef0f`, and receives the builds. NEW_BINARY must be a build of this
source tree. The tests use HTTP, the command line, the old gRPC stubs and Rust client, and both Python
packages.
"""

import argparse
import re
import shutil
import subprocess
import sys
from pathlib import Path

from tools.local_cluster import ENVIRONMENT

REPOSITORY = Path(__file__).absolute().parent.parent
# The old tests with the old clients. Only the crates that start the cluster and sign its tokens are new.
MANIFEST = """
[workspace]
[package]
name = "old-api-tests"
edition = "2024"
[[test]]
name = "api"
path = "../../crates/folkring/tests/api/main.rs"
[dependencies]
folkring-api.path = "../../crates/folkring-api"
folkring-book.path = "../../crates/folkring-book"
folkring-client.path = "../../crates/folkring-client"
folkring-solver.path = "../../crates/folkring-solver"
folkring-deployment.path = "{repository}/crates/folkring-deployment"
folkring-host.path = "{repository}/crates/folkring-host"
base64 = "0.22"
futures = "0.3"
jiff = {{ version = "0.2", default-features = false, features = ["std"] }}
rand = "0.10"
rustix = {{ version = "1", features = ["process"] }}
serde_json = "1"
tempfile = "3"
tokio = {{ version = "1", features = ["full"] }}
tonic = "0.14"
tonic-health = "0.14"
tonic-reflection = "0.14"
ureq = {{ version = "3", default-features = false }}
[profile.dev]
opt-level = 1
debug = false
"""
EXPECTED_RUST_FAILURES = {
    # These require that a fill has no further field.
    "grpc::answers_unary_calls_like_http",
    "grpc::responses_that_take_many_steps_are_complete_in_both_protocols",
    "writes::clears_loop_and_finds_it_by_any_id",
    # The status is still 400, but the message differs.
    "revocation::refuses_to_accept_surviving_disks_for_a_token",
    # Its 1,024 equal wants now compress, so they no longer fill the gateway's ring.
    "feed::ends_stalled_feed_with_error_after_retention",
}


def run_suite(
    title: str,
    command: list[object],
    directory: Path,
    environment: dict[str, str],
    expected_failures: set[str],
) -> bool:
    """Returns whether exactly the expected tests have failed."""
    arguments = [str(word) for word in command]
    result = subprocess.run(
        arguments, cwd=directory, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    matches = re.findall(r"(?m)^test (\S+) \.\.\. FAILED|^(?:FAILED|ERROR) tests/(\S+)", result.stdout)
    failures = {rust_name or python_name for rust_name, python_name in matches}
    has_passed = failures == expected_failures and bool(result.returncode) == bool(failures)
    if not has_passed:
        print(f"{result.stdout}\nUnexpected results: {sorted(failures ^ expected_failures)}")
    summary = re.findall(r"(?m)^(?:Ran \d+ tests|.*\d+ passed).*", result.stdout)[-1:]
    print(f"{title}: {'as expected' if has_passed else 'FAILED'}; {''.join(summary)}", flush=True)
    return has_passed


def install_package(package: Path, environment_directory: Path, environment: dict[str, str]) -> Path:
    """Returns the path of pytest."""
    subprocess.run([sys.executable, "-m", "venv", environment_directory], check=True)
    command = [
        environment_directory / "bin/pip",
        "install",
        "--quiet",
        "--force-reinstall",
        package,
        "pytest",
    ]
    build_environment = environment | {"CARGO_TARGET_DIR": f"{environment_directory}-build"}
    subprocess.run([*command, "--disable-pip-version-check"], env=build_environment, check=True)
    return environment_directory / "bin/pytest"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("old_source", type=Path)
    parser.add_argument("new_binary", type=Path)
    arguments = parser.parse_args()
    source = arguments.old_source.absolute()
    binary, crate = source / "target/bin/folkring", source / "benchmarks/old-api-tests"
    binary.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(arguments.new_binary, binary)
    crate.mkdir(exist_ok=True)
    (crate / "Cargo.toml").write_text(MANIFEST.format(repository=REPOSITORY))
    shutil.copy(REPOSITORY / "Cargo.lock", crate)
    environment = ENVIRONMENT | {
        "PATH": f"{binary.parent}:{ENVIRONMENT['PATH']}",
        "PROMISE_CHECK_BINARY": str(binary),
        "CARGO_BIN_EXE_folkring": str(binary),
        "CARGO_TARGET_DIR": str(source / "target/api-tests"),
    }

    command: list[object] = ["cargo", "test", "--", "--test-threads=4"]
    results = [
        run_suite("Old stubs, Rust client and curl", command, crate, environment, EXPECTED_RUST_FAILURES)
    ]
    for name, root in ("old", source), ("new", REPOSITORY):
        pytest = install_package(root / "clients/python", source / f"target/{name}-package", environment)
        title = f"Old Python tests and examples, with the {name} package"
        results.append(run_suite(title, [pytest, "--quiet"], source / "clients/python", environment, set()))
    command = [sys.executable, "-m", "unittest", "discover", "-s", "tools/promise_check", "-t", "tools"]
    results.append(run_suite("Old checks of the manual's statements", command, source, environment, set()))
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
