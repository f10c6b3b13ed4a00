"""The ways to send an operation to a localnet. Each gives the milliseconds that it took, and the outcomes."""

import http.client
import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Protocol

from localnet import Json, Localnet

ROOT = Path(__file__).resolve().parent.parent
Timed = tuple[float, list[Json]]


class Interface(Protocol):
    def send(self, token: str, ops: list[Json]) -> Timed: ...


def run(net: Localnet, *words: str | Path) -> tuple[float, str]:
    """Times a command from its start to its end."""
    began = time.perf_counter()
    done = subprocess.run([net.chimera, *words], capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"chimera {words[0]}: {done.stdout[-300:]} {done.stderr[-300:]}")
    return 1e3 * (time.perf_counter() - began), done.stdout


class Http:
    """A connection that stays open. Nothing is verified, and parsing is not timed."""

    def __init__(self, net: Localnet) -> None:
        self.connection = http.client.HTTPConnection(net.manifest()["gateways"][0]["url"].removeprefix("http://"))

    def fetch(self, token: str, path: str, body: bytes | None = None) -> Timed:
        began = time.perf_counter()
        self.connection.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {token}"})
        answer = self.connection.getresponse().read()
        return 1e3 * (time.perf_counter() - began), [json.loads(line) for line in answer.splitlines()]

    def send(self, token: str, ops: list[Json]) -> Timed:
        if len(ops) == 1:
            return self.fetch(token, "/v1/ops", json.dumps(ops[0]).encode())
        bodies = ("\n".join(map(json.dumps, ops[at : at + 2_048])).encode() for at in range(0, len(ops), 2_048))
        parts = [self.fetch(token, "/v1/stream?share_proofs=true", body) for body in bodies]
        return sum(ms for ms, _ in parts), [outcome for _, outcomes in parts for outcome in outcomes]


class Command:
    """A new process for each operation. `chimera send` goes the same way as `book`, `search` and the rest."""

    def __init__(self, net: Localnet) -> None:
        self.net = net

    def send(self, token: str, ops: list[Json]) -> Timed:
        [op], path = ops, self.net.directory / "op.json"
        path.write_text(json.dumps(op))
        ms, output = run(self.net, "send", path, "--json", "--dir", self.net.directory, "--token", token)
        return ms, [json.loads(output)]


class Timer:
    """A client in a process of its own. It reads lines of `[token, ops]`, and writes lines of `[ms, outcomes]`."""

    def __init__(self, process: "subprocess.Popen[str]") -> None:
        self.process = process

    def send(self, token: str, ops: list[Json]) -> Timed:
        assert self.process.stdin and self.process.stdout
        print(json.dumps([token, ops]), file=self.process.stdin, flush=True)
        ms, outcomes = json.loads(self.process.stdout.readline())
        return ms, outcomes


@contextmanager
def all_interfaces(net: Localnet) -> Iterator[dict[str, Interface]]:
    timers: dict[str, list[str | Path]] = {
        "Rust": [ROOT / "target/release/examples/timer"],
        "Python": [ROOT / "clients/.venv/bin/python", ROOT / "clients/python/bench/timer.py"],
        "TypeScript": ["node", ROOT / "clients/typescript/dist/bench/timer.js"],
    }
    place = [net.manifest()["genesis"], net.manifest()["gateways"][0]["url"]]
    with ExitStack() as stack:
        interfaces: dict[str, Interface] = {"HTTP": Http(net), "Command": Command(net)}
        for name, command in timers.items():
            process = subprocess.Popen([*command, *place], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            interfaces[name] = Timer(stack.enter_context(process))
        yield interfaces
