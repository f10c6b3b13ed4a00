"""The partition and the digest of a write, and the leaf that its outcome claims."""

import itertools
import unicodedata

from . import _chain
from ._chain import Network
from ._encoding import flag, hash32, key, option, pool_digest, sha256, text, u8, u16, u32, u64, unhex, units, var, vec
from .errors import require
from .shapes import Json

MARKETPLACE_WRITES = ("book", "cancel", "confirm")

# A word is encoded as its position.
_REASONS = (
    *("sold_out", "unit_unavailable", "unknown_pool", "cancelled", "key_reused", "already_stocked"),
    *("insufficient_overlap", "unknown_booking", "expired", "replaced", "account_suspended", "account_limit"),
    *("unknown_account", "too_many_accounts", "invalid_validators", "retired"),
)
_EFFECTS = (
    *("released", "already_cancelled", "was_refused", "preempted", "already_expired", "already_replaced"),
    *("confirmed", "already_confirmed"),
)


def partition_of(op: Json) -> str:
    match op["op"]:
        case "book":
            return "+".join(sorted({leg["ledger"] for leg in op["legs"]}))
        case "move":
            return str(op["from"])
        case "cancel" | "confirm" | "withdraw":
            return str(op["partition"])
        case _:
            return str(op["ledger"])


def _pool(name: str) -> bytes:
    return pool_digest(unicodedata.normalize("NFC", name))


def _bundle(op: Json, network: Network, salt: Json) -> bytes:
    traveler = op.get("traveler")
    require((traveler is None) == (salt is None), "a traveler and a salt go together")
    choices, pools = [], []
    for index, leg in enumerate(op["legs"]):
        for choice in leg.get("any_of") or [leg]:
            if choice.get("units") is not None:
                want = u8(2) + units(choice["units"])
            else:
                want = flag(bool(leg.get("same_units") or choice.get("same_units"))) + u8(choice["count"])
            choices.append(u8(index) + u8(network.ledgers.index(leg["ledger"])) + u8(len(choice["pools"])) + want)
            pools += [b"\0" + _pool(name) for name in choice["pools"]]
    hidden = option(traveler, lambda name: sha256(b"chimera/1/traveler", unhex(salt, 16), name.encode())[:16])
    terms = var(op.get("hold_ms") or 0) + option(op.get("replaces"), key)
    return hidden + terms + vec(choices, bytes, var) + vec(pools, bytes, var)


def _amount(op: Json) -> bytes:
    amount = u8(0) + u32(op["count"]) if op.get("units") is None else u8(1) + units(op["units"])
    return vec(op["pools"], _pool) + amount


def _validator_change(change: Json) -> bytes:
    return text(change["name"]) + u32(change["weight"]) + option(change.get("card"), _chain.card)


def _body(op: Json, network: Network, salt: Json) -> bytes:
    def partition(field: str) -> bytes:
        return u16(network.partitions.index(op[field]))

    match op["op"]:
        case "book":
            return u8(0) + _bundle(op, network, salt)
        case "cancel":
            return u8(1) + key(op["booking"])
        case "confirm":
            return u8(2) + key(op["booking"])
        case "stock":
            names = vec(op.get("pools") or [op["pool"]], lambda name: text(unicodedata.normalize("NFC", name)))
            return u8(3) + names + units(op["units"]) + partition("partition")
        case "move" if not op.get("all"):
            return u8(4) + _amount(op) + partition("to")
        case "move":
            return u8(5) + u32(op.get("page") or 0) + partition("to")
        case "withdraw":
            return u8(6) + _amount(op)
        case "retire":
            return u8(7) + vec(op["pools"], _pool)
        case "admit_account":
            return u8(8) + text(op["account"]) + vec(op["identities"], hash32)
        case "limit_account":
            return u8(9) + text(op["account"]) + option(op.get("max_units"), u32)
        case "suspend_account":
            return u8(10) + text(op["account"]) + flag(op["suspended"])
        case "rotate_operator":
            return u8(11) + vec(op["identities"], hash32)
        case "set_validators":
            policy = option(op.get("min_margin"), u32) + option(op.get("require_overlap"), flag)
            return u8(12) + vec(op.get("validators", []), _validator_change) + policy
        case other:
            raise ValueError(f"{other} is not a write")


def operation_digest(op: Json, network: Network, salt: Json) -> bytes:
    return sha256(b"chimera/1/op", _body(op, network, salt))


def _business(outcome: Json) -> bytes:
    moved = vec(outcome.get("moved", []), lambda lot: text(lot["pool"]) + units(lot["units"]))
    sent = vec(outcome["certificate"].get("sent", []), lambda sent: u16(sent["to"]) + u64(sent["count"]))
    return moved + option(outcome.get("pages"), u32) + option(outcome.get("epoch"), u32) + sent


def leaf(outcome: Json, network: Network) -> bytes:
    def held(hold: Json) -> bytes:
        ascending = isinstance(hold["units"], list) and all(a < b for a, b in itertools.pairwise(hold["units"]))
        require(ascending, "a hold's units are out of order")
        place = u8(hold.get("leg", 0)) + u8(network.ledgers.index(hold["ledger"]))
        return place + pool_digest(hold["pool"]) + units(hold["units"])

    certificate, business = outcome["certificate"], _business(outcome)
    [(role, name)] = certificate["author"].items()
    require(role == "operator" or (role == "account" and not any(business)), "the author can have no such outcome")
    parts = [
        u8(1),
        u8(1) + u8(name) if role == "operator" else u8(0) + text(name),
        key(outcome["key"]) + hash32(certificate["operation"]) + var(outcome["height"]) + var(outcome["index"]),
        option(outcome.get("reason"), lambda word: u8(_REASONS.index(word))) + option(outcome.get("leg"), u8),
        option(outcome.get("effect"), lambda word: u8(_EFFECTS.index(word))) + option(outcome.get("expires_ms"), u64),
        option(business if role == "operator" else None, bytes),
        vec(outcome.get("holds", []), held, var),
    ]
    return b"".join(parts)
