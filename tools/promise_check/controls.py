"""Halts the market, suspends a member and sets quotas under load, and checks what committed meanwhile.

A halt is checked against the whole record, and against the feed for other clients' writes. The other controls
are probed with a member outside the verified book, through gateways that may be partitioned or lagging.
"""

import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

from . import requests
from .record import Exchange, Json, Record, Request
from .revocation import build_post
from .transport import NETWORK_ERRORS, RecordingClient
from .verify_writes import WriteVerifier

MEMBER_ID_OFFSET = 2 * 10**15
# The workload cannot continue under a control that stays in force, so a command outlasts every fault.
COMMAND_TIMEOUT_S = 300
OPEN_OFFER_LIMIT = 3
PROBE_COUNT = 8
# A cancel-all of this many offers takes two transactions.
LARGE_MEMBER_OFFER_COUNT = 288


class ControlError(Exception):
    pass


class ControlProbe:
    """One period of one control."""

    def __init__(self, parent: RecordingClient) -> None:
        self.record = parent.record
        self.client = RecordingClient(parent.target, Record([]), parent.random.getrandbits(32))
        self.member_id = self.record.member_ids[0] + MEMBER_ID_OFFSET + len(self.record.controls)

    def require_success(self, request: Request) -> Exchange:
        send = (
            self.client.read_all_pages if request.kind == "member_offers" else self.client.retry_until_final
        )
        exchange = send(request, time.monotonic() + COMMAND_TIMEOUT_S)
        if exchange.http_status != 200:
            raise ControlError(f"a control's request failed: {exchange}")
        return exchange

    def send_command(self, path: str, fields: Json) -> None:
        self.require_success(
            Request("control", path, {}, {"request_id": requests.generate_uuid_v7()} | fields)
        )

    @contextmanager
    def apply_control(
        self, name: str, command: tuple[str, Json], lifting: tuple[str, Json]
    ) -> Iterator[Json]:
        self.send_command(*command)
        period: Json = {"name": name}
        yield period
        self.record.controls.append(period | {"lifted_at": time.monotonic()})
        self.send_command(*lifting)

    def send_concurrent_posts(self) -> None:
        def send_post(seed: int) -> None:
            client = RecordingClient(self.client.target, Record([]), seed)
            client.send_request(build_post(client, self.member_id), 0.5)
            client.close_connections()

        with ThreadPoolExecutor(PROBE_COUNT) as pool:
            list(pool.map(send_post, [self.client.random.getrandbits(32) for _ in range(PROBE_COUNT)]))

    def count_open_offers(self) -> int:
        listing = self.require_success(requests.build_member_listing("offers", self.member_id, 500))
        return sum(len(page["offers"]) for page in listing.response["pages"])

    def read_revision(self) -> int:
        return int(self.require_success(requests.build_offer_read([1])).response["revision"])

    def read_changes(self, after_revision: int, last_revision: int) -> list[Json]:
        """Returns the feed's changes in that range, up to any failure."""
        target, changes = self.client.target, []
        endpoint = self.client.random.choice(target.endpoints)
        with suppress(*NETWORK_ERRORS), closing(target.open_connection(endpoint, 3)) as connection:
            path = f"/v1/changes?after_revision={after_revision}"
            connection.request("GET", path, headers=target.get_headers())
            lines = (line for line in connection.getresponse() if line.startswith(b"data:"))
            for event in (json.loads(line[5:]) for line in lines if line.endswith(b"\n")):
                if "offers" not in event or int(event["revision"]) > last_revision:
                    break
                changes += event["offers"]
                if int(event["revision"]) == last_revision:
                    break
        return changes

    def probe_halt(self) -> None:
        with self.apply_control("halt", ("/v1/market/halt", {}), ("/v1/market/resume", {})) as period:
            period["revision"] = self.read_revision()
            time.sleep(0.3)
            last_revision = self.read_revision()
        self.record.controls[-1]["changes"] = self.read_changes(period["revision"], last_revision)

    def probe_suspension(self) -> None:
        path = f"/v1/members/{self.member_id}"
        with ThreadPoolExecutor(1) as pool:
            posts = pool.submit(self.send_concurrent_posts)
            with self.apply_control("suspension", (f"{path}/suspend", {}), (f"{path}/resume", {})) as period:
                posts.result()
                self.send_concurrent_posts()
                period |= {"limit": 0, "open_offer_count": self.count_open_offers()}

    def post_offers(self, offer_count: int) -> None:
        def send_posts(seed: int) -> None:
            client = RecordingClient(self.client.target, Record([]), seed)
            for _ in range(offer_count // PROBE_COUNT):
                client.retry_until_final(
                    build_post(client, self.member_id), time.monotonic() + COMMAND_TIMEOUT_S
                )
            client.close_connections()

        with ThreadPoolExecutor(PROBE_COUNT) as pool:
            list(pool.map(send_posts, [self.client.random.getrandbits(32) for _ in range(PROBE_COUNT)]))

    def probe_large_cancel_all(self) -> None:
        self.post_offers(LARGE_MEMBER_OFFER_COUNT)
        self.send_command(f"/v1/members/{self.member_id}/cancel-all", {})
        self.record.controls.append(
            {"name": "cancel_all", "limit": 0, "open_offer_count": self.count_open_offers()}
        )

    def probe_large_suspension(self) -> None:
        """Also posts after the resume. No attempt of the suspension may cancel those offers."""
        self.post_offers(LARGE_MEMBER_OFFER_COUNT)
        self.probe_suspension()
        self.post_offers(PROBE_COUNT)
        time.sleep(1)
        self.record.controls[-1]["resumed_offer_count"] = self.count_open_offers()

    def probe_quota(self) -> None:
        command = ("/v1/quotas", {"open_offers_per_member": OPEN_OFFER_LIMIT})
        lifting = ("/v1/quotas", {"clear_open_offers_per_member": True})
        with self.apply_control("quota", command, lifting) as period:
            self.send_concurrent_posts()
            period |= {"limit": OPEN_OFFER_LIMIT, "open_offer_count": self.count_open_offers()}


def record_control(client: RecordingClient) -> None:
    probe = ControlProbe(client)
    probes = [probe.probe_suspension, *[probe.probe_halt, probe.probe_quota] * client.target.may_halt]
    probes += [probe.probe_large_cancel_all, probe.probe_large_suspension]
    try:
        probes[len(client.record.controls) % len(probes)]()
    except ControlError as error:
        client.record.liveness_failures.append(str(error))
    probe.client.close_connections()


def verify_controls(record: Record, writes: WriteVerifier) -> None:
    for period in record.controls:
        if period["name"] != "halt":
            holds = period["open_offer_count"] <= period["limit"]
            writes.check_rule(f"{period['name']}_limits_open_offers", holds, period)
            if "resumed_offer_count" in period:
                writes.check_rule(
                    "resume_keeps_new_offers", period["resumed_offer_count"] >= PROBE_COUNT, period
                )
            continue
        last_revision = writes.get_lower_bound(period["lifted_at"])
        forbidden_commits = [
            result
            for write, result in writes.commits
            if write.request.kind not in ("cancel", "cancel_all")
            and period["revision"] < int(result.response["revision"]) <= last_revision
        ]
        writes.check_rule("halt_allows_only_cancels", not forbidden_commits, period, forbidden_commits[:2])
        for change in period.get("changes", []):
            holds = change.get("status") in ("CANCELLED", "EXPIRED")
            writes.check_rule("halted_feed_has_only_cancels", holds, period["revision"], change)
