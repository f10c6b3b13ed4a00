"""Reads a run's folder, prints how each promise fared, and shows that the checker notices planted lies."""

from __future__ import annotations

import json
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path

from cap_lies import CAP_LIES, record_of
from model.checker import Checker
from model.state import AMENDED, WAITS
from net import Json
from sites import BINARY, need


def verify_certificates(folder: Path) -> tuple[int, list[str]]:
    """Gives the sample to `chimera verify`: some with their operations, and a forgery that must fail."""
    by_account, failures, count = defaultdict(list), [], 0
    for pair in map(json.loads, (folder / "certified.jsonl").open()):
        by_account[None if "ledger" in pair["op"] else pair["who"]].append(pair)
    with tempfile.TemporaryDirectory(dir=folder) as scratch:

        def run(*arguments: str) -> subprocess.CompletedProcess[str]:
            command = [
                BINARY,
                "verify",
                f"--genesis={folder}/net/genesis.json",
                f"--sets={folder}/sets.json",
                *arguments,
            ]
            return subprocess.run(command, cwd=scratch, capture_output=True, text=True)

        for account, pairs in by_account.items():
            files = {str(n): pair["out"] for n, pair in enumerate(pairs)}
            ops = {f"op{n}": pairs[n]["op"] for n in range(0, len(pairs), 100)}
            for name, value in (files | ops | {"forged": files["0"] | {"index": files["0"]["index"] + 1}}).items():
                Path(scratch, name).write_text(json.dumps(value))
            runs = [
                run(*files, *["--account", account] * bool(account)),
                *(run("--op", name, name[2:]) for name in ops),
            ]
            failures += [done.stderr[-300:] for done in runs if done.returncode] + ["a forgery verified"] * (
                run("forged").returncode == 0
            )
            count += len(files)
    return count, failures


def is_a(op: str, tag: str | None = None, **wanted: object) -> Callable[[Json], bool]:
    """A wanted value of True stands for any that isn't empty."""

    def matches(line: Json) -> bool:
        return (
            line.get("op", {}).get("op") == op
            and tag in (None, line["tag"])
            and all(
                (found := line["out"].get(name, line["op"].get(name))) == value or value is True and bool(found)
                for name, value in wanted.items()
            )
        )

    return matches


def is_cut_short(line: Json) -> bool:
    is_hold = is_a("book", "", status="committed", assurance="full", hold_ms=True)(line)
    return is_hold and line["out"]["expires_ms"] < line["out"]["time_ms"] + line["op"]["hold_ms"]


def is_revoked(change: Json) -> bool:
    return change["state"] == "revoked" and change["reason"] != AMENDED


# The promise that must notice, the line to change, and the change.
LIES: list[tuple[str, Callable[[Json], bool], Callable[[Json], object]]] = [
    (
        "no unit is held twice",
        is_a("book", "probe", status="committed", assurance="full"),
        lambda out: out["holds"][0].update(units=[0]),
    ),
    (
        "every leg, with its terms and deadline",
        is_a("book", "probe", status="committed", partition="hotel+rail", assurance="full"),
        lambda out: out["holds"].pop(),
    ),
    (
        "a key keeps its outcome",
        is_a("book", "repeat", status="committed"),
        lambda out: out.update(index=out["index"] + 1),
    ),
    (
        "latest reads are fresh",
        is_a("read_pool", consistency="latest", assurance=None, status="ok", tag=""),
        lambda out: out.update(height=out["height"] - 20),
    ),
    (
        "reads include their tokens",
        lambda line: (
            is_a("read_booking", after=True, consistency="local", status="ok")(line)
            and "-all-" in line["op"]["after"][0]
        ),
        lambda out: out.update(height=1),
    ),
    (
        "a pool reads true",
        is_a("read_pool", booked=True, counts=None),
        lambda out: out["free"].append(out["booked"].pop()),
    ),
    (
        "all bookings stay, and no other is made",
        lambda line: is_a("read_booking", "audit", status="ok")(line) and line["out"]["booking"]["state"] == "booked",
        lambda out: out["booking"].update(state="unknown", holds=[]),
    ),
    (
        "a cancel says what it found",
        is_a("cancel", "", effect="already_expired"),
        lambda out: out.update(effect="released"),
    ),
    (
        "a cancel that finds nothing is refused",
        is_a("cancel", "", reason="preempted", assurance="full"),
        lambda out: out.update(status="committed", effect=out.pop("reason")),
    ),
    (
        WAITS,
        lambda line: (
            is_a("book", "repeat", status="committed")(line)
            and line["t1"] - line["t0"] < line["op"]["wait_ms"] / 1000 - 0.5
        ),
        lambda out: (out.clear(), out.update(status="pending")),
    ),
    (
        "a refusal has a true reason",
        is_a("book", "blame", reason="unit_unavailable"),
        lambda out: out.update(reason="given_up"),
    ),
    (
        "a refusal names the leg that can't be had",
        is_a("book", "blame", reason="unit_unavailable"),
        lambda out: out.update(leg=0),
    ),
    ("every leg, with its terms and deadline", is_cut_short, lambda out: out.update(expires_ms=out["expires_ms"] + 1)),
    (
        "a confirmation says what it found",
        is_a("confirm", "", reason="expired"),
        lambda out: out.update(reason="cancelled"),
    ),
    (
        "nothing free is refused",
        is_a("book", "probe", status="committed", assurance="full"),
        lambda out: out.update(status="refused", reason="sold_out", leg=0),
    ),
    (
        "a unit is in one place",
        is_a("move", status="committed", tag="", pools=["plain/a"]),
        lambda out: out["holds"][0].update(units=[63]),
    ),
    ("a feed resumes at any node", is_a("feed", "", changes=True), lambda out: out["changes"].pop(0)),
    ("idle pulled units go home", is_a("read_pool", "idle", status="ok"), lambda out: out.update(free=1)),
    (
        "a search shows the rules, and offers only what can be sold",
        is_a("search", status="ok"),
        lambda out: out["pools"][0].update(rules={"sell_until_ms": 1}),
    ),
    ("a feed has every move", is_a("feed", "", moves=True), lambda out: out["moves"].pop(0)),
    (
        "list_bookings gives what stands",
        is_a("list_bookings", bookings=True, next=None, consistency="latest"),
        lambda out: out["bookings"].pop(),
    ),
    (
        "an account reads true",
        is_a("read_account", "audit", status="ok"),
        lambda out: out["account"].update(units=out["account"]["units"] + 1),
    ),
    (
        "overlap is given only on request",
        is_a("read_account", assurance=None, status="ok"),
        lambda out: out.update(assurance="overlap"),
    ),
    (
        "at the end each unit is in one place, at every node",
        is_a("read_pool", "audit", pool="shared/a", free=True),
        lambda out: out["free"].pop(),
    ),
    (
        "no hold ends early",
        lambda line: (
            is_a("feed", "audit", ledger=None, changes=True)(line)
            and any(c["state"] == "expired" for c in line["out"]["changes"])
        ),
        lambda out: next(c for c in out["changes"] if c["state"] == "expired").update(time_ms=1),
    ),
    (
        "a revocation ends only what it covers",
        lambda line: (
            is_a("feed", "audit", ledger=None, changes=True)(line)
            and any(is_revoked(c) for c in line["out"]["changes"])
        ),
        lambda out: next(c for c in out["changes"] if is_revoked(c)).update(reason="nobody's"),
    ),
    (
        "an extension gives the time asked for, and takes none",
        is_a("extend", "", effect="extended", assurance="full"),
        lambda out: out.update(expires_ms=out["expires_ms"] + 1),
    ),
    ("what bars an extension", is_a("extend", "", reason="expired"), lambda out: out.update(reason="cancelled")),
    ("what bars an amendment", is_a("amend", "", reason="unconfirmed"), lambda out: out.update(reason="sold_out")),
    (
        "an amendment gives exactly what was asked for",
        is_a("amend", "", status="committed"),
        lambda out: out["holds"][0]["units"].append(63),
    ),
    ("an attestation says what stands", is_a("attest", "", holds=True), lambda out: out["holds"].pop()),
    (
        "a statement adds up the feed",
        is_a("statement", "", statement=True),
        lambda out: out["statement"].update(hash=out["statement"]["hash"][::-1]),
    ),
]


def unnoticed_lies(record: list[Json], honest: Checker) -> list[str]:
    missed = []
    for promise, suits, change in LIES:
        places = [at for at, line in enumerate(record) if suits(line)]
        need(places, f"the record has no place for a lie about {promise}")
        line = json.loads(json.dumps(record[at := places[len(places) // 2]]))
        change(line["out"])
        checker = Checker([*record[:at], line, *record[at + 1 :]])
        noticed = [name for name, cases in checker.broken.items() if len(cases) > len(honest.broken.get(name, ()))]
        print(f"a lie about {promise} was noticed by: {noticed}")
        missed += [promise] * (promise not in noticed)
    for promise, lie, steps, request, *answers in CAP_LIES:
        true, noticed = (list(Checker(record_of([*steps, (*request, answer)])).broken) for answer in answers)
        need(not true, f"a true answer breaks {true}")
        print(f"the lie that {lie} was noticed by: {noticed}")
        missed += [promise] * (promise not in noticed)
    return missed


class Tally:
    """Lanes judge each answer as it comes, and write that in the record."""

    def __init__(self, record: list[Json]) -> None:
        self.checks, self.broken, self.notes = (
            Counter(line["check"] for line in record if "check" in line),
            defaultdict(list),
            {},
        )
        for line in (line for line in record if line.get("holds") is False):
            self.broken[line["check"]].append(line["evidence"])


def judge(folder: Path, lies: bool) -> tuple[bool, str]:
    record = [json.loads(line) for line in (folder / "record.jsonl").open()]
    troubles = [line for line in record if line.get("event") in ("stall", "died", "unfinished")]
    for line in troubles:
        print({name: value for name, value in line.items() if name != "statuses"})
    if not any(line.get("event") == "audited" for line in record):
        return False, "the network stalled for good, so its answers were not judged"
    checker = (Tally if record[0].get("lanes") else Checker)(record)
    checks, broken = checker.checks, checker.broken
    checks["certificates verify"], broken["certificates verify"] = verify_certificates(folder)
    waits = [line["seconds"] for line in record if line.get("event") == "waited"]
    checks["work goes on"], broken["work goes on"] = len(waits), troubles
    for promise, count in sorted(checks.items()):
        examples = [f"\n    {evidence!r:.2500}" for evidence in broken[promise][:2] if "statuses" not in evidence]
        print(f"{promise:72}{count:8} checks{len(broken[promise]):6} broken", *examples, sep="")
    print("counted, not judged:", dict(checker.notes))
    need(not (missed := unnoticed_lies(record, checker) if lies else []), f"lies about {missed} went unnoticed")
    failed = sorted(promise for promise, cases in broken.items() if cases)
    requests = sum("op" in line for line in record)
    return (
        not failed,
        f"{requests} requests, {checks.total()} checks, longest wait {max(waits, default=0)} s, "
        f"broken: {failed or 'nothing'}",
    )
