"""The lies that are planted in a record to show that the checks can fail."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

from many.checker import Checker
from many.history import Stint
from model.state import WAITS
from net import Json

Lie = Callable[[list[Json], Checker], object]


def calls(lines: list[Json], kind: str, status: str = "ok", tag: str | None = None) -> Iterator[Json]:
    return (
        line
        for line in lines
        if "node" in line
        and line.get("op", {}).get("op") == kind
        and line["out"]["status"] == status
        and tag in (None, line["tag"])
    )


def rewrite(lines: list[Json], key: str, edit: Callable[[Any], object]) -> None:
    """Changes every final answer to a key alike."""
    for line in lines:
        if line.get("op", {}).get("key") == key and "height" in line["out"]:
            edit(line["out"])


def whole_feeds(lines: list[Json], of_ledger: bool) -> Iterator[Json]:
    return (
        c["out"]
        for c in calls(lines, "feed", tag="whole feed")
        if c["out"]["changes"] and ("ledger" in c["op"]) == of_ledger
    )


def rebook(lines: list[Json], key: str, old: Json, new: Json) -> None:
    """Gives a booking other units, in its answers and in all feeds."""

    def edit(entry: Json) -> None:
        for hold in entry.get("holds", ()):
            hold |= new if old.items() <= hold.items() else {}

    rewrite(lines, key, edit)
    for call in calls(lines, "feed"):
        [edit(change) for change in call["out"]["changes"] if change["booking"] == key]


def stints(truth: Checker, pool: str) -> list[tuple[str, int, Stint]]:
    return [
        (ledger, unit, stint)
        for ledger in truth.weights
        for unit, some in truth.stints[ledger, pool].items()
        for stint in some
    ]


def sell_twice(lines: list[Json], truth: Checker) -> None:
    deep = stints(truth, "deep")
    ledger, unit, later = next(
        (ledger, unit, b)
        for ledger, unit, a in deep
        for own, _, b in deep
        if own == ledger and a.partition != b.partition and a.start < b.start < a.end
    )
    rebook(lines, later.key, {"ledger": ledger, "pool": "deep"}, {"units": [unit]})


def pass_cap(lines: list[Json], truth: Checker) -> None:
    ledger, _, stint = stints(truth, "capped")[0]
    rebook(lines, stint.key, {"ledger": ledger, "pool": "capped"}, {"units": [36, 37, 38, 39]})


def refuse(reason: str, pool: str) -> Lie:
    """Adds a refusal just before a booking of that pool."""

    def plant(lines: list[Json], truth: Checker) -> None:
        for call in list(calls(lines, "book", "committed")):
            if call["op"]["legs"][0]["pools"] == [pool] and not call["tag"]:
                time, key = call["out"]["time_ms"] / 1000 - 0.1, {"key": f"lie-{len(lines)}"}
                out = call["out"] | key | {"status": "refused", "reason": reason, "leg": 0, "time_ms": time * 1000}
                lines.append(call | {"t0": time - 0.01, "t1": time + 0.01, "op": call["op"] | key, "out": out})

    return plant


def backdate(kind: str) -> Lie:
    """Says that such a bar was in force from the start."""

    def plant(lines: list[Json], truth: Checker) -> None:
        keys = {on.op.get("key") for what, pairs in truth.switches.items() for on, _ in pairs if what[0] == kind}
        [line.update(t0=1, t1=2) for line in lines if line.get("op", {}).get("key", "") in keys]

    return plant


def misdirect(lines: list[Json], truth: Checker) -> None:
    for call in calls(lines, "move", "committed"):
        call["op"]["to"] = call["op"]["from"]


def shorten_moves_of_all(lines: list[Json], truth: Checker) -> None:
    for call in calls(lines, "move", "committed"):
        call["out"]["moved"] = [lot for lot in call["out"].get("moved", ()) if lot["pool"] != "placed"]


def forget(is_anywhere: bool) -> Lie:
    def plant(lines: list[Json], truth: Checker) -> None:
        call = next(
            c
            for c in calls(lines, "read_booking")
            if ("partition" not in c["op"]) == is_anywhere
            and c["op"]["consistency"] == "latest"
            and c["out"]["booking"]["state"] == "booked"
        )
        call["out"]["booking"] = {"state": "unknown", "holds": []}

    return plant


def each(edit: Callable[[Any], object], select: Callable[[list[Json]], Iterable[Any]]) -> Lie:
    return lambda lines, truth: [edit(thing) for thing in select(lines)]


def first(edit: Callable[[Any], object], select: Callable[[list[Json]], Iterable[Any]]) -> Lie:
    return lambda lines, truth: edit(next(iter(select(lines))))


def events(kind: str) -> Callable[[list[Json]], Iterator[Json]]:
    return lambda lines: (line for line in lines if line.get("event") == kind)


# The check that must notice it, and the lie.
LIES: list[tuple[str, Lie]] = [
    (
        WAITS,
        first(
            lambda c: c.update(t1=c["t0"], out={"status": "pending"}),
            lambda lines: calls(lines, "book", "committed", "again"),
        ),
    ),
    (
        "a key has one outcome",
        first(lambda c: c["out"].update(index=999), lambda lines: calls(lines, "book", "committed", "again")),
    ),
    (
        "a certified booking is in its account's feed",
        first(lambda page: page["changes"].pop(0), lambda lines: whole_feeds(lines, False)),
    ),
    (
        "each ledger's feed has its legs of each change",
        first(lambda page: page["changes"].pop(0), lambda lines: whole_feeds(lines, True)),
    ),
    (
        "a booking changes only for a cause, and ends once",
        each(lambda c: c["out"].update(effect="already_expired"), lambda lines: calls(lines, "cancel", "committed")),
    ),
    (
        "a change says truly what it did",
        each(lambda c: c["out"].update(reason="cancelled"), lambda lines: calls(lines, "confirm", "refused")),
    ),
    ("no unit is booked twice", sell_twice),
    ("a cap holds over all partitions", pass_cap),
    ("a shared pool is really sold out", refuse("sold_out", "hot/b")),
    ("a partition is really sold out", refuse("sold_out", "placed")),
    ("a cap is really reached", refuse("max_per_account", "capped")),
    ("a bar that is named is in force", refuse("not_allowed", "deep")),
    ("an offer has really expired", refuse("offer_expired", "offered")),
    ("what is barred isn't booked", backdate("leave")),
    ("a unit is sold only where it is", misdirect),
    ("a move, also of all, leaves no free unit behind", shorten_moves_of_all),
    (
        "the feed lists each move once",
        first(lambda page: page["moves"].pop(), lambda lines: (p for p in whole_feeds(lines, True) if p["moves"])),
    ),
    (
        "a feed of all partitions has each entry once, in order",
        first(
            lambda c: c["out"]["changes"].pop(0),
            lambda lines: (c for c in calls(lines, "feed", tag="follow") if c["out"]["changes"]),
        ),
    ),
    ("a booking reads as it was at a fresh height", forget(False)),
    ("a booking is found by its key alone", forget(True)),
    (
        "a pool reads as it was at a fresh height",
        first(
            lambda c: c["out"]["booked"].pop(),
            lambda lines: (c for c in calls(lines, "read_pool") if c["out"]["booked"]),
        ),
    ),
    (
        "a list has the bookings that stand, in all partitions",
        each(lambda line: line["listed"].clear(), lambda lines: (line for line in lines if "listed" in line)),
    ),
    (
        "in a check: a shared pool is really sold out",
        each(
            lambda c: c["out"]["options"][0].update(available=False, reason="sold_out"),
            lambda lines: calls(lines, "check"),
        ),
    ),
    (
        "a false offer leaves the key unused",
        lambda lines, truth: lines.append({"event": "false offer", "key": next(iter(truth.lives))}),
    ),
    (
        "a sale on offer has one, in time, and shows its terms",
        each(
            lambda c: [leg.pop("offer", None) for leg in c["op"]["legs"]],
            lambda lines: calls(lines, "book", "committed"),
        ),
    ),
    (
        "unauthorized has a cause",
        first(
            lambda c: c.update(out={"status": "error", "error": {"code": "unauthorized"}}),
            lambda lines: (c for c in calls(lines, "cancel", "committed") if c["who"] == "marketplace"),
        ),
    ),
    (
        "each unit is in one partition",
        first(
            lambda row: row[3]["free"].pop(),
            lambda lines: (
                row
                for event in events("census")(lines)
                for row in event["rows"]
                if row[2] == "gated" and "free" in row[3]
            ),
        ),
    ),
    (
        "the leaver's free units go home",
        first(
            lambda e: e["rows"].append(["+".join(e["left"]), e["left"][0], "placed", {"free": [1]}]), events("census")
        ),
    ),
    ("what has its quorums goes on", first(lambda event: event.update(seconds=31), events("waited"))),
]
