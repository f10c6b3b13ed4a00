"""Replays a trace through the asyncio client, for benchmarks/clients, which describes the output."""

import asyncio
import json
import sys
import time
from pathlib import Path

from chimera_client import AsyncClient
from chimera_client.shapes import Json


async def replay(directory: str, url: str, trace: str, start_at: str) -> None:
    net = json.loads(Path(directory, "localnet.json").read_bytes())
    client = AsyncClient(json.loads(Path(net["genesis"]).read_bytes()), [url], net["token"], account="marketplace")
    waits: list[float] = []

    async def hold(op: Json, due: float) -> None:
        outcome = await client.send(op)
        waits.append(1e3 * (time.monotonic() - due))
        assert outcome["status"] == "committed", outcome

    lines = Path(trace).read_text().splitlines()
    start, used = time.monotonic() + int(start_at) - time.time(), time.process_time()
    async with asyncio.TaskGroup() as calls:
        for op in map(json.loads, lines):
            due = start + op.pop("at_ms") / 1e3
            if due > time.monotonic():
                await asyncio.sleep(due - time.monotonic())
            calls.create_task(hold(op, due))
    print(json.dumps({"waits_ms": waits, "cpu_s": time.process_time() - used}))


asyncio.run(replay(*sys.argv[1:]))
