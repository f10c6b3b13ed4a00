"""Judges how each change has ended, by the promises in docs/guarantees.md and docs/changes.md."""

import copy
import json
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from sites import BINARY
from trips.load import PARTITIONS, Json, Load, home_of, is_change

# Any gateway finishes a change that has been open for 15 s.
ORPHANS_S = 45


def feed(load: Load, partition: str, ledger: str = "") -> list[Json]:
    changes, ask = [], dict(op="feed", partition=partition, limit=500, **({"ledger": ledger} if ledger else {}))
    while True:
        page = load.settle(ask, *[ledger] * bool(ledger))
        changes += page["changes"]
        if not page.get("more"):
            return changes
        ask = {**ask, "cursor": page["next"]}


def intents(load: Load) -> dict[str, list[str]]:
    """By change, the states that the account's feeds show."""
    states: dict[str, list[str]] = {}
    for change in (change for partition in PARTITIONS for change in feed(load, partition) if "intent" in change):
        states.setdefault(change["intent"]["key"], []).append(change["intent"]["state"])
    return states


def result(outcome: Json) -> tuple[object, ...]:
    return outcome["status"], outcome.get("reason"), outcome.get("holds"), "replaced" in outcome


def audit(load: Load) -> list[str]:
    breaches, deadline = [], time.monotonic() + ORPHANS_S
    while (
        unfinished := [key for key, own in intents(load).items() if own[-1] == "open"]
    ) and time.monotonic() < deadline:
        time.sleep(2)
    breaches += [f"no gateway has finished {key}" for key in unfinished]
    for key, (op, by) in list(load.writes.items()):
        if by not in load.recovered and (key not in load.outcomes or (op["op"] == "book" and "replaces" in op)):
            first, again = load.outcomes.get(key), load.settle(op, by)
            if first and result(first) != result(again):
                breaches.append(f"{key} was answered {result(first)}, and is {result(again)}")
    books = {key: op for key, (op, _) in load.writes.items() if op["op"] == "book"}
    read = lambda key: load.settle(dict(op="read_booking", partition=home_of(books[key]), booking=key))["booking"]
    now = {key: read(key) for key in books}
    for partition in PARTITIONS:
        for ledger in partition.split("+"):
            breaches += [f"{ledger} is shown {item}" for item in feed(load, partition, ledger) if "intent" in item]
    return breaches + list(judge_changes(load, books, now)) + list(sold_twice(now))


def judge_changes(load: Load, books: dict[str, Json], now: dict[str, Json]) -> Iterator[str]:
    ends = {op["booking"] for op, _ in load.writes.values() if op["op"] in ("cancel", "revoke")}
    replaced = [
        op["replaces"]["booking"] for key, op in books.items() if "replaces" in op and "holds" in load.outcomes[key]
    ]
    states = intents(load)
    for key, op in ((key, op) for key, op in books.items() if is_change(op)):
        old, is_booked = op["replaces"]["booking"], load.outcomes[key]["status"] == "committed"
        kept, has = (
            {leg["keep"] for leg in op["legs"] if "keep" in leg},
            {own["leg"] for own in now[old].get("holds", ())},
        )
        # Nothing else can have released a leg of it.
        is_undisturbed = old not in ends and replaced.count(old) == is_booked
        due = kept if is_booked else {hold["leg"] for hold in load.outcomes[old]["holds"]}
        if is_booked and has - kept:
            yield f"{key} is booked, and {old} still has the legs {has - kept}"
        if is_undisturbed and has != due:
            yield f"{key} is {'booked' if is_booked else 'refused'}, and {old} has the legs {has} in place of {due}"
        if is_booked and key not in ends and key not in replaced and now[key]["state"] != "booked":
            yield f"{key} was booked, and is {now[key]['state']}"
        if not is_booked and now[key]["state"] == "booked":
            yield f"{key} was refused, and is booked"
        if states.get(key, ["open", "cancelled"]) != ["open", "confirmed" if is_booked else "cancelled"]:
            yield f"{key} is {'booked' if is_booked else 'refused'}, and the feed shows {states.get(key)}"


def sold_twice(now: dict[str, Json]) -> Iterator[str]:
    owners: dict[tuple[str, int], str] = {}
    for key, booking in ((key, own) for key, own in now.items() if own["state"] == "booked"):
        for unit in ((hold["pool"], unit) for hold in booking["holds"] for unit in hold["units"]):
            if owners.setdefault(unit, key) != key:
                yield f"{unit} is sold to {owners[unit]} and to {key}"


def check_history(path: Path) -> list[str]:
    run = subprocess.run([BINARY, "check", path, "--json"], capture_output=True, text=True, check=False)
    if not run.stdout:
        return [run.stderr]
    verdicts = json.loads(run.stdout)["promises"].items()
    return [
        f"{name}, line {own['line']}: {own['message']}" for name, verdict in verdicts for own in verdict["examples"]
    ]


def released(line: Json) -> list[Json]:
    return (line["outcome"] or {}).get("replaced", {}).get("holds", [])


def added(line: Json) -> list[Json]:
    pools = [pool for leg in line["op"].get("legs", ()) for pool in leg.get("add", ())]
    return [hold for hold in (line["outcome"] or {}).get("holds", ()) if hold["pool"] in pools]


def confirmed(line: Json) -> list[Json]:
    notes = [change.get("intent", {}) for change in (line["outcome"] or {}).get("changes", ())]
    return [note for note in notes if note.get("state") == "confirmed"]


# Each finds a part of a line, and falsifies it.
Lies = dict[str, tuple[Callable[[Json], list[Json]], Callable[[Json, list[Json]], object]]]
LIES: Lies = {
    "nothing is released": (released, lambda _, holds: holds.clear()),
    "another unit is released": (released, lambda _, holds: holds[0].update(units=[999])),
    "the finish is missing": (released, lambda line, _: line["outcome"].pop("replaced")),
    "a night is not added": (added, lambda line, holds: line["outcome"]["holds"].remove(holds[0])),
    "a booked change is dropped": (confirmed, lambda _, notes: notes[0].update(state="cancelled")),
}


def unnoticed_lies(path: Path, lies: Lies) -> list[str]:
    lines, unnoticed = [json.loads(line) for line in path.read_text().splitlines()], []
    for name, (find, falsify) in lies.items():
        at, false = next(at for at, line in enumerate(lines) if find(line)), path.with_suffix(".false")
        # Its repeats tell the same lie.
        told = [copy.deepcopy(line) if line["op"] == lines[at]["op"] else line for line in lines]
        for line in (line for line in told if line["op"] == lines[at]["op"] and find(line)):
            falsify(line, find(line))
        false.write_text("".join(json.dumps(line) + "\n" for line in told))
        unnoticed += [] if check_history(false) else [f"this lie is not noticed: {name}"]
    return unnoticed
