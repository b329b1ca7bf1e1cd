"""The rules of keyed offers as the manual states them, and the offers of each key under those rules."""

from dataclasses import replace

from .model import Book, Cause, Offer, parse_offer, parse_terms
from .record import Request

Key = tuple[int, str]
OPTIONAL_TERMS = {"lot_size": 0, "minimum_fill": 0, "expires_at": None, "client_reference": ""}


def get_key(request: Request) -> Key:
    return request.arguments["member_id"], request.arguments["offer_key"]


def replace_terms(offer: Offer, put: Request) -> Offer:
    body = put.body or {}
    terms = OPTIONAL_TERMS | parse_terms(body)
    quantity = body["quantity"] + (offer.filled_quantity if body.get("quantity_is_remaining") else 0)
    return replace(offer, **terms | {"quantity": quantity})  # type: ignore[arg-type]


class Keys:
    def __init__(self, book: Book) -> None:
        self.book = book
        # The offers of each key, oldest first, each after the revision at which it received the key.
        self.histories: dict[Key, list[tuple[int, int]]] = {}
        self.reopenable_offer_ids: set[int] = set()
        # The keyed offers that a cancel without `allow_reopen` has named, whether they were open or closed.
        self.cancelled_offer_ids: set[int] = set()

    def get_offer(self, key: Key, revision: int) -> Offer | None:
        offer_ids = [offer_id for since, offer_id in self.histories.get(key, []) if since <= revision]
        offer = self.book.get_offer(offer_ids[-1], revision) if offer_ids else None
        # An offer that was adopted after it had closed shows its key only here.
        return offer and replace(offer, offer_key=key[1])

    def list_revisions(self, put: Request, after_revision: int, last_revision: int) -> list[int]:
        """Returns the revisions at which the offer that `put` would find has changed."""
        history = self.histories.get(get_key(put), [])
        revisions = [since for since, _ in history if after_revision < since <= last_revision]
        for offer_id in [offer_id for _, offer_id in history] + [(put.body or {}).get("adopt_offer_id", 0)]:
            revisions += self.book.list_versions(offer_id, after_revision, last_revision)
        return revisions

    def find_offer(self, put: Request, revision: int) -> Offer | None:
        """Returns the key's offer, or else the one to adopt."""
        adopt_offer_id = (put.body or {}).get("adopt_offer_id", 0)
        return self.get_offer(get_key(put), revision) or self.book.get_offer(adopt_offer_id, revision)

    def find_causes(self, put: Request, revision: int) -> set[Cause]:
        """Returns every cause for rejecting `put` against the book at `revision`."""
        body, (member_id, offer_key) = put.body or {}, get_key(put)
        offer = self.find_offer(put, revision)
        if offer is None:
            return {("OFFER_NOT_FOUND", None)} if "adopt_offer_id" in body else set()
        if offer.member_id != member_id:
            return {("NOT_OWNER", None)}
        has_other_terms = offer.give_good != body["give_good"] or (
            body.get("create_only") and replace_terms(offer, put) != offer
        )
        is_conflict = offer.offer_key not in ("", offer_key) or (offer.status == "OPEN" and has_other_terms)
        return {("KEY_CONFLICT", None)} if is_conflict else set()

    def record_cancel(self, cancel: Request) -> None:
        """Call it before the book applies `cancel`."""
        offer = self.book.histories[cancel.arguments["offer_id"]][-1]
        if cancel.kind != "cancel" or not offer.offer_key:
            return
        if not (cancel.body or {}).get("allow_reopen"):
            self.cancelled_offer_ids.add(offer.offer_id)
        elif offer.status == "OPEN":
            self.reopenable_offer_ids.add(offer.offer_id)

    def is_reopened(self, put: Request, closed: Offer) -> bool:
        body = put.body or {}
        is_cancelled = closed.status == "CANCELLED" and closed.offer_id not in self.reopenable_offer_ids
        is_cancelled |= closed.offer_id in self.cancelled_offer_ids
        return bool(body.get("reopen") or (body.get("reopen_unless_cancelled") and not is_cancelled))

    def apply_put(self, put: Request, revision: int, new_offer_id: int) -> str:
        """Returns the `put_result`. `new_offer_id` is used only if that is `CREATED`."""
        key, offer = get_key(put), self.find_offer(put, revision)
        if offer is None or (offer.status != "OPEN" and self.is_reopened(put, offer)):
            put_result = "CREATED"
            offer = parse_offer(put.arguments | (put.body or {}) | {"offer_id": new_offer_id, "version": 0})
        elif offer.status != "OPEN":
            put_result = "CLOSED"
        else:
            updated = replace(replace_terms(offer, put), offer_key=key[1])
            put_result, offer = "UNCHANGED" if updated == offer else "UPDATED", updated
        history = self.histories.setdefault(key, [])
        if not history or history[-1][1] != offer.offer_id:
            history.append((revision, offer.offer_id))
        if put_result in ("CREATED", "UPDATED"):
            self.book.terms_revisions.add(revision)
            self.book.store_offer(replace(offer, version=revision))
        return put_result
