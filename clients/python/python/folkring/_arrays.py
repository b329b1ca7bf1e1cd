"""A book's offers as numpy columns in one shared mapping."""

import mmap
import os
import tempfile
import weakref
from collections.abc import Iterator, Mapping
from datetime import UTC, datetime
from multiprocessing import reduction
from typing import TYPE_CHECKING, Any, NamedTuple

from ._models import Want
from ._native import Replica

if TYPE_CHECKING:
    import numpy
    from numpy.typing import NDArray

# Each column's name, numpy type, offset in bytes and length.
_Layouts = list[tuple[str, str, int, int]]


class ArrayOffer(NamedTuple):
    """One row of `BookArrays`, with the attributes of a `BookOffer`."""

    offer_id: int
    version: int
    member_id: int
    give_good: int
    remaining_quantity: int
    lot_size: int
    minimum_fill: int
    expires_at: datetime | None
    wants: list[Want]


class BookArrays(Mapping[str, "NDArray[Any]"]):
    """The open offers at `revision`, as read-only columns that are both attributes and items.

    Row `i` has the alternatives `want_offsets[i]:want_offsets[i + 1]` of the last three columns.
    `multiprocessing` and `concurrent.futures` pass it to a worker without copying the columns.
    """

    offer_id: "NDArray[numpy.uint64]"
    version: "NDArray[numpy.uint64]"
    member_id: "NDArray[numpy.uint64]"
    give_good: "NDArray[numpy.uint32]"
    remaining_quantity: "NDArray[numpy.int64]"
    lot_size: "NDArray[numpy.int64]"
    minimum_fill: "NDArray[numpy.int64]"
    expires_at_ms: "NDArray[numpy.int64]"
    want_offsets: "NDArray[numpy.int64]"
    want_good: "NDArray[numpy.uint32]"
    limit_give: "NDArray[numpy.int64]"
    limit_receive: "NDArray[numpy.int64]"

    def __init__(self, descriptor: int, revision: int, layouts: _Layouts) -> None:
        """Take ownership of the file `descriptor`."""
        weakref.finalize(self, os.close, descriptor)
        # Most programs never need numpy, and importing it takes longer than the rest of this package.
        import numpy

        self.revision, self._descriptor, self._layouts = revision, descriptor, layouts
        self._mapping = mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ)
        self._columns = {
            name: numpy.frombuffer(self._mapping, numpy_type, length, offset)
            for name, numpy_type, offset, length in layouts
        }
        self.__dict__.update(self._columns)

    def __getitem__(self, name: str) -> "NDArray[Any]":
        return self._columns[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._columns)

    def __len__(self) -> int:
        return len(self._columns)

    def __repr__(self) -> str:
        return f"BookArrays(revision={self.revision}, {len(self.offer_id)} offers, columns={list(self)})"

    def __reduce__(self) -> tuple[Any, ...]:
        """A plain pickle may outlive this process, so it contains the columns."""
        return _load_copy, (self._mapping[:], self.revision, self._layouts)

    def get_row(self, index: int) -> ArrayOffer:
        """Return the offer in row `index`, for `build_legs`."""
        index = range(len(self.offer_id))[index]
        wants = slice(*self.want_offsets[index : index + 2])
        want_columns = (
            column[wants].tolist() for column in (self.want_good, self.limit_give, self.limit_receive)
        )
        expires_at_ms = int(self.expires_at_ms[index])
        return ArrayOffer._make(
            [
                *(int(self[name][index]) for name in ArrayOffer._fields[:-2]),
                datetime.fromtimestamp(expires_at_ms / 1000, UTC) if expires_at_ms else None,
                list(map(Want, *want_columns)),
            ]
        )


def _create_anonymous_file() -> int:
    """Its memory is freed with the last process that uses it, and the size of /dev/shm does not limit it."""
    if hasattr(os, "memfd_create"):
        return os.memfd_create("folkring-book")
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())


def copy_to_arrays(replica: Replica) -> BookArrays:
    with open(_create_anonymous_file(), "wb") as file:
        revision, layouts = replica.write_columns(file.fileno())
        return BookArrays(os.dup(file.fileno()), revision, layouts)


def _load_copy(content: bytes, revision: int, layouts: _Layouts) -> BookArrays:
    with open(_create_anonymous_file(), "wb") as file:
        file.write(content)
        file.flush()
        return BookArrays(os.dup(file.fileno()), revision, layouts)


def _load_shared(duplicate: Any, revision: int, layouts: _Layouts) -> BookArrays:
    return BookArrays(duplicate.detach(), revision, layouts)


def _reduce_shared(arrays: BookArrays) -> tuple[Any, ...]:
    return _load_shared, (reduction.DupFd(arrays._descriptor), arrays.revision, arrays._layouts)


reduction.ForkingPickler.register(BookArrays, _reduce_shared)
