"""Client, book replica and solver tools for the Folkring clearing house."""

from ._async_client import AsyncClient
from ._book import AsyncBook, Book
from ._client import Client
from ._errors import FolkringError, RefusedError, RejectedError, UnknownOutcomeError
from ._finder import AsyncLoopFinder, LoopFinder
from ._models import (
    ChangeEvent,
    Fill,
    FillPage,
    FillRecord,
    FillStreamPage,
    FleetStatistics,
    Offer,
    OfferChange,
    OfferPage,
    OfferStatus,
    Outcome,
    Receipt,
    Want,
    WriteResult,
)
from ._native import BookOffer
from ._operations import (
    Cancel,
    CancelAll,
    Edit,
    Leg,
    Operation,
    OwnerFill,
    Post,
    Proposal,
    VersionCheck,
    build_legs,
)

__all__ = [
    "AsyncBook",
    "AsyncClient",
    "AsyncLoopFinder",
    "Book",
    "BookOffer",
    "Cancel",
    "CancelAll",
    "ChangeEvent",
    "Client",
    "Edit",
    "Fill",
    "FillPage",
    "FillRecord",
    "FillStreamPage",
    "FleetStatistics",
    "FolkringError",
    "Leg",
    "LoopFinder",
    "Offer",
    "OfferChange",
    "OfferPage",
    "OfferStatus",
    "Operation",
    "Outcome",
    "OwnerFill",
    "Post",
    "Proposal",
    "Receipt",
    "RefusedError",
    "RejectedError",
    "UnknownOutcomeError",
    "VersionCheck",
    "Want",
    "WriteResult",
    "build_legs",
]
