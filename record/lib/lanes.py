"""A load whose every answer has one right value. Each lane has pools of its own, and sends one operation at a time
until it is final.

So it judges what the busy load can't: refusals of shared and capped pools, legs that compete for a pool, streams,
certificates in `after`, accounts that are removed and admitted again, and pruning.
"""

from __future__ import annotations

import asyncio
import itertools
import json
from random import Random
from time import time as now
from typing import Any

from lane import Booking, Lane
from load import Load
from model.state import ANSWER, WAITS, has_waited
from net import FINAL, Json

LANES = 14


class Lanes(Load):
    ages, dark = False, "no ledger"

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.history: list[tuple[str, Json, Json, Lane]] = []
        self.all_bookings: list[Booking] = []
        self.removals: list[
            list[Any]
        ] = []  # An account, a ledger, and from when to when it may not have been admitted there.
        self.open_partitions = list(self.net.partitions)

    def expect(self, promise: str, holds: object, *evidence: Any) -> None:
        self.note(check=promise, holds=bool(holds), **{} if holds else {"evidence": repr(evidence)})

    def was_closed(self, who: str, partition: str, since: float) -> bool:
        return any(
            account == who and ledger in partition.split("+") and end > since
            for account, ledger, _, end in self.removals
        )

    async def stream(self, node: Any, who: str, op: Json) -> tuple[int, Json]:
        body, writer = json.dumps(op).encode() + b"\n", None
        try:
            async with asyncio.timeout(op["wait_ms"] / 1000 + 2):
                reader, writer = await asyncio.open_connection(*node.url[7:].split(":"))
                writer.write(
                    f"POST /v1/stream HTTP/1.0\r\nContent-Length: {len(body)}\r\n"
                    f"Authorization: Bearer {self.net.tokens[who]}\r\n\r\n".encode()
                    + body
                )
                return 200, json.loads((await reader.read()).split(b"\r\n\r\n", 1)[1])
        except (OSError, ValueError, IndexError):
            return 0, {"status": "lost"}
        finally:
            writer and writer.close()

    async def until_final(self, rng: Random, who: str, op: Json, anywhere: bool = False) -> Json:
        partition = op.get("partition") or "+".join(sorted({leg["ledger"] for leg in op.get("legs", [])}))
        while True:
            nodes = self.readers(who, who) if anywhere else [self.net.nodes[name] for name in self.net.gateways(who)]
            node, began = rng.choice([n for n in nodes if n.pidfd is not None] or nodes), now()
            attempt = op | {"wait_ms": rng.choice((60, 1000, 1000, 3000))}
            code, out = await (
                self.stream(node, who, attempt) if rng.random() < 0.15 else self.fetch(node, who, "/v1/ops", attempt)
            )
            self.note(
                t0=began,
                t1=now(),
                node=node.name,
                who=who,
                op={k: v for k, v in attempt.items() if k != "after"},
                code=code,
                tag="lane",
                out={name: value for name, value in out.items() if name != "certificate"},
            )
            if out["status"] in FINAL:
                if "certificate" in out and "line" not in out and rng.random() < 0.1:
                    print(json.dumps({"who": who, "op": op, "out": out}), file=self.certified)
                return out
            if out["status"] == "pending":
                self.expect(WAITS, has_waited(attempt, out, now() - began), node.name, who, attempt, out)
            if error := out.get("error", {}).get("code"):
                self.expect(
                    "only the errors that may pass",
                    error in ("no_connection", "overloaded", "partition_unavailable", "behind")
                    or error == "unauthorized"
                    and self.was_closed(who, partition, began),
                    node.name,
                    who,
                    {k: v for k, v in op.items() if k != "after"},
                    out,
                )
            if self.stopping and now() > self.stopped + 90:
                raise TimeoutError(f"no answer to {op} from {node.name}: {out}")
            await asyncio.sleep(0.2)

    async def rush(self, partition: str) -> None:
        await asyncio.sleep(0.1)

    async def repeat_one(self, rng: Random, entry: Any = None) -> None:
        who, op, first, lane = entry or rng.choice(self.history)
        gives_up = op["op"] == "book" and now() > self.upgraded and rng.random() < 0.3
        out = await self.until_final(rng, who, op | {"give_up": True} if gives_up else op)
        is_same = all(out.get(name) == first[name] for name in ANSWER)
        if is_same or not lane.may_be_pruned(op["ledger"] if "pools" in op else first["partition"], out["time_ms"]):
            return self.expect(
                "a key keeps its outcome", is_same, who, op, first, {name: out.get(name) for name in ANSWER}
            )
        self.expect(
            "a pruned key acts no more, and says so",
            not out.get("holds")
            and (op["op"], out["status"]) != ("revoke", "committed")
            and (out.get("pruned_ms") or op["op"] in ("set_rules", "close", "reopen", "retire", "revoke")),
            op,
            first,
            {name: out.get(name) for name in ANSWER},
        )

    async def start(self) -> None:
        def spawn(rest_s: float, step: Any, *arguments: Any) -> None:
            async def loop(rng: Random) -> None:
                while not self.stopping:
                    await asyncio.sleep(rest_s * (0.5 + rng.random()))
                    await step(rng, *arguments)

            self.tasks.append(asyncio.create_task(loop(Random(f"{self.seed}/{len(self.tasks)}"))))

        self.note(
            event="network",
            ledgers=self.net.ledgers,
            partitions=self.net.partitions,
            accounts=self.accounts,
            lanes=True,
        )
        await asyncio.gather(*map(self.stock, self.net.ledgers))
        for partition in self.net.partitions:
            for account in self.accounts:
                spawn(0.3, self.probe, account, partition, "full")
                for gateway in self.net.gateways(account):
                    spawn(0.8, self.probe_reads, partition, gateway)
        for partition, ledger in (side for side in self.sides if side[0] != side[1]):
            spawn(0.8, self.rescue, partition, ledger)
        for ledger in self.net.ledgers * self.churn:
            spawn(8, self.govern, ledger, "handovers")
        for _ in range(LANES):
            spawn(0.1, lambda _: Lane(self, str(next(self.numbers))).play())
        spawn(0.3, lambda rng: self.repeat_one(rng) if self.history else asyncio.sleep(0))
        spawn(4, self.bring_snapshot)

    async def audit(self) -> None:
        self.note(event="end")
        self.stopping, self.stopped, rng = True, now(), Random(self.seed)
        await asyncio.gather(*self.tasks)
        await self.together(self.repeat_one(rng, entry) for entry in self.history)
        lanes, feeds, joined = {op["key"]: lane for _, op, _, lane in self.history}, {}, {}
        for who, partition in itertools.product(self.accounts, [*self.open_partitions, None]):
            feed = {"op": "feed", "limit": 1000} | ({"partition": partition} if partition else {})
            while True:
                page = await self.until_final(rng, who, feed)
                for change in page["changes"]:
                    (feeds if partition else joined).setdefault(change["booking"], []).append(change["state"])
                feed["cursor"] = page["next"]
                if not page["more"] and "passed_over" not in page:
                    break

        async def check(b: Booking) -> None:
            out = await self.until_final(rng, b.who, {"op": "read_booking", "partition": b.partition, "booking": b.key})
            if out.get("pruned_ms") and lanes[b.key].may_be_pruned(b.partition, now() * 1000 + self.net.age_ms):
                return self.expect("only bookings of retired pools are pruned", True)
            self.expect(
                "all bookings stay",
                (out["booking"]["state"], out["booking"]["holds"])
                == (b.state, b.holds * (b.state in ("booked", "held"))),
                b,
                out,
            )
            self.expect("a feed has every change and no other", feeds.get(b.key) == b.states, b, feeds.get(b.key))
            self.expect(
                "a feed of all partitions has every change", joined.get(b.key) == b.states, b, joined.get(b.key)
            )
            found = await self.until_final(rng, b.who, {"op": "read_booking", "booking": b.key})
            places = [(each["partition"], each["state"]) for each in found["bookings"]]
            self.expect("a booking is found by its key alone", places == [(b.partition, b.state)], b, found)

        await self.together(map(check, self.all_bookings))
        sets = (await self.fetch(self.net.nodes[self.net.gateways(self.accounts[0])[0]], self.accounts[0], "/v1/sets"))[
            1
        ]
        (self.folder / "sets.json").write_text(json.dumps(sets))
        self.note(event="audited")
