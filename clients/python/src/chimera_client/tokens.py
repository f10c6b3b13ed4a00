"""Remembers how far a client has seen each chain, so that its local reads never go back."""

import re
import threading

from ._chain import Network

_PLACE = re.compile(r"([0-9]{1,5})-(all|[0-9]{1,3})-([0-9]{1,19})")


class ReadTokens:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._lock = threading.Lock()
        # By partition and then by chain: a ledger's, or that of all of them.
        self._seen = {
            str(partition): dict.fromkeys(["all", *map(str, ledgers)], 0)
            for partition, ledgers in enumerate(network.genesis["partitions"])
        }

    def note(self, token: str) -> None:
        """Takes in a token, which may come from another client. One that is not of this network is ignored."""
        if not token.startswith(f"{self._network.token_prefix}."):
            return
        with self._lock:
            for place in filter(None, map(_PLACE.fullmatch, token.split(".")[2:])):
                heights = self._seen.get(place[1], {})
                if place[2] in heights:
                    heights[place[2]] = max(heights[place[2]], int(place[3]))

    def latest(self, partition: str) -> str | None:
        """One token for all that was seen of the partition."""
        if partition not in self._network.partitions:
            return None
        number = str(self._network.partitions.index(partition))
        with self._lock:
            places = [f"{number}-{chain}-{height}" for chain, height in self._seen[number].items() if height]
        return ".".join([self._network.token_prefix, *places]) if places else None
