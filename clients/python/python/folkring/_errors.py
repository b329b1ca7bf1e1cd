"""Exceptions. A write returns its outcome, which `WriteResult.raise_for_outcome` turns into one of these.

The write itself raises only before it sends anything: `ValueError` for a value of the wrong type, and
`RuntimeError` in the child of a connected process.
"""


class FolkringError(Exception):
    """A failed connection, read or write. `reason` is a name such as `UNAVAILABLE`."""

    def __init__(self, reason: str, message: str) -> None:
        super().__init__(reason, message)
        self.reason = reason
        self.message = message

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"


class RejectedError(FolkringError):
    """The write has not committed and never will."""


class RefusedError(FolkringError):
    """This call had no effect. The same operation may be written again."""


class UnknownOutcomeError(FolkringError):
    """The write may have committed. Write the same operation, with the same id, again."""
