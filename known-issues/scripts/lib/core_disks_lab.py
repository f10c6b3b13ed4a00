"""What the scripts about disks share: a localnet whose processes a script stops and starts, and exit code 2 for a failed set-up."""

import http.client
import json
import os
import signal
import subprocess
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from harness import BINARY, bundle, chimera, scratch  # noqa: E402,F401

CONTROL = "--control" in sys.argv
FOUR = "name,region,rail,hotel\n" + "".join(f"{name},eu,25,25\n" for name in "abcd")
OPERATORS = ("stock", "move", "withdraw", "set_validators", "retire")


class SetUpFailed(Exception):
    pass


def need(found, what):
    if not found:
        raise SetUpFailed(what)
    return found


def within(seconds, probe):
    deadline = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return found


def main(script):
    """Runs a function that returns whether the promise held, and a line to print."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        holds, line = script()
    except Exception as error:
        if not isinstance(error, SetUpFailed):
            traceback.print_exc()
        print(f"the set-up failed: {error}")
        sys.exit(2)
    print(line)
    sys.exit(0 if holds else 1)


class Lab:
    def __init__(self, directory):
        self.dir, self.children, self.process = directory, {}, {}
        self.reload()
        self.gateway = self.info["gateways"][0]["name"]

    def reload(self):
        self.info = json.loads((self.dir / "localnet.json").read_text())
        for process in self.info["validators"] + self.info["gateways"]:
            self.process.setdefault(process["name"], process)

    def disk(self, name):
        return self.dir / "data" / name

    def config(self, name):
        return Path(self.process[name]["command"][-1])

    def log(self, name):
        return (self.dir / "logs" / f"{name}.log").read_text()

    def kill(self, how, *names):
        for name in names:
            os.kill(self.process[name]["pid"], how)

    def is_alive(self, name):
        if name in self.children:
            return self.children[name].poll() is None
        return Path(f"/proc/{self.process[name]['pid']}").exists()

    def stop(self, *names, how=signal.SIGKILL):
        self.kill(how, *filter(self.is_alive, names))
        need(within(30, lambda: not any(map(self.is_alive, names))), f"{names} did not stop")

    def start(self, *names, env=None):
        for name in names:
            with open(self.dir / "logs" / f"{name}.log", "a") as log:
                self.children[name] = subprocess.Popen(self.process[name]["command"], stdout=log, stderr=log, env=env)
            self.process[name]["pid"] = self.children[name].pid

    def send(self, name, path, body=None, token=None, timeout=30):
        """The body of the answer, or None."""
        connection = http.client.HTTPConnection(self.process[name]["url"].removeprefix("http://"), timeout=timeout)
        try:
            connection.request(
                "POST" if body else "GET", path, body, {"Authorization": f"Bearer {token or self.info['token']}"}
            )
            return connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def token(self, body):
        return self.info["operator_tokens"][body["ledger"]] if body["op"] in OPERATORS else None

    def op(self, body, at=None):
        return json.loads(
            self.send(at or self.gateway, "/v1/ops", json.dumps(body), self.token(body)) or '{"status":"no answer"}'
        )

    def settle(self, body, seconds=40, at=None):
        """Repeats an operation until it has a final answer. Returns the last one."""
        deadline = time.monotonic() + seconds
        while True:
            outcome = self.op({**body, "wait_ms": 2000}, at)
            if outcome["status"] in ("committed", "refused", "ok") or time.monotonic() > deadline:
                return outcome
            time.sleep(0.1)

    def commit(self, body, at=None):
        outcome = self.settle(body, at=at)
        need(outcome["status"] == "committed", f"{body['key']}: {outcome}")
        return outcome

    def stock(self, ledger, pool, units, partition):
        self.commit(
            {
                "op": "stock",
                "key": f"stock-{pool}",
                "ledger": ledger,
                "pool": pool,
                "units": units,
                "partition": partition,
            }
        )

    def status(self, name):
        return json.loads(self.send(name, "/v1/status", timeout=3) or "{}")

    def is_ready(self, name):
        return self.status(name).get("ready", False)

    def wait_ready(self, *names, seconds=60):
        need(within(seconds, lambda: all(map(self.is_ready, names))), f"{names} did not become ready")

    def metric(self, name, metric, partition="hotel+rail"):
        lines = (self.send(name, "/metrics", timeout=3) or "").splitlines()
        return next(
            (float(line.split()[-1]) for line in lines if line.startswith(f'{metric}{{partition="{partition}"}}')), None
        )

    def bring_snapshots(self, count, names, partition="hotel+rail"):
        """Sends cheap operations that count as much work, until each of `names` has written so many more snapshots of a partition with rail."""
        written = lambda: [self.log(name).count("wrote a snapshot") for name in names]
        goals, tag = [number + count for number in written()], os.urandom(4).hex()
        move = {
            "op": "move",
            "ledger": "rail",
            "all": True,
            "page": 9,
            "from": partition,
            "to": "rail" if "+" in partition else "hotel+rail",
        }
        for turn in range(2000):
            if all(number >= goal for number, goal in zip(written(), goals)):
                return time.sleep(1.5)
            lines = "".join(json.dumps({**move, "key": f"{tag}-{turn}-{n}"}) + "\n" for n in range(32))
            self.send(self.gateway, "/v1/stream?share_proofs=true", lines, self.token(move))
        need(False, "no snapshot came")

    def fill_until_cold(self, partition, name, chunks=176):
        """Writes records until a snapshot at `name` has so many chunks, of which all but the newest 160 then leave memory.

        Returns the files of the oldest chunks. They hold the cancellations `u0`, `u1`, ... of the bookings `b0`, `b1`, ..., which never came.
        """
        line = '{"op":"cancel","key":"u%d","partition":"' + partition + '","booking":"b%d","wait_ms":60000}\n'

        def send(first):
            lines = [line % (n, n) for n in range(first, first + 1024)]
            for _ in range(200):
                answer = self.send(self.gateway, "/v1/stream?share_proofs=true", "".join(lines), timeout=90) or ""
                if answer.count('"committed"') == len(lines):
                    return
                time.sleep(0.1)
            need(False, f"the records were not written: {answer[:200]}")

        pieces = lambda: list((self.disk(name) / f"{partition}.store").glob("*.piece"))
        full = lambda: [piece for piece in pieces() if piece.exists() and piece.stat().st_size > 200_000]
        send(0)
        first = 1024
        with ThreadPoolExecutor(3) as pool:
            while first < chunks * 4096:
                list(pool.map(send, range(first, first + 24 * 1024, 1024)))
                first += 24 * 1024
        self.bring_snapshots(2, [name], partition)
        oldest = sorted(full(), key=lambda piece: piece.stat().st_mtime_ns)[: chunks - 162]
        return need(oldest, "no chunk was written")


@contextmanager
def lab(table=FOUR, *flags):
    with scratch() as folder:
        (folder / "network.csv").write_text(table)
        command = [
            BINARY,
            "localnet",
            "up",
            "--dir",
            folder / "net",
            "--network",
            folder / "network.csv",
            "--no-restart",
            *map(str, flags),
        ]
        localnet, net = (
            subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True),
            None,
        )
        try:
            within(120, lambda: (folder / "net/localnet.json").exists() or localnet.poll() is not None)
            need((folder / "net/localnet.json").exists(), "the localnet did not start")
            yield (net := Lab(folder / "net"))
        finally:
            for child in net.children.values() if net else ():
                child.kill()
                child.wait()
            if localnet.poll() is None:
                os.killpg(localnet.pid, signal.SIGKILL)
            localnet.wait()
            if net and (keep := os.environ.get("KEEP_LOGS")):
                subprocess.run(["cp", "-r", net.dir / "logs", keep])
            time.sleep(0.5)
