"""What the model keeps of a record, and what all its checks need."""

from __future__ import annotations

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

from net import partition_name

Json = dict[str, Any]
ANSWER = (
    "status",
    "partition",
    "height",
    "index",
    "time_ms",
    "holds",
    "reason",
    "leg",
    "effect",
    "expires_ms",
    "terms",
    "statement",
)
LIVE, NEVER, LAPSE_MS = ("booked", "held"), 2**62, 11_000
AMENDED = "the booking that it would replace was amended"
WAITS = "a write is pending only after wait_ms, or for a reason"
CODES = {
    "committed": 200,
    "ok": 200,
    "refused": 409,
    "pending": 202,
    "key_reused": 422,
    "overloaded": 429,
    "partition_unavailable": 503,
    "behind": 503,
}


def has_waited(op: Json, out: Json, seconds: float) -> bool:
    return bool("reason" in out or seconds >= op["wait_ms"] / 1000 - 0.05)


def mask(units: Iterable[int]) -> int:
    return sum(1 << unit for unit in set(units))


def span(text: str) -> int:
    return sum((2 << int(run.split("-")[-1])) - (1 << int(run.split("-")[0])) for run in text.split(","))


def units_of(bits: int) -> Iterator[int]:
    while bits:
        yield (bits & -bits).bit_length() - 1
        bits &= bits - 1


def is_shared(pool: str) -> bool:
    return "shared" in pool or pool.startswith(("deep", "own/"))


def share(change: Json, ledger: str) -> Json | None:
    """What that ledger's feed has of a change."""
    own = change | {
        kind: [hold for hold in change[kind] if hold["ledger"] == ledger]
        for kind in ("holds", "released")
        if kind in change
    }
    is_told = change["amended"]["ledger"] == ledger if "amended" in change else own.get("released", own["holds"])
    return own if is_told else None


@dataclass(eq=False)
class Write:
    who: str
    op: Json
    out: Json
    tag: str
    sent: float  # The first attempt that didn't end in an error.
    answered: float
    arrived: dict[str, int]  # By partition, a height by which it was in force there.
    passed_over: bool
    gives_up: set[bool] = field(default_factory=set)  # What the attempts said that may have got the outcome.

    @property
    def place(self) -> tuple[int, int]:
        return self.out["height"], self.out["index"]

    def __repr__(self) -> str:
        return f"{self.who} {self.op} -> {self.out} (sent {self.sent:.2f}, answered {self.answered:.2f})"


@dataclass(eq=False)
class Booking:
    write: Write
    holds: list[Json]
    state: str = "unknown"
    deadlines: dict[int, set[int | None]] = field(default_factory=dict)  # By leg, what `cancel_until_ms` may be.
    original: Booking | None = None
    replacement: Booking | None = None
    history: list[tuple[int, str, list[Json]]] = field(default_factory=list)
    ended_ms: int = NEVER
    extended_to_ms: int = 0
    amendments: list[Write] = field(default_factory=list)

    @property
    def key(self) -> str:
        return self.write.op["key"]

    @property
    def held_until_ms(self) -> int:
        return self.extended_to_ms or self.write.out.get("expires_ms", 0)

    @property
    def expires_ms(self) -> int:
        return self.held_until_ms if self.state == "held" else NEVER

    @property
    def pools(self) -> set[tuple[str, str]]:
        """All that it has ever had units of."""
        return {(hold["ledger"], hold["pool"]) for w in (self.write, *self.amendments) for hold in w.out["holds"]}

    def __repr__(self) -> str:
        return f"{self.write} {[step[:2] for step in self.history]}"


@dataclass
class Pool:
    """One pool in one partition."""

    here: int = 0
    due: int = 0  # On their way here, and perhaps here already.
    booked: int = 0
    owners: dict[int, list[Booking]] = field(default_factory=dict)
    since_ms: dict[int, int] = field(default_factory=dict)
    arrivals: dict[int, deque[Write]] = field(default_factory=lambda: defaultdict(deque))


class State:
    def __init__(self, record: list[Json]) -> None:
        self.record, self.net = record, next(line for line in record if line.get("event") == "network")
        self.answered = [line for line in record if "op" in line and "height" in line["out"]]
        self.checks, self.notes = Counter[str](), Counter[str]()
        self.broken: dict[str, list[Any]] = defaultdict(list)
        self.writes: dict[str, Write] = {}
        self.pools: dict[tuple[str, str, str], Pool] = defaultdict(Pool)
        self.bookings: dict[str, Booking] = {}
        self.refused: set[str] = set()
        self.preempted: set[tuple[str, str, str]] = set()
        self.settings: dict[tuple[str, str, str], list[tuple[Write, Any]]] = defaultdict(list)
        self.changes: dict[str, list[Json]] = defaultdict(list)
        self.departures: dict[tuple[str, str], list[Write]] = defaultdict(list)
        self.held: dict[tuple[str, str, str], Counter[str]] = defaultdict(Counter)
        self.tenures: dict[tuple[str, str], list[tuple[int, int, int, str, str]]] = defaultdict(list)
        self.levels: dict[tuple[str, str, str], dict[str, list[tuple[int, int, int]]]] = defaultdict(
            lambda: defaultdict(list)
        )
        self.later: list[tuple[Any, ...]] = []
        self.events = [line for line in record if "calm" in line]
        self.event_times = [line["t0"] for line in self.events]
        self.skews = [
            (
                line["t0"],
                next((end["t0"] for end in self.events if end["event"] == "restore" and end["t0"] > line["t0"]), NEVER),
            )
            for line in self.events
            if line["event"] == "clocks"
        ]

    def expect(self, promise: str, holds: object, *evidence: Any) -> bool:
        self.checks[promise] += 1
        if not holds:
            self.broken[promise].append(evidence)
        return bool(holds)

    def slack_ms(self, time_ms: float) -> int:
        """How far a block's time may be from the clients' clock."""
        return 8000 if any(begin - 10 < time_ms / 1000 < end + 20 for begin, end in self.skews) else 5

    def is_calm(self, begin: float, end: float) -> bool:
        around = self.events[max(0, bisect_left(self.event_times, begin) - 1) : bisect_right(self.event_times, end)]
        return all(line["calm"] and line["event"] != "fault" for line in around)

    def last_event(self, time: float) -> float:
        return max(
            line["t0"]
            for line in self.events[: max(1, bisect_left(self.event_times, time))]
            if line["event"] != "waited"
        )

    def places(self, token: str) -> list[tuple[str, str, int]]:
        parts = [place.split("-")[:3] for place in token.split(".")[2:]]
        return [
            (
                partition_name(partition, self.net["partitions"], dict(enumerate(self.net["ledgers"]))),
                ledger if ledger == "all" else self.net["ledgers"][int(ledger)],
                int(height),
            )
            for partition, ledger, height in parts
        ]

    def committed(self, line: Json) -> int:
        return next(height for _, ledger, height in self.places(line["out"]["token"]) if ledger == "all")

    def counted(self, line: Json) -> int:
        """Only a read that has asked for `overlap`, and says that it has used it, may count blocks that aren't
        committed."""
        return (
            line["out"]["height"]
            if line["op"].get("assurance") == line["out"].get("assurance") == "overlap"
            else self.committed(line)
        )

    def floor(self, partition: str, chain: str, time: float) -> int:
        steps = self.floors.get((partition, chain), [(0.0, 0)])
        return steps[max(0, bisect_left(steps, (time, 0)) - 1)][1]

    def possible(self, ledger: str, kind: str, subject: str, when: tuple[tuple[int, int], float]) -> list[Any]:
        """The values that may be in force in this partition at that place, which was reached by that time."""
        history, (place, time) = self.settings.get((ledger, kind, subject), []), when
        values = [{"rules": {}, "closed": 0, "limit": None}.get(kind, False)]
        for write, value in history:
            if self.partition == ledger:
                values = [value] if write.place < place else values
            elif (write.arrived[self.partition], NEVER - 1) < place:
                values = [value]
            elif write.sent < time:
                values.append(value)
        return values

    def moment(self, write: Write) -> tuple[tuple[int, int], float]:
        return write.place, min(write.answered, (write.out["time_ms"] + self.slack_ms(write.out["time_ms"])) / 1000)

    def pool(self, ledger: str, name: str) -> Pool:
        return self.pools[self.partition, ledger, name]
