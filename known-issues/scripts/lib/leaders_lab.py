"""A steady trickle of writes to one partition, and pauses of its leaders."""

from __future__ import annotations

import itertools
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable

from record_net import Json, Net, until


class Trickle:
    """Sends ten writes a second through `gateway`, until the script ends."""

    def __init__(self, net: Net, gateway: str, partition: str, ledger: str, write: Callable[[int], Json]) -> None:
        self.net, self.gateway, self.partition, self.ledger, self.write = net, gateway, partition, ledger, write
        self.commits: list[tuple[float, float]] = []
        self.last: Json = {}
        threading.Thread(target=self.run, daemon=True).start()
        until("commit", lambda: self.commits, 30)

    def run(self) -> None:
        for number in itertools.islice(itertools.count(), 6000):
            threading.Thread(target=self.send, args=[number], daemon=True).start()
            time.sleep(0.1)

    def send(self, number: int) -> None:
        sent = time.monotonic()
        self.last = outcome = self.net.send(self.gateway, {"key": f"k{number}", "wait_ms": 10_000} | self.write(number))
        if outcome["status"] == "committed":
            self.commits.append((sent, time.monotonic()))

    def leader(self) -> str:
        awake = [name for name in self.net.weights(self.ledger) if not self.net.nodes[name].paused]
        seen = [p for name in awake for p in self.net.call(name, "/v1/status").get("partitions", [])]
        sides = [side for p in seen if p["name"] == self.partition for side in p["sides"]]
        return str(Counter(side["leader"] for side in sides if side["ledger"] == self.ledger).most_common(1)[0][0])

    def wait_since(self, began: float, limit_s: float) -> float:
        """How long it takes from `began` until a later write commits, or `limit_s`."""
        while time.monotonic() < began + limit_s:
            if later := [done for sent, done in self.commits if sent > began]:
                return min(later) - began
            time.sleep(0.02)
        return limit_s

    def pause(self, names: Iterable[str], least_s: float, limit_s: float) -> float:
        """Pauses them for `least_s`, and beyond that until a write commits. Returns how long writes stood still."""
        names = list(names)
        self.net.notify(names, signal.SIGSTOP)
        began = time.monotonic()
        waited = self.wait_since(began, limit_s)
        time.sleep(max(0, began + least_s - time.monotonic()))
        self.net.notify(names, signal.SIGCONT)
        return round(waited, 2)
