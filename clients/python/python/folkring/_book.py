"""A replica of the open offers that native threads keep current, or that replays a recording."""

import math
import os
from collections.abc import Iterator
from datetime import UTC, datetime

from ._arrays import BookArrays, copy_to_arrays
from ._awaiting import await_call
from ._native import BookOffer, Replica

_UNLIMITED = 2**64 - 1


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

    def to_arrays(self) -> BookArrays:
        """Copy the open offers into numpy columns, which worker processes can share."""
        return copy_to_arrays(self._replica)


class Book(_BookQueries):
    @staticmethod
    def from_recording(path: str | os.PathLike[str]) -> "RecordedBook":
        """Open a file of `folkring watch --record`, at its snapshot. It needs no cluster."""
        return RecordedBook(Replica.open_recording(path))

    def wait_for_revision(self, revision: int, timeout_s: float = math.inf) -> bool:
        """Wait until the replica has reached `revision`. Return False on timeout."""
        return self._replica.wait_for_revision(revision, timeout_s).run_blocking()


class RecordedBook(Book):
    """A book that changes only during `wait_for_revision` and `replay`."""

    @property
    def lag_ms(self) -> float:
        return 0.0

    @property
    def committed_at(self) -> datetime | None:
        """The time of the last replayed change, or before that of the first. None without any change."""
        time_ms, _ = self._replica.get_recorded_times_ms()
        return datetime.fromtimestamp(time_ms / 1000, UTC) if time_ms else None

    def wait_for_revision(self, revision: int, timeout_s: float = math.inf) -> bool:
        """Replay up to exactly `revision`, without a timeout. Return False if the recording ends first."""
        self._replica.replay_changes(revision, _UNLIMITED)
        return self.revision >= revision

    def replay(self, step_ms: int = 100) -> Iterator[int]:
        """Replay the rest in steps of `step_ms` of recorded time, and yield the revision after each.

        A step begins with a change, so idle periods are skipped.
        """
        if step_ms < 1:
            raise ValueError(f"step_ms {step_ms} is below 1")
        while (time_ms := self._replica.get_recorded_times_ms()[1]) is not None:
            self._replica.replay_changes(_UNLIMITED, min(time_ms + step_ms - 1, _UNLIMITED))
            yield self.revision


class AsyncBook(_BookQueries):
    async def wait_for_revision(self, revision: int, timeout_s: float = math.inf) -> bool:
        """Wait until the replica has reached `revision`. Return False on timeout."""
        return await await_call(self._replica.wait_for_revision(revision, timeout_s))
