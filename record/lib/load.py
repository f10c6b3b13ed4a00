"""What marketplaces, operators and readers ask for, and the audit that follows."""

from __future__ import annotations

import asyncio
import json
from collections.abc import Awaitable, Callable
from random import Random
from time import time as now
from typing import Any

from clients import Clients
from net import FINAL, Json

# Each ledger has these pools. All but `plenty`, `spare`, `deep` and `own` are dealt among its partitions.
PLAIN = ("plain/a", "plain/b", "plain/c")  # Moved and withdrawn. The rules of b change, and units of c are closed.
SHARED = ("shared/a", "shared/b", "shared/c")  # Pulled and moved. Units of c are closed.
CAPPED = ("capped/plain", "capped/shared")  # Their max_per_account changes.
DAYS = tuple(f"day/{n:02}" for n in range(24))  # Retired one after another.
EACH, WALKERS, LONGEST_HOLD_MS = 8, 4, 20_000
FAMILIES = (PLAIN, PLAIN, PLAIN, SHARED, SHARED, CAPPED)


class Load(Clients):
    async def stock(self, ledger: str) -> None:
        async def operate(op: str, **fields: Any) -> None:
            out = await self.insist(ledger, self.new(op, ledger=ledger, **fields), tag="set-up")
            assert out["status"] == "committed", out

        own = [f"own/{n}" for n in range(WALKERS)]
        for n, partition in enumerate(self.homes(ledger)):
            await operate(
                "stock",
                pools=[*PLAIN, *SHARED, *CAPPED, *DAYS],
                partition=partition,
                units=f"{n * EACH}-{n * EACH + EACH - 1}",
            )
            await operate(
                "stock", pools=[f"plenty/{partition}", f"spare/{partition}"], units="0-19999", partition=partition
            )
        await operate("stock", pools=["deep"], units="0-19999", partition=ledger)
        await operate("stock", pools=own, units="0-1", partition=ledger)
        await operate("set_rules", pools=[*SHARED, "deep", *own[::2]], rules={"shared": True})
        await operate("set_rules", pools=own[1::2], rules={"shared": True, "max_per_account": 2})
        for pool in CAPPED:
            await operate("set_rules", pools=[pool], rules=self.cap(pool, 5))

    @staticmethod
    def cap(pool: str, most: int | None) -> Json:
        return ({"max_per_account": most} if most else {}) | ({"shared": True} if pool.endswith("shared") else {})

    # Marketplaces

    async def probe(self, rng: Random, account: str, partition: str, assurance: str = "") -> None:
        op = self.booking(account, partition, lambda _: {"pools": [f"plenty/{partition}"], "count": 1})
        await self.write(
            rng,
            account,
            op | {"assurance": assurance or rng.choice(("full", "full", "overlap"))},
            rng.choice((1, 3)),
            "probe",
            1500,
        )

    async def rush(self, partition: str) -> None:
        """Fills every stage of the protocol, just before an outage."""
        for n in range(40):
            rng, account = Random(next(self.numbers)), self.accounts[n % 2 % len(self.accounts)]
            job = self.shop(rng, account, partition) if n % 3 else self.probe(rng, account, partition, "overlap")
            self.tasks.append(asyncio.create_task(job))
            self.tasks += [asyncio.create_task(self.extend(Random(n), account, partition))] if n % 5 == 0 else []
            await asyncio.sleep(0.006)

    async def shop(self, rng: Random, account: str, partition: str) -> None:
        """An account's shoppers in a partition share its bookings, so they race to confirm, replace and cancel."""

        def leg(ledger: str, family: tuple[str, ...] = ()) -> Json:
            def option() -> Json:
                if rng.random() < 0.12:
                    return {"pools": [rng.choice(family)], "units": [rng.randrange(len(self.homes(ledger)) * EACH)]}
                return {"pools": rng.sample(family, rng.choice((1, 1, 2))), "count": rng.choice((1, 1, 2))}

            family = family or rng.choice(FAMILIES)
            return {"any_of": [option() for _ in range(rng.choice((1, 1, 2)))], "same_units": rng.random() < 0.3}

        mine = self.mine[account, partition]
        target, dice = rng.choice(mine or ["nobody"]), rng.random()
        if dice < min(0.55, len(mine) / 14):
            op = self.new("cancel", partition=partition, booking=target)
            op |= {"legs": rng.sample(range(3), rng.choice((1, 1, 2)))} if rng.random() < 0.3 else {}
        elif dice > 0.88:
            op = self.new("confirm", partition=partition, booking=rng.choice(mine[-3:] or ["nobody"]))
        else:
            op = self.booking(account, partition, leg)
            if rng.random() < 0.25:
                ledger = rng.choice(partition.split("+"))
                op["legs"].append({"ledger": ledger, **leg(ledger, DAYS[max(0, self.today - 1) :][:3])})
            op |= {"hold_ms": rng.choice((200, 700, 2000, 2000, 5000, LONGEST_HOLD_MS))} if rng.random() < 0.6 else {}
            op |= {"replaces": target} if rng.random() < 0.35 else {}
            op |= {"terms": rng.randbytes(32).hex()} if rng.random() < 0.2 else {}
            self.recent[account, partition].append(op["key"])
            if rng.random() < 0.1:
                mine.append(op["key"])  # Others may now cancel it before it arrives.
        out = await self.write(rng, account, op | {"assurance": rng.choice(("full", "overlap"))}, rng.choice((1, 3, 6)))
        if op["op"] == "book" and out["status"] not in FINAL and rng.random() < 0.3:
            out = await self.write(rng, account, op | {"give_up": True}, 3)
        gone = out.get("effect", "").startswith("already_") and op["op"] == "cancel" and "legs" not in op
        gone |= out.get("reason") in ("expired", "replaced", "revoked", "cancelled", "cancel_until_ms")
        gone |= out["status"] == "committed" and (
            op["op"] == "cancel" and "legs" not in op or "replaces" in op and "hold_ms" not in op
        )
        if gone and (old := op.get("booking") or op.get("replaces")) in mine:
            mine.remove(old)
        if op["op"] == "book" and out["status"] in ("committed", "pending", "lost") and op["key"] not in mine:
            mine.append(op["key"])

    async def extend(self, rng: Random, account: str, partition: str) -> None:
        """Races the shoppers' confirmations, and the hold's end."""
        key = rng.choice(self.mine[account, partition][-3:] or ["nobody"])
        op = self.new(
            "extend", partition=partition, booking=key, hold_ms=rng.choice((900, 3000, 6000, LONGEST_HOLD_MS))
        )
        await self.write(rng, account, op | {"assurance": rng.choice(("full", "overlap"))}, rng.choice((1, 3)))

    async def certify(self, rng: Random, partition: str) -> None:
        account, ledger = rng.choice(self.accounts), rng.choice(partition.split("+"))
        op = rng.choice(
            (
                self.new(
                    "attest", partition=partition, booking=rng.choice(self.mine[account, partition] or ["nobody"])
                ),
                self.new("statement", partition=partition, ledger=ledger),
            )
        )
        who, more = rng.choice(((account, {}), (ledger, {"ledger": ledger, "account": account})))
        await self.write(rng, who, op | more, rng.choice((1, 3)))

    async def dive(self, rng: Random, account: str) -> None:
        """`deep` is shared and never runs out."""
        partition = rng.choice([name for name in self.net.partitions if "+" in name])
        op = self.booking(account, partition, lambda _: {"pools": ["deep"], "count": rng.choice((1, 3))})
        await self.write(rng, account, op, 3, "must", 8000)

    async def overreach(self, rng: Random, account: str) -> None:
        """Every leg could pull what it lacks, but for the last, which asks for a unit that nobody has."""
        op = self.booking(account, rng.choice(self.net.partitions), lambda _: {"pools": ["deep"], "count": 16})
        op["legs"].append(
            {"ledger": op["legs"][0]["ledger"], "pools": [rng.choice((PLAIN[0], SHARED[0]))], "units": [999]}
        )
        await self.write(rng, account, op, 3, "blame", 8000)

    async def waver(self, rng: Random, account: str) -> None:
        """Gives a booking up while it is on its way. If it was made, cancels it elsewhere, and then where it is."""
        partition, elsewhere = rng.sample(self.net.partitions, 2)
        op = self.booking(account, partition, lambda _: {"pools": [rng.choice(PLAIN + SHARED)], "count": 1})
        _, out = await asyncio.gather(self.write(rng, account, op, 1), self.write(rng, account, op | {"give_up": True}))
        for named in (elsewhere, partition) if out["status"] == "committed" else ():
            await self.write(rng, account, self.new("cancel", partition=named, booking=op["key"]))

    async def walk(self, rng: Random, number: int) -> None:
        """The only customer of a shared pool takes all of it in some partition, and gives it back."""
        account, partition = self.accounts[0], rng.choice(self.net.partitions)
        op = self.booking(account, partition, lambda _: {"pools": [f"own/{number}"], "count": 2})
        op |= {"hold_ms": 1000} if rng.random() < 0.3 else {}
        out = await self.write(rng, account, op, 2, "must", 8000)
        if out["status"] != "refused":
            await asyncio.sleep(rng.choice((0, 0, 1.3)))
            await self.write(rng, account, self.new("cancel", partition=partition, booking=op["key"]))

    async def repeat(self, rng: Random) -> None:
        who, op = rng.choice(self.done) if rng.random() < 0.5 else self.done[-1]
        await self.write(rng, who, op | {"assurance": "full"}, 1, "repeat")
        if op["op"] in ("book", "cancel") and rng.random() < 0.3:
            await self.write(
                rng, who, op | ({"traveler": "x"} if "booking" not in op else {"booking": "x"}), 1, "other body"
            )

    # Operators

    def amount(self, rng: Random, ledger: str) -> Json:
        some = (
            {"count": rng.randint(1, 3)}
            if rng.random() < 0.7
            else {"units": sorted(rng.sample(range(len(self.homes(ledger)) * EACH), rng.choice((1, 4))))}
        )
        return some | {flag: True for flag in ("same_units", "all_or_none") if rng.random() < 0.15}

    async def move(self, rng: Random, ledger: str) -> None:
        source, to = rng.sample(self.homes(ledger), 2)
        pools = rng.sample(rng.choice((*FAMILIES, DAYS[max(0, self.today - 1) :][:3])), rng.randint(1, 2))
        op = self.new("move", ledger=ledger, pools=pools, from_=source, to=to, **self.amount(rng, ledger))
        await self.write(rng, ledger, op, rng.choice((1, 3, 6)))

    async def withdraw(self, rng: Random, ledger: str) -> None:
        """Takes a unit out of sale, and stocks it again somewhere."""
        pool = rng.choice(PLAIN + SHARED)
        op = self.new("withdraw", ledger=ledger, pools=[pool], count=1, partition=rng.choice(self.homes(ledger)))
        out = await self.write(rng, ledger, op, 3)
        out = out if out["status"] != "pending" and out["status"] != "lost" else await self.write(rng, ledger, op)
        for unit in out["holds"][0]["units"] if out["status"] == "committed" else ():
            again = self.new(
                "stock", ledger=ledger, pools=[pool], units=f"{unit}-{unit}", partition=rng.choice(self.homes(ledger))
            )
            await self.write(rng, ledger, again, tag="restock")
        if rng.random() < 0.2:
            twice = self.new(
                "stock", ledger=ledger, pools=[CAPPED[1]], units="3-3", partition=rng.choice(self.homes(ledger))
            )
            await self.write(rng, ledger, twice, 2, "stocked twice")

    async def rescue(self, rng: Random, partition: str, ledger: str) -> None:
        """Brings one unit home, and sells it there."""
        began, pools = now(), [f"spare/{partition}"]
        out = await self.write(
            rng, ledger, self.new("move", ledger=ledger, pools=pools, count=1, from_=partition, to=ledger), 4
        )
        if out["status"] == "committed":
            sale = self.booking(self.accounts[0], ledger, lambda _: {"pools": pools, "units": out["holds"][0]["units"]})
            if (await self.write(rng, self.accounts[0], sale, 6, "must"))["status"] == "committed":
                self.progress[f"{ledger} home from {partition}"] = began

    async def govern(self, rng: Random, ledger: str, subject: str) -> None:
        """One change at a time for each subject, so that the order of its values is known."""

        async def operate(op: str, **fields: Any) -> None:
            await self.write(rng, ledger, self.new(op, ledger=ledger, **fields))

        if subject == "closures":
            units = sorted(rng.sample(range(len(self.homes(ledger)) * EACH), 4))
            await operate(rng.choice(("close", "reopen", "reopen")), pools=[PLAIN[2], SHARED[2]], units=units)
        elif subject == "rules":
            soon = int(now() * 1000) + 2500
            rules = rng.choice(
                ({}, {"min_pools": 2}, {"max_hold_ms": 1000}, {"sell_until_ms": soon}, {"cancel_until_ms": soon})
            )
            await operate("set_rules", pools=[PLAIN[1]], rules=rules)
        elif subject == "caps":
            pool = rng.choice(CAPPED)
            await operate("set_rules", pools=[pool], rules=self.cap(pool, rng.choice((None, 2, 3, 5, 5))))
        elif subject == "handovers":
            await operate("set_validators", validators=[], min_margin=rng.randint(900, 1100))
        elif subject == "days" and self.today < len(DAYS) - 3:
            await operate("retire", pools=[DAYS[self.today]])
            self.today += 1
        elif subject == "accounts" and len(self.accounts) > 1:
            read = {
                "op": "read_account",
                "partition": rng.choice(self.homes(ledger)),
                "ledger": ledger,
                "account": self.accounts[1],
            }
            units = (await self.read(rng, ledger, read)).get("account", {}).get("units", 0)
            op, on, off = rng.choice(
                (
                    ("suspend_account", {"suspended": True}, {"suspended": False}),
                    ("limit_account", {"max_units": units + 2}, {}),
                )
            )
            await operate(op, account=self.accounts[1], **on)
            await asyncio.sleep(rng.random() * 1.5)
            await operate(op, account=self.accounts[1], **off)

    async def revoke(self, rng: Random, ledger: str) -> None:
        account, partition = rng.choice(self.accounts), rng.choice(self.homes(ledger))
        op = self.new("revoke", ledger=ledger)
        if rng.random() < 0.6:
            keys = rng.choice((self.mine[account, partition], list(self.recent[account, partition])[-3:]))
            op |= {"partition": partition, "account": account, "booking": rng.choice(keys or ["nobody"])}
        else:
            op |= {"pools": [rng.choice(PLAIN + SHARED + CAPPED)]}
            op |= {"units": sorted(rng.sample(range(len(self.homes(ledger)) * EACH), 6))} if rng.random() < 0.7 else {}
        await self.write(rng, ledger, op | {"reason": op["key"]}, rng.choice((1, 3)))

    async def amend(self, rng: Random, partition: str, ledger: str) -> None:
        account, family = rng.choice(self.accounts), rng.choice((PLAIN[::2], SHARED, CAPPED))
        op = self.new(
            "amend",
            ledger=ledger,
            partition=partition,
            account=account,
            booking=rng.choice(self.mine[account, partition] or ["nobody"]),
            leg=partition.split("+").index(ledger) if rng.random() < 0.9 else rng.randrange(3),
            to={"pools": rng.sample(family, rng.choice((1, 1, 2))), "count": rng.choice((1, 1, 2))},
            reason="train cancelled",
        )
        await self.write(rng, ledger, op | ({"waive": True} if rng.random() < 0.2 else {}), rng.choice((1, 3)))

    async def bring_snapshot(self, rng: Random) -> None:
        """Moves of an empty page change nothing and aren't recorded, but count as much work toward the next
        snapshot."""
        partition, ledger = rng.choice(self.sides)
        gateway, to = (
            self.net.nodes[self.net.gateways(ledger)[0]],
            rng.choice([p for p in self.homes(ledger) if p != partition]),
        )
        moves = (self.new("move", ledger=ledger, all=True, page=9, from_=partition, to=to) for _ in range(150))
        await self.together((self.fetch(gateway, ledger, "/v1/ops", move | {"wait_ms": 300}) for move in moves), 30)

    # Readers

    async def browse(self, rng: Random, partition: str) -> None:
        ledger, account = rng.choice(partition.split("+")), rng.choice(self.accounts)
        side, family = (
            {"partition": partition, "ledger": ledger},
            rng.choice((*FAMILIES, DAYS[max(0, self.today - 2) :][:3])),
        )
        key, anyone = rng.choice(self.recent[account, partition] or ["nobody"]), rng.choice((account, ledger))
        await self.read(
            rng,
            *rng.choice(
                [
                    (anyone, {"op": "read_pool", **side, "pool": rng.choice(family)}),
                    (anyone, {"op": "read_pool", **side, "pool": rng.choice(family)}),
                    (anyone, {"op": "read_pool", **side, "pool": f"plenty/{partition}", "counts": True}),
                    (anyone, {"op": "search", **side, "pools": list(family)}),
                    (account, {"op": "read_booking", "partition": partition, "booking": key}),
                    (account, {"op": "read_booking", "partition": partition, "booking": key}),
                    (rng.choice(self.accounts), {"op": "read_booking", "partition": partition, "booking": key}),
                    (ledger, {"op": "read_booking", **side, "account": account, "booking": key}),
                    (anyone, {"op": "read_account", **side} | ({"account": account} if anyone == ledger else {})),
                    (
                        ledger,
                        {"op": "list_bookings", **side, "pools": list(family[:2]), "limit": 1000}
                        | ({"units": sorted(rng.sample(range(2 * EACH), 8))} if rng.random() < 0.3 else {}),
                    ),
                ]
            ),
        )

    async def probe_reads(self, _: Random, partition: str, gateway: str) -> None:
        began, node = now(), self.net.nodes[gateway]
        out = await self.send(
            node, node.party, {"op": "read_booking", "partition": partition, "booking": "nobody", "wait_ms": 3000}
        )
        if out["status"] == "ok":
            self.progress[f"{partition} is read at {gateway}"] = began

    async def compare_legs(self, rng: Random, partition: str) -> None:
        """Reads one ledger's count of `plenty`, and then another's at any node, `latest` or with the first one's
        token."""
        account, mode = self.accounts[0], rng.choice(("latest", "token"))
        one, other = rng.sample(partition.split("+"), 2)
        op = {
            "op": "read_pool",
            "partition": partition,
            "pool": f"plenty/{partition}",
            "counts": True,
            "wait_ms": 500,
            "consistency": "local",
            "assurance": rng.choice(("full", "overlap")),
        }
        if (first := await self.send(rng.choice(self.readers(account, partition)), account, op | {"ledger": one}))[
            "status"
        ] == "ok":
            op |= {"ledger": other} | ({"after": [first["token"]]} if mode == "token" else {"consistency": "latest"})
            if (second := await self.send(rng.choice(self.readers(account, partition)), account, op))["status"] == "ok":
                self.note(legs=mode, partition=partition, first=first, second=second)

    def feeds(self) -> list[tuple[str, Json]]:
        return [
            (ledger, {"op": "feed", "partition": partition, "ledger": ledger}) for partition, ledger in self.sides
        ] + [
            (account, {"op": "feed", "partition": partition})
            for partition in self.net.partitions
            for account in self.accounts
        ]

    async def follow(self, rng: Random, who: str, feed: Json) -> None:
        """Takes each page of a feed from another node."""
        out = await self.read(rng, who, feed | {"limit": rng.choice((3, 100, 1000)), "follow": rng.random() < 0.3})
        if out["status"] == "ok":
            feed["cursor"] = out["next"]

    async def start(self) -> None:
        def spawn(count: int, rest_s: float, step: Callable[..., Awaitable[None]], *arguments: Any) -> None:
            async def loop(rng: Random) -> None:
                while not self.stopping:
                    await asyncio.sleep(min(4, rest_s * rng.random() * 2 / self.pace))
                    if not self.stopping and rng.random() * rest_s < 4:
                        await step(rng, *arguments)

            self.tasks += [
                asyncio.create_task(loop(Random(f"{self.seed}/{len(self.tasks)}/{n}"))) for n in range(count)
            ]

        self.note(event="network", ledgers=self.net.ledgers, partitions=self.net.partitions, accounts=self.accounts)
        await asyncio.gather(*map(self.stock, self.net.ledgers))
        for partition in self.net.partitions:
            shared = "+" in partition
            for account in self.accounts:
                spawn(2, 0.4, self.probe, account, partition)
                for gateway in self.net.gateways(account):
                    spawn(1, 0.7, self.probe_reads, partition, gateway)
                spawn(7 if shared else 2, 0.12, self.shop, account, partition)
            spawn(10 if shared else 2, 0.1, self.browse, partition)
            spawn(4 * shared, 0.1, self.compare_legs, partition)
        for account in self.accounts:
            spawn(1, 0.5, self.dive, account)
            spawn(1, 0.5, self.overreach, account)
            spawn(2, 0.5, self.waver, account)
        for number in range(WALKERS):
            spawn(1, 0.1, self.walk, number)
        for ledger in self.net.ledgers:
            spawn(3, 0.2, self.move, ledger)
            spawn(1, 0.6, self.withdraw, ledger)
            spawn(2, 1, self.revoke, ledger)
            for subject, rest_s in (("closures", 1), ("rules", 2), ("caps", 5), ("accounts", 6)):
                spawn(1, rest_s, self.govern, ledger, subject)
            spawn(self.churn, 8, self.govern, ledger, "handovers")
        spawn(1, 12, self.govern, "hotel", "days")
        for partition, ledger in self.sides:
            spawn(0 if partition == ledger else 2, 0.8, self.rescue, partition, ledger)
        for who, feed in self.feeds():
            spawn(1, 0.3, self.follow, who, feed)
        spawn(3, 0.2, self.repeat)
        spawn(1, 1.5, self.bring_snapshot)
        for partition in self.net.partitions:
            spawn(1, 0.4, self.certify, partition)
            for account in self.accounts:
                spawn(1, 0.3, self.extend, account, partition)
        for side in self.sides:
            spawn(1, 0.4, self.amend, *side)

    async def audit(self) -> None:
        """Settles each write that may have taken effect, and reads back every feed, booking and pool."""
        self.note(event="end")
        self.stopping = True
        await asyncio.gather(*self.tasks)
        await self.together(self.insist(who, op | {"assurance": "full"}) for who, op in list(self.unsure.values()))
        await self.together(self.fill_caps(ledger) for ledger in self.net.ledgers)
        shared = [partition for partition in self.net.partitions if "+" in partition]
        for partition in shared:
            op = self.booking(self.accounts[0], partition, lambda _: {"pools": ["deep"], "count": 3}, hold_ms=200)
            await self.insist(self.accounts[0], op, tag="must")
        await asyncio.sleep(LONGEST_HOLD_MS / 1000 + 1)
        for partition, ledger in (side for side in self.sides if side[0] in shared):
            op = {"op": "read_pool", "partition": partition, "ledger": ledger, "pool": "deep", "counts": True}
            await self.insist(ledger, op, tag="idle")

        async def read_all(who: str, feed: Json) -> None:
            while (page := await self.insist(who, feed | {"limit": 1000}))["more"]:
                feed["cursor"] = page["next"]
            other = next(name for name in self.homes(feed.get("ledger", "hotel")) if name != feed["partition"])
            astray = feed | {"partition": other, "cursor": page["next"]}
            _, out = await self.fetch(self.net.nodes[self.net.gateways(who)[0]], who, "/v1/ops", astray)
            self.note(astray=astray, code=out.get("error", {}).get("code"))

        await self.together(read_all(*feed) for feed in self.feeds())
        sets = (await self.fetch(self.net.nodes[self.net.gateways(self.accounts[0])[0]], self.accounts[0], "/v1/sets"))[
            1
        ]
        (self.folder / "sets.json").write_text(json.dumps(sets))
        rng = Random(self.seed)
        await self.together(
            self.insist(who, {"op": "read_booking", "partition": partition, "booking": key})
            for key, (who, partition) in self.bookings.items()
        )
        everywhere = [
            (ledger, {"partition": partition, "ledger": ledger}, node)
            for partition, ledger in self.sides
            for node in self.net.nodes.values()
            if not node.retired and (node.party in (ledger, *self.accounts) or node.name in self.net.weights(ledger))
        ]
        own = [f"own/{n}" for n in range(WALKERS)]
        await self.together(
            self.insist(node.party or ledger, {"op": "read_pool", **side, "pool": pool}, node)
            for ledger, side, node in everywhere
            for pool in (*PLAIN, *SHARED, *CAPPED, *own, rng.choice(DAYS))
        )
        await self.together(
            self.insist(ledger, {"op": "read_account", **side, "account": account}, node)
            for ledger, side, node in everywhere
            if node.party not in self.accounts
            for account in self.accounts
        )
        await self.together(map(self.list_all, self.net.ledgers))
        self.note(event="audited")

    async def list_all(self, ledger: str) -> None:
        """Pages through all of the ledger's partitions."""
        op, listed = (
            {"op": "list_bookings", "ledger": ledger, "pools": [*PLAIN, *SHARED, *CAPPED, *DAYS, "deep"], "limit": 7},
            [],
        )
        while True:
            page = (
                await self.fetch(
                    self.net.nodes[self.net.gateways(ledger)[0]], ledger, "/v1/ops", op | {"wait_ms": 30_000}
                )
            )[1]
            listed += [each["booking"] for each in page.get("bookings", [])]
            if "next" not in page:
                return self.note(listing=op, listed=listed, status=page["status"])
            op["cursor"] = page["next"]

    async def fill_caps(self, ledger: str) -> None:
        """Whatever happened, an account can still take exactly its cap, with nobody in its way."""
        account = self.accounts[0]
        await self.insist(
            ledger, self.new("revoke", ledger=ledger, pools=[f"own/{n}" for n in range(WALKERS)], reason="audit")
        )
        for number in range(WALKERS):
            op = self.booking(account, ledger, lambda _: {"pools": [f"own/{number}"], "count": 2}, hold_ms=5000)
            await self.insist(account, op, tag="must")
        for pool in CAPPED:
            await self.insist(ledger, self.new("revoke", ledger=ledger, pools=[pool], reason="audit"))
            for partition in set(self.homes(ledger)) - {ledger}:
                await self.insist(
                    ledger, self.new("move", ledger=ledger, pools=[pool], count=99, from_=partition, to=ledger)
                )
            for _ in range(7):
                await self.insist(
                    account, self.booking(account, ledger, lambda _: {"pools": [pool], "count": 1}), tag="fill"
                )
