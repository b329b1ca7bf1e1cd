"""A replica of the open offers that native threads keep current."""

import math

from ._awaiting import await_call
from ._native import BookOffer, Replica


class _BookQueries:
    """Each query sees one revision.

    Queries raise `FolkringError` while `lag_ms` exceeds the request timeout, and while the book is
    downloaded again.
    """

    def __init__(self, replica: Replica) -> None:
        self._replica = replica

    def __len__(self) -> int:
        return self._replica.count_offers()

    @property
    def revision(self) -> int:
        return self._replica.get_revision()

    @property
    def lag_ms(self) -> float:
        """The book has every write that was acknowledged longer ago. Available while queries raise."""
        return self._replica.get_lag_ms()

    def get_offer(self, offer_id: int) -> BookOffer | None:
        """Return the offer if it is open."""
        return self._replica.get_offer(offer_id)

    def list_goods(self) -> list[int]:
        """Return the goods that some offer gives."""
        return self._replica.list_goods()

    def list_offers(
        self, *, give_good: int | None = None, want_good: int | None = None, limit: int | None = None
    ) -> list[BookOffer]:
        """Return the offers that match both filters: all in no particular order, or the best `limit`.

        The best offer comes first. It has the highest `limit_give / limit_receive` in a matching alternative.
        """
        if limit is not None:
            return self._replica.list_best_offers(give_good, want_good, limit)
        return self._replica.list_offers(give_good, want_good)

    def take_changed_offers(self, max_count: int = 1000) -> list[BookOffer]:
        """Return open offers that were posted, edited or filled since this method last returned them.

        Every offer of the snapshot counts as changed.
        """
        return self._replica.take_changed_offers(max_count)


class Book(_BookQueries):
    def wait_for_revision(self, revision: int, timeout_s: float = math.inf) -> bool:
        """Wait until the replica has reached `revision`. Return False on timeout."""
        return self._replica.wait_for_revision(revision, timeout_s).run_blocking()


class AsyncBook(_BookQueries):
    async def wait_for_revision(self, revision: int, timeout_s: float = math.inf) -> bool:
        """Wait until the replica has reached `revision`. Return False on timeout."""
        return await await_call(self._replica.wait_for_revision(revision, timeout_s))
