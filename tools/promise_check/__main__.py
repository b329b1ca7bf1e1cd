"""Records clients' requests while nodes fail, and checks the record against the promises."""

import argparse
import json
import secrets
import shlex
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path

from .backup import audit_restored_cluster, follow_backup
from .cluster import LocalCluster
from .faults import FAULTS
from .load import start_load, summarize_load
from .log_losses import find_log_losses
from .record import DEFAULT_RETENTION_S, WRITE_KINDS, Json, Record, load_record, save_record
from .requests import generate_varied_wants
from .timeline import build_timeline, sum_counters
from .transport import Target
from .upgrade_faults import UPGRADE_FAULTS, UpgradeFaultInjector
from .verify import verify_record
from .verify_times import measure_expiry_delays
from .wide_faults import OPTIONAL_FAULTS, WIDE_FAULTS
from .workload import Workload

MEMBER_COUNT = 48


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.promise_check", description=__doc__)
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--binary", type=Path, help="start a local cluster with this binary and inject faults")
    mode.add_argument("--endpoint", help="comma-separated gateway URLs of a running test cluster")
    mode.add_argument("--verify", type=Path, metavar="RECORD", help="check a saved record")
    parser.add_argument("--token-file", type=Path, help="an admin token, for --endpoint")
    parser.add_argument("--ca-file", type=Path)
    parser.add_argument(
        "--token-command", help="prints a trader token for the subject that is appended, for --endpoint"
    )
    parser.add_argument(
        "--log-loss-count", type=int, default=0, help="how often you accept surviving disks, for --endpoint"
    )
    parser.add_argument(
        "--clock-step",
        type=float,
        nargs=3,
        action="append",
        default=[],
        metavar=("START_S", "END_S", "OFFSET_S"),
        help="the part of the run in which you step the clocks of most sequencers, for --endpoint",
    )
    parser.add_argument(
        "--max-clock-offset-ms",
        type=float,
        default=100,
        help="between this host and the sequencers, for --endpoint",
    )
    parser.add_argument(
        "--retention-s",
        type=float,
        default=DEFAULT_RETENTION_S,
        help="how long old revisions must last; at least 5 s below the cluster's revision_retention_ms",
    )
    parser.add_argument("--duration-s", type=float, default=120)
    parser.add_argument("--stop-file", type=Path, help="start the audit once this exists, for --endpoint")
    parser.add_argument(
        "--interval-ms", type=float, default=30, help="mean delay between a client's requests"
    )
    parser.add_argument("--skip-whole-book", action="store_true", help="for a cluster with other load")
    parser.add_argument(
        "--halt", action="store_true", help="also halt the market and set quotas, for --endpoint"
    )
    parser.add_argument("--scale", type=float, help="also run `folkring bench` at this scale, for --binary")
    parser.add_argument("--history", type=Path, help="keep the history of that benchmark")
    parser.add_argument("--new-binary", type=Path, help="the release that the upgrade's steps install")
    parser.add_argument("--record", type=Path, help="save the record as gzip-compressed JSON")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--machines", type=int, default=3)
    parser.add_argument("--archive", action="store_true", help="archive all history within seconds")
    parser.add_argument("--backup", action="store_true", help="also audit a restore of a continuous backup")
    parser.add_argument("--wide", action="store_true", help="start with two stripes and two cache partitions")
    names = [*FAULTS, *WIDE_FAULTS, *OPTIONAL_FAULTS]
    parser.add_argument("--faults", nargs="+", choices=names, help="those to draw from")
    parser.add_argument(
        "--first-faults",
        nargs="+",
        default=[],
        choices=[*names, *UPGRADE_FAULTS],
        help="inject all of these first, in this order",
    )
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a cluster setting")
    arguments = parser.parse_args()
    arguments.faults = arguments.faults or [*FAULTS, *(WIDE_FAULTS if arguments.wide else [])]
    if arguments.endpoint and not arguments.token_file:
        parser.error("--endpoint requires --token-file")
    if set(arguments.first_faults) & set(UPGRADE_FAULTS) and not arguments.new_binary:
        parser.error("the steps of an upgrade require --new-binary")
    return arguments


def build_external_target(arguments: argparse.Namespace) -> Target:
    def create_token(subject: str) -> str:
        return subprocess.check_output([*shlex.split(arguments.token_command), subject], text=True).strip()

    return Target(
        arguments.endpoint.split(","),
        arguments.token_file.read_text().strip(),
        ssl.create_default_context(cafile=arguments.ca_file),
        create_token if arguments.token_command else None,
        arguments.halt,
    )


def create_workload(arguments: argparse.Namespace, target: Target, record: Record) -> Workload:
    reads_whole_book = not (arguments.skip_whole_book or arguments.scale)
    workload = Workload(target, record, arguments.seed, arguments.interval_ms / 1000, reads_whole_book)
    workload.view.generate_wants = generate_varied_wants
    return workload


def run_on_local_cluster(arguments: argparse.Namespace, cluster: LocalCluster, record: Record) -> None:
    injector = UpgradeFaultInjector(cluster, record, arguments.seed)
    if {"step_one_clock", "step_all_clocks"} & {*arguments.faults, *arguments.first_faults}:
        cluster.enable_clock_offsets()
    with ExitStack() as stack:
        stack.callback(cluster.run_command, "cluster", "stop")
        target = cluster.create_cluster(arguments.machines, arguments.set, arguments.archive, arguments.wide)
        if arguments.backup:
            stack.enter_context(follow_backup(cluster))
        if arguments.scale:
            load = start_load(cluster, arguments.scale, arguments.duration_s, arguments.history)
            stack.callback(load.process.kill)
            load.wait_for_warmup()
        workload = create_workload(arguments, target, record)

        def inject_faults() -> None:
            injector.inject_faults(arguments.faults, arguments.duration_s, arguments.first_faults)
            if arguments.scale:
                load.request_stop()

        workload.run_with_faults(inject_faults)
        if arguments.scale:
            record.load = load.wait_for_report()
        if arguments.backup:
            audit_restored_cluster(cluster, workload)


def run_on_external_cluster(arguments: argparse.Namespace, record: Record) -> None:
    record.max_clock_offset_s = arguments.max_clock_offset_ms / 1000
    record.max_log_loss_count, now = arguments.log_loss_count, time.monotonic()
    record.clock_steps = [(now + start, now + end, offset) for start, end, offset in arguments.clock_step]
    workload = create_workload(arguments, build_external_target(arguments), record)
    deadline = time.monotonic() + arguments.duration_s

    def wait_for_end() -> None:
        while time.monotonic() < deadline and not (arguments.stop_file and arguments.stop_file.exists()):
            time.sleep(0.1)

    workload.run_with_faults(wait_for_end)


def record_run(arguments: argparse.Namespace, cluster: LocalCluster | None) -> Record:
    # Members are unique to the run, so other load and earlier runs can share the cluster.
    first_member_id = 10**12 + secrets.randbelow(10**12) * MEMBER_COUNT
    record = Record(list(range(first_member_id, first_member_id + MEMBER_COUNT)), arguments.retention_s)
    try:
        if cluster:
            run_on_local_cluster(arguments, cluster, record)
        else:
            run_on_external_cluster(arguments, record)
    finally:
        if arguments.record:
            save_record(record, arguments.record)
    return record


def summarize_record(record: Record) -> Json:
    report = verify_record(record)
    attempts = [exchange for exchange in record.exchanges if exchange.request.kind in WRITE_KINDS]
    commits = {
        attempt.response["revision"]: attempt
        for attempt in reversed(attempts)
        if attempt.outcome == "COMMITTED"
    }
    commit_times = sorted(
        commit.received_at for commit in commits.values() if commit.request.kind != "cancel_all"
    )
    gaps = sorted((round(later - earlier, 2) for earlier, later in pairwise(commit_times)), reverse=True)
    expiry_delays = measure_expiry_delays(record)
    return {
        "timeline": build_timeline(record),
        "examples": {rule: [text[:1500] for text in texts[:2]] for rule, texts in report.violations.items()},
        "load": summarize_load(record),
        "check_counts": report.check_counts,
        "fault_counts": Counter(fault["name"] for fault in record.faults),
        "counters": sum_counters(record),
        "log_loss_count": len(find_log_losses(record)),
        "exchange_count": len(record.exchanges),
        "attempt_counts": Counter(attempt.outcome for attempt in attempts),
        "commit_counts": Counter(commit.request.kind for commit in commits.values()),
        "longest_commit_gaps_s": gaps[:5],
        "longest_expiry_delays_s": [round(delay_s, 2) for delay_s in expiry_delays[:-6:-1]],
        "violation_counts": {rule: len(texts) for rule, texts in report.violations.items()},
        "passed": not report.violations,
    }


def main() -> int:
    arguments = parse_arguments()
    cluster = None
    if arguments.binary:
        directory = Path(tempfile.mkdtemp(prefix="promise-check-"))
        cluster = LocalCluster(arguments.binary, directory, arguments.new_binary)
        print(f"cluster directory, kept if the check fails: {cluster.directory}", file=sys.stderr)
    record = load_record(arguments.verify) if arguments.verify else record_run(arguments, cluster)
    summary = summarize_record(record)
    print(json.dumps(summary, indent=1))
    if cluster and summary["passed"]:
        shutil.rmtree(cluster.directory)
    return 0 if summary["passed"] else 1


if __name__ == "__main__":
    sys.exit(main())
