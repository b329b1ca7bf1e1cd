"""The values that the cluster returns."""

from datetime import datetime
from enum import StrEnum
from typing import Literal, Self

from msgspec import Struct
from msgspec.structs import force_setattr

from ._errors import RefusedError, RejectedError, UnknownOutcomeError

Order = Literal["oldest", "newest"]
StatusFilter = Literal["open", "all"]


class Outcome(StrEnum):
    COMMITTED = "COMMITTED"
    REJECTED = "REJECTED"
    REFUSED = "REFUSED"
    UNKNOWN = "UNKNOWN"
    VALID = "VALID"


class OfferStatus(StrEnum):
    OPEN = "OPEN"
    FILLED = "FILLED"
    CANCELLED = "CANCELLED"
    EXPIRED = "EXPIRED"


class PutResult(StrEnum):
    CREATED = "CREATED"
    UNCHANGED = "UNCHANGED"
    UPDATED = "UPDATED"
    CLOSED = "CLOSED"


class Want(Struct, frozen=True):
    """At least `limit_receive` of `good` for each `limit_give` given."""

    good: int
    limit_give: int
    limit_receive: int


class Offer(Struct, frozen=True):
    offer_id: int
    version: int
    member_id: int
    give_good: int
    quantity: int
    filled_quantity: int
    wants: tuple[Want, ...]
    lot_size: int
    minimum_fill: int
    client_reference: str
    status: OfferStatus
    expires_at: datetime | None = None
    offer_key: str | None = None

    @property
    def remaining_quantity(self) -> int:
        """The quantity that can still be given: 0 for a closed offer."""
        return self.quantity - self.filled_quantity if self.status is OfferStatus.OPEN else 0


class Fill(Struct, frozen=True):
    offer_id: int
    version: int
    member_id: int
    give_good: int
    give_quantity: int
    receive_good: int
    receive_quantity: int
    give_to_member_id: int | None = None
    receive_from_member_id: int | None = None


class FillRecord(Fill, frozen=True, kw_only=True):
    """A fill with its transaction. An owner's fill has `receive_quantity` 0, and no neighbours."""

    revision: int
    proposal_id: str
    committed_at: datetime
    client_reference: str = ""
    offer_key: str | None = None


class Receipt(Struct, frozen=True):
    proposal_id: str
    revision: int
    fills: tuple[Fill, ...]
    solver: str
    committed_at: datetime


class WriteResult(Struct, frozen=True):
    """`reason` is empty after a success.

    After a rejection, `current_version` and `remaining_quantity` describe the offer of `leg_index`.
    """

    outcome: Outcome
    reason: str
    message: str
    revision: int
    offer: Offer | None = None
    receipt: Receipt | None = None
    leg_index: int | None = None
    current_version: int | None = None
    remaining_quantity: int | None = None
    conflicting_revision: int | None = None
    conflicting_offer_id: int | None = None
    put_result: PutResult | None = None
    retry_after_s: int | None = None

    def __post_init__(self) -> None:
        if self.reason == "REASON_UNSPECIFIED":
            force_setattr(self, "reason", "")

    def raise_for_outcome(self) -> Self:
        """Return self if the outcome is COMMITTED or VALID; otherwise raise the outcome's exception."""
        errors = {
            Outcome.REJECTED: RejectedError,
            Outcome.REFUSED: RefusedError,
            Outcome.UNKNOWN: UnknownOutcomeError,
        }
        if self.outcome in errors:
            raise errors[self.outcome](self.reason, self.message)
        return self

    def get_offer(self) -> Offer:
        """Return the offer after a committed post, put, edit, fill or cancel, or raise."""
        offer = self.raise_for_outcome().offer
        if offer is None:
            raise TypeError(
                "the result of a proposal, a cancel-all or a dry run that would create has no offer"
            )
        return offer


class KeyedOffer(Struct, frozen=True):
    """The latest offer of a key at `revision`."""

    revision: int
    offer: Offer


class OfferPage(Struct, frozen=True):
    """Offers at one revision. `next_page_token` is empty on the last page."""

    revision: int
    offers: tuple[Offer, ...]
    next_page_token: str = ""


class FillPage(Struct, frozen=True):
    fills: tuple[FillRecord, ...]
    next_page_token: str


class FillStreamPage(Struct, frozen=True):
    """Every fill after the previous page, up to and including `last_revision`. No page splits a loop."""

    fills: tuple[FillRecord, ...]
    last_revision: int


class OfferChange(Struct, frozen=True):
    """An offer after a change. Only a post or an edit has the terms, from `member_id` on."""

    offer_id: int
    version: int
    filled_quantity: int
    status: OfferStatus
    member_id: int | None = None
    give_good: int | None = None
    quantity: int | None = None
    wants: tuple[Want, ...] | None = None
    lot_size: int | None = None
    minimum_fill: int | None = None
    expires_at: datetime | None = None
    client_reference: str | None = None
    offer_key: str | None = None


class ChangeEvent(Struct, frozen=True):
    """The changes of one transaction. An event without offers only advances the revision."""

    revision: int
    offers: tuple[OfferChange, ...]


class ReceiptPage(Struct, frozen=True):
    """Every receipt after the requested revision, up to and including `last_revision`."""

    receipts: tuple[Receipt, ...]
    last_revision: int


class FleetStatistics(Struct, frozen=True):
    """Counters of one token subject, summed over all gateways and their restarts."""

    subject: str
    proposal_count: int
    cleared_count: int
    win_rate: float
    reason_counts: dict[str, int]
    feed_lag_revisions: int
    feed_stream_count: int


class FleetConduct(Struct, frozen=True):
    """How a fleet's loops divide their surplus, and the size of its fills. docs/solver.md has the details."""

    subject: str
    loop_count: int
    measured_loop_count: int
    evenness: float | None
    median_gain: float | None
    at_limit_share: float | None
    top_member_id: int
    top_member_share: float
    median_fill_quantity: int
    median_fill_share: float | None


class TraderStatistics(Struct, frozen=True):
    """The writes of one token subject, summed over all gateways and their restarts."""

    subject: str
    write_count: int
    committed_count: int
    operation_counts: dict[str, int]
    reason_counts: dict[str, int]


class Controls(Struct, frozen=True):
    """The halt, the suspended members and the quotas. `writes_per_s` is keyed by subject."""

    market_halted: bool
    suspended_member_ids: tuple[int, ...]
    writes_per_s: dict[str, int]
    open_offers_per_member: int | None = None
