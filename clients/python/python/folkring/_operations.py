"""Writes. Each gets its id when it is constructed, so writing the same object again is a safe retry."""

from collections.abc import Sequence
from datetime import datetime
from enum import StrEnum
from typing import ClassVar

from msgspec import Struct, field

from ._arrays import ArrayOffer
from ._models import Offer, Want
from ._native import BookOffer, compute_fills, generate_request_id


class _TraderWrite(Struct, frozen=True, kw_only=True, omit_defaults=True):
    member_id: int
    request_id: str = field(default_factory=generate_request_id)

    def __post_init__(self) -> None:
        if not self.request_id:
            raise ValueError("request_id is empty; give 1 to 64 bytes or omit it")


class _TermsWrite(_TraderWrite, frozen=True, kw_only=True):
    give_good: int
    quantity: int
    wants: Sequence[Want]
    lot_size: int = 0
    minimum_fill: int = 0
    expires_at: datetime | None = None
    client_reference: str = ""


class Post(_TermsWrite, frozen=True, kw_only=True):
    """Create an offer. `expires_at` must have a time zone."""

    operation_name: ClassVar[str] = "post"


class Put(_TermsWrite, frozen=True, kw_only=True):
    """Create the offer of the member's `offer_key`, or replace all of its terms.

    A key whose offer is closed gets a new one only with `reopen` or `reopen_unless_cancelled`.
    """

    operation_name: ClassVar[str] = "put"
    offer_key: str
    reopen: bool = False
    reopen_unless_cancelled: bool = False
    quantity_is_remaining: bool = False
    create_only: bool = False
    adopt_offer_id: int | None = None
    dry_run: bool = False


class Edit(_TraderWrite, frozen=True, kw_only=True):
    """Change the given terms. `quantity` is the lifetime total; `wants` replaces all alternatives."""

    operation_name: ClassVar[str] = "edit"
    offer_id: int
    quantity: int | None = None
    wants: Sequence[Want] | None = None
    lot_size: int | None = None
    minimum_fill: int | None = None
    expires_at: datetime | None = None
    clear_expires_at: bool = False
    client_reference: str | None = None
    expected_version: int | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.wants is not None and not self.wants:
            raise ValueError("wants is empty; give at least one alternative or omit it")


class OwnerFill(_TraderWrite, frozen=True, kw_only=True):
    """Record a fill that the owner made outside a loop."""

    operation_name: ClassVar[str] = "fill"
    offer_id: int
    quantity: int


class Cancel(_TraderWrite, frozen=True, kw_only=True):
    """Cancel an offer. With `allow_reopen`, a put with `reopen_unless_cancelled` can reopen its key."""

    operation_name: ClassVar[str] = "cancel"
    offer_id: int
    allow_reopen: bool = False


class CancelAll(_TraderWrite, frozen=True, kw_only=True):
    operation_name: ClassVar[str] = "cancel_all"


class VersionCheck(StrEnum):
    EXACT = "EXACT"
    SAME_TERMS = "SAME_TERMS"


class Leg(Struct, frozen=True):
    """Give `quantity` to the next leg, and receive the previous leg's good under `wants[want_index]`."""

    offer_id: int
    version: int
    quantity: int
    want_index: int = 0


class Proposal(Struct, frozen=True):
    operation_name: ClassVar[str] = "propose"
    legs: Sequence[Leg]
    version_check: VersionCheck = VersionCheck.EXACT
    dry_run: bool = False
    proposal_id: str = field(default_factory=generate_request_id)

    def __post_init__(self) -> None:
        if not self.proposal_id:
            raise ValueError("proposal_id is empty; give 1 to 64 bytes or omit it")


Operation = Post | Put | Edit | OwnerFill | Cancel | CancelAll | Proposal


def build_legs(cycle: Sequence[BookOffer | ArrayOffer | Offer]) -> list[Leg] | None:
    """Return the largest valid legs that share the surplus equally, or None if the cycle cannot clear.

    Each offer gives to the next. Raises ValueError unless 3 to 8 offers connect by their goods.
    """
    fills = compute_fills(cycle)
    if fills is None:
        return None
    return [Leg(offer.offer_id, offer.version, *fill) for offer, fill in zip(cycle, fills, strict=True)]
