"""What a record says has happened: each write's outcome, each booking's life, and when each unit was booked.

The accounts' whole feeds are taken as the truth, and the checks hold everything else against them. Blocks of different
partitions are ordered by their times, which is sound because all processes have one clock.
"""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cache
from math import inf

from net import Json

Switch = tuple[str, ...]  # What an operator turns on and off: its kind, the ledger and the subject.
Weights = dict[str, int]
SLACK_S, LAPSE_S, LIVE = 0.02, 11, ("booked", "held")


def numbers(units: str | list[int]) -> list[int]:
    if not isinstance(units, str):
        return units
    runs = [run.split("-") for run in units.split(",")]
    return [unit for run in runs for unit in range(int(run[0]), int(run[-1]) + 1)]


def items(holds: list[Json] | None, ledger: str | None = None) -> set[tuple[str, str, int]]:
    return {(h["ledger"], h["pool"], unit) for h in holds or () if ledger in (None, h["ledger"]) for unit in h["units"]}


def partition_of(op: Json) -> str | None:
    return (
        "+".join(sorted({leg["ledger"] for leg in op["legs"] if "keep" not in leg}))
        if op["op"] == "book"
        else op.get("from") or op.get("partition")
    )


@dataclass
class Write:
    who: str
    op: Json
    t0: float = inf  # Its first attempt.
    t1: float = inf  # Its first final answer.
    out: Json = field(default_factory=dict)
    may_have_arrived: bool = False

    @property
    def time(self) -> float:
        return self.out["time_ms"] / 1000

    @property
    def is_committed(self) -> bool:
        return self.out.get("status") == "committed"


@dataclass
class Stint:
    """One booking's time with one unit. The unit came free between `end` and `seen_to_end`."""

    key: str
    account: str
    partition: str
    start: float
    seen_to_start: float
    end: float = inf
    seen_to_end: float = inf


class History:
    def __init__(self, lines: list[Json]) -> None:
        self.calls = [line for line in lines if "node" in line and "op" in line]
        self.lists = [line for line in lines if "listed" in line]
        self.events = defaultdict(list)
        for line in lines:
            self.events[line.get("event")].append(line)
        self.accounts = self.events["network"][0]["accounts"]
        self.weights = self.events["network"][0].get("weights") or {
            event["ledger"]: event["weights"] for event in self.events["ledger"]
        }
        self.pools = {(event["ledger"], event["pool"]): event for event in self.events["pool"]}
        self.read_calls()
        self.switches = defaultdict(list)
        for event in self.events["switch"]:
            self.switches[tuple(event["what"])].append(
                [self.writes.get(event[end], Write("", {})) for end in ("on", "off")]
            )
        self.lives, self.stints = defaultdict(list), defaultdict(lambda: defaultdict(list))
        for (who, partition), changes in self.feeds.items():
            for change in changes if who in self.accounts else ():
                self.lives[change["booking"]].append(
                    change | {"partition": partition, "time": change["time_ms"] / 1000}
                )
        for key, life in self.lives.items():
            self.add_stints(key, life)
        self.lives = dict(self.lives)
        self.gaps = cache(self.gaps)

    def read_calls(self) -> None:
        self.writes, self.feeds, self.moves, sightings = {}, defaultdict(list), defaultdict(list), defaultdict(dict)
        for call in self.calls:
            op, out, shown = call["op"], call["out"], []
            if "key" in op:
                write = self.writes.setdefault(op["key"], Write(call["who"], op))
                write.t0 = min(write.t0, call["t0"])
                write.may_have_arrived |= out["status"] != "error"
                if out.get("assurance") == "full" and not write.out:
                    write.out, write.t1 = out, call["t1"]
                    shown = [(out["partition"], out["height"])] * (call["who"] in self.accounts)
            elif op["op"] == "feed" and out["status"] == "ok":
                shown = [(change.get("partition", op.get("partition")), change["height"]) for change in out["changes"]]
                if call["tag"] == "whole feed":
                    self.feeds[call["who"], op["partition"]] += out["changes"]
                    self.moves[call["who"], op["partition"]] += out.get("moves", [])
            elif op["op"] == "read_booking" and out["status"] == "ok" and "partition" in op:
                shown = [(op["partition"], out["height"])]
            for partition, height in shown:
                sightings[partition].setdefault(height, call["t1"])
        self.sightings = {}
        for partition, times in sightings.items():
            heights, earliest = sorted(times), [inf]
            for height in reversed(heights):
                earliest.append(min(earliest[-1], times[height]))
            self.sightings[partition] = heights, earliest[::-1]

    def seen(self, partition: str, height: float) -> float:
        """When some client first knew that the block was committed."""
        heights, times = self.sightings.get(partition, ([], [inf]))
        return times[bisect_left(heights, height)]

    def deadline(self, key: str, height: float = inf) -> float:
        first = self.writes[key].out.get("expires_ms", inf) if key in self.writes else inf
        return max([first, *(c.get("extended_to_ms", 0) for c in self.lives[key] if c["height"] <= height)]) / 1000

    def add_stints(self, key: str, life: list[Json]) -> None:
        running = {}
        for change in life:
            held, seen = (
                items(change["holds"]) if change["state"] in LIVE else set(),
                self.seen(change["partition"], change["height"]),
            )
            for item in running.keys() - held:
                stint = running.pop(item)
                lapse = self.deadline(key) + LAPSE_S if change["state"] == "expired" else inf
                stint.end, stint.seen_to_end = min(change["time"], lapse), seen
            for item in held - running.keys():
                running[item] = Stint(key, change["account"], change["partition"], change["time"], seen)
                self.stints[item[:2]][item[2]].append(running[item])

    def gaps(self, ledger: str, pool: str) -> list[tuple[float, float, int]]:
        """The times in which each unit that was ever booked surely wasn't."""
        found = []
        for unit, stints in self.stints[ledger, pool].items():
            since = 0
            for stint in sorted(stints, key=lambda stint: stint.start):
                found += [(since, stint.start - SLACK_S, unit)] * (since < stint.start - SLACK_S)
                since = max(since, stint.seen_to_end)
            found += [(since, inf, unit)] * (since < inf)
        return found + [
            (0, inf, unit)
            for unit in range(self.pools[ledger, pool]["size"])[-400:]
            if unit not in self.stints[ledger, pool]
        ]

    def free_throughout(self, ledger: str, pool: str, t0: float, t1: float) -> set[int]:
        return {unit for since, until, unit in self.gaps(ledger, pool) if since < t0 and t1 < until}

    def surely(self, what: Switch, t0: float, t1: float | None = None) -> bool:
        return any(
            on.is_committed and on.t1 + SLACK_S < t0 and (t1 or t0) < off.t0 - SLACK_S
            for on, off in self.switches.get(what, ())
        )

    def possibly(self, what: Switch, t0: float, t1: float | None = None) -> bool:
        return any(on.t0 - SLACK_S < (t1 or t0) and t0 < off.t1 + SLACK_S for on, off in self.switches.get(what, ()))
