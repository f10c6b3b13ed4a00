"""Faults that are aimed at convoys: at their captains, at their aggregators, and at the links of both."""

import asyncio
import itertools
import re
import signal
from urllib.request import ProxyHandler, build_opener

from many.faults import Faults, has_quorum
from many.load import name_of

AT_CONVOYS = ["captains", "old_captain", "captain_links", "captain_disk", "aggregators", "region"]
WIDE = ["wide_rush", "wide_outage"]


class Captains(Faults):
    async def target(self, ledger: str) -> tuple[str, str, str]:
        """A busy partition of that ledger, its anchor and its captain."""
        partition = self.open(ledger)
        await self.expect_bookings([partition], self.names(True)[:1])
        anchor = max(partition.split("+"), key=lambda name: len(self.net.weights(name)))
        return partition, anchor, await self.leader(anchor)

    async def leader(self, ledger: str) -> str:
        status = await self.status(self.net.gateways(ledger)[0])
        named = [own["leader"] for own in status.get("partitions", ()) if own["name"] == ledger]
        return next(name for name in (*named, *self.net.weights(ledger)) if name in self.net.nodes)

    def can_spare(self, names: list[str]) -> bool:
        rest = set(self.names(False)) - set(names)
        return all(has_quorum(self.net.weights(ledger), rest) for ledger in self.net.ledgers)

    async def captains(self, ledger: str) -> None:
        """One after the other fails, each just after it has taken office."""
        (_, anchor, captain), absent = await self.target(ledger), []
        for _ in range(3):
            if absent and not self.can_spare([*absent, captain]):
                self.restore()
                absent = []
            await self.act(self.rng.choice((self.silence(), self.silence(), "stop")), [captain])
            absent.append(captain)
            await self.wait(0.3, 2)
            captain = await self.leader(anchor)
        await self.expect_rest(absent)

    async def old_captain(self, ledger: str) -> None:
        """It wakes with convoys under way, just as its successor fails."""
        _, anchor, captain = await self.target(ledger)
        await self.act("pause", [captain])
        await self.wait(1, 5)
        await self.act(self.silence(), [successor := await self.leader(anchor)])
        if successor != captain:
            self.net.notify([captain], signal.SIGCONT)
        await self.expect_rest([successor])

    async def captain_links(self, ledger: str) -> None:
        """Its own ledger notices nothing, while a partner's validators or the gateways lose it."""
        partition, anchor, captain = await self.target(ledger)
        partners = {name for other in partition.split("+") for name in self.net.weights(other)}
        others = self.rng.choice([sorted(partners - self.net.weights(anchor).keys())] * 2 + [self.names(True)])
        hearers, speakers = self.rng.sample(([captain], others), 2)
        self.log("fault", action="links", names=hearers, speakers=speakers)
        self.net.cut(hearers, speakers, self.rng.random() < 0.5)
        await self.wait(1, 3)
        await self.expect_rest([captain])

    async def captain_disk(self, ledger: str) -> None:
        """It is back on an empty disk before anybody has replaced it."""
        _, _, captain = await self.target(ledger)
        await self.act("wipe" if self.can_spare([captain]) else "kill", [captain])

    async def sums_sent(self, name: str) -> float:
        def scrape() -> str:
            with build_opener(ProxyHandler({})).open(f"{self.net.nodes[name].url}/metrics", timeout=30) as answer:
                return answer.read().decode()

        counts = re.findall(r'^chimera_messages_sent_total{.*"sums".*} (\S+)', await asyncio.to_thread(scrape), re.M)
        return sum(map(float, counts))

    async def aggregators(self, ledger: str) -> None:
        """No status names them, but only they send sums."""
        _, anchor, captain = await self.target(ledger)
        names, absent = sorted(self.net.weights(anchor).keys() - {captain}), []
        before = await asyncio.gather(*map(self.sums_sent, names))
        await self.wait(1, 1)
        after = await asyncio.gather(*map(self.sums_sent, names))
        sent = {name: new - old for name, old, new in zip(names, before, after)}
        self.log("aggregators", sent=sent)
        for name in sorted(names, key=lambda name: -sent[name])[:3]:
            if not absent or sent[name] and self.can_spare([*absent, name]):
                await self.act(self.silence(), [name])
                absent.append(name)
                await self.wait(0, 0.5)
        await self.expect_rest(absent)

    async def region(self, ledger: str) -> None:
        """The captain's region is cut off, with its aggregators."""
        _, _, captain = await self.target(ledger)
        regions = {own["name"]: own["region"] for own in self.net.info["validators"]}
        absent = [name for name in self.names(False) if regions[name] == regions[captain]]
        await self.act(self.rng.choice(("cut", "deaf", "mute")), absent)
        await self.expect_rest(absent)
        await self.wait(1, 4)

    async def wide_rush(self, ledger: str) -> None:
        """The rush comes from 24 combinations, and loses a captain."""
        _, _, flood = await self.rooms(ledger, True, 24)
        await self.wait(2, 4)
        await asyncio.gather(flood, self.rng.choice((self.captains, self.old_captain, self.aggregators))(ledger))

    async def wide_outage(self, ledger: str) -> None:
        """A ledger goes dark while 40 of its partitions have holds, so that all go solo, and merge together."""
        others = itertools.combinations(sorted(set(self.net.ledgers) - {ledger}), 2)
        partitions = self.rng.sample(names := [name_of((ledger, *pair)) for pair in others], min(40, len(names)))
        for partition in partitions:
            self.load.visit(partition)
        legs = lambda name: [self.load.leg(self.rng, own, True) for own in name.split("+")]
        flood = self.load.spawn(self.flood(8, 40, partitions, lambda name: {"legs": legs(name), "hold_ms": 4000}))
        await self.wait(5, 7)
        await self.act(self.silence(), absent := self.enough_to_stop(ledger))
        await self.expect_rest(absent)
        await self.wait(16, 20)
        self.restore()
        await self.expect_bookings(partitions, self.names(True)[:1])
        await flood
