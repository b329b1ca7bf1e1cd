"""Client, book replica and solver tools for the Folkring clearing house."""

from ._async_client import AsyncClient
from ._book import AsyncBook, Book
from ._client import Client
from ._errors import FolkringError, RefusedError, RejectedError, UnknownOutcomeError
from ._models import (
    Fill,
    FillPage,
    FillRecord,
    FleetStatistics,
    Offer,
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
    "Book",
    "BookOffer",
    "Cancel",
    "CancelAll",
    "Client",
    "Edit",
    "Fill",
    "FillPage",
    "FillRecord",
    "FleetStatistics",
    "FolkringError",
    "Leg",
    "Offer",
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
