"""A localnet whose processes a script stops and starts itself, with clients for single operations and for streams."""

from __future__ import annotations

import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

BINARY = Path("target/release/chimera").resolve()
CONTROL = "--control" in sys.argv
STARTED = time.monotonic()
FINAL = ("committed", "refused", "ok")
# Both ledgers have the same four validators.
FOUR = "name,region,rail,hotel\na,eu,25,25\nb,eu,25,25\nc,us,25,25\nd,us,25,25\n"
# The hotel has four validators, and rail has one of its own, which can go dark.
APART = "name,region,rail,hotel\na,eu,0,25\nb,eu,0,25\nc,us,0,25\nd,us,0,25\nr,eu,100,0\n"


def say(*words):
    print(f"[{time.monotonic() - STARTED:6.1f}]", *words, flush=True)


def finish(holds, line):
    print(line, flush=True)
    sys.exit(0 if holds else 1)


def set_up(holds, problem):
    if not holds:
        print(f"set-up failed: {problem}", flush=True)
        sys.exit(2)


def until(probe, seconds, pause=0.1):
    deadline = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < deadline:
        time.sleep(pause)
    return found


def ranges(runs):
    return ",".join(f"{first}-{last}" for first, last in runs)


def book(key, *legs, **fields):
    """Each leg is a ledger, a pool or a list of them, and a count."""
    legs = [{"ledger": ledger, "pools": [p] if isinstance(p, str) else p, "count": count} for ledger, p, count in legs]
    return {"op": "book", "key": key, "legs": legs, **fields}


def brief(outcome):
    keys = ("status", "reason", "error", "height", "effect", "more")
    return {key: outcome[key] for key in keys if key in outcome}


class Node:
    """One process, as the holder of one token sees it."""

    def __init__(self, process, token):
        self.process, self.token, self.name = process, token, process["name"]
        self.address = (urlsplit(process["url"]).hostname, urlsplit(process["url"]).port)

    def call(self, path, body=None, timeout=40):
        connection = http.client.HTTPConnection(*self.address, timeout=timeout)
        try:
            data = None if body is None else json.dumps(body)
            connection.request("GET" if body is None else "POST", path, data, {"Authorization": f"Bearer {self.token}"})
            return connection.getresponse().read()
        finally:
            connection.close()

    def op(self, body, timeout=40):
        try:
            return json.loads(self.call("/v1/ops", body, timeout))
        except (OSError, http.client.HTTPException, ValueError) as error:
            return {"status": "no answer", "error": repr(error)}

    def settle(self, body, seconds=60):
        """Repeats an operation until its answer is final, and returns the last answer."""
        deadline = time.monotonic() + seconds
        while True:
            left = max(0.1, deadline - time.monotonic())
            outcome = self.op({"wait_ms": int(1000 * min(10, left)), **body}, timeout=left + 5)
            is_wrong = outcome["status"] == "error" and outcome["error"]["code"] in ("invalid", "too_large")
            if outcome["status"] in FINAL or is_wrong or time.monotonic() >= deadline:
                return outcome
            time.sleep(0.1)

    def must(self, body, seconds=60):
        outcome = self.settle(body, seconds)
        set_up(outcome["status"] in ("committed", "ok"), f"{body['op']} {body.get('key', '')}: {brief(outcome)}")
        return outcome

    def open_stream(self, timeout=120):
        link = socket.create_connection(self.address, timeout)
        head = f"POST /v1/stream?share_proofs=true HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {self.token}\r\n"
        link.sendall(f"{head}Transfer-Encoding: chunked\r\n\r\n".encode())
        return link

    def stream(self, bodies, timeout=120):
        """Sends operations on one stream while it reads, and returns the outcomes in the order of the operations."""
        outcomes = [{"status": "no answer"}] * len(bodies)
        try:
            link = self.open_stream(timeout)
        except OSError:
            return outcomes

        def write():
            try:
                step = 256 if "legs" in bodies[0] or "pools" in bodies[0] else 4096
                for at in range(0, len(bodies), step):
                    link.sendall(chunk(bodies[at : at + step]))
                link.sendall(b"0\r\n\r\n")
            except OSError:
                pass

        threading.Thread(target=write, daemon=True).start()
        try:
            response = http.client.HTTPResponse(link)
            response.begin()
            rest = b""
            while data := response.read1(1 << 20):
                *lines, rest = (rest + data).split(b"\n")
                for line in lines:
                    outcome = json.loads(line)
                    outcome.pop("certificate", None), outcome.pop("holds", None)
                    outcomes[outcome["line"]] = outcome
        except (OSError, http.client.HTTPException):
            pass
        link.close()
        return outcomes

    def settle_all(self, bodies, seconds=120):
        outcomes, deadline = [{"status": "no answer"}] * len(bodies), time.monotonic() + seconds
        while (left := [n for n, o in enumerate(outcomes) if o["status"] not in FINAL]) and time.monotonic() < deadline:
            for n, outcome in zip(left, self.stream([bodies[n] for n in left])):
                outcomes[n] = outcome
                set_up(outcome["status"] != "error" or outcome["error"]["code"] != "invalid", brief(outcome))
            time.sleep(0.02 if any(outcomes[n]["status"] in FINAL for n in left) else 0.3)
        return outcomes

    def must_all(self, bodies, seconds=120):
        outcomes = self.settle_all(bodies, seconds)
        wrong = [outcome for outcome in outcomes if outcome["status"] not in ("committed", "ok")]
        set_up(
            not wrong, f"{len(wrong)} of {len(bodies)} operations failed, such as {brief(wrong[0]) if wrong else ''}"
        )
        return outcomes

    def pour(self, template, count):
        """Sends `template % n` for each n below `count`, up to 2,000 at a time. It parses no answer, and returns how many were committed."""
        link, sent, answered, committed, buffer = self.open_stream(), 0, 0, 0, bytearray(1 << 20)
        while answered < count - 50:
            if sent < count and sent - answered <= 1000:
                data = "".join([template % {"n": n} + "\n" for n in range(sent, min(count, sent + 1000))]).encode()
                link.sendall(b"%x\r\n%s\r\n" % (len(data), data))
                sent = min(count, sent + 1000)
            else:
                set_up(size := link.recv_into(buffer), "the stream ended")
                answered, committed = (
                    answered + buffer.count(b"\n", 0, size) - buffer.count(b"\r\n", 0, size),
                    committed + buffer.count(b'"committed"', 0, size),
                )
        link.close()
        return committed

    def status(self):
        try:
            return json.loads(self.call("/v1/status", timeout=10))
        except (OSError, http.client.HTTPException, ValueError):
            return {}

    def partition(self, name):
        return next((p for p in self.status().get("partitions", []) if p["name"] == name), {})

    def readiness(self):
        try:
            return self.call("/readyz", timeout=5).decode().strip()
        except (OSError, http.client.HTTPException) as error:
            return repr(error)

    def is_ready(self):
        return bool(self.status().get("ready"))

    def megabytes(self, field="VmRSS"):
        """Its resident memory, or 0 if it has ended."""
        try:
            lines = Path(f"/proc/{self.process['pid']}/status").read_text().splitlines()
        except OSError:
            return 0
        return next((int(line.split()[1]) // 1024 for line in lines if line.startswith(field)), 0)


def chunk(bodies):
    data = "".join(json.dumps(body, separators=(",", ":")) + "\n" for body in bodies).encode()
    return b"%x\r\n%s\r\n" % (len(data), data)


class Net:
    def __init__(self, directory):
        self.dir, self.children = directory, {}
        info = self.info = json.loads((directory / "localnet.json").read_text())
        self.market = Node(info["gateways"][0], info["token"])
        self.rivals = [Node(gateway, gateway["token"]) for gateway in info.get("other_gateways", [])]
        own = info.get("operator_gateways") or {}
        self.operator = {
            l: Node(own.get(l, info["gateways"][0]), token) for l, token in info["operator_tokens"].items()
        }
        processes = info["validators"] + info["gateways"] + list(own.values())
        self.node = {p["name"]: Node(p, info["token"]) for p in processes}
        self.node.update({node.name: node for node in self.rivals + [self.operator[l] for l in own]})
        self.validators = [self.node[v["name"]] for v in info["validators"]]

    def stock(self, ledger, pools, units, partition):
        pools = [pools] if isinstance(pools, str) else pools
        tag = os.urandom(4).hex()
        body = {"op": "stock", "ledger": ledger, "units": units, "partition": partition}
        bodies = [{**body, "key": f"s-{tag}-{at}", "pools": pools[at : at + 1024]} for at in range(0, len(pools), 1024)]
        self.operator[ledger].must_all(bodies)

    def log(self, name):
        return (self.dir / "logs" / f"{name}.log").read_text()

    def kill(self, *names):
        for name in names:
            try:
                os.kill(self.node[name].process["pid"], signal.SIGKILL)
            except ProcessLookupError:
                pass
            if name in self.children:
                self.children.pop(name).wait()
            until(lambda: not Path(f"/proc/{self.node[name].process['pid']}").exists(), 20)

    def wipe(self, name):
        shutil.rmtree(self.dir / "data" / name)
        (self.dir / "data" / name).mkdir()

    def start(self, *names, prefix=()):
        for name in names:
            process = self.node[name].process
            with open(self.dir / "logs" / f"{name}.log", "a") as log:
                self.children[name] = subprocess.Popen([*prefix, *process["command"]], stdout=log, stderr=log)
            process["pid"] = self.children[name].pid

    def command(self, *arguments, timeout=300):
        return subprocess.run(
            [BINARY, *map(str, arguments), "--dir", self.dir], capture_output=True, text=True, timeout=timeout
        )

    def dead(self):
        return [name for name, node in self.node.items() if not node.megabytes()]


@contextmanager
def localnet(table=FOUR, *flags, prefix=(), env=None):
    set_up(BINARY.exists(), "no target/release/chimera: run `cargo build --release` first")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="chimera-") as name:
        directory, network, net = Path(name) / "net", table, None
        if "\n" in table:
            (network := Path(name) / "network.csv").write_text(table)
        command = [
            *prefix,
            BINARY,
            "localnet",
            "up",
            "--dir",
            directory,
            "--network",
            network,
            "--no-restart",
            *map(str, flags),
        ]
        supervisor = subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True, env=env
        )
        try:
            until(lambda: (directory / "localnet.json").exists() or supervisor.poll() is not None, 120)
            set_up((directory / "localnet.json").exists(), "the localnet did not start")
            yield (net := Net(directory))
        finally:
            for child in net.children.values() if net else ():
                child.kill()
                child.wait()
            if keep := os.environ.get("KEEP_LOGS"):
                shutil.copytree(directory / "logs", keep, dirs_exist_ok=True)
            supervisor.send_signal(signal.SIGINT)
            try:
                supervisor.wait(15)
            except subprocess.TimeoutExpired:
                os.killpg(supervisor.pid, signal.SIGKILL)


class Probe(threading.Thread):
    """Makes one ordinary operation after another, and notes how long each took to get a final answer."""

    def __init__(self, node, make, pause=0.1):
        super().__init__(daemon=True)
        self.node, self.make, self.pause, self.waits, self.since, self.stopped = node, make, pause, [], None, False
        self.start()

    def run(self):
        while not self.stopped:
            body, self.since = self.make(len(self.waits)), time.monotonic()
            while not self.stopped and self.node.settle(body, 5)["status"] not in FINAL:
                pass
            self.waits.append(time.monotonic() - self.since)
            self.since = None
            time.sleep(self.pause)

    def stop(self):
        """Returns the waits in order of length, with the one that is still going on."""
        since, waits, self.stopped = self.since, list(self.waits), True
        return sorted(waits + ([time.monotonic() - since] if since else []))


def spread(waits):
    return (
        f"{len(waits)} answers, median {waits[len(waits) // 2]:.2f} s, longest {waits[-1]:.2f} s"
        if waits
        else "no answers"
    )
