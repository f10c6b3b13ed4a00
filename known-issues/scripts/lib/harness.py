"""Drives the product as an outside client, through its documented interface."""

from __future__ import annotations

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NoReturn

BINARY = Path("target/release/chimera").resolve()
Json = dict[str, Any]


def finish(holds: bool, figure: str) -> NoReturn:
    print(figure)
    sys.exit(0 if holds else 1)


def require(holds: object, figure: str) -> None:
    if not holds:
        finish(False, figure)


def chimera(*arguments: object) -> subprocess.CompletedProcess[str]:
    require(BINARY.exists(), "no target/release/chimera: run `cargo build --release` first")
    return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True)


def wait_for(what: str, probe: Callable[[], Any], seconds: float) -> Any:
    deadline = time.monotonic() + seconds
    while not (found := probe()):
        require(time.monotonic() < deadline, f"no {what} within {seconds} s")
        time.sleep(0.1)
    return found


def bundle(key: str, **pools: str) -> Json:
    legs = [{"ledger": ledger, "pools": [pool], "count": 1} for ledger, pool in pools.items()]
    return {"op": "book", "key": key, "traveler": "t-1", "legs": legs}


class Network:
    def __init__(self, directory: Path) -> None:
        self.dir = directory
        self.info: Json = json.loads((directory / "localnet.json").read_text())

    def call(self, path: str, body: Json | None = None, url: str = "", token: str = "") -> Json:
        request = urllib.request.Request(
            (url or self.info["gateways"][0]["url"]) + path,
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {token or self.info['token']}", "Content-Type": "application/json"},
        )
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as reply:
                return json.load(reply)
        except urllib.error.HTTPError as error:
            return json.load(error)

    def op(self, body: Json, url: str = "") -> Json:
        token = self.info["operator_tokens"][body["ledger"]] if body["op"] in ("move", "stock") else ""
        return self.call("/v1/ops", body, url, token)

    def settle(self, body: Json, seconds: float = 20) -> Json:
        """Repeats an operation until it has a final answer."""

        def attempt() -> Json | None:
            outcome = self.op(body)
            return outcome if outcome["status"] in ("committed", "refused", "ok") else None

        return wait_for(f"answer to {body.get('key', body['op'])}", attempt, seconds)

    def stock(self, ledger: str, pool: str, units: str, partition: str) -> None:
        body = {
            "op": "stock",
            "key": f"stock-{pool}-{units}",
            "ledger": ledger,
            "pool": pool,
            "units": units,
            "partition": partition,
        }
        require(self.settle(body)["status"] == "committed", f"could not stock {pool}")

    def leader(self, partition: str) -> Json:
        name = next(p["leader"] for p in self.call("/v1/status")["partitions"] if p["name"] == partition)
        return next(v for v in self.info["validators"] if v["name"] == name)

    def bench(self, *arguments: object) -> tuple[Json, Path]:
        report, history = self.dir / "report.json", self.dir / "history.jsonl"
        run = chimera("bench", "--dir", self.dir, *arguments, "--report", report, "--history", history)
        require(report.exists(), f"bench wrote no report: {run.stderr.strip()[-150:]}")
        return json.loads(report.read_text()), history


@contextmanager
def scratch() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="chimera-bar-") as name:
        yield Path(name)


@contextmanager
def localnet(directory: Path, *arguments: object) -> Iterator[Network]:
    chimera("--version")
    (directory / "localnet.json").unlink(missing_ok=True)
    command = [BINARY, "localnet", "up", "--dir", directory, *map(str, arguments)]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        wait_for("localnet.json", lambda: (directory / "localnet.json").exists() or process.poll() is not None, 240)
        require(process.poll() is None, "localnet exited before it was ready")
        yield Network(directory)
    finally:
        if process.poll() is None:
            process.send_signal(signal.SIGINT)
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
