"""The loop search of `folkring solve`, on native threads and with a replica of its own."""

import math
from collections.abc import Sequence

from ._awaiting import await_call
from ._models import Outcome, WriteResult
from ._native import Finder
from ._operations import Leg


def _build_loops(loops: list[list[tuple[int, int, int, int]]]) -> list[list[Leg]]:
    return [[Leg(*fields) for fields in legs] for legs in loops]


class _LoopReservations:
    def __init__(self, finder: Finder) -> None:
        self._finder = finder

    def release_loop(self, legs: Sequence[Leg], result: WriteResult | None = None) -> None:
        """Let the search use the offers of `legs` again. Omit `result` if the loop was not proposed."""
        is_cleared = result is not None and result.outcome is Outcome.COMMITTED
        self._finder.release_loop(
            [leg.offer_id for leg in legs],
            result.revision if result and is_cleared else None,
            result.leg_index if result else None,
            result is not None and result.reason == "EXPIRY_UNCONFIRMED",
        )


class LoopFinder(_LoopReservations):
    def find_loops(
        self, max_count: int = 1000, *, timeout_s: float = math.inf, until_idle: bool = False
    ) -> list[list[Leg]]:
        """Wait for valid loops, whose offers then appear in no other loop until `release_loop`.

        The result is empty after `timeout_s`, or with `until_idle` when the search finds no further loop.
        """
        return _build_loops(self._finder.find_loops(max_count, timeout_s, until_idle).run_blocking())


class AsyncLoopFinder(_LoopReservations):
    async def find_loops(
        self, max_count: int = 1000, *, timeout_s: float = math.inf, until_idle: bool = False
    ) -> list[list[Leg]]:
        """Like `LoopFinder.find_loops`. Prefer `timeout_s` to cancellation, which can lose a batch."""
        return _build_loops(await await_call(self._finder.find_loops(max_count, timeout_s, until_idle)))
