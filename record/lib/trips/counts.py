"""Suppliers who send counts while trips are booked and changed, and the judge of docs/capacity.md's promises."""

import itertools
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

from sites import Party, Site
from trips.audit import Lies, feed
from trips.load import NIGHTS, PARTITIONS, Json, Load

# The first night is retired on the way, and `capped` has a cap as well.
COUNTED = {**dict.fromkeys(NIGHTS, "hotel"), "train": "rail", "capped": "rail"}
SOLD_OUT = [pool for pool in COUNTED if pool not in (NIGHTS[0], "capped")]
# A block's time may be a little older than what it has heard of.
BLOCK_AGE_MS = 250


class Count(NamedTuple):
    version: int
    units: int | None
    sent_ms: float
    done_ms: float


def partitions_of(ledger: str) -> list[str]:
    return [partition for partition in PARTITIONS if ledger in partition]


class CountingLoad(Load):
    def __init__(self, net: Site, shops: list[Party], seed: int) -> None:
        super().__init__(net, shops, seed)
        # Late counts take the odd ones.
        self.versions = itertools.count(10, 2)
        # The keys that were answered before the backup. A recovery may lose the later counts.
        self.backed_up: set[str] = set()

    def meddlers(self) -> list[Callable[[], None]]:
        return [*super().meddlers(), self.recount, self.recount]

    def read_pool(self, pool: str, partition: str) -> Json:
        return dict(op="read_pool", partition=partition, ledger=COUNTED[pool], pool=pool)

    def count_op(self, pools: list[str], units: int | None, version: int) -> Json:
        ledger, count = COUNTED[pools[0]], {"lift": True} if units is None else {"units": units}
        return self.write_op(ledger, op="set_capacity", ledger=ledger, pools=pools, version=version, **count)

    def recount(self) -> None:
        """Keeps a pool's count near what is booked, and often below it."""
        self.stopping.wait(0.2)
        rng, pool = self.rng, self.rng.choice(list(COUNTED))
        ledger, version = COUNTED[pool], next(self.versions)
        reads = [self.send(self.read_pool(pool, own), ledger, wait_ms=300) for own in partitions_of(ledger)]
        units = max(0, sum(len(read.get("booked", ())) for read in reads) + rng.randrange(-4, 7))
        pools = sorted({pool, rng.choice([own for own in COUNTED if COUNTED[own] == ledger])})
        if rng.random() < 0.2:
            units, version = 200, max(0, version - rng.randrange(1, 30, 2))
        self.insist(self.count_op(pools, None if rng.random() < 0.04 else units, version), ledger)

    def counts_of(self, pool: str) -> list[Count]:
        """Those that the pool has taken, in order, with the wall clock's times."""
        offset_ms, times, taken = (time.time() - time.monotonic()) * 1000, {}, list[Count]()
        for line in (line for line in self.lines if line["op"]["op"] == "set_capacity"):
            sent_ms, done_ms = times.get(line["op"]["key"], (float("inf"), float("inf")))
            is_done = (line["outcome"] or {}).get("status") == "committed"
            times[line["op"]["key"]] = (
                min(sent_ms, line["sent_ms"]),
                min(done_ms, line["done_ms"]) if is_done else done_ms,
            )
        committed = [key for key in times if self.outcomes.get(key, {}).get("status") == "committed"]
        for key in sorted(committed, key=lambda key: (self.outcomes[key]["height"], self.outcomes[key]["index"])):
            op = self.writes[key][0]
            if pool in op["pools"] and all(earlier.version <= op["version"] for earlier in taken[-1:]):
                taken.append(Count(op["version"], op.get("units"), *(ms + offset_ms for ms in times[key])))
        return taken


def blocks_of(load: Load) -> list[list[Json]]:
    """The items of the account's feeds, block by block, by the blocks' times."""
    feeds = [itertools.groupby(feed(load, partition), lambda item: item["height"]) for partition in PARTITIONS]
    return sorted((list(items) for own in feeds for _, items in own), key=lambda items: items[0]["time_ms"])


def sold_beyond(load: CountingLoad) -> Iterator[str]:
    """No block takes a unit of a pool, and leaves more booked than any count that it may have met."""
    counts = {pool: load.counts_of(pool) for pool in COUNTED}
    standing: dict[str, Json] = {}

    def booked(now_ms: int) -> set[tuple[str, int]]:
        live = [item for item in standing.values() if now_ms < (item.get("expires_ms") or float("inf"))]
        return {(hold["pool"], unit) for item in live for hold in item["holds"] for unit in hold["units"]}

    for items in blocks_of(load):
        now_ms = items[0]["time_ms"]
        before = booked(now_ms)
        standing |= {item["booking"]: item for item in items}
        standing = {key: item for key, item in standing.items() if item["state"] in ("booked", "held")}
        after = booked(now_ms)
        for pool in {pool for pool, _ in after - before} & set(counts):
            sure = [at for at, count in enumerate(counts[pool]) if count.done_ms < now_ms]
            met = [own.units for own in counts[pool][max(sure, default=0) :] if own.sent_ms < now_ms + BLOCK_AGE_MS]
            total = sum(own == pool for own, _ in after)
            if sure and all(units is not None and units < total for units in met):
                yield f"with {items[0]['booking']}, {total} of {pool} are booked, and its count is one of {met}"


def shown_counts(load: CountingLoad) -> Iterator[str]:
    """A pool has the count with the highest version."""
    for pool in SOLD_OUT:
        sent = [op for key, (op, _) in load.writes.items() if op["op"] == "set_capacity" and pool in op["pools"]]
        kept = [op for op in sent if COUNTED[pool] not in load.recovered or op["key"] in load.backed_up]
        sure = max(op["version"] for op in kept if load.outcomes[op["key"]]["status"] == "committed")
        shown = load.settle(load.read_pool(pool, COUNTED[pool]), COUNTED[pool]).get("capacity", {})
        possible = [op for op in sent if op["version"] >= sure]
        if all(
            (op.get("units"), op["version"]) != (shown.get("units"), shown.get("version", op["version"]))
            for op in possible
        ):
            yield f"{pool} has the count {shown}, and not that of version {sure}"


def sell_out(load: CountingLoad) -> Iterator[str]:
    """Just as many are sold as a count leaves, also once guests have cancelled what was beyond it."""
    items = {item["booking"]: item for block in blocks_of(load) for item in block}

    def sell(pool: str) -> list[Json]:
        sold: list[Json] = []
        while len(sold) < 6:
            legs = [{"ledger": COUNTED[pool], "pools": [pool], "count": 1}]
            legs += [{"ledger": "air", "pools": ["flight/1"], "count": 1}] * (len(sold) % 2)
            if (outcome := load.settle(load.write_op(op="book", legs=legs)))["status"] != "committed":
                break
            sold.append(outcome)
        return sold

    def cancel(outcomes: list[Json]) -> None:
        for outcome in outcomes:
            load.settle(load.write_op(op="cancel", partition=outcome["partition"], booking=outcome["key"]))

    for key in (key for key, item in items.items() if item["state"] == "held"):
        cancel([load.outcomes[key]])
    booked = [hold for item in items.values() if item["state"] == "booked" for hold in item["holds"]]
    for pool in SOLD_OUT:
        before = sum(len(hold["units"]) for hold in booked if hold["pool"] == pool)
        load.settle(load.count_op([pool], before + 4, next(load.versions)), COUNTED[pool])
        first = sell(pool)
        load.settle(load.count_op([pool], before + 2, next(load.versions)), COUNTED[pool])
        cancel(first[1:])
        second = sell(pool)
        cancel(first[:1] + second)
        if (len(first), len(second)) != (4, 1):
            yield f"{pool} had room for 4 and then for 1, and sold {len(first)} and {len(second)}"


def audit_counts(load: CountingLoad) -> list[str]:
    # A recovery dates anew what it restores.
    breaches = [*(() if load.recovered else sold_beyond(load)), *shown_counts(load), *sell_out(load)]
    load.backed_up = set(load.outcomes)
    return breaches


def parts(is_meant: Callable[[Json, Json], bool]) -> Callable[[Json], list[Json]]:
    return lambda line: [line] if is_meant(line["op"], line["outcome"] or {}) else []


def is_taken(op: Json, outcome: Json) -> bool:
    is_whole = outcome.get("status") == "committed" and "effect" not in outcome
    return op["op"] == "set_capacity" and is_whole and NIGHTS[0] not in op["pools"] and "units" in op


def is_late(op: Json, outcome: Json) -> bool:
    return outcome.get("reason") == "stale_version" and NIGHTS[0] not in op["pools"]


COUNT_LIES: Lies = {
    "a late count is taken": (parts(is_late), lambda line, _: line["outcome"].update(status="committed", reason=None)),
    "a new count is late": (
        parts(is_taken),
        lambda line, _: line["outcome"].update(status="refused", reason="stale_version"),
    ),
    "a read has another count": (
        parts(lambda _, outcome: "capacity" in outcome),
        lambda line, _: line["outcome"]["capacity"].update(units=999),
    ),
}


def unnoticed_sale(load: CountingLoad) -> list[str]:
    """With every count one lower, the sales that have filled a pool are beyond it."""
    ops = [op for op, _ in load.writes.values() if op["op"] == "set_capacity" and op.get("units")]
    for op in ops:
        op["units"] -= 1
    is_noticed = any(sold_beyond(load))
    for op in ops:
        op["units"] += 1
    return [] if is_noticed else ["this lie is not noticed: a unit is sold beyond its count"]
