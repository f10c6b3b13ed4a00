from collections.abc import Iterator
from contextlib import contextmanager

from ._native import NativeError


class ChimeraError(Exception):
    """There is no believable answer. A write may still take effect: repeat it with the same key."""


class UnreachableError(ChimeraError):
    """The gateway gave no answer."""


class VerifyError(ChimeraError):
    """A certificate or a handover does not prove what it claims."""


class UnknownSetError(VerifyError):
    """The certificate is signed by validators for which newer handovers are needed."""


_BY_KIND = {"unreachable": UnreachableError, "verify": VerifyError, "unknown_set": UnknownSetError}


def error_of(kind: str, message: str) -> ChimeraError:
    return _BY_KIND.get(kind, ChimeraError)(message)


@contextmanager
def translated() -> Iterator[None]:
    """Gives the compiled module's errors their classes."""
    try:
        yield
    except NativeError as error:
        kind, message = error.args
        raise (ValueError(message) if kind == "config" else error_of(kind, message)) from None
