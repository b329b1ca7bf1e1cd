"""The clearing rules as the manual states them, and the history of each offer under those rules."""

from bisect import bisect_right
from dataclasses import dataclass, replace
from datetime import datetime

from .record import Json, Request

# A reason for a rejection, with the index of the leg that it concerns.
Cause = tuple[str, int | None]
INTEGER_TERMS = ("quantity", "lot_size", "minimum_fill")


@dataclass(frozen=True)
class Offer:
    offer_id: int
    version: int
    member_id: int
    give_good: int
    quantity: int
    wants: tuple[tuple[int, int, int], ...]
    filled_quantity: int = 0
    lot_size: int = 0
    minimum_fill: int = 0
    expires_at: float | None = None
    client_reference: str = ""
    status: str = "OPEN"
    offer_key: str = ""


def parse_terms(fields: Json) -> Json:
    """Returns the editable terms that are present in `fields`."""
    terms: Json = {name: int(fields[name]) for name in INTEGER_TERMS if name in fields}
    if fields.get("wants"):
        terms["wants"] = tuple(
            (want["good"], int(want["limit_give"]), int(want["limit_receive"])) for want in fields["wants"]
        )
    if fields.get("expires_at"):
        terms["expires_at"] = datetime.fromisoformat(fields["expires_at"]).timestamp()
    if fields.get("clear_expires_at"):
        terms["expires_at"] = None
    if "client_reference" in fields:
        terms["client_reference"] = fields["client_reference"]
    return terms


def parse_offer_fields(fields: Json) -> Json:
    names = ("offer_id", "version", "member_id", "give_good", "filled_quantity")
    integers = {name: int(fields[name]) for name in names if name in fields}
    return (
        parse_terms(fields)
        | integers
        | {"status": fields.get("status", "OPEN"), "offer_key": fields.get("offer_key", "")}
    )


def parse_offer(fields: Json) -> Offer:
    return Offer(**parse_offer_fields(fields))


def find_fill_errors(offer: Offer, quantity: int) -> list[str]:
    remaining_quantity = offer.quantity - offer.filled_quantity
    conditions = {
        "OFFER_CLOSED": offer.status != "OPEN",
        "QUANTITY_EXCEEDED": quantity > remaining_quantity,
        "LOT_SIZE_MISMATCH": quantity % (offer.lot_size or 1) != 0,
        "BELOW_MINIMUM_FILL": quantity < offer.minimum_fill and quantity != remaining_quantity,
    }
    return [reason for reason, applies in conditions.items() if applies]


class Book:
    def __init__(self) -> None:
        self.histories: dict[int, list[Offer]] = {}
        self.changes: dict[int, list[Offer]] = {}
        self.terms_revisions: set[int] = set()
        self.fills: dict[int, list[Json]] = {}

    def get_offer(self, offer_id: int, revision: int) -> Offer | None:
        history = self.histories.get(offer_id, [])
        index = bisect_right(history, revision, key=lambda offer: offer.version)
        return history[index - 1] if index else None

    def list_versions(self, offer_id: int, after_revision: int, last_revision: int) -> list[int]:
        history = self.histories.get(offer_id, [])
        return [offer.version for offer in history if after_revision < offer.version <= last_revision]

    def list_open_offers(self, revision: int, member_id: int | None) -> list[Offer]:
        offers = (
            self.get_offer(offer_id, revision)
            for offer_id, history in self.histories.items()
            if member_id in (None, history[0].member_id)
        )
        return [offer for offer in offers if offer and offer.status == "OPEN"]

    def store_offer(self, offer: Offer) -> None:
        if offer.quantity <= offer.filled_quantity:
            offer = replace(offer, quantity=offer.filled_quantity, status="FILLED")
        self.histories.setdefault(offer.offer_id, []).append(offer)
        self.changes.setdefault(offer.version, []).append(offer)

    def find_causes(self, request: Request, revision: int) -> set[Cause]:
        """Returns every cause for rejecting `request` against the book at `revision`."""
        body = request.body or {}
        if "legs" in body:
            return {
                (reason, leg_index)
                for leg_index in range(len(body["legs"]))
                for reason in self.find_leg_errors(request, leg_index, revision)
            }
        if "offer_id" not in request.arguments:
            return set()
        offer = self.get_offer(request.arguments["offer_id"], revision)
        if offer is None:
            return {("OFFER_NOT_FOUND", None)}
        reasons = self.find_state_errors(request, 0, offer)
        if offer.member_id != body["member_id"]:
            reasons.append("NOT_OWNER")
        return {(reason, None) for reason in reasons}

    def find_state_errors(self, request: Request, leg_index: int, offer: Offer) -> list[str]:
        """Returns the reasons that depend only on `offer`, a version of the offer of leg `leg_index`."""
        body = request.body or {}
        if "legs" in body:
            leg = body["legs"][leg_index]
            reasons = find_fill_errors(offer, leg["quantity"])
            later_versions = self.list_versions(offer.offer_id, leg["version"], offer.version)
            has_same_terms = (
                body["version_check"] == "SAME_TERMS"
                and leg["version"] <= offer.version
                and offer.status == "OPEN"
                and self.terms_revisions.isdisjoint(later_versions)
            )
            is_stale = leg["version"] != offer.version and not has_same_terms
        else:
            reasons = find_fill_errors(offer, body["quantity"]) if request.kind == "fill" else []
            if request.kind == "edit" and offer.status != "OPEN":
                reasons.append("OFFER_CLOSED")
            is_stale = body.get("expected_version", offer.version) != offer.version
        return reasons + ["STALE_VERSION"] * is_stale

    def find_leg_errors(self, request: Request, leg_index: int, revision: int) -> list[str]:
        leg, previous_leg = request.list_legs()[leg_index], request.list_legs()[leg_index - 1]
        offer = self.get_offer(leg["offer_id"], revision)
        giver = self.get_offer(previous_leg["offer_id"], revision)
        if offer is None or giver is None:
            return ["OFFER_NOT_FOUND"]
        reasons = self.find_state_errors(request, leg_index, offer)
        if leg["want_index"] >= len(offer.wants):
            return [*reasons, "GOODS_MISMATCH"]
        good, limit_give, limit_receive = offer.wants[leg["want_index"]]
        if good != giver.give_good:
            reasons.append("GOODS_MISMATCH")
        if previous_leg["quantity"] * limit_give < leg["quantity"] * limit_receive:
            reasons.append("PRICE_LIMIT_EXCEEDED")
        return reasons

    def apply_fill(self, offer: Offer, revision: int, quantity: int, receipt_fields: Json) -> None:
        fill = {name: getattr(offer, name) for name in ("offer_id", "version", "member_id", "give_good")}
        fill |= {"give_quantity": quantity, "revision": revision} | receipt_fields
        self.fills.setdefault(revision, []).append(fill)
        self.store_offer(replace(offer, version=revision, filled_quantity=offer.filled_quantity + quantity))

    def apply_loop(self, proposal: Json, revision: int) -> None:
        legs = proposal["legs"]
        offers = [self.histories[leg["offer_id"]][-1] for leg in legs]
        for leg_index, offer in enumerate(offers):
            receipt_fields = {
                "receive_good": offers[leg_index - 1].give_good,
                "receive_quantity": legs[leg_index - 1]["quantity"],
                "proposal_id": proposal["proposal_id"],
                "give_to_member_id": offers[(leg_index + 1) % len(legs)].member_id,
                "receive_from_member_id": offers[leg_index - 1].member_id,
            }
            self.apply_fill(offer, revision, legs[leg_index]["quantity"], receipt_fields)

    def apply_offer_write(self, request: Request, revision: int) -> None:
        """Applies an edit, an owner's fill or a cancel."""
        body = request.body or {}
        offer = self.histories[request.arguments["offer_id"]][-1]
        if request.kind == "edit":
            self.terms_revisions.add(revision)
            self.store_offer(replace(offer, version=revision, **parse_terms(body)))
        elif request.kind == "fill":
            neighbours = dict.fromkeys(["give_to_member_id", "receive_from_member_id"])
            receipt_fields = {"receive_quantity": 0, "proposal_id": ""} | neighbours
            self.apply_fill(offer, revision, body["quantity"], receipt_fields)
        elif offer.status == "OPEN":
            self.store_offer(replace(offer, version=revision, status="CANCELLED"))
