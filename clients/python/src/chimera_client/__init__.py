"""A client for Chimera that retries across gateways and verifies every certificate."""

from .client import AsyncClient, Client
from .errors import ChimeraError, UnknownSetError, UnreachableError, VerifyError
from .offers import OfferSigner, Quote
from .shapes import Operation, Outcome
from .statements import reconcile
from .verifier import ReadTokens, Verifier

__all__ = [
    "AsyncClient",
    "ChimeraError",
    "Client",
    "OfferSigner",
    "Operation",
    "Outcome",
    "Quote",
    "ReadTokens",
    "UnknownSetError",
    "UnreachableError",
    "Verifier",
    "VerifyError",
    "reconcile",
]
