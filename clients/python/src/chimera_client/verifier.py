"""What a client knows of a network: its validator sets, and how far it has seen each chain."""

import json

from ._native import Knowledge
from .errors import translated
from .shapes import Json, Operation, Outcome, RetiredSet

# An operation's size is limited, so it gets no spaces or escapes that a gateway wouldn't be sent.
_compact = json.JSONEncoder(separators=(",", ":"), ensure_ascii=False).encode


def encode(op: Operation) -> str:
    """Half of a surrogate pair has no UTF-8. It becomes JSON's escape for it, and is then refused as `invalid`."""
    text = _compact(op)
    return text if text.isascii() else text.encode(errors="backslashreplace").decode()


class Verifier:
    """Verifies outcomes offline. It is safe to share between threads, and checks each block's signature once."""

    def __init__(self, genesis: Json) -> None:
        with translated():
            self._knowledge = Knowledge(json.dumps(genesis))

    def adopt(self, sets: Json) -> None:
        """Takes in the answer of `GET /v1/sets`. Raises `VerifyError` at the first handover that is not valid."""
        with translated():
            self._knowledge.adopt(json.dumps(sets))

    def accept(self, charter: Json) -> None:
        """Takes a ledger that has joined by this charter for true. Its source must be trusted, as that of the genesis is."""
        with translated():
            self._knowledge.accept(json.dumps(charter))

    def trust(self, checkpoint: Json) -> None:
        """Starts from the validator sets in a checkpoint. Nothing verifies them, so its source must be trusted."""
        with translated():
            self._knowledge.trust(json.dumps(checkpoint))

    def checkpoint(self) -> Json:
        """The latest validator sets that are known, for a later verifier to `trust`."""
        with translated():
            checkpoint: Json = json.loads(self._knowledge.checkpoint())
        return checkpoint

    def verify(self, outcome: Outcome, op: Operation | None = None, account: str | None = None) -> None:
        """Raises `VerifyError` unless the certificate proves exactly this outcome, of `op` and `account` if given."""
        with translated():
            self._knowledge.verify(json.dumps(outcome), None if op is None else encode(op), account)

    def retired(self, outcome: Outcome) -> list[RetiredSet]:
        """Verifies the outcome, and lists the validator sets behind it that have since handed over to others."""
        with translated():
            sets: list[RetiredSet] = json.loads(self._knowledge.verify(json.dumps(outcome), None, None))
        return sets


class ReadTokens:
    """Remembers how far a client has seen each chain, so that its local reads never go back."""

    def __init__(self, verifier: Verifier) -> None:
        self._knowledge = verifier._knowledge

    def note(self, token: str) -> None:
        """Takes in a token that you vouch for, such as another client's. One of another network is ignored."""
        self._knowledge.note(token)

    def latest(self, partition: str) -> str | None:
        """One token for all that was seen of the partition."""
        return self._knowledge.latest(partition)
