"""Requests, streams and their repeats, each written down with its answer."""

import asyncio
import itertools
import json
import os
from collections.abc import Coroutine
from pathlib import Path
from random import Random
from time import time as now
from typing import Any

from net import FINAL, Json, Net, Node
from recorder import Recorder, connect


class Clients(Recorder):
    PATIENCE_S, MOST_IDLE, MOST_DONE, WIDTH = 7, 40, 3000, 24

    def __init__(self, net: Net, folder: Path) -> None:
        super().__init__(net, folder)
        self.tasks: set[asyncio.Task[Any]] = set()

    def spawn(self, job: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        def ended(task: asyncio.Task[Any]) -> None:
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.note(event="load failed", why=repr(task.exception()))

        self.tasks.add(task := asyncio.create_task(job))
        task.add_done_callback(ended)
        return task

    def answered(self, began: float, node: Node, who: str, op: Json, out: Json, tag: str, one_in: int = 10) -> Json:
        if "certificate" in out:
            if next(self.numbers) % one_in == 0 and out["certificate"].get("proof"):
                print(json.dumps({"who": who, "op": op, "out": out}), file=self.certified)
            draft = (out.pop("certificate").get("proof") or {}).get("header", {}).get("draft", {})
            if draft.get("height") == out["height"]:
                out["epochs"] = [link["set"]["epoch"] for link in draft["links"]]
            out.get("replaced", {}).pop("certificate", None)
        self.track(who, op, out)
        self.note(t0=began, t1=now(), node=node.name, who=who, op=op, out=out, tag=tag)
        return out

    async def send(self, node: Node, who: str, op: Json, tag: str = "") -> Json:
        began = now()
        return self.answered(began, node, who, op, (await self.fetch(node, who, "/v1/ops", op))[1], tag)

    async def stream(self, node: Node, who: str, ops: list[Json], tag: str) -> None:
        began, waiting, proofs, writer = now(), dict(enumerate(ops)), {}, None
        try:
            async with asyncio.timeout(30):
                reader, writer = await connect(node)
                body = "".join(json.dumps(op) + "\n" for op in ops).encode()
                writer.write(self.request(who, "/v1/stream?share_proofs=true", body))
                head, rest = await reader.readuntil(b"\r\n\r\n"), b""
                while b"chunked" in head and (size := int(await reader.readline() or b"0", 16)):
                    *lines, rest = (rest + (await reader.readexactly(size + 2))[:-2]).split(b"\n")
                    for out in map(json.loads, filter(None, lines)):
                        if certificate := out.get("certificate"):
                            block = certificate["block"]
                            certificate["proof"] = proofs[block] = certificate.get("proof") or proofs[block]
                        self.answered(began, node, who, waiting.pop(out.pop("line")), out, tag, 400)
        except (OSError, asyncio.IncompleteReadError):
            pass
        finally:
            writer and writer.close()
            for op in waiting.values():
                self.answered(began, node, who, op, {"status": "lost"}, tag)

    def gateway(self, rng: Random, who: str) -> Node:
        return self.net.nodes[rng.choice(self.net.gateways(who))]

    async def write(self, rng: Random, who: str, op: Json, tries: int = 10**9, tag: str = "") -> Json:
        for turn in range(tries):
            out = await self.send(
                self.gateway(rng, who), who, op | {"wait_ms": rng.choice((80, 2000, 2000, 6000))}, tag
            )
            if out["status"] in FINAL or self.stopping and turn > 1:
                break
            await asyncio.sleep(0.4)
        return out

    async def insist(self, who: str, op: Json, tag: str = "audit", seconds: float = 60) -> Json:
        deadline, gateways = now() + seconds, self.net.gateways(who)
        for turn in itertools.count(next(self.numbers)):
            out = await self.send(self.net.nodes[gateways[turn % len(gateways)]], who, op | {"wait_ms": 8000}, tag)
            if out["status"] in FINAL:
                return out
            if now() > deadline:
                self.note(event="unanswered", who=who, op=op, out=out, load=os.getloadavg()[0])
                return out
            await asyncio.sleep(0.3)
