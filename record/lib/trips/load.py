"""Travelers whose trips change, and suppliers who get in their way. Every request and answer goes into a history."""

from __future__ import annotations

import itertools
import json
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from random import Random
from threading import Event
from typing import Any

from sites import Party, Site, need

Json = dict[str, Any]
ACCOUNT, FINAL, TRAVELERS = "tessera", ("committed", "refused", "ok"), 6
NIGHTS = [f"room/2031-07-{day:02}" for day in range(1, 7)]
POOLS = {"air": ["flight/1", "flight/2"], "hotel": NIGHTS, "rail": ["train", "scarce", "capped"]}
PARTITIONS = ["air", "hotel", "rail", "air+hotel", "air+rail", "hotel+rail"]
UNITS = {"scarce": 3}


def partition_of(legs: list[Json]) -> str:
    return "+".join(sorted({leg["ledger"] for leg in legs}))


def is_change(op: Json) -> bool:
    old = op.get("replaces")
    return isinstance(old, dict) and any(leg["ledger"] not in old["partition"].split("+") for leg in op["legs"])


def home_of(op: Json) -> str:
    """The partition of a booking."""
    if is_change(op):
        return partition_of([leg for leg in op["legs"] if "keep" not in leg])
    return op["replaces"]["partition"] if "replaces" in op else partition_of(op["legs"])


class Load:
    def __init__(self, net: Site, shops: list[Party], seed: int) -> None:
        self.net, self.shops, self.rng, self.keys = net, shops, Random(seed), itertools.count()
        self.lines: list[Json] = []
        # By key: each write with its sender, and its first final answer.
        self.writes: dict[str, tuple[Json, str]] = {}
        self.outcomes: dict[str, Json] = {}
        # The partition and key of the latest trips, for suppliers to pick from.
        self.trips: list[tuple[str, str]] = []
        # A recovery restores no keys of these ledgers' operators, so a repeat would act again.
        self.recovered: set[str] = set()
        self.stopping = Event()

    def send(self, op: Json, by: str = ACCOUNT, wait_ms: int = 2000) -> Json:
        party, sent = self.rng.choice(self.shops) if by == ACCOUNT else self.net[by], time.monotonic()
        code, outcome = party.call("/v1/ops", {**op, "wait_ms": wait_ms})
        outcome.pop("certificate", None)
        line = dict(op=op, sent_ms=sent * 1000, done_ms=time.monotonic() * 1000, account=ACCOUNT)
        self.lines.append({**line, "outcome": outcome if code else None})
        if "key" in op and outcome.get("status") in FINAL:
            self.outcomes.setdefault(op["key"], outcome)
        return outcome

    def settle(self, op: Json, by: str = ACCOUNT) -> Json:
        deadline = time.monotonic() + 60
        while (outcome := self.send(op, by)).get("status") not in FINAL:
            need(time.monotonic() < deadline, f"no answer to {op}: {outcome}")
            time.sleep(0.2)
        return outcome

    def write_op(self, by: str = ACCOUNT, **op: Any) -> Json:
        op["key"] = f"k{next(self.keys)}"
        self.writes[op["key"]] = (op, by)
        return op

    def insist(self, op: Json, by: str = ACCOUNT) -> Json:
        """Repeats a write until it is answered, or the load stops."""
        while (outcome := self.send(op, by)).get("status") not in FINAL and not self.stopping.wait(0.2):
            pass
        return outcome

    def stock(self) -> None:
        for ledger, pools in POOLS.items():
            for pool in pools:
                units = f"0-{UNITS.get(pool, 200) - 1}"
                self.settle(
                    self.write_op(ledger, op="stock", ledger=ledger, pools=[pool], units=units, partition=ledger),
                    ledger,
                )
                rules = {"shared": True, **({"max_per_account": 3} if pool == "capped" else {})}
                self.settle(self.write_op(ledger, op="set_rules", ledger=ledger, pools=[pool], rules=rules), ledger)

    def leg(self, ledger: str) -> Json:
        first = self.rng.randrange(3)
        pools = NIGHTS[first : first + 2] if ledger == "hotel" else [self.rng.choice(POOLS[ledger])]
        return {"ledger": ledger, "pools": pools, "count": self.rng.choice((1, 1, 2))}

    def replacement(self, partition: str, key: str, holds: list[Json]) -> Json:
        """Keeps some legs, and changes suppliers, adds a night or drops a ledger."""
        rng, ledgers = self.rng, {hold["leg"]: hold["ledger"] for hold in holds}
        legs = [{"ledger": ledger, "keep": leg} for leg, ledger in ledgers.items() if rng.random() < 0.6]
        more: Json = {"replaces": {"partition": partition, "booking": key}}
        if rng.random() < 0.6 or not legs:
            others = [ledger for ledger in POOLS if ledger not in partition]
            new = {rng.choice(others), *rng.sample(list(POOLS), rng.choice((0, 0, 1)))}
            return self.write_op(op="book", legs=legs + [self.leg(ledger) for ledger in sorted(new)], **more)
        for leg in legs:
            free = sorted(set(NIGHTS) - {hold["pool"] for hold in holds if hold["leg"] == leg["keep"]})
            if leg["ledger"] == "hotel" and free and rng.random() < 0.8:
                leg |= {"add": [rng.choice(free)], "same_units": rng.random() < 0.3}
        return self.write_op(op="book", legs=legs, **more, **({"hold_ms": 20_000} if rng.random() < 0.3 else {}))

    def book(self, op: Json) -> bool:
        """Whether it has come to stand for good. Some changes are left to the gateways."""
        if is_change(op) and self.rng.random() < 0.15:
            self.send(op, wait_ms=self.rng.choice((1, 10, 40)))
            self.send(dict(op="read_booking", partition=home_of(op), booking=op["key"]))
            self.send(dict(op="read_booking", **op["replaces"]))
            return False
        if self.insist(op).get("status") != "committed":
            return False
        self.trips.append((home_of(op), op["key"]))
        if "hold_ms" not in op:
            return True
        pays = self.rng.random() < 0.8
        answer = self.write_op(op="confirm" if pays else "cancel", partition=home_of(op), booking=op["key"])
        return self.insist(answer).get("status") == "committed" and pays

    def travel(self) -> None:
        ledgers = self.rng.choice((["air", "hotel"], ["air", "hotel"], ["hotel"], ["hotel", "rail"]))
        extras = [{}, {}, {"hold_ms": 20_000}, {"on_revoke": "leg"}]
        op = self.write_op(op="book", legs=[self.leg(ledger) for ledger in ledgers], **self.rng.choice(extras))
        mine = [(home_of(op), op["key"])] if self.book(op) else []
        for _ in range(3):
            if mine and not self.stopping.is_set():
                partition, key = self.rng.choice(mine)
                read = self.send(dict(op="read_booking", partition=partition, booking=key))
                op = self.replacement(partition, key, read.get("booking", {}).get("holds", []))
                mine += [(home_of(op), op["key"])] if self.book(op) else []
        for partition, key in mine:
            if self.rng.random() < 0.85 and not self.stopping.is_set():
                self.insist(self.write_op(op="cancel", partition=partition, booking=key))

    def interfere(self) -> None:
        self.stopping.wait(0.15)
        if not self.trips:
            return
        partition, key = self.rng.choice(self.trips[-TRAVELERS:])
        hold = self.rng.choice(self.outcomes[key]["holds"])
        ledger, draw = hold["ledger"], self.rng.random()
        about = dict(ledger=ledger, partition=partition, account=ACCOUNT, booking=key, reason="strike")
        if draw < 0.4:
            op = self.write_op(ledger, op="revoke", **about)
        elif draw < 0.6 or ledger != "hotel":
            op = self.write_op(ledger, op="amend", leg=hold["leg"], mark=self.rng.choice(("used", "")), **about)
        else:
            to = {"pools": [self.rng.choice([night for night in NIGHTS if night != hold["pool"]])], "count": 1}
            op = self.write_op(ledger, op="amend", leg=hold["leg"], keep=[hold["pool"]], to=to, **about)
        self.insist(op, ledger)

    def retire(self) -> None:
        """The first night passes, and the others stay on sale."""
        if not self.stopping.wait(15):
            self.insist(self.write_op("hotel", op="retire", ledger="hotel", pools=NIGHTS[:1]), "hotel")
        self.stopping.wait()

    def meddlers(self) -> list[Callable[[], None]]:
        return [self.interfere, self.retire]

    @contextmanager
    def running(self, afterwards: Callable[[], None] = lambda: None) -> Iterator[None]:
        def repeat(step: Callable[[], None]) -> None:
            while not self.stopping.is_set():
                step()

        self.stopping.clear()
        steps = [self.travel] * TRAVELERS + self.meddlers()
        with ThreadPoolExecutor(len(steps)) as pool:
            runs = [pool.submit(repeat, step) for step in steps]
            try:
                yield
            finally:
                self.stopping.set()
            for run in runs:
                run.result()
        afterwards()

    def write(self, path: Path) -> None:
        path.write_text("".join(json.dumps(line) + "\n" for line in self.lines))

    def summary(self) -> str:
        def kind(op: Json) -> str:
            adds = any("add" in leg for leg in op.get("legs", ()))
            if op["op"] == "set_capacity":
                return "counts"
            return "changes" if is_change(op) else "added nights" if adds else "amendments" if "keep" in op else ""

        counts = Counter(
            f"{kind(op)} {self.outcomes[key].get('reason', 'committed')}"
            for key, (op, _) in self.writes.items()
            if kind(op) and key in self.outcomes
        )
        return ", ".join(f"{name} {count}" for name, count in sorted(counts.items()))
