"""What every load needs: requests to a network's processes, and the record in which it writes them down."""

from __future__ import annotations

import asyncio
import itertools
import json
from collections import defaultdict, deque
from collections.abc import Awaitable, Iterable
from math import inf
from pathlib import Path
from time import time as now
from typing import Any

from net import Json, Net, Node


async def connect(node: Node) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    return await asyncio.open_connection(*node.url[7:].split(":"))


class Recorder:
    PATIENCE_S, MOST_IDLE, MOST_DONE, WIDTH = 2, inf, 20_000, 64

    def __init__(self, net: Net, folder: Path) -> None:
        self.net, self.folder, self.numbers, self.stopping = net, folder, itertools.count(), False
        self.record, self.certified = (folder / "record.jsonl").open("w"), (folder / "certified.jsonl").open("w")
        self.idle: dict[tuple[str, int], list[Any]] = defaultdict(list)
        self.unsure: dict[str, tuple[str, Json]] = {}  # Writes that may have taken effect, and lack a full answer.
        self.done: deque[tuple[str, Json]] = deque(maxlen=self.MOST_DONE)
        self.settled: set[str] = set()

    def note(self, **line: Any) -> None:
        print(json.dumps({"t0": now(), **line}), file=self.record, flush="event" in line)

    def new(self, op: str, **fields: Any) -> Json:
        return {
            "op": op,
            "key": f"k{next(self.numbers)}",
            **{name.rstrip("_"): value for name, value in fields.items()},
        }

    def track(self, who: str, op: Json, out: Json) -> None:
        if "key" in op and out["status"] != "error" and op["key"] not in self.settled:
            self.unsure[op["key"]] = who, op
            if out.get("assurance") == "full":
                self.settled.add(op["key"])
                self.done.append(self.unsure.pop(op["key"]))

    def request(self, who: str, path: str, body: bytes) -> bytes:
        return (
            f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n"
            f"Authorization: Bearer {self.net.tokens[who]}\r\n\r\n"
        ).encode() + body

    async def fetch(self, node: Node, who: str, path: str, op: Json | None = None) -> tuple[int, Json]:
        """One request. `lost` means that it may have arrived."""
        idle, body, writer = self.idle[node.name, node.starts], json.dumps(op).encode() if op else b"", None
        try:
            async with asyncio.timeout((op or {}).get("wait_ms", 1000) / 1000 + self.PATIENCE_S):
                try:
                    reader, writer = idle.pop() if idle else await connect(node)
                except ConnectionRefusedError:
                    return 0, {"status": "error", "error": {"code": "no_connection"}}
                writer.write(self.request(who, path, body))
                first, *rest = (await reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")
                headers = dict(line.split(": ", 1) for line in rest if line)
                out = json.loads(await reader.readexactly(int(headers["content-length"])))
        except (OSError, asyncio.IncompleteReadError):
            writer and writer.close()
            return 0, {"status": "lost"}
        is_spent = headers.get("connection") == "close" or len(idle) > self.MOST_IDLE
        writer.close() if is_spent else idle.append((reader, writer))
        return int(first.split()[1]), out | ({"retry_after": True} if "retry-after" in headers else {})

    async def together(self, jobs: Iterable[Awaitable[Any]], width: int = 0) -> None:
        async def worker() -> None:
            for job in queue:
                await job

        queue = iter(jobs)
        await asyncio.gather(*(worker() for _ in range(width or self.WIDTH)))
