"""A localnet with two gateways, and the `chimera` commands as a user of a real network runs them."""

from __future__ import annotations

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NoReturn

BINARY = Path("target/release/chimera").resolve()
CONTROL = "--control" in sys.argv
FOUR = "name,region,rail,hotel,air\na,eu,25,25,25\nb,eu,25,25,25\nc,us,25,25,25\nd,us,25,25,25\n"
TWO_LEDGERS = "name,region,rail,hotel\na,eu,25,25\nb,eu,25,25\nc,us,25,25\nd,us,25,25\n"
# Cutting air-1 and air-2 makes air dark, and no other ledger.
OWN_AIR = "name,region,rail,hotel,air\na,eu,25,25,10\nb,eu,25,25,10\nc,us,25,25,10\nd,us,25,25,10\nair-1,eu,0,0,15\nair-2,us,0,0,15\n"
Json = dict[str, Any]
Run = subprocess.CompletedProcess[str]


def main(body: Callable[[], tuple[bool, str]]) -> NoReturn:
    """`body` returns whether the promise held, and a line. Any other end is a failure of the set-up."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        holds, line = body()
    except BaseException:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(line)
    sys.exit(0 if holds else 1)


def wait_for(what: str, probe: Callable[[], Any], seconds: float = 60) -> Any:
    deadline = time.monotonic() + seconds
    while not (found := probe()):
        assert time.monotonic() < deadline, f"no {what} within {seconds} s"
        time.sleep(0.1)
    return found


def said(run: Run) -> str:
    return f"exit {run.returncode}: {' '.join((run.stdout + run.stderr).split())[:330]!r}"


class Net:
    def __init__(self, root: Path) -> None:
        self.root, self.dir = root, root / "net"
        self.info: Json = json.loads((self.dir / "localnet.json").read_text())
        self.gateways: list[Json] = self.info["gateways"]
        self.urls: list[str] = [gateway["url"] for gateway in self.gateways]
        self.children: list[subprocess.Popen[Any]] = []
        # A user has the genesis, which the documents say is enough.
        self.home = root / "user"
        self.home.mkdir()
        shutil.copy(self.info["genesis"], self.home)

    def token(self, ledger: str | None) -> str:
        return str(self.info["operator_tokens"][ledger] if ledger else self.info["token"])

    def start(self, *arguments: object, by: str | None = None, urls: Sequence[str] = ()) -> subprocess.Popen[str]:
        """Starts a command with the account's token, or with that of the operator of `by`."""
        settings = {
            "CHIMERA_URL": ",".join(urls or self.urls[:1]),
            "CHIMERA_GENESIS": "genesis.json",
            "CHIMERA_TOKEN": self.token(by),
        }
        child = subprocess.Popen(
            [BINARY, *map(str, arguments)],
            cwd=self.home,
            env={"HOME": str(self.home), **settings},
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        self.children.append(child)
        return child

    def run(self, *arguments: object, by: str | None = None, urls: Sequence[str] = ()) -> Run:
        return ended(self.start(*arguments, by=by, urls=urls))

    def must(self, *arguments: object, by: str | None = None, urls: Sequence[str] = ()) -> Run:
        run = self.run(*arguments, by=by, urls=urls)
        assert run.returncode == 0, f"{arguments[:6]}: {said(run)}"
        return run

    def local(self, *arguments: object) -> None:
        run = subprocess.run([BINARY, *map(str, arguments), "--dir", self.dir], capture_output=True, text=True)
        assert run.returncode == 0, f"{arguments}: {said(run)}"

    def file(self, name: str, *rows: str, header: str = "ledger,pool,units,partition") -> str:
        (self.home / name).write_text("\n".join([header, *rows]) + "\n")
        return name

    def call(self, path: str, body: Json | None = None, by: str | None = None, url: str = "") -> tuple[int, bytes]:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(
            (url or self.urls[0]) + path, data, {"Authorization": f"Bearer {self.token(by)}"}
        )
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=40) as reply:
                return reply.status, reply.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()
        except OSError:
            return 0, b'{"status":"none"}'

    def op(self, body: Json, by: str | None = None, url: str = "") -> Json:
        """Repeats an operation until its answer is final."""

        def attempt() -> Json | None:
            outcome: Json = json.loads(self.call("/v1/ops", body, by, url)[1])
            return outcome if outcome["status"] in ("committed", "refused", "ok") else None

        outcome: Json = wait_for(f"answer to {body['op']}", attempt)
        return outcome

    def free(self, pool: str, partition: str, ledger: str = "hotel", url: str = "") -> list[int]:
        return list(
            self.op({"op": "read_pool", "partition": partition, "ledger": ledger, "pool": pool}, url=url)["free"]
        )

    def is_ready(self, process: Json) -> bool:
        return self.call("/readyz", url=process["url"])[0] == 200

    def stop(self, process: Json, how: int = signal.SIGTERM) -> None:
        os.kill(process["pid"], how)

        def is_gone() -> bool:
            with suppress(OSError):
                return (
                    Path(f"/proc/{process['pid']}/stat").read_text().rsplit(")", 1)[1].split()[0] == "Z"
                    and len(os.listdir(f"/proc/{process['pid']}/task")) == 1
                )
            return True

        wait_for("end of a process", is_gone)

    def launch(self, process: Json) -> None:
        with open(self.dir / "logs" / f"{process['name']}.log", "a") as log:
            child = subprocess.Popen(process["command"], stdout=log, stderr=log)
        self.children.append(child)
        process["pid"] = child.pid

    def configure(self, process: Json, table: str, line: str) -> None:
        """Restarts a process with one more setting."""
        self.stop(process)
        config = Path(process["command"][-1])
        config.write_text(config.read_text().replace(f"[{table}]\n", f"[{table}]\n{line}\n"))
        self.launch(process)


def ended(child: subprocess.Popen[str]) -> Run:
    out, err = child.communicate(timeout=300)
    return subprocess.CompletedProcess(child.args, child.returncode, out, err)


@contextmanager
def network(table: str = FOUR, *flags: object) -> Iterator[Net]:
    with tempfile.TemporaryDirectory(prefix="chimera-") as name:
        root = Path(name)
        (root / "network.csv").write_text(table)
        command = [
            BINARY,
            "localnet",
            "up",
            "--dir",
            root / "net",
            "--network",
            root / "network.csv",
            "--no-restart",
            *flags,
        ]
        process = subprocess.Popen(
            list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True
        )
        net = None
        try:
            wait_for("localnet", lambda: (root / "net/localnet.json").exists() or process.poll() is not None, 120)
            net = Net(root)
            yield net
        finally:
            for child in net.children if net else []:
                child.kill()
                child.wait()
            process.send_signal(signal.SIGINT)
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
