"""Sends requests to a network's processes, and writes down every attempt and its answer."""

from __future__ import annotations

import asyncio
import itertools
import json
from collections import defaultdict, deque
from collections.abc import Callable
from pathlib import Path
from random import Random
from time import time as now
from typing import Any

from net import FINAL, Json, Net, Node
from recorder import Recorder


class Clients(Recorder):
    def __init__(self, net: Net, folder: Path, seed: int, pace: float, churn: bool) -> None:
        super().__init__(net, folder)
        self.seed, self.pace, self.churn = seed, pace, churn
        self.accounts = sorted(net.tokens.keys() - set(net.ledgers))
        self.sides = [(partition, ledger) for partition in net.partitions for ledger in partition.split("+")]
        self.today = 0
        self.tasks: list[asyncio.Task[Any]] = []
        self.bookings: dict[str, tuple[str, str]] = {}
        self.recent: dict[tuple[str, str], deque[str]] = defaultdict(lambda: deque(maxlen=30))
        self.mine: dict[tuple[str, str], list[str]] = defaultdict(list)
        self.overlap_required_until: dict[str, float] = defaultdict(float)
        self.tokens: dict[str, str] = {}
        self.progress: dict[str, float] = defaultdict(float)  # When each lane's newest finished work was begun.

    def homes(self, ledger: str) -> list[str]:
        return [partition for partition, own in self.sides if own == ledger]

    async def send(self, node: Node, who: str, op: Json, tag: str = "") -> Json:
        began, clock_ms = now(), node.clock_ms
        code, out = await self.fetch(node, who, "/v1/ops", op)
        ended, number = now(), next(self.numbers)
        if "certificate" in out:
            if number % 8 == 0 or out["assurance"] == "overlap":
                print(json.dumps({"who": who, "op": op, "out": out}), file=self.certified)
            draft = out.pop("certificate")["proof"]["header"]["draft"]
            out |= (
                {"epochs": [link["set"]["epoch"] for link in draft["links"]]}
                if draft["height"] == out["height"]
                else {}
            )
        if tag != "other body":
            self.track(who, op, out)
        for place in out["token"].split(".")[2:] if "token" in out else ():
            self.tokens[self.net.name_in_token(place.split("-")[0])] = out["token"]
        self.note(
            t0=began,
            t1=ended,
            node=node.name,
            who=who,
            op=op,
            code=code,
            out=out,
            tag=tag,
            clock_ms=min(clock_ms, node.clock_ms),
        )
        return out

    async def write(self, rng: Random, who: str, op: Json, tries: int = 10**9, tag: str = "", wait_ms: int = 0) -> Json:
        """Repeats a write at random gateways, and may give up on it."""
        began = now()
        for turn in range(tries):
            gateway = self.net.nodes[rng.choice(self.net.gateways(who))]
            out = await self.send(
                gateway, who, op | {"wait_ms": wait_ms or rng.choice((60, 1000, 1000, 3000, 8000))}, tag
            )
            if out.get("assurance") == "full" and op["op"] == "book" and tag == "probe":
                self.progress[f"{out['partition']} at {gateway.name}"] = began
            if out["status"] in FINAL or out.get("error", {}).get("code") == "key_reused" or self.stopping and turn > 3:
                break
            await asyncio.sleep(0.25)
        return out

    def booking(self, account: str, partition: str, leg: Callable[[str], Json], **fields: Any) -> Json:
        op = self.new("book", legs=[{"ledger": ledger, **leg(ledger)} for ledger in partition.split("+")], **fields)
        self.bookings[op["key"]] = account, partition
        return op

    def readers(self, who: str, partition: str) -> list[Node]:
        """Validators serve the first account and the operators."""
        ledgers = set(partition.split("+"))
        return [
            node
            for node in self.net.nodes.values()
            if not node.retired and (node.party == who or node.ledgers & ledgers and who not in self.accounts[1:])
        ]

    async def read(self, rng: Random, who: str, op: Json) -> Json:
        op = op | {"consistency": rng.choice(("latest", "local")), "wait_ms": rng.choice((200, 1000, 2000))}
        op |= {"assurance": "overlap"} if rng.random() < 0.3 else {}
        op |= (
            {"after": [self.tokens[op["partition"]]]} if rng.random() < 0.35 and op["partition"] in self.tokens else {}
        )
        readers = self.readers(who, op["partition"])
        return await self.send(rng.choice([n for n in readers if n.pidfd is not None] or readers), who, op)

    async def insist(self, who: str, op: Json, node: Node | None = None, tag: str = "audit") -> Json:
        deadline, gateways = now() + 90, self.net.gateways(who)
        for turn in itertools.count(next(self.numbers)):
            at = node or self.net.nodes[gateways[turn % len(gateways)]]
            if (out := await self.send(at, who, op | {"wait_ms": 8000}, tag))["status"] in FINAL:
                break
            if now() > deadline:
                raise TimeoutError(f"no answer in 90 s from {at.name} to {op}: {out}")
            await asyncio.sleep(0.2)
        return out
