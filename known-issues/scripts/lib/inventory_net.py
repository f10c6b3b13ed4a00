"""A localnet with two marketplaces and a gateway for each operator, and short ways to send operations to it."""

import http.client
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

BINARY = Path("target/release/chimera").resolve()
FOUR = "name,region,rail,hotel,air\n" + "".join(
    f"v{n},{'eu-west' if n < 3 else 'us-east'},25,25,25\n" for n in range(1, 5)
)
CONTROL = "--control" in sys.argv
_keys, _local = itertools.count(), threading.local()


def finish(holds, line):
    print(line)
    sys.exit(0 if holds else 1)


def setup(holds, line):
    if not holds:
        print(f"set-up failed: {line}")
        sys.exit(2)


def key(stem="k"):
    return f"{stem}-{os.getpid()}-{next(_keys)}"


def post(url, token, body, path="/v1/ops", timeout=60):
    connections = _local.__dict__.setdefault("connections", {})
    for last in (False, True):
        if url not in connections:
            connections[url] = http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout)
        try:
            data = body if isinstance(body, bytes) or body is None else json.dumps(body).encode()
            connections[url].request(
                "GET" if body is None else "POST", path, data, {"Authorization": f"Bearer {token}"}
            )
            return json.loads(connections[url].getresponse().read())
        except (OSError, http.client.HTTPException) as error:
            connections.pop(url).close()
            if last:
                return {"status": "no answer", "why": repr(error)}


def brief(outcome):
    return {name: value for name, value in outcome.items() if name not in ("certificate", "token")}


def leg(ledger, *pools, **fields):
    return {"ledger": ledger, "pools": list(pools), **(fields if "units" in fields else {"count": 1, **fields})}


class Net:
    def __init__(self, directory):
        self.dir = Path(directory)
        self.info = info = json.loads((self.dir / "localnet.json").read_text())
        self.accounts = [(info["gateways"][0]["url"], info["token"])] + [
            (g["url"], g["token"]) for g in info.get("other_gateways", [])
        ]
        self.operators = {
            ledger: (info.get("operator_gateways", {}).get(ledger, info["gateways"][0])["url"], token)
            for ledger, token in info["operator_tokens"].items()
        }
        self.validators = info["validators"]
        self.processes = (
            self.validators
            + info["gateways"]
            + info.get("other_gateways", [])
            + list(info.get("operator_gateways", {}).values())
        )

    def final(self, place, body, seconds=40):
        """Repeats a request, as a client should, until its answer is final."""
        deadline = time.monotonic() + seconds
        while True:
            outcome = post(*place, body)
            again = outcome["status"] in ("pending", "no answer") or outcome.get("error", {}).get("code") in (
                "overloaded",
                "behind",
                "partition_unavailable",
            )
            if not again or time.monotonic() > deadline:
                return outcome
            time.sleep(0.1)

    def operate(self, op, ledger, **fields):
        return self.final(self.operators[ledger], {"op": op, "key": key(op), "ledger": ledger, **fields})

    def must(self, op, ledger, **fields):
        outcome = self.operate(op, ledger, **fields)
        setup(outcome["status"] == "committed", f"{op}: {brief(outcome)}")
        return outcome

    def stock(self, ledger, pool, units, partition):
        return self.must("stock", ledger, pool=pool, units=units, partition=partition)

    def book(self, *legs, account=0, **fields):
        return self.final(self.accounts[account], {"op": "book", "key": key("b"), "legs": list(legs), **fields})

    def amend(self, op, booked, account=0, **fields):
        return self.final(
            self.accounts[account],
            {"op": op, "key": key(op), "partition": booked["partition"], "booking": booked["key"], **fields},
        )

    def read(self, op, partition, account=0, **fields):
        return self.final(self.accounts[account], {"op": op, "partition": partition, **fields})

    def dead(self):
        def is_alive(pid):
            try:
                return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
            except OSError:
                return False

        return [process["name"] for process in self.processes if not is_alive(process["pid"])]

    def log(self, name):
        return (self.dir / "logs" / f"{name}.log").read_text(errors="replace")


@contextmanager
def network(*flags, table=FOUR, env=None):
    setup(BINARY.exists(), "no target/release/chimera")
    with tempfile.TemporaryDirectory(prefix="chimera-") as name:
        d = Path(name)
        (d / "network.csv").write_text(table)
        command = [
            BINARY,
            "localnet",
            "up",
            "--dir",
            d / "net",
            "--network",
            d / "network.csv",
            "--marketplaces",
            2,
            "--no-restart",
            *flags,
        ]
        process = subprocess.Popen(
            list(map(str, command)),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
            env=env,
        )
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            deadline = time.monotonic() + 120
            while not (d / "net" / "localnet.json").exists():
                setup(process.poll() is None and time.monotonic() < deadline, "the localnet did not start")
                time.sleep(0.1)
            yield Net(d / "net")
        finally:
            process.send_signal(signal.SIGINT)
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
