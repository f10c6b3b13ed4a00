"""A localnet with two marketplaces and a gateway for each operator, whose processes a script stops, wipes and starts."""

import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

BINARY = Path("target/release/chimera").resolve()
FOUR = "name,region,rail,hotel,air\n" + "".join(
    f"v{n},{'eu-west' if n < 3 else 'us-east'},25,25,25\n" for n in range(1, 5)
)
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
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
        self.validators, self.children, self.env = info["validators"], {}, None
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

    def at(self, url):
        return next(process for process in self.processes if process["url"] == url)

    def stop(self, process, how=signal.SIGKILL):
        if process["name"] not in self.dead():
            os.kill(process["pid"], how)
        while process["name"] not in self.dead():
            time.sleep(0.05)
        if process["name"] in self.children:
            self.children.pop(process["name"]).wait()
        time.sleep(0.4)

    def wipe(self, process):
        for entry in (self.dir / "data" / process["name"]).iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()

    def start(self, process):
        with open(self.dir / "logs" / f"{process['name']}.log", "a") as log:
            self.children[process["name"]] = child = subprocess.Popen(
                process["command"], stdout=log, stderr=log, env=self.env
            )
        process["pid"] = child.pid

    def ready(self, process, seconds=40):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline and process["name"] not in self.dead():
            try:
                return bool(OPENER.open(process["url"] + "/readyz", timeout=5))
            except OSError:
                time.sleep(0.1)
        return False

    def command(self, *arguments):
        return subprocess.run([BINARY, *map(str, arguments), "--dir", self.dir], capture_output=True, text=True)

    def stream(self, place, bodies):
        answers = []
        for at in range(0, len(bodies), 2000):
            lines = "".join(json.dumps(body) + "\n" for body in bodies[at : at + 2000])
            request = urllib.request.Request(
                place[0] + "/v1/stream?share_proofs=true", lines.encode(), {"Authorization": f"Bearer {place[1]}"}
            )
            answers += sorted(
                map(json.loads, OPENER.open(request, timeout=90).read().splitlines()), key=lambda answer: answer["line"]
            )
        return answers

    def snapshots(self, partition):
        return max(
            sum("wrote a snapshot" in line and f'"{partition}"' in line for line in self.log(v["name"]).splitlines())
            for v in self.validators
        )

    def bring_snapshots(self, count, partition="hotel+rail", ledger="rail"):
        """Sends operations that change nothing and count as much work, until the partition has written so many more snapshots."""
        goal, deadline = self.snapshots(partition) + count, time.monotonic() + 80
        idle = {
            "op": "move",
            "ledger": ledger,
            "all": True,
            "page": 9,
            "from": partition,
            "to": ledger if partition != ledger else "hotel+rail",
        }
        while self.snapshots(partition) < goal:
            setup(time.monotonic() < deadline, "no snapshot came")
            try:
                self.stream(self.operators[ledger], [{**idle, "key": key(), "wait_ms": 3000} for _ in range(40)])
            except (OSError, http.client.HTTPException):
                time.sleep(0.2)

    def pages(self, place, body, *lists):
        """All items of a paged read, or the error that ended it."""
        found, cursor = {name: [] for name in lists}, body.get("cursor")
        while True:
            page = self.final(place, {"limit": 1024, **body, **({"cursor": cursor} if cursor else {})}, 15)
            if page["status"] != "ok":
                return brief(page)
            for name in lists:
                found[name] += page.get(name, [])
            cursor = page.get("next")
            if not page.get("more", cursor):
                return found


@contextmanager
def network(*flags, table=FOUR, env=None, marketplaces=2):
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
            marketplaces,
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
        children = {}
        try:
            deadline = time.monotonic() + 120
            while not (d / "net" / "localnet.json").exists():
                setup(process.poll() is None and time.monotonic() < deadline, "the localnet did not start")
                time.sleep(0.1)
            net = Net(d / "net")
            net.env, children = env, net.children
            yield net
        finally:
            for child in children.values():
                child.kill()
                child.wait()
            process.send_signal(signal.SIGINT)
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
