"""Concurrent traders, solvers, readers and subscribers, followed by an audit of the final state."""

import json
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

from . import controls, requests, revocation
from .record import Exchange, Record, Request, Subscription
from .timeline import STATUS_REQUEST
from .transport import NETWORK_ERRORS, RecordingClient, Target

AUDIT_TIMEOUT_S = 120.0
AUDIT_THREAD_COUNT = 16
LISTING_KINDS = ("snapshot", "member_offers", "member_fills", "fills", "revoked_offers")
STATUS_INTERVAL_S = 1.0


class Workload:
    def __init__(
        self, target: Target, record: Record, seed: int, interval_s: float, reads_whole_book: bool
    ) -> None:
        self.target = target
        self.record = record
        self.seed = seed
        self.interval_s = interval_s
        self.reads_whole_book = reads_whole_book
        self.revision_ages_s = (0, 0.05, 1, record.retention_s / 6, record.retention_s - 5)
        self.view = requests.BookView(record.member_ids)
        self.writes: list[Request] = []
        self.proposal_ids: list[str] = []
        self.feed_positions: dict[RecordingClient, int] = {}
        self.has_audit_failed = False

    def run_with_faults(self, inject_faults: Callable[[], None]) -> None:
        """Applies load until `inject_faults` returns, then resolves every write and reads everything."""
        self.complete_requests([requests.build_offer_read([1])])
        self.first_revision = self.view.revision
        steps = [self.send_trader_write] * 5 + [self.send_proposal] * 6
        steps += [self.repeat_write] * 2 + [self.send_read] * 4 + [self.revoke_token, self.change_control]
        readers = [self.resume_feed, self.resume_feed, self.replay_feed]
        if not self.reads_whole_book:
            readers = [self.read_filtered_snapshot, self.follow_member, self.follow_member]
        with self.run_threads([self.record_status, *readers, self.follow_member]):
            with self.run_threads(steps):
                inject_faults()
            self.audit_final_state()

    @contextmanager
    def run_threads(self, steps: Sequence[Callable[[RecordingClient], None]]) -> Iterator[None]:
        stop_event = threading.Event()

        def repeat_step(index: int) -> None:
            client = RecordingClient(self.target, self.record, self.seed * 1000 + index)
            while not stop_event.wait(client.random.uniform(0, 2 * self.interval_s)):
                steps[index](client)
            client.close_connections()

        with ThreadPoolExecutor(len(steps) + 1) as pool:
            futures = [pool.submit(repeat_step, index) for index in range(len(steps))]
            try:
                yield
            finally:
                stop_event.set()
            for future in futures:
                future.result()

    def complete_request(self, client: RecordingClient, request: Request, timeout_s: float) -> Exchange:
        send = client.read_all_pages if request.kind in LISTING_KINDS else client.retry_until_final
        exchange = send(request, time.monotonic() + timeout_s)
        self.view.apply_response(exchange)
        return exchange

    def submit_write(self, client: RecordingClient, request: Request) -> None:
        self.writes.append(request)
        if client.random.random() < 0.1:
            # Disconnect while the attempt is in flight, so that the next attempt races with it.
            endpoint = client.send_request(request, timeout_s=0.0005).endpoint
            if client.random.random() < 0.3:
                request = requests.build_conflicting_request(request)
                self.writes.append(request)
            if client.random.random() < 0.5:
                # At the same gateway, a retry joins the first attempt, and another body must not.
                self.view.apply_response(client.send_request(request, endpoint=endpoint))
        self.complete_request(client, request, client.random.choice([0, 1, 5]))

    def send_trader_write(self, client: RecordingClient) -> None:
        self.submit_write(client, self.view.generate_trader_write(client.random))

    def send_proposal(self, client: RecordingClient) -> None:
        request = self.view.generate_proposal(client.random)
        if request is None or request.body is None:
            return
        self.proposal_ids.append(request.body["proposal_id"])
        if client.random.random() < 0.05:
            client.send_request(Request("dry_run", request.path, {}, request.body | {"dry_run": True}))
        self.submit_write(client, request)
        offer_ids = [leg["offer_id"] for leg in request.body["legs"]]
        self.complete_request(client, requests.build_offer_read(offer_ids), 0)

    def repeat_write(self, client: RecordingClient) -> None:
        if not self.writes:
            return
        request = client.random.choice(self.writes[-client.random.choice([2, 30, 5000]) :])
        if client.random.random() < 0.2:
            request = requests.build_conflicting_request(request)
            self.writes.append(request)
        self.complete_request(client, request, 0)

    def send_read(self, client: RecordingClient) -> None:
        if not self.proposal_ids:
            return
        generator = client.random
        open_ids = [int(offer["offer_id"]) for offer in self.view.list_open_offers()]
        offer_ids = sorted(set(generator.choices(open_ids + self.view.offer_ids[-20:], k=8)))
        old_revision = self.view.get_past_revision(generator.choice(self.revision_ages_s))
        member_id = generator.choice(self.record.member_ids)
        weighted_reads = [
            (30, requests.build_offer_read(offer_ids)),
            (15, requests.build_offer_read(offer_ids, old_revision)),
            (30, requests.build_proposal_lookup(generator.choice(self.proposal_ids[-12:]))),
            (10, requests.build_key_request("offer_by_key", *generator.choice(self.view.keys))),
            (8, requests.build_member_listing("offers", member_id, 2)),
            (2, requests.build_member_listing("fills", member_id, 100)),
            (8, requests.build_receipt_read(old_revision, 5)),
            (8, requests.build_fill_stream_read(old_revision, 20)),
            (2 * self.reads_whole_book, Request("snapshot", "/v1/snapshot?page_size=15")),
        ]
        weights, reads = zip(*weighted_reads, strict=True)
        self.complete_request(client, generator.choices(reads, weights)[0], 2)

    def read_filtered_snapshot(self, client: RecordingClient) -> None:
        """The servers scan the whole book for it, so it is rare."""
        goods = ",".join(map(str, requests.GOODS))
        self.complete_request(client, Request("snapshot", f"/v1/snapshot?page_size=10000&goods={goods}"), 30)
        time.sleep(client.random.uniform(0, 4))

    def revoke_token(self, client: RecordingClient) -> None:
        if self.target.create_token:
            revocation.record_revocation(client, self.target.create_token)
        # Replicas sync each new map at once, so frequent revocations would hide their delayed syncs.
        time.sleep(client.random.uniform(0, 4))

    def change_control(self, client: RecordingClient) -> None:
        controls.record_control(client)
        # Even a short run has each control once.
        if len(self.record.controls) >= 3:
            time.sleep(client.random.uniform(0, 4))

    def record_status(self, client: RecordingClient) -> None:
        """Keeps the status out of `record.exchanges`, because its revision is not linearizable."""
        client.record = Record([])
        deadline = time.monotonic() + STATUS_INTERVAL_S
        self.record.statuses.append(client.retry_until_final(STATUS_REQUEST, deadline + STATUS_INTERVAL_S))
        gateways = client.send_request(Request("gateways", "/v1/gateways"), STATUS_INTERVAL_S).response
        self.target.endpoints = gateways.get("endpoints") or self.target.endpoints
        time.sleep(max(0, deadline - time.monotonic()))

    def resume_feed(self, client: RecordingClient) -> None:
        subscription = Subscription(self.feed_positions.setdefault(client, self.first_revision))
        if not self.follow_feed(client, subscription):
            self.feed_positions[client] = self.view.revision
        elif subscription.events:
            self.feed_positions[client] = int(subscription.events[-1]["revision"])

    def replay_feed(self, client: RecordingClient) -> None:
        age_s = client.random.choice(self.revision_ages_s)
        self.follow_feed(client, Subscription(self.view.get_past_revision(age_s)))

    def follow_member(self, client: RecordingClient) -> None:
        revision = self.view.get_past_revision(client.random.choice(self.revision_ages_s))
        self.follow_feed(
            client, Subscription(revision, member_id=client.random.choice(self.record.member_ids))
        )

    def follow_feed(self, client: RecordingClient, subscription: Subscription) -> bool:
        """Follows the feed of a random gateway for a few seconds. Returns false if its position expired."""
        resource = f"members/{subscription.member_id}/events" if subscription.member_id else "changes"
        path = f"/v1/{resource}?after_revision={subscription.after_revision}"
        endpoint = client.random.choice(self.target.endpoints)
        deadline = time.monotonic() + client.random.uniform(0.5, 4)
        with suppress(*NETWORK_ERRORS), closing(self.target.open_connection(endpoint, 3)) as connection:
            connection.request("GET", path, headers=self.target.get_headers())
            response = connection.getresponse()
            if response.status != 200:
                return self.record_feed_error(subscription.after_revision, response.read())
            self.record.subscriptions.append(subscription)
            position = subscription.after_revision
            for line in response:
                if line.startswith(b"event: error"):
                    return self.record_feed_error(position, response.readline())
                if time.monotonic() > deadline:
                    break
                if line.startswith(b"data:") and line.endswith(b"\n"):
                    subscription.events.append(json.loads(line[5:]))
                    position = int(subscription.events[-1]["revision"])
        return True

    def record_feed_error(self, position: int, content: bytes) -> bool:
        """Records an expired position. Returns true for other errors, after which a subscriber resumes."""
        if b"REVISION_EXPIRED" in content:
            request, timestamp = Request("feed", "/v1/changes", {"revision": position}), time.monotonic()
            self.record.exchanges.append(
                Exchange(request, "", timestamp, timestamp, 410, {"message": content.decode()})
            )
            return False
        return True

    def complete_requests(self, pending: list[Request]) -> None:
        def complete_partition(index: int) -> None:
            client = RecordingClient(self.target, self.record, index)
            for request in pending[index::AUDIT_THREAD_COUNT]:
                if self.has_audit_failed:
                    break
                exchange = self.complete_request(client, request, AUDIT_TIMEOUT_S)
                if not exchange.is_final or (request.body is None and exchange.http_status != 200):
                    self.record.liveness_failures.append(f"the audit got no final answer: {exchange}")
                    self.has_audit_failed = True
            client.close_connections()

        with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as pool:
            list(pool.map(complete_partition, range(AUDIT_THREAD_COUNT)))

    def list_audit_reads(self) -> list[Request]:
        member_ids, offer_ids = self.record.member_ids, self.view.offer_ids
        reads = [
            requests.build_offer_read(offer_ids[start : start + 100])
            for start in range(0, len(offer_ids), 100)
        ]
        for collection in ("offers", "fills"):
            reads += [requests.build_member_listing(collection, member_id, 500) for member_id in member_ids]
        loop_revisions = {
            int(exchange.response["revision"])
            for exchange in self.record.exchanges
            if exchange.outcome == "COMMITTED" and "receipt" in exchange.response
        }
        reads += [requests.build_receipt_read(revision - 1, 10) for revision in sorted(loop_revisions)[::10]]
        reads += [
            requests.build_fill_stream_read(revision - 1, 50) for revision in sorted(loop_revisions)[::10]
        ]
        return [*reads, revocation.build_audit_listing(self.record)]

    def audit_final_state(self) -> None:
        """Repeats every write, cancels what is open to prove that nothing is locked, and reads it all."""
        member_ids = self.record.member_ids
        self.complete_requests(self.writes)
        if self.reads_whole_book:
            self.complete_requests(
                [Request(kind, f"/v1/{kind}?page_size=1000") for kind in ("snapshot", "fills")]
            )
        body = {"request_id": "audit"}
        self.complete_requests(
            [
                Request("cancel_all", f"/v1/members/{member_id}/cancel-all", {"member_id": member_id}, body)
                for member_id in member_ids
            ]
        )
        self.complete_requests(self.list_audit_reads())
        deadline = time.monotonic() + 30
        while min(self.feed_positions.values(), default=self.view.revision) < self.view.revision:
            if time.monotonic() > deadline:
                positions = list(self.feed_positions.values())
                self.record.liveness_failures.append(f"feeds stopped at {positions} of {self.view.revision}")
                break
            time.sleep(0.1)
