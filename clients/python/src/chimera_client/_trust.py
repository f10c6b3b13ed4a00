"""Weighted quorums, and how far two ledgers' quorums must overlap."""

from fractions import Fraction

from ._encoding import hash32
from .shapes import Json

WHOLE = 10_000


def quorum(total: int) -> int:
    return total * 2 // 3 + 1


def _weights(validator_set: Json) -> dict[bytes, int]:
    return {hash32(member["card"]["identity"]): member["weight"] for member in validator_set["validators"]}


def _margin(own: dict[bytes, int], other: dict[bytes, int]) -> int:
    """A lower bound on the share of its own weight that any two quorums have in common, out of `WHOLE`."""
    total, other_total = sum(own.values()), sum(other.values())
    shared = [(weight, other[identity]) for identity, weight in own.items() if identity in other]
    common = sum(weight for weight, _ in shared) - (total - quorum(total))
    # The other's quorum leaves out those who cost it least for each unit of our weight.
    room = other_total - quorum(other_total)
    for weight, cost in sorted(shared, key=lambda pair: Fraction(*pair), reverse=True):
        taken = min(cost, room)
        common -= weight * taken // cost
        room -= taken
    return max(common, 0) * WHOLE // total


def connected(first: Json, second: Json) -> bool:
    return all(_margin(_weights(a), _weights(b)) >= a["min_margin"] for a, b in [(first, second), (second, first)])
