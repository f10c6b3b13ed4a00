"""A load that every release understands. It keeps each write with its answer, and readers' cursors."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path
from random import Random
from time import time as now

from many.faults import has_quorum
from net import FINAL, Json, Net
from recorder import Recorder
from sites import need

ACCOUNT, DAY_MS, BRIEF_MS, SHARED_UNITS, PLACED_UNITS = "marketplace", 86_400_000, 700, 8_000, 20_000


@dataclass
class Write:
    who: str
    op: Json
    out: Json | None  # Only if it was final.


@dataclass
class Reader:
    who: str
    op: Json
    cursor: str
    seen: list[Json]  # The pages up to the cursor.


class Load(Recorder):
    def __init__(self, net: Net, folder: Path, rng: Random, release: tuple[int, ...], partitions: list[str]) -> None:
        super().__init__(net, folder)
        self.rng, self.release, self.partitions = rng, release, partitions
        self.pools = ["placed", "shared"] if release >= (0, 2) else ["placed"]
        self.writes: list[Write] = []
        self.readers: list[Reader] = []
        self.stocked: dict[tuple[str, str], int] = {}
        self.clients: list[asyncio.Task[None]] = []
        self.victims: set[str] = set()

    def partitions_of(self, ledger: str) -> list[str]:
        return [name for name in self.partitions if ledger in name.split("+")]

    async def send(self, who: str, op: Json, wait_ms: int) -> Json:
        # The earliest localnets have no gateways of the operators' own.
        node = self.net.nodes[self.rng.choice(self.net.gateways(who) or self.net.gateways(ACCOUNT))]
        began, out = now(), (await self.fetch(node, who, "/v1/ops", op | {"wait_ms": wait_ms}))[1]
        brief = lambda fields: {name: value for name, value in fields.items() if name not in ("certificate", "after")}
        self.note(t0=began, t1=now(), node=node.name, op=brief(op), out=brief(out))
        return out

    async def insist(self, who: str, op: Json, seconds: float = 90) -> Json:
        """Repeats a request for as long as its answer says that this is worth it."""
        deadline = now() + seconds
        while (out := await self.send(who, op, 8000))["status"] not in FINAL and now() < deadline:
            if out["status"] == "error" and "retry_after" not in out and out["error"]["code"] != "no_connection":
                break
            await asyncio.sleep(0.3)
        return out

    async def write(self, who: str, op: Json, wait_ms: int = 2000) -> bool:
        out = await self.send(who, op, wait_ms)
        self.writes.append(Write(who, op, out if out["status"] in FINAL else None))
        return out["status"] == "committed"

    async def commit(self, who: str, op: Json) -> None:
        out = await self.insist(who, op)
        need(out["status"] == "committed", f"{op} gave {out}")
        self.writes.append(Write(who, op, out))

    async def stock(self, ledger: str, pool: str, count: int, partition: str) -> None:
        first = self.stocked.get((ledger, pool), 0)
        self.stocked[ledger, pool], units = first + count, f"{first}-{first + count - 1}"
        await self.commit(ledger, self.new("stock", ledger=ledger, pool=pool, units=units, partition=partition))

    def booking(self, partition: str, pools: list[str], **fields: object) -> Json:
        legs = [{"ledger": name, "pools": [self.rng.choice(pools)], "count": 1} for name in partition.split("+")]
        return self.new("book", legs=legs, traveler="t", **fields)

    def any_of(self, partitions: list[str]) -> str:
        """The first ones are the busiest."""
        return partitions[int(self.rng.random() ** 2 * len(partitions))]

    async def shop(self) -> None:
        partition, hold_ms = self.any_of(self.partitions), self.rng.choice((0, 0, BRIEF_MS, DAY_MS, DAY_MS))
        op = self.booking(partition, self.pools, **({"hold_ms": hold_ms} if hold_ms else {}))
        deed = self.rng.choice({0: ("cancel", "", ""), BRIEF_MS: ("",), DAY_MS: ("cancel", "confirm", "")}[hold_ms])
        if await self.write(ACCOUNT, op) and deed:
            await self.write(ACCOUNT, self.new(deed, partition=partition, booking=op["key"]))

    def move(self, ledger: str, source: str, to: str) -> Json:
        return self.new("move", ledger=ledger, pools=["placed"], count=2, from_=source, to=to)

    async def shuffle(self) -> None:
        ledger = self.rng.choice(self.net.ledgers)
        await self.write(ledger, self.move(ledger, *self.rng.sample(self.partitions_of(ledger), 2)), 500)

    async def repeat(self, job: Callable[[], Awaitable[None]]) -> None:
        while not self.stopping:
            await job()
            await asyncio.sleep(self.rng.uniform(0, 0.4))

    async def start(self) -> None:
        for ledger in self.net.ledgers if "shared" in self.pools else ():
            await self.stock(ledger, "shared", SHARED_UNITS, ledger)
            await self.commit(ledger, self.new("set_rules", ledger=ledger, pools=["shared"], rules={"shared": True}))
        sides = [(ledger, name) for name in self.partitions for ledger in name.split("+")]
        share = lambda ledger: PLACED_UNITS // len(self.partitions_of(ledger))
        await self.together((self.stock(ledger, "placed", share(ledger), name) for ledger, name in sides), 24)
        await self.together((self.commit(ACCOUNT, self.booking(name, ["placed"])) for name in self.partitions), 24)
        self.clients = [asyncio.create_task(self.repeat(job)) for job in [self.shop] * 40 + [self.shuffle] * 4]

    async def pages(self, who: str, op: Json, cursor: str | None, most: int | None = None) -> list[Json]:
        """Up to the end, or to a page that is an error."""
        pages = []
        for _ in itertools.islice(itertools.count(), most):
            pages.append(page := await self.insist(who, op | ({"cursor": cursor} if cursor else {})))
            cursor = page.get("next")
            if not (page.get("more", cursor) or page.get("passed_over")):
                break
        return pages

    async def keep_cursors(self) -> None:
        """One from the middle and one from the end of every feed, and one of a search."""

        async def follow(who: str, op: Json, limit: int, most: int | None) -> None:
            pages = await self.pages(who, op | {"limit": limit, "consistency": "local"}, None, most)
            need(pages[-1]["status"] == "ok", f"{op} gave {pages[-1]}")
            self.readers += [Reader(who, op, pages[-1]["next"], pages)] if pages[-1].get("next") else []

        scopes = [({"partition": name}, name.split("+")) for name in self.partitions]
        scopes += [({}, self.net.ledgers)] * (self.release >= (0, 4))
        feeds = [(ACCOUNT, {"op": "feed", **scope}) for scope, _ in scopes]
        feeds += [(name, {"op": "feed", "ledger": name, **scope}) for scope, ledgers in scopes for name in ledgers]
        reads = [(*feed, *extent) for feed in feeds for extent in ((2, 1), (1000, None))]
        reads += [(n, {"op": "search", "partition": n, "ledger": n, "prefix": ""}, 1, 1) for n in self.net.ledgers]
        await self.together(follow(*read) for read in reads)

    def live_ledgers(self) -> set[str]:
        rest = self.net.nodes.keys() - self.victims
        return {ledger for ledger in self.net.ledgers if has_quorum(self.net.weights(ledger), rest)}

    async def darken(self) -> int:
        """One ledger loses its quorum, and its partners take units home. Returns how many partitions are then solo."""
        weights, dark = self.net.weights, self.net.ledgers[-1]
        names = sorted(weights(dark), key=lambda name: len(self.net.nodes[name].ledgers))
        self.victims = next({*names[:n]} for n in range(len(names) + 1) if not has_quorum(weights(dark), names[n:]))
        await asyncio.to_thread(self.net.kill, self.victims)
        live = self.live_ledgers()
        sides = [(ledger, name) for name in self.partitions_of(dark) for ledger in name.split("+") if ledger in live]
        await self.together(
            (self.write(ledger, self.move(ledger, name, ledger), 20_000) for ledger, name in sides), 200
        )
        statuses = [self.net.call(name, "/v1/status") for name in self.net.nodes]
        return len(
            {row["name"] for status in statuses for row in status.get("partitions", ()) if row["mode"] == "solo"}
        )

    async def end(self) -> None:
        self.stopping = True
        await asyncio.gather(*self.clients)
