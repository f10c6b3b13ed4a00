"""A client for Chimera that retries across gateways and verifies every certificate."""

from .client import Client
from .errors import ChimeraError, UnknownSetError, UnreachableError, VerifyError
from .shapes import Operation, Outcome
from .tokens import ReadTokens
from .verifier import Verifier

__all__ = [
    "ChimeraError",
    "Client",
    "Operation",
    "Outcome",
    "ReadTokens",
    "UnknownSetError",
    "UnreachableError",
    "Verifier",
    "VerifyError",
]
