"""The validator sets that one partition is known to have had, and the quorums that they form."""

from . import _chain, _trust
from ._encoding import hash32, unhex
from ._signatures import POSSESSION_TAG, VOTE_TAG, bls_signed, ed25519_signed
from .errors import UnknownSetError, require
from .shapes import Json

_VALIDATORS_MAX = 1_000


class Sets:
    def __init__(self, network: _chain.Network, partition: int) -> None:
        self.network, self.partition = network, partition
        self.ledgers: list[int] = network.genesis["partitions"][partition]
        # For each ledger and epoch: the set, and the height after which it serves.
        self._epochs = {ledger: [(network.genesis["ledgers"][ledger]["set"], -1)] for ledger in self.ledgers}

    def adopt(self, handover: Json) -> None:
        """Verifies a handover and adds it, unless its set is known."""
        new, header, statement = handover["set"], handover["header"], handover["decision"]["statement"]
        ledger, new_hash = new["id"]["ledger"], _chain.set_hash(new)
        epochs = self._epochs[ledger]
        if new["id"]["epoch"] < len(epochs):
            return
        old = epochs[-1][0]
        require(
            new["id"]["epoch"] == len(epochs)
            and old["id"] in statement["ballot"]["sets"]
            and _chain.link_of(header, ledger)["set"] == old["id"]
            and header["draft"]["partition"] == self.partition
            and new_hash in map(hash32, header["results"]["handovers"])
            and statement["kind"] == "two_a"
            and hash32(statement["block"]) == _chain.header_hash(header)
            and ledger in self.verify(handover["decision"]),
            "the handover is not decided by the set before it",
        )
        _check_set(new, old)
        epochs.append((new, header["draft"]["height"]))

    def voters(self, ballot: Json, enclosed: Json = ()) -> list[Json]:
        _chain.ballot(ballot)
        ledgers = [set_id["ledger"] for set_id in ballot["sets"]]
        solo = len(ledgers) == 1 and len(self.ledgers) > 1
        require(ledgers == self.ledgers if ballot["round"] == 0 else solo, "the ballot does not fit the partition")
        voters = [next((own for own in enclosed if own["id"] == id_), self._known(id_)) for id_ in ballot["sets"]]
        if None in voters:
            raise UnknownSetError("a validator set is unknown: newer handovers are needed")
        return voters

    def _known(self, set_id: Json) -> Json:
        epochs = self._epochs[set_id["ledger"]]
        return epochs[set_id["epoch"]][0] if set_id["epoch"] < len(epochs) else None

    def _disputed(self, ballot: Json, enclosed: Json) -> set[int]:
        """The ledgers whose enclosed set isn't the adopted one. It says whose keys signed, and weighs nothing."""
        require(isinstance(enclosed, list) and len(enclosed) <= len(ballot["sets"]), "too many sets are enclosed")
        ledgers = set()
        for own in enclosed:
            require(own["id"] in ballot["sets"], "an enclosed set is not of the ballot")
            own_hash, known = _chain.set_hash(own), self._known(own["id"])
            if known is None or _chain.set_hash(known) != own_hash:
                _check_set(own, self._epochs[own["id"]["ledger"]][-1][0])
                ledgers.add(own["id"]["ledger"])
        return ledgers

    def verify(self, quorum: Json) -> list[int]:
        """Checks the signature, and returns the ledgers whose quorum the signers are."""
        statement = quorum["statement"]
        message = _chain.vote_digest(self.network, self.partition, statement)
        disputed = self._disputed(statement["ballot"], quorum.get("enclosed", []))
        voters = self.voters(statement["ballot"], quorum.get("enclosed", []))
        members = sorted({_member(validator) for voter in voters for validator in voter["validators"]})
        bitmap = unhex(quorum["signers"], (len(members) + 7) // 8)
        bits = int.from_bytes(bitmap, "little")
        require(bits >> len(members) == 0, "a signer is no member")
        signers = {member for index, member in enumerate(members) if bits >> index & 1}

        def quorate(voter: Json) -> bool:
            signed = sum(validator["weight"] for validator in voter["validators"] if _member(validator) in signers)
            total = sum(validator["weight"] for validator in voter["validators"])
            return bool(signed >= _trust.quorum(total)) and self._served_at(voter["id"], statement["height"])

        ledgers = [
            voter["id"]["ledger"] for voter in voters if voter["id"]["ledger"] not in disputed and quorate(voter)
        ]
        require(ledgers, "the signers are no ledger's quorum at that height")
        keys = [vote_key for _, vote_key in signers]
        require(bls_signed(keys, message, unhex(quorum["signature"], 48), VOTE_TAG), "the aggregate signature is wrong")
        return ledgers

    def _served_at(self, set_id: Json, height: int) -> bool:
        start, *later = (after for _, after in self._epochs[set_id["ledger"]][set_id["epoch"] :][:2])
        return start < height and all(height <= end for end in later)


def _member(validator: Json) -> tuple[bytes, bytes]:
    """The vote key is part of a member's name, so no set can lend its weight to a key that another set chose."""
    return hash32(validator["card"]["identity"]), unhex(validator["card"]["vote_key"], 96)


def _check_set(new: Json, old: Json) -> None:
    """Sums of keys are sound only if each key's owner has proven possession, whoever decided the set."""
    validators, known_cards = new["validators"], {_chain.card(member["card"]) for member in old["validators"]}
    require(1 <= len(validators) <= _VALIDATORS_MAX and 1 <= new["min_margin"] <= _trust.WHOLE, "the set is malformed")
    for column in zip(*((validator["card"]["name"], *_member(validator)) for validator in validators), strict=True):
        require(len(set(column)) == len(validators), "the set repeats a name or a key")
    for validator in validators:
        card, (identity, vote_key) = validator["card"], _member(validator)
        require(validator["weight"] > 0, "a validator has no weight")
        if _chain.card(card) not in known_cards:
            signed = ed25519_signed(identity, _chain.card_digest(card), unhex(card["signature"], 64))
            possessed = bls_signed([vote_key], vote_key, unhex(card["possession"], 48), POSSESSION_TAG)
            require(signed and possessed, "a card is not its owner's")
