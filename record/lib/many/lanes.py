"""The load of `--lanes`. A lane owns one shared pool on every ledger, and does one thing at a time with them.

It hands their units among accounts, gateways and partitions without a pause, so every answer has one right value.
"""

import asyncio
import itertools
from dataclasses import dataclass, field
from random import Random
from time import time as now

from many.history import partition_of
from many.load import DEEP, Load, name_of
from net import FINAL, Json, Node
from sites import need

LANES, SIZE, ORPHAN_S, MOST_LAG_S = 16, 3, 17, 90


@dataclass
class Trip:
    account: str
    partition: str
    holds: list[Json]


@dataclass
class Lane:
    """What a lane's answers so far add up to. The load chooses by it, and the judge replays it."""

    pool: str
    hub: str
    is_counted: bool
    sizes: dict[str, int] = field(default_factory=dict)
    versions: dict[str, int] = field(default_factory=dict)
    closed: set[str] = field(default_factory=set)
    trips: dict[str, Trip] = field(default_factory=dict)

    def taken(self, ledger: str, partition: str | None = None) -> list[int]:
        holds = [hold for trip in self.trips.values() if partition in (None, trip.partition) for hold in trip.holds]
        return [unit for h in holds if (h["ledger"], h["pool"]) == (ledger, self.pool) for unit in h["units"]]

    def free(self, ledger: str) -> int:
        return 0 if ledger in self.closed else max(0, self.sizes.get(ledger, SIZE) - len(self.taken(ledger)))

    def apply(self, who: str, op: Json, out: Json) -> None:
        if out.get("status") != "committed":
            return
        if op["op"] == "book":
            self.trips[op["key"]] = Trip(who, out["partition"], out["holds"])
            if old := self.trips.get(op.get("replaces", {}).get("booking")):
                old.holds = [hold for hold in old.holds if hold["leg"] in kept(op)]
        elif op["op"] == "cancel":
            self.trips[op["booking"]].holds = []
        elif op["op"] == "set_capacity":
            self.sizes[who], self.versions[who] = op["units"], op["version"]
        elif op["op"] == "stock":
            self.sizes[who] = self.sizes.get(who, SIZE) + 1
        elif op["op"] in ("close", "reopen"):
            self.closed ^= {who}
        self.trips = {key: trip for key, trip in self.trips.items() if trip.holds}


def kept(op: Json) -> set[int]:
    return {leg["keep"] for leg in op["legs"] if "keep" in leg}


def sold(op: Json) -> list[Json]:
    return [leg for leg in op["legs"] if "keep" not in leg]


class Lanes(Load):
    async def start(self) -> None:
        self.note(event="network", accounts=self.accounts)
        hubs, self.certificates = self.rng.sample(self.ledgers, 2), {}
        self.lanes = [Lane(f"lane/{n}", hubs[n // 2 % 2], n % 2 == 1) for n in range(LANES)]
        founders, self.ledgers[:] = list(self.ledgers), []
        await asyncio.gather(*map(self.add_ledger, founders))
        # A pool with over eight holders takes other paths.
        self.ranges = {hub: [name for name in self.unused if hub in name.split("+")][:14] for hub in hubs}
        self.open_next()
        self.repeat(4, 0.5, self.shop)
        self.repeat(1, 0.3, self.send_again)
        self.repeat(1, 0.8, self.bring_snapshot)
        for lane in self.lanes:
            self.note(event="lane", pool=lane.pool, hub=lane.hub, is_counted=lane.is_counted)
            self.spawn(self.run(Random(self.rng.random()), lane))

    async def add_ledger(self, ledger: str) -> None:
        plain, counted = ([lane.pool for lane in self.lanes if lane.is_counted == flag] for flag in (False, True))
        await self.add_pool(ledger, "deep", DEEP, {"shared": True}, ledger)
        for op in (
            self.new("set_rules", ledger=ledger, pools=plain + counted, rules={"shared": True}, create=True),
            self.new("stock", ledger=ledger, pools=plain, units=f"0-{SIZE - 1}", partition=ledger),
            self.new("set_capacity", ledger=ledger, pools=counted, units=SIZE, version=1),
        ):
            need((await self.insist(ledger, op, "set-up"))["status"] == "committed", f"{op} failed")
        self.enlist(ledger)

    def answered(self, began: float, node: Node, who: str, op: Json, out: Json, tag: str, one_in: int = 10) -> Json:
        if "certificate" in out and tag.startswith("lane/"):
            self.certificates[tag] = dict(out["certificate"])
        return super().answered(began, node, who, op, out, tag, one_in)

    async def shop(self, rng: Random, partition: str | None = None) -> None:
        legs = [self.leg(rng, ledger, True) for ledger in (partition or self.partition(rng)).split("+")]
        await self.write(rng, rng.choice(self.accounts), self.new("book", legs=legs), tries=2)

    def combination(self, rng: Random, hub: str) -> str:
        name = rng.choice((rng.choice(self.ranges[hub]), rng.choice(self.ranges[hub]), self.partition(rng, hub)))
        self.visit(name)
        return name

    def option(self, rng: Random, lane: Lane, ledger: str) -> Json:
        count = rng.choice((1, 1, lane.free(ledger), lane.free(ledger), lane.free(ledger) + 1))
        return {"pools": [lane.pool], "count": min(max(count, 1), 16)}

    def legs(self, rng: Random, lane: Lane, partition: str) -> list[Json]:
        ledgers, deep = partition.split("+"), {"pools": ["deep"], "count": 1}
        chief = lane.hub if lane.hub in ledgers else rng.choice(ledgers)

        def wish(ledger: str) -> Json:
            own = self.option(rng, lane, ledger)
            return rng.choices((own, {"any_of": [own, deep]}, deep), (4, 1, 0 if ledger == chief else 12))[0]

        return [{"ledger": ledger, **wish(ledger)} for ledger in ledgers]

    def choose(self, rng: Random, lane: Lane) -> tuple[str, Json]:
        hub, pools, size = lane.hub, [lane.pool], lane.sizes.get(lane.hub, SIZE)
        weights = {
            "book": 5 if lane.free(hub) else 1.5,
            "cancel": 2 * len(lane.trips),
            "change": 3 * bool(lane.trips),
            "count": 3 * lane.is_counted,
            "stock": 0.2 * (not lane.is_counted and size < 8),
            "close": 3 if hub in lane.closed else 0.3,
            "move": 0.7,
        }
        deed = rng.choices(list(weights), list(weights.values()))[0]
        if deed == "book":
            return rng.choice(self.accounts), self.new("book", legs=self.legs(rng, lane, self.combination(rng, hub)))
        if deed in ("cancel", "change"):
            key, trip = rng.choice(list(lane.trips.items()))
            about = {"partition": trip.partition, "booking": key}
            if deed == "cancel":
                return trip.account, self.new("cancel", **about)
            others = [name for name in self.ledgers if name not in trip.partition.split("+")]
            self.visit(new := name_of((rng.choice(others), *rng.choice(((), (hub,))))))
            keep = [{"ledger": hold["ledger"], "keep": hold["leg"]} for hold in trip.holds if rng.random() < 0.5]
            return trip.account, self.new("book", replaces=about, legs=keep + self.legs(rng, lane, new))
        if deed == "count":
            ledger = rng.choice([hub, hub, *(hold["ledger"] for trip in lane.trips.values() for hold in trip.holds)])
            units = max(0, len(lane.taken(ledger)) + rng.randint(-2, 4))
            version = max(0, lane.versions.get(ledger, 1) + rng.choice((-1, 0, 1, 1, 1, 5)))
            return ledger, self.new("set_capacity", ledger=ledger, pools=pools, units=units, version=version)
        if deed == "close":
            return hub, self.new("reopen" if hub in lane.closed else "close", ledger=hub, pools=pools)
        self.visit(to := rng.choice(self.ranges[hub]))
        if deed == "stock":
            return hub, self.new("stock", ledger=hub, pools=pools, units=f"{size}-{size}", partition=to)
        return hub, self.new("move", ledger=hub, pools=pools, count=2, from_=hub, to=to)

    async def do(self, rng: Random, lane: Lane, who: str, op: Json) -> Json | None:
        """The outcome, or an error if no attempt can have had an effect. `None` leaves the lane in doubt."""
        out = await self.write(rng, who, op, tries=3, tag=lane.pool)
        if out["status"] not in FINAL and op["key"] in self.unsure:
            out = await self.write(rng, who, op, tag=lane.pool)
            if out["status"] not in FINAL and (out := await self.insist(who, op, lane.pool))["status"] not in FINAL:
                return None
        return out

    async def change(self, rng: Random, lane: Lane, who: str, op: Json) -> Json | None:
        """A reader looks at both bookings meanwhile. Some changes are left to the gateways."""

        async def ask() -> Json | None:
            if rng.random() < 0.04:
                await self.send(self.gateway(rng, who), who, op | {"wait_ms": rng.choice((10, 40, 100))}, lane.pool)
                await asyncio.sleep(ORPHAN_S)
            return await self.do(rng, lane, who, op)

        reads = [
            {"op": "read_booking", **op["replaces"]},
            {"op": "read_booking", "partition": partition_of(op), "booking": op["key"]},
            *(
                {
                    "op": "read_pool",
                    "partition": op["replaces"]["partition"],
                    "ledger": own["ledger"],
                    "pool": lane.pool,
                }
                for own in op["legs"][: len(kept(op))]
            ),
        ]
        task, turns = asyncio.create_task(ask()), itertools.count()
        while not task.done():
            read = rng.choice(reads) | {"wait_ms": rng.choice((100, 1000))}
            await self.send(self.gateway(rng, who), who, read, f"amid {op['key']}")
            await asyncio.wait([task], timeout=min(0.02 * next(turns), 1))
        return task.result()

    async def look_at(self, rng: Random, lane: Lane, who: str, op: Json, out: Json) -> None:
        """One read that must include that outcome. Only a check may be elsewhere than the write."""
        partition, key = out["partition"], op["key"] if op["op"] == "book" else op.get("booking")
        ledger = lane.hub if lane.hub in partition.split("+") else rng.choice(partition.split("+"))
        cited = rng.choice(([], [], [out["token"]], [self.certificates[lane.pool]]))
        how = {"consistency": "local", "after": cited} if cited else {}
        kind = rng.choices(("pool", "search", "check", "booking"), (3, 1, 3, 2 * bool(key)))[0]
        reader = rng.choice((*self.accounts, ledger) if kind == "pool" else self.accounts)
        if kind == "check":
            option = {"ledger": lane.hub, **self.option(rng, lane, lane.hub)}
            read = {"op": "check", "partition": self.combination(rng, lane.hub), "options": [option]}
        elif kind == "booking":
            reader = who
            read = {"op": "read_booking", "booking": key, **how, **rng.choice(({}, {"partition": partition}))}
        else:
            what = {"op": "read_pool", "pool": lane.pool} if kind == "pool" else {"op": "search", "pools": [lane.pool]}
            read = {**what, "partition": partition, "ledger": ledger, **how}
        node = self.gateway(rng, reader)
        if reader == ledger and rng.random() < 0.6:
            node = self.net.nodes[rng.choice(list(self.net.weights(ledger)))]
        await self.send(node, reader, read | {"wait_ms": 1500}, lane.pool)

    async def await_news(self, rng: Random, lane: Lane, who: str, out: Json) -> None:
        """Another account's gateway comes to show a booking, although nobody gives it a reason to look."""
        reader, began, hold = rng.choice(sorted(set(self.accounts) - {who})), now(), out["holds"][0]
        node = self.gateway(rng, reader)
        read = {"op": "read_pool", "partition": out["partition"], "ledger": hold["ledger"], "pool": lane.pool}
        while now() - began < MOST_LAG_S:
            seen = await self.send(node, reader, read | {"consistency": "local", "wait_ms": 300}, f"lazy {lane.pool}")
            if set(hold["units"]) <= set(seen.get("booked", ())):
                break
            await asyncio.sleep(max(0.1, (now() - began) / 10))
        self.note(event="lag", t0=began, t1=now(), gateway=node.name, key=out["key"])

    async def run(self, rng: Random, lane: Lane) -> None:
        while not self.stopping:
            who, op = self.choose(rng, lane)
            if not (out := await (self.change if "replaces" in op else self.do)(rng, lane, who, op)):
                return
            lane.apply(who, op, out)
            if out["status"] == "committed":
                if op["op"] == "book" and out["holds"][0]["pool"] == lane.pool and rng.random() < 0.2:
                    await self.await_news(rng, lane, who, out)
                while rng.random() < 0.55:
                    await self.look_at(rng, lane, who, op, out)
            # Now and then pulled units have the time to go home.
            await asyncio.sleep(rng.uniform(4, 11) if rng.random() < 0.02 else rng.uniform(0, 0.3) / self.pace)
        await self.sell_out(rng, lane)

    async def sell_out(self, rng: Random, lane: Lane) -> None:
        """Everything is cancelled, and then just what the ledgers have is sold."""

        async def settle(who: str, op: Json) -> None:
            lane.apply(who, op, await self.insist(who, op, lane.pool))

        for key, trip in list(lane.trips.items()):
            await settle(trip.account, self.new("cancel", partition=trip.partition, booking=key))
        if lane.closed:
            await settle(lane.hub, self.new("reopen", ledger=lane.hub, pools=[lane.pool]))
        for ledger in self.ledgers:
            for count in filter(None, (min(lane.free(ledger), 16), 1)):
                leg = {"ledger": ledger, "pools": [lane.pool], "count": count}
                await settle(rng.choice(self.accounts), self.new("book", legs=[leg]))

    async def audit(self) -> None:
        await self.settle_keys()
        await self.read_back()
