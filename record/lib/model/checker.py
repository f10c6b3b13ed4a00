"""Judges a record: replays each partition's certified writes on a model, and compares every answer with that.

Sets of units are bit masks. The model takes two things from the last feeds: the blocks in which holds expired, and
those in which revocations were carried out. It holds both against block times and operators' orders. Pulls have no
outcome, so where a shared pool's free units are is judged only at the end, and by bookings that must succeed.
"""

from __future__ import annotations

from typing import Any

from model.aftersale import AfterSale
from model.bookings import Bookings
from model.lives import Lives
from model.order import Order
from model.reads import Reads
from model.state import (
    AMENDED,
    NEVER,
    Booking,
    Json,
    mask,
)
from model.units import Units


class Checker(Order, Units, Lives, Bookings, AfterSale, Reads):
    def __init__(self, record: list[Json]) -> None:
        super().__init__(record)
        for step in (self.keys, self.real_time, self.legs, self.policies, self.routes):
            step()
        for partition in self.net["partitions"]:
            self.partition = partition
            self.replay()
        for check, *arguments in self.later:
            check(*arguments)
        for step in (
            self.across_partitions,
            self.revocations,
            self.feeds,
            self.statements,
            self.listings,
            self.conservation,
        ):
            step()

    def policies(self) -> None:
        """Lists the values that each rule, closure and standing has had."""
        self.strict_sets = [
            write for write in self.writes.values() if "require_overlap" in write.op and "epoch" in write.out
        ]
        for write in sorted((w for w in self.writes.values() if w.out["status"] == "committed"), key=lambda w: w.place):
            op = write.op
            for subject in op.get("pools") or [op.get("account")]:
                closed = (
                    (self.settings[op.get("ledger"), "closed", subject] or [(None, 0)])[-1][1]
                    if op["op"] in ("close", "reopen")
                    else 0
                )
                kind, value = {
                    "set_rules": ("rules", op.get("rules")),
                    "retire": ("retired", True),
                    "close": ("closed", op["op"] == "close" and closed | mask(op["units"])),
                    "reopen": ("closed", op["op"] == "reopen" and closed & ~mask(op["units"])),
                    "suspend_account": ("suspended", op.get("suspended")),
                    "limit_account": ("limit", op.get("max_units")),
                }.get(op["op"], (None, None))
                if kind:
                    self.settings[op["ledger"], kind, subject].append((write, value))

    def replay(self) -> None:
        """In a block holds expire first, and revocations come last. Units have arrived, and reads are answered, at
        its end."""
        steps: list[tuple[tuple[int, ...], Any, Any]] = []
        self.deadlines: list[tuple[int, str]] = []
        self.live: dict[str, Booking] = {}
        times: dict[int, int] = {}
        for write in self.writes.values():
            op, out = write.op, write.out
            if out["partition"] == self.partition and (judge := getattr(self, op["op"], None)):
                steps.append(((out["height"], 2, out["index"]), judge, write))
                if "ledger" not in op:
                    self.expect(
                        "a block has one time", times.setdefault(out["height"], out["time_ms"]) == out["time_ms"], write
                    )
            if (
                out["status"] == "committed"
                and write.tag != "set-up"
                and self.partition == (op.get("to") or op["op"] == "stock" and op["partition"])
            ):
                steps.append(((write.arrived[self.partition], 4), self.arrive, write))
        for line in (
            line
            for line in self.answered
            if line["out"]["status"] == "ok" and line["op"]["partition"] == self.partition
        ):
            if line["op"]["op"] != "feed":
                height = self.counted(line) if line["op"]["op"] == "read_account" else line["out"]["height"]
                steps.append(((height, 5), getattr(self, line["op"]["op"]), line))
            elif line["tag"] == "audit" and "ledger" not in line["op"]:
                for change in (
                    change
                    for change in line["out"]["changes"]
                    if change["state"] in ("expired", "revoked") and change.get("reason") != AMENDED
                ):
                    steps.append(
                        ((change["height"], 0 if change["state"] == "expired" else 3), self.end_by_feed, change)
                    )
                    self.expect(
                        "a block has one time",
                        times.setdefault(change["height"], change["time_ms"]) == change["time_ms"],
                        change,
                    )
        steps += [((height, 1), self.begin_block, time_ms) for height, time_ms in times.items()]
        for _, step, argument in sorted(steps, key=lambda step: step[0]):
            step(argument)
        self.begin_block(NEVER - 1)
        for (partition, ledger, name), pool in self.pools.items():
            for unit, owners in pool.owners.items() if partition == self.partition else ():
                self.tenures[ledger, name].append((unit, pool.since_ms[unit], NEVER, partition, owners[0].write.who))
