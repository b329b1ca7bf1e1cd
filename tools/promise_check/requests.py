"""Random requests over a small book, so that most of them contend for the same offers."""

import random
import threading
import time
import uuid
from bisect import bisect_left
from dataclasses import replace
from datetime import UTC, datetime

from .record import Exchange, Json, Request

# No other load trades these goods, so no other solver can include the run's offers in a loop.
GOODS = range(4_000_000_001, 4_000_000_005)
OPEN_OFFER_TARGET = 40
KEY_COUNT = 6
MAX_LIMIT = 2**63 - 1
LIMIT_CHOICES = (
    {"limit_give": [2, 3, 4, 5, 6], "limit_receive": [1, 2]},
    {"limit_give": [1], "limit_receive": [1]},
    {"limit_give": [MAX_LIMIT - 1, MAX_LIMIT], "limit_receive": [1, MAX_LIMIT - 1]},
    {"limit_give": [1, MAX_LIMIT], "limit_receive": [1, 1, MAX_LIMIT]},
)
# Around the limits of a proxy's id cache. An id from a fast clock can commit before that cache starts.
CLIENT_CLOCK_OFFSETS_S = (-3600, -31, -28, -5, 3, 12, 31, 10**8)


def generate_uuid_v7(clock_offset_s: float = 0) -> str:
    time_ms = int((time.time() + clock_offset_s) * 1000)
    return str(uuid.UUID(int=time_ms << 80 | 7 << 76 | uuid.uuid4().int & (2**76 - 1)))


def generate_id(generator: random.Random) -> str:
    """Returns a UUIDv7 or a permanent id. Ids are unique across runs whatever the seed."""
    if generator.random() < 0.2:
        return f"check-{uuid.uuid4().hex}"
    # Wrong clocks come in short periods. Otherwise a new cache would treat every current id as unknown.
    has_wrong_clock = time.time() % 45 < 2 and generator.random() < 0.7
    return generate_uuid_v7(generator.choice(CLIENT_CLOCK_OFFSETS_S) if has_wrong_clock else 0)


def generate_wants(generator: random.Random) -> list[Json]:
    return [
        {"good": good, "limit_give": generator.randint(2, 6), "limit_receive": generator.randint(1, 2)}
        for good in generator.sample(GOODS, len(GOODS))
    ]


def generate_varied_wants(generator: random.Random) -> list[Json]:
    """Varies the count and the ranges of the values, because these select the stored form of the wants."""
    want_count = generator.choices([3, 4, 16, 64, 1024], [10, 55, 25, 9, 1])[0]
    other_goods = generator.choice([range(GOODS.stop, GOODS.stop + 1024), range(GOODS.start)])
    goods = [*GOODS, *generator.sample(other_goods, max(0, want_count - len(GOODS)))]
    limits = generator.choices(LIMIT_CHOICES, [6, 2, 1, 1])[0]
    return [
        {"good": good} | {name: generator.choice(values) for name, values in limits.items()}
        for good in generator.sample(goods, want_count)
    ]


def generate_optional_terms(generator: random.Random) -> Json:
    expires_at = datetime.fromtimestamp(int(time.time()) + generator.randint(2, 6), UTC)
    terms = {"lot_size": 2, "minimum_fill": generator.randint(2, 5), "expires_at": expires_at.isoformat()}
    return {name: value for name, value in terms.items() if generator.random() < 0.12}


def build_offer_read(offer_ids: list[int], revision: int | None = None) -> Request:
    path = "/v1/offers?offer_ids=" + ",".join(map(str, offer_ids))
    suffix = "" if revision is None else f"&revision={revision}"
    return Request("offers", path + suffix, {"offer_ids": offer_ids, "revision": revision})


def build_member_listing(collection: str, member_id: int, page_size: int) -> Request:
    path = f"/v1/members/{member_id}/{collection}?page_size={page_size}"
    return Request(f"member_{collection}", path, {"member_id": member_id})


def build_fill_stream_read(after_revision: int, page_size: int) -> Request:
    path = f"/v1/fills/stream?after_revision={after_revision}&page_size={page_size}"
    return Request("fill_stream", path, {"after_revision": after_revision})


def build_receipt_read(after_revision: int, page_size: int) -> Request:
    path = f"/v1/receipts?after_revision={after_revision}&page_size={page_size}"
    return Request("receipts", path, {"after_revision": after_revision})


def build_proposal_lookup(proposal_id: str) -> Request:
    return Request("lookup", f"/v1/proposals/{proposal_id}", {"proposal_id": proposal_id})


def build_key_request(kind: str, member_id: int, offer_key: str, body: Json | None = None) -> Request:
    path = f"/v1/members/{member_id}/offers/{offer_key}"
    return Request(kind, path, {"member_id": member_id, "offer_key": offer_key}, body)


def build_conflicting_request(request: Request) -> Request:
    """Returns a request with the same id and, if it has a quantity to change, another body."""
    body = dict(request.body or {})
    if "legs" in body:
        body["legs"] = [leg | {"quantity": leg["quantity"] + 2} for leg in body["legs"]]
    elif "quantity" in body:
        body["quantity"] += 2
    return replace(request, body=body)


class BookView:
    """What the clients have learned from responses. It only steers the load and is often stale."""

    def __init__(self, member_ids: list[int]) -> None:
        self.member_ids = member_ids
        # `generate_varied_wants` makes the record several times larger, so only the command selects it.
        self.generate_wants = generate_wants
        # A key is never forgotten, so each run needs its own.
        self.keys = [(member_id, uuid.uuid4().hex) for member_id in member_ids[:KEY_COUNT]]
        self.lock = threading.Lock()
        self.offers: dict[int, Json] = {}
        self.open_offers: dict[int, Json] = {}
        self.offer_ids: list[int] = []
        self.revision = 0
        self.revision_times: list[tuple[float, int]] = []

    def apply_response(self, exchange: Exchange) -> None:
        if exchange.response.get("reason") == "OFFER_NOT_FOUND":
            leg = exchange.request.list_legs()[exchange.response.get("leg_index", 0)]
            with self.lock:
                self.open_offers.pop(leg.get("offer_id", 0), None)
        if exchange.http_status != 200:
            return
        response = exchange.response
        with self.lock:
            self.revision = max(self.revision, int(response.get("revision", 0)))
            self.revision_times.append((time.monotonic(), self.revision))
            for offer in [response["offer"]] if "offer" in response else response.get("offers", []):
                offer_id = int(offer["offer_id"])
                if offer_id not in self.offers:
                    self.offer_ids.append(offer_id)
                elif int(self.offers[offer_id]["version"]) >= int(offer["version"]):
                    continue
                self.offers[offer_id] = self.open_offers[offer_id] = offer
                if offer["status"] != "OPEN":
                    del self.open_offers[offer_id]

    def get_past_revision(self, age_s: float) -> int:
        with self.lock:
            index = bisect_left(self.revision_times, (time.monotonic() - age_s, 0))
            return self.revision_times[max(0, index - 1)][1]

    def list_open_offers(self) -> list[Json]:
        with self.lock:
            return list(self.open_offers.values())

    def generate_put(self, generator: random.Random) -> Request:
        """Puts have few keys and few distinct terms, so that they contend and every result is frequent."""
        member_id, offer_key = generator.choice(self.keys)
        body: Json = generate_optional_terms(generator) if generator.random() < 0.5 else {}
        body |= {
            "request_id": generate_id(generator),
            "give_good": GOODS[member_id % len(GOODS) if generator.random() < 0.97 else 0],
            "quantity": generator.choice([4, 12, 12, 12]),
            "wants": self.generate_wants(random.Random(generator.random() < 0.1)),
            "quantity_is_remaining": generator.random() < 0.5,
            "create_only": generator.random() < 0.1,
            generator.choice(["reopen", "reopen_unless_cancelled"]): generator.random() < 0.6,
        }
        if generator.random() < 0.1 and (open_offers := self.list_open_offers()):
            offer = generator.choice(open_offers)
            member_id, offer_key = int(offer["member_id"]), f"{offer_key}-{offer['offer_id']}"
            body |= {"adopt_offer_id": int(offer["offer_id"]), "give_good": offer["give_good"]}
        return build_key_request("put", member_id, offer_key, body)

    def generate_trader_write(self, generator: random.Random) -> Request:
        if generator.random() < 0.25:
            return self.generate_put(generator)
        open_offers = self.list_open_offers()
        body: Json = {"request_id": generate_id(generator)}
        if generator.random() >= len(open_offers) / (OPEN_OFFER_TARGET * 1.5):
            body |= generate_optional_terms(generator) | {
                "member_id": generator.choice(self.member_ids),
                "give_good": generator.choice(GOODS),
                "quantity": generator.choice([4, 12, 40, 200]),
                "wants": self.generate_wants(generator),
                "client_reference": body["request_id"],
            }
            return Request("post", "/v1/offers", {}, body)
        offer = generator.choice(open_offers)
        body["member_id"] = int(offer["member_id"])
        if generator.random() < 0.02:
            body["member_id"] = generator.choice(self.member_ids)
        kind = generator.choices(["edit", "fill", "cancel", "cancel_all"], [8, 8, 4, 1])[0]
        if kind == "cancel_all":
            member_id = body.pop("member_id")
            return Request(kind, f"/v1/members/{member_id}/cancel-all", {"member_id": member_id}, body)
        if kind == "cancel":
            body["allow_reopen"] = generator.random() < 0.5
        if kind == "fill":
            body["quantity"] = generator.choice([1, 2, 4, 30])
        if kind == "edit":
            body |= generate_optional_terms(generator)
            if generator.random() < 0.7:
                body["quantity"] = max(1, int(offer["filled_quantity"]) + generator.randint(-4, 60))
            else:
                body["wants"] = self.generate_wants(generator)
            if generator.random() < 0.3:
                body["expected_version"] = int(offer["version"])
            if "expires_at" not in body and generator.random() < 0.1:
                body["clear_expires_at"] = True
        offer_id = int(offer["offer_id"])
        return Request(kind, f"/v1/offers/{offer_id}/{kind}", {"offer_id": offer_id}, body)

    def generate_proposal(self, generator: random.Random) -> Request | None:
        candidates = list({offer["member_id"]: offer for offer in self.list_open_offers()}.values())
        candidates = candidates[: generator.choice([8, OPEN_OFFER_TARGET])]
        leg_count = generator.choice([3, 3, 3, 4, 5, 8])
        if len(candidates) < leg_count:
            return None
        offers = generator.sample(candidates, leg_count)
        quantity = generator.choice([2, 4, 4, 6])
        legs = []
        for leg_index, offer in enumerate(offers):
            want_indexes = {want["good"]: index for index, want in enumerate(offer["wants"])}
            want_index = want_indexes.get(offers[leg_index - 1]["give_good"], 0)
            legs.append(
                {
                    "offer_id": int(offer["offer_id"]),
                    "version": int(offer["version"]),
                    "quantity": quantity if generator.random() < 0.9 else generator.randint(1, 12),
                    "want_index": want_index if generator.random() < 0.99 else 0,
                }
            )
        body = {
            "proposal_id": generate_id(generator),
            "legs": legs,
            "version_check": generator.choice(["EXACT", "SAME_TERMS"]),
        }
        return Request("propose", "/v1/proposals", {}, body)
