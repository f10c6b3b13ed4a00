"""Streams of operations that keep a history, and bystanders whose ordinary bookings show what an event costs others."""

import asyncio
import itertools
import json
import multiprocessing
import os
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import IO, TypeVar
from urllib.parse import urlsplit

from localnet import Json, Localnet

T = TypeVar("T")
R = TypeVar("R")

FINAL = ("committed", "refused", "ok")
HOPELESS = ("invalid", "too_large", "unauthorized", "key_reused")
KEYS = itertools.count()


def key() -> str:
    return f"k{os.getpid()}-{next(KEYS)}"


def leg(ledger: str, pool: str) -> Json:
    return {"ledger": ledger, "pools": [pool], "count": 1}


def book(*legs: Json, **fields: object) -> Json:
    return {"op": "book", "key": key(), "legs": list(legs), **fields}


def kind(outcome: Json) -> str:
    """`committed`, `sold_out`, `pending`, `overloaded` and so on."""
    status = str(outcome["status"])
    return str(outcome["error"]["code"] if status == "error" else outcome["reason"] if status == "refused" else status)


def tally(outcomes: Iterable[Json]) -> str:
    return ", ".join(f"{count} {name}" for name, count in Counter(map(kind, outcomes)).most_common())


def spread(waits: Sequence[float]) -> str:
    """The median, the p99 and the longest."""
    if not waits:
        return "none"
    ranked = sorted(waits)
    return "/".join(f"{1000 * ranked[int(share * (len(ranked) - 1))]:.0f}" for share in (0.5, 0.99, 1)) + " ms"


async def each(items: Iterable[T], work: Callable[[T], Awaitable[R]], at_once: int) -> list[R]:
    queue, results = iter(items), list[R]()

    async def worker() -> None:
        for item in queue:
            results.append(await work(item))

    await asyncio.gather(*(worker() for _ in range(at_once)))
    return results


def open_history(net: Localnet) -> IO[str]:
    """Each process has its own."""
    return (net.directory / f"history-{os.getpid()}.jsonl").open("w", buffering=1)


def check_histories(net: Localnet) -> str:
    """Fails unless `chimera check` passes everything that was recorded."""
    whole = net.directory / "whole.jsonl"
    parts = (Path(part).read_bytes().rpartition(b"\n")[0] + b"\n" for part in net.directory.glob("history-*.jsonl"))
    whole.write_bytes(b"".join(parts))
    done = subprocess.run([net.chimera, "check", whole], capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError((done.stdout + done.stderr)[-2500:])
    return f"the history of {len(whole.read_bytes().splitlines())} attempts passed its check"


class Stream:
    """One stream, which is opened again if it breaks. Every attempt goes to the history, if there is one."""

    def __init__(self, gateway: Json, token: str, history: IO[str] | None = None, account: str | None = None) -> None:
        self.port, self.token, self.history, self.account = urlsplit(gateway["url"]).port, token, history, account
        self.writer: asyncio.StreamWriter | None = None
        self.waiting: dict[int, asyncio.Future[Json]] = {}
        self.lines: list[str] = []
        self.count, self.lock = 0, asyncio.Lock()

    async def connect(self) -> None:
        async with self.lock:
            if self.writer is None:
                reader, self.writer = await asyncio.open_connection("127.0.0.1", self.port, limit=1 << 26)
                head = "POST /v1/stream?share_proofs=true HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n"
                self.writer.write(f"{head}Authorization: Bearer {self.token}\r\n\r\n".encode())
                self.count, self.reading = 0, asyncio.create_task(self.read(reader, self.writer))

    async def read(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, EOFError, ValueError):
            rest, head = b"", await reader.readuntil(b"\r\n\r\n")
            while head.startswith(b"HTTP/1.1 200") and (size := int(await reader.readline(), 16)):
                *lines, rest = (rest + (await reader.readexactly(size + 2))[:-2]).split(b"\n")
                for outcome in map(json.loads, filter(bytes.strip, lines)):
                    outcome.pop("certificate", None)
                    if (future := self.waiting.pop(outcome.pop("line", -1), None)) and not future.done():
                        future.set_result(outcome)
        writer.close()
        lost, self.waiting, self.lines, self.writer = self.waiting, {}, [], None
        for future in lost.values():
            if not future.done():
                future.set_result({"status": "pending", "lost": "the stream broke"})

    def flush(self) -> None:
        data, self.lines = "".join(self.lines).encode(), []
        if self.writer and data:
            self.writer.write(b"%x\r\n%s\r\n" % (len(data), data))

    async def ask(self, op: Json) -> Json:
        try:
            if self.writer is None:
                await self.connect()
        except OSError:
            return {"status": "pending", "lost": "no connection"}
        loop, sent = asyncio.get_running_loop(), time.monotonic()
        if not self.lines:
            loop.call_soon(self.flush)
        self.lines.append(json.dumps(op, separators=(",", ":")) + "\n")
        future = self.waiting[self.count] = loop.create_future()
        self.count += 1
        outcome: Json = await future
        if self.history:
            line = {"op": op, "sent_ms": 1000 * sent, "done_ms": 1000 * time.monotonic(), "outcome": outcome}
            self.history.write(json.dumps({**line, "account": self.account} if self.account else line) + "\n")
        return outcome

    async def settle(self, op: Json, seconds: float = 120, pause: float = 0.2) -> Json:
        """Repeats an operation until its answer is final. The answer gains `waited`."""
        began = time.monotonic()
        while True:
            outcome = await self.ask(op)
            if outcome["status"] in FINAL or kind(outcome) in HOPELESS or time.monotonic() > began + seconds:
                return {**outcome, "waited": time.monotonic() - began}
            await asyncio.sleep(pause)

    async def must(self, op: Json, seconds: float = 120) -> Json:
        outcome = await self.settle(op, seconds)
        if outcome["status"] not in ("committed", "ok"):
            raise RuntimeError(f"{str(op)[:200]}: {str(outcome)[:400]}")
        return outcome


def marketplace(net: Localnet, history: IO[str] | None) -> Stream:
    manifest = net.manifest()
    return Stream(manifest["gateways"][0], manifest["token"], history, "marketplace")


class Bystanders:
    """Ordinary bookings on a schedule, from a process of their own. A wait counts from when a booking was due."""

    RATE, MOST = 5, 20_000

    def __init__(self, net: Localnet, lanes: dict[str, list[Json]]) -> None:
        context, self.began = multiprocessing.get_context("fork"), time.monotonic()
        self.net, self.lanes = net, lanes
        self.waits = {name: context.RawArray("d", self.MOST) for name in lanes}
        self.stopped = context.RawValue("b", 0)
        self.child = context.Process(target=self.run, daemon=True)
        self.child.start()

    def run(self) -> None:
        async def one(stream: Stream, name: str, number: int, due: float) -> None:
            outcome = await stream.settle(book(*self.lanes[name]), 600, 0.5)
            self.waits[name][number] = time.monotonic() - due if outcome["status"] == "committed" else float("inf")

        async def every() -> None:
            stream, tasks = marketplace(self.net, open_history(self.net)), set[asyncio.Task[None]]()
            for number in itertools.takewhile(lambda _: not self.stopped.value, range(self.MOST)):
                due = self.began + number / self.RATE
                await asyncio.sleep(due - time.monotonic())
                for name in self.lanes:
                    tasks.add(task := asyncio.create_task(one(stream, name, number, due)))
                    task.add_done_callback(tasks.discard)
            await asyncio.gather(*tasks)

        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        asyncio.new_event_loop().run_until_complete(every())

    def since(self, moment: float) -> str:
        """The waits of each lane. One that is still going on counts as it stands."""
        now = time.monotonic() - self.began
        numbers = range(int((moment - self.began) * self.RATE) + 1, int(now * self.RATE))
        waits = {name: [own[n] or now - n / self.RATE for n in numbers] for name, own in self.waits.items()}
        return ", ".join(f"{name} {spread(own)}" for name, own in waits.items())

    def stop(self) -> None:
        self.stopped.value = 1
        self.child.join(30)
        self.child.kill()
