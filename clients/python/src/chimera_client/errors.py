from collections.abc import Iterator
from contextlib import contextmanager


class ChimeraError(Exception):
    """There is no believable answer. A write may still take effect: repeat it with the same key."""


class UnreachableError(ChimeraError):
    """The gateway gave no answer."""


class VerifyError(ChimeraError):
    """A certificate or a handover does not prove what it claims."""


class UnknownSetError(VerifyError):
    """The certificate is signed by validators for which newer handovers are needed."""


def require(condition: object, problem: str) -> None:
    if not condition:
        raise VerifyError(problem)


@contextmanager
def untrusted() -> Iterator[None]:
    """Turns whatever JSON of the wrong shape causes into a `VerifyError`."""
    try:
        yield
    except (LookupError, TypeError, ValueError, AttributeError) as error:
        raise VerifyError(f"malformed: {error!r}") from error
