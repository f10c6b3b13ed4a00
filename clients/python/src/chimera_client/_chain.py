"""The bytes of the genesis, validator sets, headers and votes."""

from ._encoding import digest, flag, hash32, ordered_map, text, u8, u16, u32, u64, unhex, vec
from .errors import require
from .shapes import Json

_KINDS = ["one_b", "two_a"]


class Network:
    """A genesis, which the caller trusts."""

    def __init__(self, genesis: Json) -> None:
        require(genesis["format"] == 1, "the genesis has a format that this client does not read")
        self.genesis = genesis
        self.id = digest(
            "chimera/1/genesis",
            u32(genesis["format"]) + text(genesis["name"]) + vec(genesis["ledgers"], _ledger),
            vec(genesis["partitions"], lambda ledgers: vec(ledgers, u8)),
            ordered_map(genesis["round_trips_ms"], lambda row: ordered_map(row, u32)),
        )
        self.ledgers: list[str] = [ledger["name"] for ledger in genesis["ledgers"]]
        self.partitions = ["+".join(self.ledgers[ledger] for ledger in ids) for ids in genesis["partitions"]]
        self.token_prefix = f"1.{self.id[:4].hex()}"


def _ledger(ledger: Json) -> bytes:
    accounts = ordered_map(ledger["accounts"], hash32)
    return text(ledger["name"]) + hash32(ledger["operator"]) + accounts + _set(ledger["set"])


def _set_id(set_id: Json) -> bytes:
    return u8(set_id["ledger"]) + u32(set_id["epoch"])


def _set(value: Json) -> bytes:
    validators = vec(value["validators"], lambda validator: card(validator["card"]) + u32(validator["weight"]))
    return _set_id(value["id"]) + validators + u32(value["min_margin"]) + flag(value["require_overlap"])


def _card_text(value: Json) -> bytes:
    return text(value["name"]) + text(value["region"]) + text(value["address"])


def card(value: Json) -> bytes:
    keys = hash32(value["identity"]) + unhex(value["vote_key"], 96)
    return _card_text(value) + keys + unhex(value["possession"], 48) + unhex(value["signature"], 64)


def card_digest(value: Json) -> bytes:
    return digest("chimera/1/card", _card_text(value), unhex(value["vote_key"], 96))


def set_hash(value: Json) -> bytes:
    return digest("chimera/1/set", _set(value))


def header_hash(header: Json) -> bytes:
    draft, results = header["draft"], header["results"]
    return digest(
        "chimera/1/header",
        u16(draft["partition"]) + u64(draft["height"]),
        vec(draft["links"], lambda link: _set_id(link["set"]) + hash32(link["parent"])),
        u64(draft["time_ms"]) + u64(draft["settled"]) + hash32(draft["body"]),
        hash32(results["outcomes"]) + u32(results["outcome_count"]) + hash32(results["channels"]),
        vec(results["handovers"], hash32),
    )


def ballot(value: Json) -> bytes:
    return u32(value["term"]) + u32(value["round"]) + vec(value["sets"], _set_id)


def vote_digest(network: Network, partition: int, statement: Json) -> bytes:
    vote = u8(_KINDS.index(statement["kind"])) + ballot(statement["ballot"])
    return digest(
        "chimera/1/vote", network.id, u16(partition), vote, u64(statement["height"]), hash32(statement["block"])
    )


def link_of(header: Json, ledger: int) -> Json:
    return next((link for link in header["draft"]["links"] if link["set"]["ledger"] == ledger), None)
