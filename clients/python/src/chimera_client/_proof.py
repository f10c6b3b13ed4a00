"""Proof that ledgers decided a block, and the way from a leaf to that block's root."""

from dataclasses import dataclass

from . import _chain, _trust
from ._encoding import hash32, sha256, u32
from ._sets import Sets
from .errors import require
from .shapes import Json

_HEADERS_MAX = 1_024
_QUORUMS_MAX = 9


@dataclass(frozen=True)
class Proven:
    block: bytes
    decided_by: frozenset[int]
    full: bool
    overlap: bool


def verify_proof(proof: Json, sets: Sets) -> Proven:
    require(len(proof["descendants"]) <= _HEADERS_MAX and 1 <= len(proof["quorums"]) <= _QUORUMS_MAX, "bad proof size")
    require(proof["header"]["draft"]["partition"] == sets.partition, "the proof is of another partition")
    target = _chain.header_hash(proof["header"])
    headers = {_chain.header_hash(header): header for header in [*proof["descendants"], proof["header"]]}

    decided_by, polkas, anchored = set(), set(), set()
    for quorum in proof["quorums"]:
        statement = quorum["statement"]
        block, ballot = hash32(statement["block"]), statement["ballot"]
        linked = all(_chain.link_of(headers[block], set_id["ledger"])["set"] == set_id for set_id in ballot["sets"])
        require(linked and headers[block]["draft"]["height"] == statement["height"], "a quorum is on another header")
        quorate = sets.verify(quorum)
        reaching = [ledger for ledger in quorate if _descends(headers, ledger, block, target)]
        if statement["kind"] == "one_b":
            require(reaching == sets.ledgers, "a polka is not joint")
            polkas.add((_chain.ballot(ballot), block))
        else:
            decided_by.update(reaching)
            partial = quorate != sets.ledgers and not quorum.get("enclosed")
            if partial and _has_anchor(sets.voters(ballot), quorate):
                anchored.add((_chain.ballot(ballot), block))
    return Proven(target, frozenset(decided_by), decided_by == set(sets.ledgers), bool(polkas & anchored))


def _descends(headers: dict[bytes, Json], ledger: int, block: bytes, target: bytes) -> bool:
    while block in headers and (link := _chain.link_of(headers[block], ledger)):
        if block == target:
            return True
        block = hash32(link["parent"])
    return False


def _has_anchor(voters: list[Json], quorate: list[int]) -> bool:
    """Whether one of the quorate ledgers is connected to all the others."""
    candidates = (voter for voter in voters if voter["id"]["ledger"] in quorate)
    return any(all(other is voter or _trust.connected(voter, other) for other in voters) for voter in candidates)


def merkle_root(leaf: bytes, index: int, count: int, path: Json) -> bytes:
    """The tree has the shape of RFC 6962: the last node of an odd level moves up unchanged."""
    require(u32(index) and index < count, "the block has no such leaf")
    node, siblings = sha256(b"\0", leaf), [hash32(sibling) for sibling in path]
    while count > 1:
        if index % 2:
            node = sha256(b"\1", siblings.pop(0), node)
        elif index + 1 < count:
            node = sha256(b"\1", node, siblings.pop(0))
        index, count = index // 2, (count + 1) // 2
    require(not siblings, "the path is too long")
    return node
