"""Scenarios in which operators follow the manual under load: backups, recoveries with enough witnesses, keys,
accounts and the passing of weeks."""

from __future__ import annotations

import asyncio
import itertools
import json
import os
import re
import shutil
import subprocess
from time import time as now

from faults import Faults, has_quorum
from power import cut_power
from sites import BINARY

OPERATIONS = ["backups", "recovery", "rotate_keys"]
FOR_LANES = ["remove_account", "weeks", "upgrade", "addition", "long_outage"]
OWN_FILE_SYSTEM = ["power", "full_disk"]


class Operations(Faults):
    async def command(self, *words: object) -> subprocess.CompletedProcess[str]:
        ran = await asyncio.to_thread(self.net.run, *words)
        self.log(
            "command", [" ".join(map(str, words[:2]))], code=ran.returncode, said=(ran.stdout + ran.stderr)[-1800:]
        )
        return ran

    async def play(self, scenario: str) -> None:
        if self.load.upgraded == float("inf"):
            scenario = "upgrade"
        if scenario not in (*OPERATIONS, *FOR_LANES, *OWN_FILE_SYSTEM):
            return await super().play(scenario)
        self.scenario = scenario
        await getattr(self, scenario)()
        await self.expect_progress()
        self.restore()

    async def back_up(self, name: str) -> None:
        await self.act(self.rng.choice(("stop", "kill")), [name])
        shutil.rmtree(backup := self.net.dir / "copies" / f"{name}.backup", ignore_errors=True)
        await self.command("validator", "backup", "--config", self.net.nodes[name].command[-1], "--to", backup)
        await self.act("start", [name])

    def lose(self, name: str) -> None:
        """The validator gets its backup, if it has one. Half of the time its whole machine is new."""
        self.net.wipe(name)
        if (backup := self.net.dir / "copies" / f"{name}.backup").exists():
            shutil.copytree(backup, self.net.disk(name), dirs_exist_ok=True)
        if self.rng.random() < 0.5:
            shutil.rmtree(f"{self.net.disk(name)}.votes", ignore_errors=True)
        self.net.nodes[name].recovering = True
        self.log("backup restored" if backup.exists() else "wipe", [name])

    async def backups(self) -> None:
        await self.recover()
        await self.back_up(name := self.spare(1)[0])
        await self.wait(1, 5)
        await self.act("kill", victims := [name, *self.validators() * (self.rng.random() < 0.4)])
        self.lose(name)
        await self.act("start", victims)

    async def recovery(self) -> None:
        """A ledger loses enough disks to stop, and keeps a witness in every quorum. So nothing may be lost, and
        nothing go off sale."""
        await self.recover()
        ledger = self.some_ledger()
        victims = self.fewest(ledger, dark=True)
        if self.load.churn:
            for name in victims:
                shutil.rmtree(self.net.dir / "copies" / f"{name}.backup", ignore_errors=True)
        else:
            await self.back_up(victims[0])
            await self.wait(2, 4)
        await self.load.rush(self.rng.choice([name for name in self.load.homes(ledger) if name != ledger]))
        await self.act("kill", sorted({*victims, *self.validators() * (self.rng.random() < 0.3)}))
        for name in victims:
            self.lose(name)
        self.restore()
        await self.wait(3, 6)
        for stuck in (
            each for each, sets in self.sets.items() if not has_quorum(sets[-1], set(self.validators()) - set(victims))
        ):
            for attempt in range(5):
                if await self.way_back(stuck, attempt):
                    break
                await self.wait(1, 3)
        await self.recover()

    async def way_back(self, ledger: str, attempt: int) -> bool:
        net, names = self.net, self.rng.sample(list(self.sets[ledger][-1]), len(self.sets[ledger][-1]))
        plan, genesis = net.dir / f"{ledger}-{next(self.generation)}.plan", ("--genesis", net.dir / "genesis.json")
        await self.act("stop", names[:1])
        made = await self.command(
            "recover", "plan", "--config", net.nodes[names[0]].command[-1], "--ledger", ledger, "--out", plan
        )
        if made.returncode or "go off sale: 0." not in made.stdout:
            made.returncode or self.log("unfinished", ["a plan with enough witnesses would take units off sale"])
            await self.act("start", names[:1])
            return "needs no recovery" in made.stderr
        await self.command("recover", "approve", plan, *genesis, "--key", self.key_of(ledger))
        for name in names:
            await self.act("stop", [name])
            signed = await self.command(
                "recover",
                "sign",
                plan,
                "--config",
                net.nodes[name].command[-1],
                "--out",
                f"{plan}.{name}",
                *["--abandon-earlier"] * bool(attempt),
            )
            await self.act("start", [name])
            if signed.returncode:
                return False
        self.log("fault", [ledger], action="recovery")
        return not (
            await self.command("recover", "finish", plan, *(f"{plan}.{name}" for name in names), *genesis)
        ).returncode

    def key_of(self, party: str) -> str:
        config = self.net.nodes[self.net.gateways(party)[0]].command[-1]
        return os.path.join(
            os.path.dirname(config), re.search(rf'(?:account_key|\b{party}) = "([^"]*\.key)"', open(config).read())[1]
        )

    async def rotate_keys(self) -> None:
        await self.recover()
        party = self.rng.choice([*self.load.accounts, *self.sets])
        kind, old, folder = (
            "operator" if party in self.sets else "account",
            self.key_of(party),
            self.net.dir / f"keys-{next(self.generation)}",
        )
        await self.command("keygen", kind, party, "--out", folder)
        new = f"{folder}/{party}.{kind}.key"
        both = [json.load(open(key[:-3] + "card.json"))[kind]["identity"] for key in (old, new)]

        async def admit(identities: list[str]) -> None:
            for ledger in [party] if kind == "operator" else self.sets:
                op = {"op": "rotate_operator"} if kind == "operator" else {"op": "admit_account", "account": party}
                await self.load.insist(ledger, self.load.new(**op, ledger=ledger, identities=identities), tag="")

        self.log("fault", [party], action="rotate")
        await admit(both)
        for name in self.net.gateways(party):
            config = self.net.nodes[name].command[-1]
            text = re.sub(rf'(account_key|\b{party}) = "[^"]*\.key"', rf'\1 = "{new}"', open(config).read())
            if kind == "account" and "traveler_key" not in text:
                text = text.replace("account_key =", f'traveler_key = "{old}"\naccount_key =')
            await self.act("stop", [name])
            open(config, "w").write(text)
            await self.act("start", [name])
            await self.wait(0.5, 2)
        await admit(both[1:])

    async def remove_account(self) -> None:
        """A ledger removes an account, may go dark, and admits it again."""
        await self.recover()
        account, ledger = self.load.accounts[1], self.some_ledger()
        identity = json.load(open(self.key_of(account)[:-3] + "card.json"))["account"]["identity"]
        self.load.removals.append(removal := [account, ledger, now(), float("inf")])
        self.log("fault", [ledger], action="remove_account")
        await self.load.insist(
            ledger, self.load.new("admit_account", ledger=ledger, account=account, identities=[]), tag=""
        )
        places = itertools.product(self.net.gateways(account), self.load.homes(ledger))
        told = {
            f"{name} is told of its removal from {partition}": asyncio.create_task(
                self.until_unauthorized(name, partition)
            )
            for name, partition in places
        }
        await self.expect(lambda: [what for what, task in told.items() if not task.done()])
        for task in told.values():
            task.result() if task.done() else task.cancel()
        await self.wait(2, 6)
        if self.rng.random() < 0.7:
            await self.darken(self.rng.choice(("pause", "cut", "kill")), ledger)
            await self.wait(4, 9)
            self.restore()
        await self.load.insist(
            ledger, self.load.new("admit_account", ledger=ledger, account=account, identities=[identity]), tag=""
        )
        removal[3] = now()

    async def until_unauthorized(self, gateway: str, partition: str) -> None:
        node = self.net.nodes[gateway]
        read = {
            "op": "read_booking",
            "partition": partition,
            "booking": "nobody",
            "consistency": "local",
            "wait_ms": 1000,
        }
        while (await self.load.send(node, node.party, read)).get("error", {}).get("code") != "unauthorized":
            await asyncio.sleep(0.2)

    async def weeks(self) -> None:
        """All clocks pass eight days, amid enough new pools for old ones to be pruned."""
        await self.recover()
        pools = lambda: [f"filler/{next(self.load.numbers)}" for _ in range(1024)]
        await self.load.together(
            (
                self.load.insist(
                    ledger,
                    self.load.new("stock", ledger=ledger, pools=pools(), units="0-0", partition=partition),
                    tag="",
                )
                for partition, ledger in self.load.sides
                for _ in range(5)
            ),
            4,
        )
        self.net.age_ms += 8 * 86_400_000
        self.log("fault", action="weeks")
        self.restore()
        await self.wait(2, 4)

    async def upgrade(self) -> None:
        """The network began on 0.3.0. All its processes stop under load, and start again on this program."""
        if self.load.upgraded < float("inf"):
            return await self.wait(2, 4)
        await self.wait(8, 10)
        await self.act("stop", everyone := self.validators() + self.gateways())
        for node in self.living():
            node.command[0] = str(BINARY)
        self.load.upgraded = now()
        await self.act("start", everyone)

    def lanes(self) -> list[str]:
        self.sets["ferry"] = self.sets["hotel"]
        lanes = [lane for lane in super().lanes() if "ferry" not in lane]
        del self.sets["ferry"]
        return lanes

    async def long_outage(self) -> None:
        """Rail is dark while hotel's solo blocks pass each mark of their quota, but for the last. Closing and
        reopening pools with long names hastens that."""
        await self.recover()
        pools = [f"{next(self.load.numbers):0120}" for _ in range(1024)]
        await self.load.insist(
            "hotel", self.load.new("stock", ledger="hotel", pools=pools, units="0-0", partition="hotel+rail"), tag=""
        )
        self.load.dark = "rail"
        await self.wait(0.4, 0.4)
        await self.darken("kill", "rail")
        gateway = self.net.nodes[self.net.gateways("hotel")[0]]
        for count in (850, 400, 200):
            for _ in range(count // 5):
                ops = [self.load.new("close", ledger="hotel", pools=pools, wait_ms=20_000) for _ in range(5)]
                await asyncio.gather(*(self.load.fetch(gateway, "hotel", "/v1/ops", op) for op in ops))
            self.log("pumped", count=count)
            await self.act(
                "kill",
                victims := [
                    self.rng.choice(list(self.sets["hotel"][-1])),
                    self.rng.choice(self.net.gateways(self.load.accounts[0])),
                ],
            )
            await self.act("start", victims)
            await self.wait(15, 15)
        self.restore()
        self.load.dark = "no ledger"
        await self.recover()

    async def addition(self) -> None:
        """Adds a ledger with hotel's validators, and the next times its partitions."""
        await self.recover()
        net = self.net
        if name := next(
            (name for name in ("ferry", "ferry+hotel", "ferry+rail", "ferry+hotel+rail") if name not in net.partitions),
            None,
        ):
            net.partitions.append(name)
            self.log("fault", [name], action="addition")
            words = (
                ("partition", "add", name)
                if "+" in name
                else ("ledger", "add", name, *(f"{v}=1" for v in self.sets["hotel"][-1]))
            )
            if (ran := await self.command(*words, "--dir", net.dir)).returncode:
                raise TimeoutError(ran.stderr)
            for node in net.adopt():
                await self.act("stop", [node.name])
            self.restore()
            self.load.open_partitions.append(name)
        await self.wait(4, 8)

    async def power(self) -> None:
        """All disks lose what was not synced. They are on a file system of this run's own."""
        await self.recover()
        await self.load.rush(self.rng.choice([name for name in self.net.partitions if "+" in name]))
        self.busy = True
        self.log("fault", everyone := self.validators() + self.gateways(), action="power")
        await asyncio.to_thread(cut_power, self.net, everyone)
        self.busy = False
        self.restore()
        await self.wait(3, 8)

    async def full_disk(self) -> None:
        await self.recover()
        filler, self.busy = self.net.dir / "data" / "filler", True
        assert os.path.ismount(filler.parent)
        self.log("fault", everyone := self.validators() + self.gateways(), action="full_disk")
        await asyncio.to_thread(subprocess.run, ["fallocate", "-l", "3G", filler], capture_output=True)
        await self.wait(4, 8)
        codes = {name: code for name in everyone if (code := self.net.nodes[name].child.poll()) is not None}
        self.net.kill(codes)
        self.net.start(codes)
        await self.wait(1, 2)
        filler.unlink()
        await self.wait(1, 1)
        self.net.kill(name for name in everyone if self.net.nodes[name].child.poll() is not None)
        self.log("died" if set(codes.values()) - {1} else "exited", codes, codes=codes)
        self.busy = False
        self.restore()
