"""Verifies outcomes offline, from the genesis and the handovers."""

import functools
import json
import threading

from ._chain import Network
from ._encoding import hash32
from ._operations import MARKETPLACE_WRITES, leaf, operation_digest, partition_of
from ._proof import Proven, merkle_root, verify_proof
from ._sets import Sets
from .errors import require, untrusted
from .shapes import Json, Operation, Outcome

_PROOFS_REMEMBERED_MAX = 1_024
_UNPROVABLE_FIELDS = ("error", "free", "booked", "pending", "booking", "pools", "changes", "moves", "next", "more")


class Verifier:
    """Safe to share between threads and clients. A proof that it has seen lately costs no second pairing."""

    def __init__(self, genesis: Json) -> None:
        with untrusted():
            self.network = Network(genesis)
        self._sets = {name: Sets(self.network, index) for index, name in enumerate(self.network.partitions)}
        self._adopting = threading.Lock()
        self._prove = functools.lru_cache(_PROOFS_REMEMBERED_MAX)(self._verify_proof)

    def adopt(self, sets: Json) -> None:
        """Takes in the answer of `GET /v1/sets`. Raises `VerifyError` at the first handover that is not valid."""
        with untrusted(), self._adopting:
            for name, handovers in sets["partitions"].items():
                for handover in handovers:
                    self._sets[name].adopt(handover)

    def verify(self, outcome: Outcome, op: Operation | None = None, account: str | None = None) -> None:
        """Raises `VerifyError` unless the certificate proves exactly this outcome, of `op` and `account` if given."""
        with untrusted():
            certificate = outcome["certificate"]
            proven = self._prove(outcome["partition"], json.dumps(certificate["proof"]))
            self._check_claims(outcome, proven)
            results = certificate["proof"]["header"]["results"]
            position, count = certificate["position"], results["outcome_count"]
            root = merkle_root(leaf(outcome, self.network), position, count, certificate["path"])
            require(root == hash32(results["outcomes"]), "the block has no such leaf")
            require(account is None or certificate["author"].get("account", account) == account, "another account's")
            require(op is None or self._answers(outcome, op), "the certificate is for another operation")

    def _verify_proof(self, partition: str, proof: str) -> Proven:
        return verify_proof(json.loads(proof), self._sets[partition])

    def _check_claims(self, outcome: Json, proven: Proven) -> None:
        """Checks the fields that are not in the leaf."""
        certificate, reason = outcome["certificate"], outcome.get("reason")
        draft, operator = certificate["proof"]["header"]["draft"], certificate["author"].get("operator")
        require(certificate["format"] == 1, "the certificate's format is unknown")
        require(hash32(certificate["block"]) == proven.block, "the proof is of another block")
        require(outcome["status"] == ("committed" if reason is None else "refused"), "the status differs")
        plain = reason != "key_reused" and all(outcome.get(field) is None for field in _UNPROVABLE_FIELDS)
        require(plain, "the outcome has fields that cannot be proven")
        require(outcome["height"] <= draft["height"], "its place is not in this block's past")
        if (token := outcome.get("token")) is not None:
            place = f"{draft['partition']}-{'all' if operator is None else operator}-{outcome['height']}"
            require(f"{token}.".startswith(f"{self.network.token_prefix}.{place}."), "the token names another block")
        by_assurance = {"full": proven.full, "overlap": proven.full or proven.overlap}[outcome.get("assurance", "full")]
        assured = by_assurance if operator is None else operator in proven.decided_by
        require(assured, "the ledgers that decided the block are too few for the assurance that the outcome claims")

    def _answers(self, outcome: Json, op: Json) -> bool:
        certificate = outcome["certificate"]
        operator = None if op["op"] in MARKETPLACE_WRITES else self.network.ledgers.index(op["ledger"])
        claimed = outcome["key"], outcome["partition"], certificate["author"].get("operator")
        digest = operation_digest(op, self.network, certificate.get("salt"))
        return claimed == (op["key"], partition_of(op), operator) and digest == hash32(certificate["operation"])
