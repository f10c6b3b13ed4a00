"""The scenarios. In each, partitions open while the fault is in force. Afterwards every gateway must book again."""

import asyncio
import itertools
import os
import signal
from collections.abc import Awaitable, Callable, Iterable
from random import Random
from time import time as now
from typing import Any

from many.history import Weights
from many.load import Load, name_of
from net import Json, Net, Node, has_ended
from power import cut_power

SCENARIOS = [
    "dark",
    "half_open",
    "pile",
    "flap",
    "kill_all",
    "gateways",
    "lost_disk",
    "leave_dark",
    "split",
    "replace",
    "replace_in_dark",
    "join",
]
AT_SCALE = ["rush", "racing_moves", "shrinking_overlap"]
STALL_S, HOPELESS_S = 30, 90


def has_quorum(weights: Weights, names: Iterable[str]) -> bool:
    return 3 * sum(weights.get(name, 0) for name in set(names)) > 2 * sum(weights.values())


class Faults:
    def __init__(self, net: Net, load: Load, seed: int, rate: float) -> None:
        self.net, self.load, self.rng, self.rate = net, load, Random(seed + 1), rate
        self.scenario, self.is_killing, self.generations, self.no_churn = "none", False, itertools.count(1), set()

    def log(self, event: str, **more: object) -> None:
        self.load.note(event=event, scenario=self.scenario, load=os.getloadavg()[0], **more)

    def names(self, gateways: bool) -> list[str]:
        return [n.name for n in self.net.nodes.values() if not n.retired and bool(n.party) == gateways]

    async def wait(self, least: float, most: float) -> None:
        await asyncio.sleep(self.rng.uniform(least, most))

    async def status(self, name: str) -> Json:
        node = self.net.nodes[name]
        return (await self.load.fetch(node, node.party or self.load.accounts[0], "/v1/status"))[1]

    async def act(self, action: str, names: list[str]) -> None:
        net, rest = self.net, [name for name in self.net.nodes if name not in names]
        self.note_deaths()
        self.log("fault", action=action, names=names)
        if action in ("kill", "stop", "wipe"):
            await asyncio.to_thread(net.kill, names, signal.SIGTERM if action == "stop" else signal.SIGKILL)
            for name in names * (action == "wipe"):
                net.wipe(name)
        elif action == "pause":
            net.notify(names, signal.SIGSTOP)
        else:
            net.cut(*{"cut": (names,), "deaf": (names, rest, False), "mute": (rest, names, False)}[action])

    def note_deaths(self) -> None:
        for node in self.net.nodes.values():
            if node.pidfd is not None and has_ended(node.pidfd):
                self.net.kill([node.name])
                self.log("died", name=node.name, last=(self.net.dir / "logs" / f"{node.name}.log").read_text()[-600:])

    def restore(self) -> None:
        self.note_deaths()
        self.net.heal()
        self.net.notify([node.name for node in self.net.nodes.values() if node.paused], signal.SIGCONT)
        self.net.start(self.names(False) + self.names(True))
        self.log("restore")

    async def expect(self, what: str, probe: Callable[[], Awaitable[object]]) -> None:
        began = now()
        while (last := await probe()) is not True and now() - began < HOPELESS_S:
            await asyncio.sleep(0.3)
        self.log("waited", what=what, seconds=now() - began, last=last)
        if last is not True:
            self.log("statuses", of={name: await self.status(name) for name in self.names(False) + self.names(True)})
            raise TimeoutError(what)

    async def expect_bookings(self, partitions: Iterable[str], gateways: list[str]) -> None:
        """An answer from a block counts, and so does one that an operator's switch explains."""

        async def book(partition: str, node: Node) -> None:
            async def probe() -> object:
                out = await self.load.send(node, node.party, op, "probe")
                return "height" in out or out.get("error", {}).get("code") == "unauthorized" or out

            op = self.load.new(
                "book", legs=[self.load.leg(self.rng, n, True) for n in partition.split("+")], wait_ms=3000
            )
            await self.expect(f"{partition} at {node.name}", probe)

        nodes = [self.net.nodes[name] for name in gateways if self.net.nodes[name].party in self.load.accounts]
        await asyncio.gather(*(book(partition, node) for partition in set(partitions) for node in nodes))

    async def expect_rest(self, absent: list[str]) -> None:
        """Whatever has its quorums goes on."""
        up = {n for n in self.net.ledgers if has_quorum(self.net.weights(n), set(self.names(False)) - set(absent))}
        partitions = [name for name in (*up, *self.load.active) if set(name.split("+")) <= up]
        steady = [n for n in self.names(True) if n not in absent and self.net.nodes[n].party != self.load.accounts[-1]]
        await self.expect_bookings(partitions, steady)

    async def expect_voters(self) -> None:
        async def votes(name: str) -> object:
            status = await self.status(name)
            own = [v for ledger in status.get("ledgers", []) for v in ledger["validators"] if v["name"] == name]
            return bool(own) and all(v["reachable"] for v in own) or [own, status.get("warnings")]

        await asyncio.gather(
            *(self.expect(f"{name} votes", lambda name=name: votes(name)) for name in self.names(False))
        )

    def enough_to_stop(self, ledger: str) -> list[str]:
        weights = self.net.weights(ledger)
        names = sorted(weights, key=lambda name: len(self.net.nodes[name].ledgers) + self.rng.random() * 2)
        return next(names[:n] for n in range(99) if not has_quorum(weights, names[n:]))

    def open(self, *ledgers: str) -> str:
        """Several parties begin to use a combination at the same moment."""
        partition = self.load.open_next(*ledgers)
        for _ in range(self.rng.randint(1, 5)):
            self.load.spawn(self.load.shop(Random(self.rng.random()), partition))
        return partition

    def silence(self) -> str:
        return self.rng.choice(("kill", "pause", "cut", "deaf", "mute"))

    async def none(self, ledger: str) -> None:
        self.open()
        await self.wait(4, 4)

    async def dark(self, ledger: str) -> None:
        self.open(ledger)
        await self.wait(0, 0.25)
        await self.act(self.silence(), absent := self.enough_to_stop(ledger))
        self.open()
        await self.expect_rest(absent)
        await self.wait(*self.rng.choice(((1, 4), (12, 16))))

    async def half_open(self, ledger: str) -> None:
        await self.act(self.silence(), absent := self.enough_to_stop(ledger))
        partition = self.open(ledger)
        for other in set(partition.split("+")) - {ledger}:
            op = self.load.new(
                "move", ledger=other, from_=other, to=partition, pools=["placed", "hot/b", "capped"], count=3
            )
            self.load.spawn(self.load.write(self.rng, other, op))
        await self.expect_rest(absent)
        await self.wait(3, 7)
        await self.act("kill", self.rng.sample(self.names(False) + self.names(True), 5))

    async def pile(self, ledger: str) -> None:
        for step in range(10):
            step % 4 or self.open()
            if self.rng.random() < 0.3:
                self.restore()
            await self.act(
                self.rng.choice((self.silence(), "stop")), self.rng.sample(self.names(False) + self.names(True), 2)
            )
            await self.wait(0.1, 1.2)

    async def flap(self, ledger: str) -> None:
        partition = self.open(ledger)
        for _ in range(4):
            await self.wait(0, 1.5)
            await self.act(
                self.rng.choice(("pause", "cut", "mute")), self.enough_to_stop(self.rng.choice(partition.split("+")))
            )
            await self.wait(0.5, 3)
            self.restore()

    async def kill_all(self, ledger: str) -> None:
        self.open(), self.open()
        await self.wait(0.02, 0.4)
        await self.act("kill", self.names(False) + self.names(True))

    async def power(self, ledger: str) -> None:
        """The second cut may fall into the restart."""
        for _ in range(2):
            self.restore()
            self.open(), self.open()
            await self.wait(0.5, 6)
            self.log("fault", action="power", names=(everyone := self.names(False) + self.names(True)))
            await asyncio.to_thread(cut_power, self.net, everyone)

    async def gateways(self, ledger: str) -> None:
        for _ in range(3):
            partition = self.open()
            await self.wait(0, 1)
            if "leave" in self.load.switches:
                self.load.spawn(self.load.switch(Random(self.rng.random()), "leave", partition))
            await self.act(self.rng.choice(("kill", "wipe", "wipe", "cut")), self.rng.sample(self.names(True), 4))
            await self.wait(0, 2)
            self.restore()

    async def lost_disk(self, ledger: str) -> None:
        self.open(ledger)
        await self.wait(0, 0.4)
        await self.act("wipe", [self.rng.choice(list(self.net.weights(ledger)))])
        self.open(ledger)
        await self.wait(0, 2)

    async def split(self, ledger: str) -> None:
        self.open(ledger)
        await self.wait(0, 0.4)
        await self.act(
            "cut", [*self.net.weights(ledger), *self.net.gateways(ledger), *self.rng.sample(self.names(True), 3)]
        )
        self.open(ledger)
        await self.wait(3, 10)

    async def leave_dark(self, ledger: str) -> None:
        partition = self.open(ledger)
        await self.wait(0, 2)
        await self.act(self.silence(), absent := self.enough_to_stop(ledger))
        for kind in self.load.switches * 2:
            self.load.spawn(self.load.switch(Random(self.rng.random()), kind, partition))
        await self.expect_rest(absent)
        await self.wait(2, 6)

    async def command(self, *words: object) -> bool | str:
        """Takes over any process that the localnet starts for it."""
        ran = await asyncio.to_thread(self.net.run, *words, "--dir", self.net.dir, "--timeout", 10)
        for node in self.net.adopt():
            await asyncio.to_thread(self.net.kill, [node.name], signal.SIGTERM)
            self.net.start([node.name])
        self.net.heal()
        return ran.returncode == 0 or (ran.stdout + ran.stderr)[-600:]

    async def hand_over(self, ledger: str, leavers: list[str]) -> None:
        """Newcomers take these validators' places in one ledger."""

        async def swap() -> bool | str:
            said = await self.command("validators", "set", "--ledger", ledger, *words)
            return leavers[0] not in self.net.weights(ledger) or said

        weights, generation = self.net.weights(ledger), next(self.generations)
        words = [word for old in leavers for word in (f"{old}=0", f"{old.split('-g')[0]}-g{generation}={weights[old]}")]
        self.log("fault", action="replace", names=leavers)
        self.open(ledger)
        await self.expect(f"{ledger} replaces {leavers}", swap)

    async def retire(self) -> None:
        """Stops those that serve no ledger any more, once they may."""
        for old in set(self.names(False)).difference(*map(self.net.weights, self.net.ledgers)):
            await self.expect(
                f"{old} retires",
                lambda: self.command("status", "--retired", self.net.dir / "keys" / f"{old}.card.json"),
            )
            self.net.nodes[old].retired = True
            self.net.kill([old])

    async def replace(self, ledger: str) -> None:
        weights = self.net.weights(ledger)
        await self.hand_over(ledger, self.rng.sample(list(weights), self.rng.choice((1, 2, len(weights)))))
        await self.retire()
        await self.act(self.rng.choice(("kill", "wipe")), self.rng.sample(self.names(True), 3))
        self.open(ledger)

    async def replace_in_dark(self, ledger: str) -> None:
        rest = set(self.names(False)) - set(absent := self.enough_to_stop(ledger))
        partner = self.rng.choice([n for n in self.net.ledgers if has_quorum(self.net.weights(n), rest)])
        await self.act(self.rng.choice(("kill", "pause")), absent)
        self.open(ledger, partner)
        await self.wait(0.5, 3)
        leavers = sorted(rest & self.net.weights(partner).keys())
        await self.hand_over(partner, leavers[: self.rng.choice((1, 9))])
        await self.wait(1, 5)
        self.restore()
        await self.retire()

    async def join(self, ledger: str) -> None:
        """A ledger with a charter, on validators that run already. Its partitions open amid a fault."""
        name, validators = f"new{next(self.generations)}", self.rng.sample(self.names(False), 4)
        self.log("fault", action="join", names=[name])
        await self.expect(f"{name} joins", lambda: self.command("ledger", "add", name, *(f"{v}=1" for v in validators)))
        await self.load.add_ledger(name)
        await self.rng.choice((self.dark, self.half_open, self.split))(name)

    async def churn(self, rng: Random) -> None:
        ledger = rng.choice(self.net.ledgers)
        if ledger not in self.no_churn:
            await self.load.write(
                rng, ledger, self.load.new("set_validators", ledger=ledger, validators=[], min_margin=1000), 2
            )

    async def flood(self, seconds: float, rate: float, partitions: list[str], fields: Callable[[str], Json]) -> None:
        began, sent, streams = now(), 0, []
        while now() - began < seconds:
            await asyncio.sleep(0.05)
            due, account = int((now() - began) * rate) - sent, self.rng.choice(self.load.accounts)
            ops = [self.load.new("book", **fields(self.rng.choice(partitions)), wait_ms=8000) for _ in range(due)]
            streams.append(
                self.load.spawn(self.load.stream(self.load.gateway(self.rng, account), account, ops, "flood"))
            )
            sent += due
        self.log("flood", began=began, sent=sent, partitions=partitions)
        await asyncio.wait(streams)

    async def rooms(self, ledger: str, is_shared: bool, width: int = 2) -> tuple[str, list[str], asyncio.Task[Any]]:
        """200 rooms that combinations want. The winners only hold them, so they are fought over again and again."""
        pool = f"rooms/{next(self.generations)}"
        others = sorted(set(self.net.ledgers) - {ledger})
        partners = [*itertools.combinations(others, 1), *itertools.combinations(others * (width > 2), 2)]
        partitions = [name_of((ledger, *some)) for some in self.rng.sample(partners, min(width, len(partners)))]
        for partition in partitions:
            self.load.use(partition)
        await self.load.add_pool(
            ledger, pool, 200, {"shared": True} if is_shared else {}, ledger if is_shared else partitions[0]
        )
        legs = lambda name: [
            {"ledger": n, "pools": [pool if n == ledger else "deep"], "count": 1} for n in name.split("+")
        ]
        fields = lambda name: {"legs": legs(name), "hold_ms": self.rng.randint(500, 3000)}
        return pool, partitions, self.load.spawn(self.flood(8, self.rate, partitions, fields))

    async def strike(self, ledger: str) -> None:
        await self.wait(4, 6)
        await self.act(self.silence(), self.rng.choice((self.enough_to_stop(ledger), self.enough_to_stop(ledger)[:1])))
        await self.wait(1, 2)
        self.restore()

    async def rush(self, ledger: str) -> None:
        _, partitions, flood = await self.rooms(ledger, True)
        await asyncio.gather(flood, self.strike(self.rng.choice(partitions[0].split("+"))))

    async def racing_moves(self, ledger: str) -> None:
        pool, partitions, flood = await self.rooms(ledger, False)
        strike = self.load.spawn(self.strike(self.rng.choice(partitions[0].split("+"))))
        while not flood.done():
            what = self.rng.choice(({"all": True}, *[{"pools": [pool], "count": 60}] * 4))
            steps = [self.load.new("move", ledger=ledger, from_=partitions[0], to=partitions[1], **what)]
            if self.rng.random() < 0.5:  # Or else the flood leaves it next to nothing.
                on, off = (self.load.new(op, ledger=ledger, pools=[pool]) for op in ("close", "reopen"))
                self.load.note(event="switch", what=("close", ledger, pool), on=on["key"], off=off["key"])
                steps = [on, *steps, off]
            for op in steps:
                await self.load.insist(ledger, op, "")
                await self.wait(0, 0.2)
            self.rng.shuffle(partitions)
        await strike

    async def shrinking_overlap(self, _: str) -> None:
        """The common validators of two ledgers gain and lose most of the weight, while one requires overlap."""
        common = lambda pair: self.net.weights(pair[0]).keys() & self.net.weights(pair[1]).keys()
        pair = max(itertools.combinations(self.net.ledgers, 2), key=lambda pair: len(common(pair)) + self.rng.random())
        weights, self.no_churn = {ledger: self.net.weights(ledger) for ledger in pair}, set(pair)

        async def weigh(ledger: str, factor: int, requires: bool) -> None:
            changes = [{"name": name, "weight": weights[ledger][name] * factor} for name in sorted(common(pair))]
            await self.load.insist(
                ledger, self.load.new("set_validators", ledger=ledger, validators=changes, require_overlap=requires), ""
            )
            self.log("fault", action="reweigh", names=[ledger])

        self.load.use(name_of(pair))
        for ledger in pair:
            await weigh(ledger, 20, ledger == pair[0])
        legs = [self.load.leg(self.rng, ledger, True) for ledger in pair]
        fields = lambda _: {"legs": legs, "hold_ms": 1000, "assurance": self.rng.choice(("full", "overlap"))}
        flood = self.load.spawn(self.flood(10, self.rate / 4, [name_of(pair)], fields))
        while not flood.done():
            ledger = self.rng.choice(pair)
            for factor in (1, 20):
                await self.wait(0.2, 1.2)
                await weigh(ledger, factor, ledger == pair[0])
        for ledger in pair:
            await weigh(ledger, 1, False)
        self.no_churn = set()

    async def run(self, seconds: float, scenarios: list[str], churn: bool) -> None:
        await self.load.start()
        self.load.repeat(churn, 2.5 * self.load.pace, self.churn)
        end, deck = now() + seconds, []
        while now() < end:
            deck = deck or self.rng.sample(scenarios, len(scenarios))
            self.scenario = deck.pop()
            await getattr(self, self.scenario)(self.rng.choice(self.net.ledgers))
            self.restore()
            await self.expect_bookings(self.load.active, self.names(True))
            await self.expect_voters()
            await self.wait(0, 3)
