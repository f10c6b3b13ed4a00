"""Piles faults on a network under load, and notes any work that has its quorums and stands still for over 30 s."""

from __future__ import annotations

import asyncio
import itertools
import os
import shutil
import signal
from collections.abc import Callable, Iterable
from random import Random
from time import time as now

from load import Load
from net import Net, Node, has_ended

STALL_S, HOPELESS_S = 30, 90
SCENARIOS = [
    "pile",
    "flap",
    "turns",
    "split",
    "one_way",
    "links",
    "kill_all",
    "leaders",
    "gateways",
    "lapse",
    "lapse_restart",
    "solo_disks",
    "solo_change",
    "merge_restart",
    "merge_change",
    "clocks",
    "silent_source",
    "rolling",
    "require_overlap",
    "replace_all",
]


def has_quorum(weights: dict[str, int], names: Iterable[str]) -> bool:
    return 3 * sum(weights.get(name, 0) for name in set(names)) > 2 * sum(weights.values())


class Faults:
    def __init__(self, net: Net, load: Load, seed: int) -> None:
        self.net, self.load, self.rng, self.scenario = net, load, Random(seed), "none"
        self.sets = {ledger: [net.weights(ledger)] for ledger in net.ledgers}  # All that are in use, newest last.
        self.change: asyncio.Task[None] | None = None
        self.generation, self.busy = itertools.count(1), False

    def living(self) -> list[Node]:
        return [node for node in self.net.nodes.values() if not node.retired]

    def validators(self) -> list[str]:
        return [node.name for node in self.living() if not node.party]

    def gateways(self) -> list[str]:
        return [node.name for node in self.living() if node.party]

    def log(self, event: str, names: Iterable[str] = (), **more: object) -> None:
        calm = not any(n.pidfd is None or n.paused or n.deaf_to or n.clock_ms or n.recovering for n in self.living())
        self.load.note(
            event=event,
            names=sorted(names),
            scenario=self.scenario,
            load=os.getloadavg()[0],
            calm=calm and not self.is_changing(),
            **more,
        )

    def is_changing(self) -> bool:
        return bool(self.change and not self.change.done())

    async def status(self, node: Node) -> dict:
        return (await self.load.fetch(node, node.party or self.load.accounts[0], "/v1/status"))[1]

    async def can_vote(self, node: Node) -> bool:
        own = [
            v
            for ledger in (await self.status(node)).get("ledgers", [])
            for v in ledger["validators"]
            if v["name"] == node.name
        ]
        return bool(own) and all(v["reachable"] for v in own)

    async def watch(self) -> None:
        """Notices deaths, and the end of recoveries."""
        while not self.load.stopping:
            await asyncio.sleep(0.3)
            for node in self.living():
                if not self.busy and node.pidfd is not None and has_ended(node.pidfd):
                    self.net.kill([node.name])
                    log = (self.net.dir / "logs" / f"{node.name}.log").read_text().splitlines()
                    self.log("died", [node.name], code=node.child and node.child.returncode, last=log[-3:])
                starts = node.starts
                if node.recovering and node.pidfd is not None and not node.paused and await self.can_vote(node):
                    node.recovering = starts != node.starts or self.busy
                    self.log("recovered", [node.name])

    def lanes(self) -> list[str]:
        """The work that must go on: it has quorums that all hear each other, and gateways that hear those."""

        def linked(a: str, b: str) -> bool:
            return b not in self.net.nodes[a].deaf_to and a not in self.net.nodes[b].deaf_to

        def served(ledgers: list[str], gateways: list[str]) -> bool:
            return any(
                all(has_quorum(weights, group) for ledger in ledgers for weights in self.sets[ledger])
                and all(linked(g, v) for g in gateways for v in group)
                for group in cliques
            )

        sound = [
            n.name
            for n in self.living()
            if n.pidfd is not None and not n.paused and not n.recovering and abs(n.clock_ms) <= 2400
        ]
        cliques: list[tuple[str, ...]] = [()]
        for name in (name for name in sound if not self.net.nodes[name].party):
            cliques += [(*group, name) for group in cliques if all(linked(name, other) for other in group)]
        up = {party: [name for name in self.net.gateways(party) if name in sound] for party in self.net.tokens}
        lanes = [
            f"{partition} {work} {gateway}"
            for partition in self.net.partitions
            for account in self.load.accounts
            for gateway in up[account]
            if served(partition.split("+"), [gateway])
            for work in ("at", "is read at")
        ]
        return lanes + [
            f"{own} home from {shared}"
            for shared, own in self.load.sides
            if shared != own and any(served([own], [a, b]) for a in up[own] for b in up[self.load.accounts[0]])
        ]

    async def expect(self, lagging: Callable[[], list[str]]) -> bool:
        began, first, last = now(), None, []
        while (late := lagging()) and now() - began < HOPELESS_S:
            last = late
            if not first and now() - began > STALL_S:
                first = (
                    late,
                    dict(zip((n.name for n in self.living()), await asyncio.gather(*map(self.status, self.living())))),
                )
            await asyncio.sleep(0.2)
        if first:
            self.log("stall", first[0], seconds=now() - began, still=late, statuses=first[1])
        self.log("waited", last[:4], seconds=round(now() - began, 1))
        return not late

    async def expect_progress(self) -> bool:
        began, lanes = now(), self.lanes()
        return await self.expect(
            lambda: (
                (late := [lane for lane in lanes if self.load.progress[lane] < began])
                and (late if now() - began < 10 else [lane for lane in late if lane in self.lanes()])
            )
        )

    async def wait(self, least_s: float, most_s: float) -> None:
        await asyncio.sleep(self.rng.uniform(least_s, most_s))

    async def act(self, action: str, names: list[str]) -> None:
        """`deaf` hear nobody, and nobody hears the `mute`. Cuts add up."""
        net, rest = self.net, [name for name in self.net.nodes if name not in names]
        self.log("fault", names, action=action)
        if action in ("kill", "stop"):
            self.busy = True
            await asyncio.to_thread(net.kill, names, signal.SIGKILL if action == "kill" else signal.SIGTERM)
            for name in names:
                if not (copy := net.dir / "copies" / name).exists():
                    await asyncio.to_thread(shutil.copytree, net.disk(name), copy)
            self.busy = False
        else:
            {
                "pause": lambda: net.notify(names, signal.SIGSTOP),
                "start": lambda: net.start(names),
                "cut": lambda: net.cut(names),
                "deaf": lambda: net.cut(names, rest, False),
                "mute": lambda: net.cut(rest, names, False),
            }[action]()
        self.log(action, names)

    async def spoil_disks(self, names: list[str]) -> None:
        """Restarts each on an empty disk, on the copy from an earlier kill, or on one with damage."""
        old = [name for name in names if (self.net.dir / "copies" / name).exists()]
        await self.act("kill", names)
        for name in names:
            how, disk = (
                self.rng.choice(("wipe", "flip", "lose file", *["rollback"] * 2 * (name in old))),
                self.net.disk(name),
            )
            files = sorted(
                f for f in disk.glob("*.store/*") if f.is_file() and f.suffix != ".toml" and f.stat().st_size
            )
            hit = (
                self.rng.sample(files, min(len(files), self.rng.randint(1, 4))) if how in ("flip", "lose file") else []
            )
            if how == "wipe":
                self.net.wipe(name)
            elif how == "rollback":
                shutil.rmtree(disk)
                shutil.move(self.net.dir / "copies" / name, disk)
            for file in hit:
                data = bytearray(file.read_bytes())
                data[self.rng.randrange(max(1, len(data.rstrip(b"\0"))))] ^= 16
                file.write_bytes(data) if how == "flip" else file.unlink()
            self.net.nodes[name].recovering = not self.net.nodes[name].party
            self.log(how, [name], files=[str(file.relative_to(disk)) for file in hit])
        await self.act("start", names)

    def restore(self, but: Iterable[str] = ()) -> None:
        self.net.heal()
        for node in self.living():
            self.net.set_clock(node.name, 0)
        self.net.notify([node.name for node in self.living() if node.paused and node.name not in but], signal.SIGCONT)
        self.net.start(names := [node.name for node in self.living() if node.pidfd is None])
        self.log("restore", names)

    async def recover(self) -> None:
        """With no fault in force, every gateway books everywhere, and every validator votes again or retires."""

        def unready() -> list[str]:
            members = [node for node in self.living() if any(node.name in sets[-1] for sets in self.sets.values())]
            return ["a change of validators"] * self.is_changing() + [node.name for node in members if node.recovering]

        self.restore()
        if not (await self.expect(unready) and await self.expect_progress()):
            raise TimeoutError("the network never recovered")
        for name in self.validators():
            if not any(name in sets[-1] for sets in self.sets.values()):
                self.net.nodes[name].retired = True
                self.net.kill([name])
        self.log("calm")

    def fewest(self, ledger: str, dark: bool) -> list[str]:
        """Enough to stop the ledger, or else to be its quorum, beginning with those whom other ledgers need least."""
        weights = self.sets[ledger][-1]
        names = sorted(
            weights,
            key=lambda name: (
                self.rng.random() * 0.9 + sum(sets[-1].get(name, 0) for sets in self.sets.values()) / weights[name]
            ),
        )
        return next(names[:n] for n in range(99) if has_quorum(weights, names[n:] if dark else names[:n]) != dark)

    def some_ledger(self) -> str:
        """One that can go dark while another goes on."""

        def is_apart(ledger: str) -> bool:
            rest = set(self.validators()) - set(self.fewest(ledger, dark=True))
            return any(has_quorum(sets[-1], rest) for sets in self.sets.values())

        return self.rng.choice(list(filter(is_apart, self.net.ledgers)) or self.net.ledgers)

    async def darken(self, action: str, ledger: str) -> list[str]:
        await self.load.rush(self.rng.choice([name for name in self.load.homes(ledger) if name != ledger]))
        await self.act(action, victims := [name for name in self.fewest(ledger, dark=True) if name in self.net.nodes])
        return victims

    def spare(self, most: int) -> list[str]:
        """Validators that can forget their votes now, with those who already have, within every set's bound."""
        sound, chosen = {node.name for node in self.living() if not node.recovering}, list[str]()
        for name in self.rng.sample(self.validators(), len(self.validators())):
            if all(has_quorum(weights, sound - {name, *chosen}) for sets in self.sets.values() for weights in sets):
                chosen.append(name)
        return chosen[:most]

    def replace(self, leavers: list[str]) -> None:
        """Gives their weights to newcomers, in the background, unless an earlier change is under way."""

        async def command(*words: object) -> int:
            return (await asyncio.to_thread(self.net.run, *words, "--dir", self.net.dir, "--timeout", 10)).returncode

        def adopt() -> None:
            for node in self.net.adopt():
                node.recovering = True
                self.net.kill([node.name], signal.SIGTERM)
                self.net.start([node.name])
            for node in self.living():
                self.net.deafen(node.name, node.deaf_to)

        async def change() -> None:
            for ledger, sets in self.sets.items():
                words = [f"{name}={sets[-1].get(name, 0)}" for name in sorted(sets[-1].keys() ^ sets[0].keys())]
                self.log("change", words, ledger=ledger)
                while words and not self.load.stopping and self.net.weights(ledger) != sets[-1]:
                    await command("validators", "set", "--ledger", ledger, *words)
                    await asyncio.sleep(0.5)
                    adopt()
            for name in leavers:
                while not self.load.stopping and await command(
                    "status", "--retired", self.net.dir / "keys" / f"{name}.card.json"
                ):
                    await asyncio.sleep(0.5)
            self.sets = {ledger: sets[-1:] for ledger, sets in self.sets.items()}
            self.log("changed", leavers)

        if leavers and not self.is_changing():
            number = next(self.generation)
            heirs = {name: f"{name.split('-g')[0]}-g{number}" for name in leavers}
            for sets in self.sets.values():
                sets.append({heirs.get(name, name): weight for name, weight in sets[0].items()})
            self.change = asyncio.create_task(change())

    async def leaders(self, partitions: Iterable[str]) -> list[str]:
        seen = (await self.status(self.net.nodes[self.net.gateways(self.load.accounts[0])[0]])).get("partitions", [])
        return sorted({p["leader"] for p in seen if p["name"] in partitions and p["leader"] in self.validators()})

    async def play(self, scenario: str) -> None:
        self.scenario, rng, ledger = scenario, self.rng, self.some_ledger()
        everyone, silence = self.validators() + self.gateways(), ("kill", "pause", "cut", "deaf", "mute")
        if scenario == "none":
            await self.wait(10, 10)
        elif scenario == "pile":
            for action in rng.choices((*silence, "stop", "disks", "restore", "restore", "restore"), k=14):
                if action == "restore":
                    self.restore()
                elif action == "disks":
                    await self.spoil_disks(self.spare(2))
                else:
                    await self.act(action, rng.sample(everyone, rng.randint(1, 3)))
                await self.wait(0.1, 1.5)
        elif scenario == "flap":
            for action in [rng.choice(("cut", "deaf", "mute", "pause"))] * 6:
                self.restore()
                await self.wait(0.1, 2.5)
                await self.darken(action, ledger)
                await self.wait(0.4, 3.5)
        elif scenario == "turns":
            for ledger in rng.sample(self.net.ledgers, 2) * 2:
                self.restore(but=await self.darken("pause", ledger))
                await (self.expect_progress() if rng.random() < 0.5 else self.wait(0.5, 3))
        elif scenario == "split":
            await self.load.rush(rng.choice(self.load.homes(ledger)[1:]))
            await self.act(
                "cut", self.fewest(ledger, dark=False) + self.net.gateways(ledger) + rng.sample(self.gateways(), 2)
            )
            await self.wait(2, 16)
        elif scenario == "one_way":
            for action in rng.sample(("deaf", "mute"), 2):
                self.restore()
                await self.act(
                    action, (await self.leaders(self.load.homes(ledger)))[:1] + rng.sample(self.gateways(), 1)
                )
                await self.expect_progress()
                await self.wait(0, 4)
        elif scenario == "links":
            for _ in range(rng.randint(2, 10)):
                a, b = (
                    rng.choice(await self.leaders(self.net.partitions) + rng.sample(self.validators(), 2)),
                    rng.choice(everyone),
                )
                a, b = rng.sample((a, b), 2)
                self.net.cut([a], [b], both := rng.random() < 0.4)
                self.log("link", hearer=a, speaker=b, both_ways=both)
                await self.wait(0.1, 0.7)
            await self.wait(2, 4)
        elif scenario == "kill_all":
            for _ in range(2):
                await self.act("kill", everyone)
                await self.spoil_disks(self.spare(rng.randint(0, 2)) + rng.sample(self.gateways(), rng.randint(0, 2)))
                self.restore()
                await self.wait(0.3, 4)
        elif scenario == "leaders":
            for action in rng.sample(silence, 3):
                self.restore()
                await self.act(action, await self.leaders([rng.choice(self.net.partitions)]))
                await self.expect_progress()
        elif scenario == "rolling":
            for name in rng.sample(everyone, 6):
                await self.act("stop", [name])
                self.restore()
                await self.wait(0.5, 2)
        elif scenario == "clocks":
            for name in rng.sample(everyone, 5):
                self.net.set_clock(name, rng.randint(-2400, 2400))
            for name in self.spare(1) + rng.sample(self.gateways(), 1):
                self.net.set_clock(name, rng.choice((-30_000, -8000, 8000, 30_000)))
            self.log("clocks", offsets={node.name: node.clock_ms for node in self.living()})
            await self.expect_progress()
            await self.darken("pause", ledger)
            await self.wait(3, 16)
        elif scenario == "require_overlap":
            await self.recover()
            self.load.overlap_required_until[ledger] = float("inf")
            for margin in (9900, 1000):
                op = self.load.new(
                    "set_validators", ledger=ledger, validators=[], min_margin=margin, require_overlap=margin > 1000
                )
                self.log("fault", action="require_overlap")
                await self.load.insist(ledger, op, tag="")
                await self.wait(1, 3)
            self.load.overlap_required_until[ledger] = now()
        elif scenario == "replace_all":
            await self.recover()
            self.replace([name for name in self.validators() if name in self.sets[ledger][-1]])
            await self.recover()
        elif scenario == "silent_source":
            await self.act(rng.choice(("pause", "cut")), await self.leaders([ledger]) + self.spare(1))
            await self.wait(3, 8)
        else:
            await self.play_around_outage(scenario, ledger)
        await self.expect_progress()
        self.restore()

    async def play_around_outage(self, scenario: str, ledger: str) -> None:
        rng = self.rng
        dark = await self.darken(
            "cut" if scenario.startswith("solo") else rng.choice(("cut", "pause", "kill", "deaf", "mute")), ledger
        )
        await (self.wait(0.3, 1.5) if scenario == "gateways" else self.expect_progress())
        if scenario.startswith("lapse"):
            await self.wait(12, 24)
        if scenario.startswith("merge") or scenario == "lapse" or scenario == "lapse_restart" and rng.random() < 0.5:
            self.restore()
            await self.wait(0, 1.5)
        if scenario == "lapse":
            await self.darken("pause", self.some_ledger())
        elif scenario.endswith("change"):
            self.replace(self.spare(rng.randint(1, 2)))
        elif scenario == "solo_disks":
            await self.spoil_disks(self.spare(2))
        else:
            others = self.gateways() + [
                name for name in self.validators() if name not in dark and scenario != "gateways"
            ]
            await self.act("kill", victims := rng.sample(others, rng.choice((2, len(others) // 2, len(others)))))
            await self.spoil_disks([name for name in victims if name in self.gateways() and rng.random() < 0.3])
            await self.act("start", victims)
        await self.wait(1, 4)
        if scenario == "merge_change":
            await self.darken("cut", self.some_ledger())

    async def run(self, seconds: float, scenarios: list[str]) -> None:
        await self.load.start()
        self.load.tasks.append(asyncio.create_task(self.watch()))
        self.log("begin")
        await asyncio.sleep(4)
        end, deck = now() + seconds, list[str]()
        while now() < end:
            deck = deck or self.rng.sample(scenarios, len(scenarios))
            await self.play(deck.pop())
            if self.rng.random() < 0.6:
                await self.recover()
        await self.recover()
        await asyncio.sleep(3)
