"""A localnet whose operator makes backups, loses disks and follows docs/recovery.md."""

import csv
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from harness import BINARY, bundle, finish  # noqa: E402,F401

CONTROL = "--control" in sys.argv
VERBOSE = "--verbose" in sys.argv
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
ACCOUNTS_OPS = ("book", "confirm", "cancel", "read_pool", "read_booking", "search", "read_account")


def table(**ledgers):
    """table(hotel="abcd", rail="efgh") gives each letter a validator with weight 25 in those ledgers."""
    names = sorted(set("".join(ledgers.values())))
    rows = (f"{n},eu," + ",".join("25" if n in members else "0" for members in ledgers.values()) for n in names)
    return "\n".join(["name,region," + ",".join(ledgers), *rows, ""])


def note(*words):
    if VERBOSE:
        print(time.strftime("%H:%M:%S"), *words, flush=True)


def set_up(holds, what):
    if not holds:
        print(f"set-up failed: {what}")
        sys.exit(2)
    return holds


def within(seconds, probe):
    deadline = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return found


def is_gone(pid):
    try:
        return (
            Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] == "Z"
            and len(os.listdir(f"/proc/{pid}/task")) == 1
        )
    except OSError:
        return True


class Site:
    def __init__(self, directory, binary):
        self.dir, self.binary, self.children, self.process = directory, binary, {}, {}
        self.reload()
        self.gateway = self.info["gateways"][0]["name"]

    def reload(self):
        self.info = json.loads((self.dir / "localnet.json").read_text())
        for process in self.info["validators"] + self.info["gateways"]:
            self.process.setdefault(process["name"], process)

    def disk(self, name):
        return self.dir / "data" / name

    def config(self, name):
        return self.process[name]["command"][-1]

    def log(self, name):
        return (self.dir / "logs" / f"{name}.log").read_text()

    def run(self, *words, timeout=150):
        ran = subprocess.run(
            [self.binary, *map(str, words)], capture_output=True, text=True, cwd=self.dir, timeout=timeout
        )
        ran.said = (ran.stdout + ran.stderr).strip()
        note(
            "$",
            *words,
            "->",
            ran.returncode,
            (ran.stdout[-2500:] if words[1:2] not in (("sign",), ("approve",)) else "")
            + (ran.stderr[-400:] if ran.returncode else ""),
        )
        return ran

    def must(self, *words):
        ran = self.run(*words)
        set_up(ran.returncode == 0, f"{' '.join(map(str, words))}: {ran.said[-300:]}")
        return ran

    def stop(self, *names, how=signal.SIGTERM):
        pids = [pid for name in names if (pid := self.process[name].pop("pid", None)) and not is_gone(pid)]
        for pid in pids:
            os.kill(pid, how)
        for name in names:
            if name in self.children:
                self.children.pop(name).wait()
        set_up(within(30, lambda: all(map(is_gone, pids))), f"{names} didn't exit")

    def kill(self, *names):
        self.stop(*names, how=signal.SIGKILL)

    def start(self, *names, wait=True):
        for name in names:
            with open(self.dir / "logs" / f"{name}.log", "a") as log:
                self.children[name] = subprocess.Popen(
                    [self.binary, *self.process[name]["command"][1:]], stdout=log, stderr=log
                )
            self.process[name]["pid"] = self.children[name].pid
        for name in names if wait else ():
            is_up = lambda: self.children[name].poll() is not None or self.status(name)
            set_up(
                within(60, is_up) and self.children[name].poll() is None,
                f"{name} didn't start: {self.log(name)[-300:]}",
            )

    def call(self, path, body=None, at=None, token=None):
        request = urllib.request.Request(
            self.process[at or self.gateway]["url"] + path,
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {token or self.info['token']}"},
        )
        try:
            with OPENER.open(request, timeout=30) as reply:
                return json.load(reply)
        except urllib.error.HTTPError as error:
            return json.load(error)
        except (OSError, ValueError, __import__("http.client").client.HTTPException):
            return {}

    def status(self, name=None):
        return self.call("/v1/status", at=name)

    def wait_ready(self, *names, seconds=60):
        return within(seconds, lambda: all(self.status(name).get("ready") for name in names))

    def wait_voting(self, seconds=60):
        def all_vote():
            ledgers = self.status().get("ledgers")
            return ledgers and not any(ledger["missing"] for ledger in ledgers)

        return within(seconds, all_vote)

    def once(self, body, at=None):
        is_operators = body["op"] not in ACCOUNTS_OPS and "ledger" in body
        return self.call(
            "/v1/ops",
            {"wait_ms": 3000, **body},
            at,
            self.info["operator_tokens"][body["ledger"]] if is_operators else None,
        )

    def op(self, body, seconds=40, at=None):
        """Repeats an operation until it has a final answer, and otherwise returns the last."""
        deadline = time.monotonic() + seconds
        while (outcome := self.once(body, at)).get("status") not in (
            "committed",
            "refused",
            "ok",
        ) and time.monotonic() < deadline:
            time.sleep(0.3)
        outcome.setdefault("status", "no answer")
        note(
            body["op"],
            body.get("key", body.get("pool", body.get("booking"))),
            "->",
            str({k: v for k, v in outcome.items() if k not in ("certificate", "token")})[:330],
        )
        return outcome

    def commit(self, body):
        outcome = self.op(body)
        set_up(outcome["status"] == "committed", f"{body}: {str(outcome)[:300]}")
        return outcome

    def stock(self, ledger, pool, units, partition):
        self.commit(
            {
                "op": "stock",
                "key": f"stock-{pool}-{units}",
                "ledger": ledger,
                "pool": pool,
                "units": units,
                "partition": partition,
            }
        )

    def pool(self, ledger, pool, partition, **more):
        return self.op({"op": "read_pool", "partition": partition, "ledger": ledger, "pool": pool}, **more)

    def state(self, key, partition, **more):
        return (
            self.op({"op": "read_booking", "partition": partition, "booking": key}, **more)
            .get("booking", {})
            .get("state")
        )

    def back_up(self, *names):
        """As the manual says: one validator at a time, once its ledgers can spare it."""
        for name in names:
            set_up(self.wait_voting(), "some validator doesn't vote")
            self.stop(name)
            self.must("validator", "backup", "--config", self.config(name), "--to", self.dir / f"{name}.backup")
            self.start(name)
            self.wait_ready(name)
        set_up(self.wait_voting(), "some validator doesn't vote")

    def lose_disk(self, *names, restore=False):
        """The processes must be stopped. The old disks are kept as NAME.lost."""
        for name in names:
            shutil.rmtree(self.dir / f"{name}.lost", ignore_errors=True)
            self.disk(name).rename(self.dir / f"{name}.lost")
            if restore:
                shutil.copytree(self.dir / f"{name}.backup", self.disk(name))

    def stopped(self, name, *words):
        self.stop(name)
        ran = self.run(*words)
        self.start(name)
        return ran

    def plan(self, ledger, planner, file, *more):
        return self.stopped(
            planner, "recover", "plan", "--config", self.config(planner), "--ledger", ledger, "--out", file, *more
        )

    def approve(self, ledger, file):
        return self.run("recover", "approve", file, "--genesis", "genesis.json", "--key", f"keys/{ledger}.operator.key")

    def sign(self, name, file, *more):
        return self.stopped(
            name, "recover", "sign", file, "--config", self.config(name), "--out", f"{file}.{name}", *more
        )

    def finish(self, file, signers):
        return self.run("recover", "finish", file, *(f"{file}.{name}" for name in signers), "--genesis", "genesis.json")

    def recover(self, ledger, signers, file=None, flags=()):
        """Steps 2 to 5. Returns the plan in words, and the error of the step that failed, if any did."""
        file = file or f"{ledger}.plan"
        plan = self.plan(ledger, signers[0], file)
        steps = [
            lambda: plan,
            lambda: self.approve(ledger, file),
            *(lambda n=n: self.sign(n, file, *flags) for n in signers),
            lambda: self.finish(file, signers),
        ]
        for step in steps:
            if (ran := step()).returncode:
                return plan.stdout, f"{' '.join(map(str, ran.args[1:3]))}: {ran.stderr.strip().splitlines()[-1]}"
        return plan.stdout, None

    def off_sale(self, file):
        """The plan's list, as a set of (pool, unit)."""
        with open(self.dir / f"{file}.csv") as rows:
            runs = [(row["pool"], run.split("-")) for row in csv.DictReader(rows) for run in row["units"].split(",")]
        return {(pool, unit) for pool, run in runs for unit in range(int(run[0]), int(run[-1]) + 1)}


def units(outcome):
    return {(hold["pool"], unit) for hold in outcome.get("holds", []) for unit in hold["units"]}


@contextmanager
def site(network, *flags, binary=BINARY):
    set_up(Path(binary).exists(), f"no {binary}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    top = Path(tempfile.mkdtemp(prefix="chimera-recovery-"))
    (top / "network.csv").write_text(network)
    command = [
        binary,
        "localnet",
        "up",
        "--dir",
        top / "net",
        "--network",
        top / "network.csv",
        "--no-restart",
        *map(str, flags),
    ]
    supervisor = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
    running = None
    try:
        within(120, lambda: (top / "net" / "localnet.json").exists() or supervisor.poll() is not None)
        set_up((top / "net" / "localnet.json").exists(), "the localnet didn't start")
        running = Site(top / "net", binary)
        yield running
    finally:
        for child in running.children.values() if running else ():
            child.kill()
            child.wait()
        supervisor.send_signal(signal.SIGINT)
        try:
            supervisor.wait(20)
        except subprocess.TimeoutExpired:
            os.killpg(supervisor.pid, signal.SIGKILL)
        if "--keep" in sys.argv:
            print("kept", top, file=sys.stderr)
        else:
            shutil.rmtree(top, ignore_errors=True)
