"""What all checks need. Each method whose name begins with `judge_` is run, and each check is named for its promise."""

import itertools
from collections import Counter, defaultdict

from many.history import History, Switch, Write, numbers
from net import Json


def serves(option: Json, free: list[set[int]]) -> bool:
    """`free` has the free units of each of the option's pools."""
    if "units" in option:
        return all(set(option["units"]) <= units for units in free)
    return all(
        len(units) >= option["count"] for units in ([set.intersection(*free)] if option.get("same_units") else free)
    )


def leavings(partition: str) -> list[Switch]:
    return [("leave", *pair) for pair in itertools.permutations(partition.split("+"), 2)]


def lots(out: Json) -> set[tuple[str, int]]:
    return {
        (lot["pool"], unit)
        for lot in out.get("moved") or out.get("holds", ())
        if lot["pool"] != "deep"
        for unit in numbers(lot["units"])
    }


class Judge(History):
    def __init__(self, lines: list[Json]) -> None:
        super().__init__(lines)
        self.checks, self.breaches = Counter(), defaultdict(list)
        self.final = [write for write in self.writes.values() if write.out]
        self.journeys = defaultdict(list)
        for write in sorted((w for w in self.final if w.op["op"] == "move" and w.is_committed), key=lambda w: w.time):
            for pool, unit in lots(write.out):
                self.journeys[write.who, pool, unit].append(write)
        for name in dir(self):
            name.startswith("judge_") and getattr(self, name)()

    def check(self, name: str, holds: object, *evidence: object) -> None:
        self.checks[name] += 1
        if not holds:
            self.breaches[name].append(evidence)

    def of_kind(self, *kinds: str) -> list[Write]:
        return [write for write in self.final if write.op["op"] in kinds]

    def answers(self, kind: str) -> list[tuple[Json, Json, Json]]:
        return [
            (call, call["op"], call["out"])
            for call in self.calls
            if call["op"]["op"] == kind and call["out"]["status"] == "ok"
        ]
