"""Three marketplaces and every operator at work on many ledgers."""

import asyncio
import itertools
import json
from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from datetime import UTC, datetime
from pathlib import Path
from random import Random
from time import time as now
from typing import Any

from many.clients import Clients
from many.history import partition_of
from net import FINAL, Json, Net
from sites import need

CAP, CAPPED, DEEP = 3, ("capped", "placed/capped"), 60_000
# Each ledger's pools: their size, and their rules. Only moves take the units of `placed` and `placed/capped` anywhere.
POOLS = {
    "deep": (DEEP, {"shared": True}),
    "hot/a": (3, {"shared": True}),
    "hot/b": (5, {"shared": True}),
    "capped": (40, {"shared": True, "max_per_account": CAP}),
    "placed": (24, {}),
    "offered": (400, {"shared": True}),
    "gated": (400, {"shared": True}),
    "placed/capped": (60, {"max_per_account": CAP}),
}


def name_of(ledgers: Iterable[str]) -> str:
    return "+".join(sorted(set(ledgers)))


class Load(Clients):
    def __init__(self, net: Net, folder: Path, seed: int, pace: float, switches: list[str]) -> None:
        super().__init__(net, folder)
        self.rng, self.pace, self.switches, self.ledgers = Random(seed), pace, switches, net.ledgers
        self.accounts = sorted(net.tokens.keys() - set(net.ledgers))
        self.unused, self.used, self.active, self.recent, self.pools = [], [], deque(maxlen=5), deque(maxlen=60), {}
        self.held, self.undo, self.cursors, self.signers = set(), {}, {}, {}

    def open_next(self, *ledgers: str) -> str:
        """Has the load begin to use one more combination, with these ledgers if any such is left."""
        names = [name for name in self.unused + self.used[::-1] if "+" in name and set(ledgers) <= set(name.split("+"))]
        self.use(names[0])
        return names[0]

    def visit(self, name: str) -> None:
        if name in self.unused:
            self.unused.remove(name)
            self.used.append(name)

    def use(self, name: str) -> None:
        self.visit(name)
        self.active.append(name)

    def partition(self, rng: Random, ledger: str | None = None) -> str:
        names = rng.choices((self.active, self.ledgers, self.used), (75, 17, 8))[0]
        return rng.choice([name for name in names if not ledger or ledger in name.split("+")] or [ledger])

    def identity(self, name: str) -> str:
        return json.loads((self.net.dir / "keys" / f"{name}.account.card.json").read_text())["account"]["identity"]

    async def add_pool(self, ledger: str, pool: str, size: int, rules: Json, partition: str) -> None:
        self.pools[ledger, pool] = size, rules
        for op in (
            self.new("set_rules", ledger=ledger, pools=[pool], rules=rules, create=True),
            self.new("stock", ledger=ledger, pool=pool, units=f"0-{size - 1}", partition=partition),
        ):
            need((await self.insist(ledger, op, "set-up"))["status"] == "committed", f"{op} failed")
        self.note(event="pool", ledger=ledger, pool=pool, size=size, rules=rules, partition=partition)

    async def start(self) -> None:
        for name in ("fares-a", "fares-b"):
            self.net.run("keygen", "account", name, "--out", self.net.dir / "keys")
            self.signers[name] = self.identity(name)
        self.note(event="network", accounts=self.accounts)
        founders, self.ledgers[:] = list(self.ledgers), []
        await asyncio.gather(*map(self.add_ledger, founders))
        self.open_next()
        self.repeat(18, 1.0, self.shop)
        self.repeat(6, 0.3, self.look)
        self.repeat(1, 0.3, self.send_again)
        self.repeat(1, 0.8, self.bring_snapshot)
        self.repeat(len(self.switches) and 4, 3, self.switch)
        for account in self.accounts:
            self.repeat(1, 0.3, self.follow, account)

    async def add_ledger(self, ledger: str) -> None:
        keys = {"offer_keys": list(self.signers.values())}
        await self.together(
            self.add_pool(ledger, pool, size, rules | keys if pool == "offered" else rules, ledger)
            for pool, (size, rules) in POOLS.items()
        )
        self.enlist(ledger)
        self.repeat(1, 1.5, self.move, ledger)
        self.repeat(1, 0.3, self.follow, ledger)

    def enlist(self, ledger: str) -> None:
        self.note(event="ledger", ledger=ledger, weights=self.net.weights(ledger))
        self.unused += [
            name_of((ledger, *others)) for n in (1, 2, 3) for others in itertools.combinations(self.ledgers, n)
        ]
        self.unused.sort(key=lambda name: name.count("+") + self.rng.random() * 3)
        self.ledgers.append(ledger)
        self.used.append(ledger)

    def repeat(self, count: int, pause: float, job: Callable[..., Awaitable[object]], *arguments: object) -> None:
        async def loop(rng: Random) -> None:
            while not self.stopping:
                await asyncio.sleep(rng.uniform(0, 2 * pause) / self.pace)
                await job(rng, *arguments)

        for _ in range(count):
            self.spawn(loop(Random(self.rng.random())))

    def leg(self, rng: Random, ledger: str, is_plain: bool) -> Json:
        pool = "deep" if is_plain else rng.choices(list(POOLS), (0, 4, 4, 6, 3, 2, 3, 3))[0]
        if pool == "hot/b" and rng.random() < 0.4:
            return {
                "ledger": ledger,
                **rng.choice(
                    (
                        {"pools": ["hot/a", "hot/b"], "count": 1, "same_units": True},
                        {"pools": [pool], "units": [rng.randrange(5)]},
                    )
                ),
            }
        return {"ledger": ledger, "pools": [pool], "count": rng.choice((1, 1, 2))}

    async def booking(self, rng: Random, account: str, partition: str, **fields: Any) -> Json:
        ledgers = partition.split("+")
        chief = rng.choice(ledgers)
        op = self.new("book", legs=[self.leg(rng, n, n != chief and rng.random() < 0.75) for n in ledgers], **fields)
        op |= {"hold_ms": rng.choice((700, 2500, 6000))} if rng.random() < 0.35 else {}
        op |= {"on_revoke": "leg"} if rng.random() < 0.2 else {}
        for number, leg in enumerate(op["legs"]):
            if leg["pools"] == ["offered"] and rng.random() < 0.93:
                await self.sign(rng, account, partition, op, number)
        return op

    async def sign(self, rng: Random, account: str, partition: str, op: Json, number: int) -> None:
        """One offer in five is for something else than this leg."""
        leg, ends = op["legs"][number], datetime.fromtimestamp(int(now()) + rng.choice((0, 1, 2, 600, 600)), UTC)
        flags = {
            "partition": partition,
            "account": account,
            "booking": op["key"],
            "leg": number,
            "hold-ms": op.get("hold_ms"),
            "count": leg["count"],
        }
        if rng.random() < 0.2:
            others = {
                "partition": name_of([leg["ledger"], *self.ledgers[:5]]),
                "account": self.accounts[self.accounts.index(account) - 1],
                "booking": "other",
                "leg": number + 1,
                "hold-ms": 701,
                "count": 3,
            }
            flags |= dict([rng.choice(list(others.items()))])
            self.note(event="false offer", key=op["key"])
            self.settled.add(op["key"])
        words = [
            f"{leg['ledger']}={flags.pop('count')}:offered",
            "--genesis",
            self.net.dir / "genesis.json",
            "--signer",
            self.net.dir / "keys" / f"{rng.choice(list(self.signers))}.account.key",
            "--terms",
            rng.randbytes(32).hex(),
            "--expires",
            ends.isoformat(),
        ]
        words += [word for flag, value in flags.items() if value is not None for word in (f"--{flag}", value)]
        ran = await asyncio.to_thread(self.net.run, "offer", *words)
        leg["offer"] = json.loads(need(ran.stdout, ran.stderr))

    async def shop(self, rng: Random, partition: str | None = None) -> None:
        account, partition = rng.choice(self.accounts), partition or self.partition(rng)
        task = self.spawn(self.trip(rng, account, partition, await self.booking(rng, account, partition)))
        await asyncio.wait([task], timeout=0.3)

    async def trip(self, rng: Random, account: str, partition: str, op: Json) -> None:
        """A booking's whole life. Nearly all end, so that scarce units are sold again and again."""
        out = await self.write(rng, account, op, tries=rng.choice((1, 2, 4)))
        if out["status"] not in FINAL and op["key"] in self.unsure:
            out = await self.write(rng, account, op | {"give_up": True}, tries=40)
        if out["status"] != "committed":
            return
        about = {"partition": partition, "booking": op["key"]}
        for step in range(6):
            self.recent.append(last := (account, partition, op, out.get("token")))
            await self.look(rng, last)
            await asyncio.sleep(rng.uniform(0, 2.5))
            deed = rng.choices(
                ("cancel", "confirm", "legs", "replace", "amend", "extend", "revoke"),
                (5 + step * 5, 8 * ("hold_ms" in op), 1, 2, 1, "hold_ms" in op, 0.5),
            )[0]
            number = rng.randrange(len(op["legs"]))
            ledger = op["legs"][number]["ledger"]
            if deed == "cancel" or self.stopping:
                break
            if deed == "replace":
                await self.trip(
                    rng, account, partition, await self.booking(rng, account, partition, replaces=op["key"])
                )
                break
            to = {"pools": [rng.choice(("hot/a", "capped", "gated"))], "count": 1}
            who, change = {
                "confirm": (account, self.new("confirm", **about)),
                "extend": (account, self.new("extend", **about, hold_ms=8000)),
                "legs": (account, self.new("cancel", **about, legs=[number])),
                "amend": (
                    ledger,
                    self.new("amend", **about, ledger=ledger, account=account, leg=number, to=to, reason="r"),
                ),
                "revoke": (ledger, self.new("revoke", **about, ledger=ledger, account=account, reason="one")),
            }[deed]
            out = await self.write(rng, who, change, tries=4)
        if rng.random() < 0.7 or any(leg["pools"][0][:3] in ("hot", "cap", "pla") for leg in op["legs"]) or step:
            if not self.stopping:
                out = await self.write(rng, account, self.new("cancel", **about))
                await self.look(rng, (account, partition, op, out.get("token")))

    async def look(self, rng: Random, at: tuple[str, str, Json, str | None] | None = None) -> None:
        """One read about a recent booking, at a gateway or a validator."""
        if not (at or self.recent):
            return
        account, partition, booking, token = at or rng.choice(self.recent)
        leg = rng.choice(booking["legs"])
        ledger, pool = leg["ledger"], rng.choice([p for p in leg["pools"] if p != "deep"] or ["hot/a", "placed"])
        who, kind = (
            rng.choice((account, ledger)),
            rng.choices(("booking", "anywhere", "pool", "list", "check"), (3, 1, 3, 0.5, 2))[0],
        )
        how = {"consistency": rng.choice(("latest", "latest", "local")), "wait_ms": rng.choice((300, 2000, 4000))}
        how |= {"after": [token]} if token and rng.random() < 0.5 else {}
        if kind == "list":
            return await self.list_bookings(rng, ledger, pool)
        if kind == "check":
            who, options = rng.choice(self.accounts), [self.leg(rng, ledger, False) for _ in range(3)]
            op = {"op": "check", "partition": self.partition(rng, ledger), "options": options, "wait_ms": 4000}
            return await self.send(self.gateway(rng, who), who, op)
        op = (
            {"op": "read_pool", "ledger": ledger, "pool": pool}
            if kind == "pool"
            else {"op": "read_booking", "booking": booking["key"]}
        )
        op |= {"ledger": ledger, "account": account} if who == ledger and kind != "pool" else {}
        op |= {} if kind == "anywhere" else {"partition": partition}
        who = rng.choice((*self.accounts, ledger)) if kind == "pool" else who
        node = self.gateway(rng, who)
        if kind != "anywhere" and who not in self.accounts[1:] and rng.random() < 0.4:
            node = rng.choice([n for n in self.net.nodes.values() if ledger in n.ledgers and not n.retired])
        await self.send(node, who, op | how)

    async def list_bookings(self, rng: Random, ledger: str, pool: str) -> None:
        began, found, op = now(), [], {"op": "list_bookings", "ledger": ledger, "pools": [pool], "wait_ms": 2000}
        node = rng.choice(
            [n for n in self.net.nodes.values() if not n.retired and (n.party == ledger or ledger in n.ledgers)]
        )
        while (out := await self.send(node, ledger, op))["status"] == "ok":
            found += out["bookings"]
            if not out.get("next"):
                return self.note(t0=began, t1=now(), listed=found, ledger=ledger, pool=pool, node=node.name)
            op = op | {"cursor": out["next"]}

    async def follow(self, rng: Random, who: str, is_last: bool = False) -> bool:
        """One more page of a party's feed of all partitions."""
        op = {"op": "feed", "limit": rng.choice((7, 100, 1000, 1000)), "wait_ms": 4000}
        op |= ({"ledger": who} if who in self.ledgers else {}) | (
            {"cursor": self.cursors[who]} if who in self.cursors else {}
        )
        op |= {} if is_last or rng.random() < 0.15 else {"follow": True, "wait_ms": 1000}
        out = await self.send(self.gateway(rng, who), who, op, "follow")
        if out["status"] == "ok":
            self.cursors[who] = out["next"]
        return out["status"] == "ok" and not out["more"] and not out.get("passed_over")

    async def send_again(self, rng: Random) -> None:
        if self.done:
            who, op = rng.choice(self.done)
            await self.write(rng, who, op, tries=1, tag="again")

    async def move(self, rng: Random, ledger: str) -> None:
        source, target = self.partition(rng, ledger), self.partition(rng, ledger)
        source = rng.choice((source, ledger, rng.choice([name for name in self.used if ledger in name.split("+")])))
        what = rng.choices(
            (
                {"all": True},
                {"pools": ["placed", "placed/capped"], "count": rng.randint(1, 8)},
                {"pools": ["placed", "hot/b", "capped"], "count": 2},
            ),
            (2, 5, 2),
        )[0]
        if source != target:
            await self.write(rng, ledger, self.new("move", ledger=ledger, from_=source, to=target, **what), tries=4)

    async def bring_snapshot(self, rng: Random) -> None:
        """Moves of an empty page change nothing and aren't recorded, but count as much work toward a snapshot."""
        partition = rng.choice((*self.active, *self.active, *self.ledgers))
        ledger = rng.choice(partition.split("+"))
        if (
            to := ledger
            if ledger != partition
            else next((name for name in self.active if ledger in name.split("+")), None)
        ):
            moves = (
                self.new("move", ledger=ledger, all=True, page=9, from_=partition, to=to, wait_ms=300)
                for _ in range(160)
            )
            await self.together((self.fetch(self.gateway(rng, ledger), ledger, "/v1/ops", move) for move in moves), 40)

    async def switch(self, rng: Random, kind: str | None = None, partition: str | None = None) -> None:
        """An operator changes something for a few seconds, and changes it back."""
        kind = kind or rng.choice(self.switches)
        ledger, partner = rng.sample((partition or rng.choice(self.active)).split("+"), 2)
        account = self.accounts[-1] if kind == "remove" else rng.choice(self.accounts)
        rules = lambda *pools, **rules: {"op": "set_rules", "pools": pools, "rules": rules, "merge": True}
        on, off = {
            "leave": ({"op": "leave_partner", "partner": partner}, {"op": "allow_partners", "partners": [partner]}),
            "suspend": [{"op": "suspend_account", "account": account, "suspended": flag} for flag in (True, False)],
            "remove": [
                {"op": "admit_account", "account": account, "identities": ids} for ids in ([], [self.identity(account)])
            ],
            "close": ({"op": "close", "pools": ["gated"]}, {"op": "reopen", "pools": ["gated"]}),
            "stop": (rules("gated", stop_sell=True), rules("gated", stop_sell=False)),
            "lower": [rules(*CAPPED, max_per_account=cap) for cap in (CAP - 1, CAP)],
            "lift": [rules(*CAPPED, max_per_account=cap) for cap in (None, CAP)],
            "signer": [rules("offered", offer_keys=list(self.signers.values())[:n]) for n in (1, 2)],
        }[kind]
        subjects = {
            "leave": partner,
            "suspend": account,
            "remove": account,
            "close": "gated",
            "stop": "gated",
            "signer": self.signers["fares-b"],
        }
        what = kind, ledger, subjects.get(kind, "caps")
        if what in self.held or what[2] == "caps" and any(other[1:] == what[1:] for other in self.held):
            return
        self.held.add(what)
        on, off = (self.new(ledger=ledger, **op) for op in (on, off))
        self.note(event="switch", what=what, on=on["key"], off=off["key"])
        steps = self.undo[what] = [
            on,
            *[self.new("revoke", ledger=ledger, pools=["gated"], reason="all")] * (kind == "close"),
            off,
        ]
        while steps and not self.stopping:
            await asyncio.sleep(rng.choice((0, 0.5, 2, 5)) if steps[0] is off else 0)
            if (await self.write(rng, ledger, steps[0]))["status"] in FINAL:
                steps.pop(0)
        self.held -= set() if steps else {what}

    async def whole_feed(self, who: str, partition: str) -> None:
        op = {"op": "feed", "partition": partition, "limit": 1024} | ({"ledger": who} if who in self.ledgers else {})
        while (out := await self.insist(who, op, "whole feed")).get("more"):
            op = op | {"cursor": out["next"]}

    async def census(self) -> list[list[Any]]:
        async def count(partition: str, ledger: str, pool: str) -> None:
            op = {"op": "read_pool", "partition": partition, "ledger": ledger, "pool": pool, "counts": pool == "deep"}
            out = await self.insist(ledger, op, "census", 20)
            found.append(
                [partition, ledger, pool, {k: out[k] for k in ("free", "booked", "pending", "closed") if out.get(k)}]
            )

        found = []
        await self.together(
            count(name, *pool) for name in self.used for pool in self.pools if pool[0] in name.split("+")
        )
        return sorted(found, key=lambda row: row[:3])

    async def exhaust(self, rng: Random, ledger: str, pool: str) -> Json | None:
        """In a calm, each account books a scarce pool anywhere until it is refused. Nothing may stay `pending`."""
        for account in self.accounts:
            for _ in range(6):
                partition = rng.choice([name for name in self.used if ledger in name.split("+")])
                legs = [
                    {"ledger": n, "pools": [pool if n == ledger else "deep"], "count": 1} for n in partition.split("+")
                ]
                out = await self.insist(account, op := self.new("book", legs=legs), "exhaust", 30)
                if out["status"] not in FINAL:
                    return await self.insist(account, op | {"give_up": True})
                if out["status"] == "refused":
                    break

    async def settle_keys(self) -> None:
        async def finish(ledger: str, steps: list[Json]) -> None:
            for op in steps:
                await self.insist(ledger, op)

        self.stopping = True
        while self.tasks:
            await asyncio.wait(self.tasks)
        self.note(event="audit", used=self.used)
        await self.together(finish(what[1], steps) for what, steps in self.undo.items())
        await self.together(
            (
                self.insist(who, op | {"assurance": "full"} | ({"give_up": True} if op["op"] == "book" else {}))
                for who, op in list(self.unsure.values())
            ),
            200,
        )

    async def audit(self) -> None:
        await self.settle_keys()
        await self.together(
            self.exhaust(Random(self.rng.random()), n, pool) for n in self.ledgers for pool in (*CAPPED, "hot/b")
        )
        ledger, partner = self.rng.sample(self.active[-1].split("+"), 2)
        leave = self.new("leave_partner", ledger=ledger, partner=partner)
        back = self.new("allow_partners", ledger=ledger, partners=[partner])
        self.note(event="switch", what=("leave", ledger, partner), on=leave["key"], off=back["key"])
        await self.insist(ledger, leave)
        await asyncio.sleep(21)  # The last holds expire, and their units go home.
        before, after = None, await self.census()
        for _ in range(6):
            if before != after:
                await asyncio.sleep(1.5)
                before, after = after, await self.census()
        self.note(event="census", rows=after, is_still=before == after, left=[ledger, partner])
        await self.insist(ledger, back)
        await self.read_back()
        for who in self.accounts + self.ledgers:
            deadline = now() + 40
            while not (is_whole := await self.follow(self.rng, who, True)) and now() < deadline:
                pass
            self.note(event="followed", who=who, is_whole=is_whole)

    async def read_back(self) -> None:
        await self.together(self.whole_feed(who, name) for name in self.used for who in self.accounts + name.split("+"))
        await self.together((self.statement(*side) for side in self.some_sides(12)), 4)
        await asyncio.to_thread(self.verify)

    def some_sides(self, count: int) -> list[tuple[str, str, str]]:
        booked = sorted({(who, partition_of(op)) for who, op in self.done if op["op"] == "book"})
        return [
            (*pair, self.rng.choice(pair[1].split("+"))) for pair in self.rng.sample(booked, min(count, len(booked)))
        ]

    def access(self, who: str) -> tuple[object, ...]:
        url = self.net.nodes[self.net.gateways(who)[0]].url
        return "--url", url, "--token", self.net.tokens[who], "--genesis", self.net.dir / "genesis.json"

    async def statement(self, account: str, partition: str, ledger: str) -> None:
        words = "statement", "--ledger", ledger, "--partition", partition, "--check"
        ran = await asyncio.to_thread(self.net.run, *words, *self.access(account))
        self.note(
            event="statement", words=words, who=account, code=ran.returncode, said=(ran.stdout + ran.stderr)[-300:]
        )

    def verify(self) -> None:
        self.certified.close()
        lines = (self.folder / "certified.jsonl").read_text().splitlines()
        for line in map(json.loads, self.rng.sample(lines, min(80, len(lines)))):
            for name in ("op", "out"):
                (self.folder / f"{name}.json").write_text(json.dumps(line[name]))
            who = line["who"] if line["who"] in self.accounts else self.accounts[0]
            ran = self.net.run(
                "verify",
                self.folder / "out.json",
                "--op",
                self.folder / "op.json",
                "--fetch",
                "--timeout",
                3,
                *self.access(who),
                *["--account", who] * (who == line["who"]),
            )
            self.note(
                event="verified",
                key=line["op"]["key"],
                who=line["who"],
                code=ran.returncode,
                said=(ran.stdout + ran.stderr)[-300:],
            )
