"""A network of separate companies, set up step by step as docs/setup.md says.

Each validator, operator and marketplace has its own folder, with its own keys, tokens, copy of the genesis and cache.
"""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from contextlib import contextmanager
from pathlib import Path

BINARY = Path("target/release/chimera").resolve()
CONTROL = "--control" in sys.argv
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class SetUpFailed(Exception):
    pass


def need(holds, what):
    if not holds:
        raise SetUpFailed(what)
    return holds


def until(probe, seconds, pause=0.1):
    """What the probe found, or None."""
    deadline = time.monotonic() + seconds
    while not (found := probe()):
        if time.monotonic() > deadline:
            return None
        time.sleep(pause)
    return found


def main(test):
    """`test` returns whether the promise holds, and a line to print."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        holds, line = test()
    except Exception as error:
        traceback.print_exc()
        print(f"the set-up failed: {error}")
        sys.exit(2)
    print(line)
    sys.exit(0 if holds else 1)


def said(run):
    return " ".join((run.stdout + run.stderr).split())


class Party:
    """One process, with the folder and the commands of the company that runs it."""

    def __init__(self, site, label, role):
        self.site, self.label, self.role, self.child = site, label, role, None
        self.dir = site.dir / label
        self.dir.mkdir()
        self.api = f"{site.host}:{site.port()}"
        self.url, self.token = f"http://{self.api}", ""

    def env(self):
        env = {name: value for name, value in os.environ.items() if not name.startswith("CHIMERA_")}
        return {**env, "XDG_CACHE_HOME": str(self.dir / "cache")}

    def spawn(self, *arguments, at=None):
        at = at or self
        env = {
            **self.env(),
            "CHIMERA_URL": at.url,
            "CHIMERA_GENESIS": str(self.dir / "genesis.json"),
            "CHIMERA_TOKEN": at.token,
        }
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        child = subprocess.Popen([BINARY, *map(str, arguments)], cwd=self.dir, env=env, text=True, **pipes)
        self.site.commands.append(child)
        return child

    def run(self, *arguments, at=None, stdin=""):
        return finished(self.spawn(*arguments, at=at), stdin)

    def must(self, *arguments, **options):
        run = self.run(*arguments, **options)
        need(
            run.returncode == 0,
            f"chimera {' '.join(map(str, arguments))[:200]}: exit {run.returncode}: {said(run)[:600]}",
        )
        return run.stdout.strip()

    def propose(self, *arguments):
        """Has the program of 0.3.0 write the proposal of an addition. Later ones write none, but finish those that are open."""
        old = Path(os.environ.get("CHIMERA_0_3_0", ""))
        need(old.is_file(), "set CHIMERA_0_3_0 to the program of 0.3.0")
        env = {
            **self.env(),
            "CHIMERA_URL": self.url,
            "CHIMERA_GENESIS": str(self.dir / "genesis.json"),
            "CHIMERA_TOKEN": self.token,
        }
        run = subprocess.run(
            [old.resolve(), *map(str, arguments)],
            cwd=self.dir,
            env=env,
            input="",
            capture_output=True,
            text=True,
            timeout=170,
        )
        need(run.returncode == 0, f"0.3.0 wrote no proposal: {said(run)[:600]}")

    def start(self):
        with open(self.dir / "log", "a") as log:
            command = [BINARY, self.role, "--config", "config.toml"]
            self.child = subprocess.Popen(
                command, cwd=self.dir, env={**self.env(), **self.site.extra_env}, stdout=log, stderr=log
            )
        return self

    def stop(self, how=signal.SIGTERM):
        if self.child and self.child.poll() is None:
            self.child.send_signal(how)
            self.child.send_signal(signal.SIGCONT)
            self.child.wait()

    def destroy(self):
        self.stop()
        shutil.rmtree(self.dir / "data", ignore_errors=True)
        for key in self.dir.glob("*.key"):
            key.unlink()

    def log(self):
        return (self.dir / "log").read_text()

    def edit(self, change):
        config = self.dir / "config.toml"
        config.write_text(change(config.read_text()))

    def seed(self, *validators):
        card = lambda v: json.loads(v.card.read_text())["validator"]
        seeds = ", ".join(
            f'{{ identity = "{card(v)["identity"]}", address = "{card(v)["address"]}" }}' for v in validators
        )
        self.edit(lambda text: text.replace("seeds = []\n", "").replace("[node]\n", f"[node]\nseeds = [{seeds}]\n"))
        return self

    def call(self, path, body=None, token=None, seconds=30):
        """The HTTP status and the answer."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, {"Authorization": f"Bearer {token or self.token}"})
        try:
            with OPENER.open(request, timeout=seconds) as reply:
                code, text = reply.status, reply.read()
        except urllib.error.HTTPError as error:
            code, text = error.code, error.read()
        except OSError as error:
            return 0, {"status": "no answer", "text": str(error)}
        try:
            return code, json.loads(text)
        except ValueError:
            return code, {"text": text.decode()}

    def op(self, **body):
        return self.call("/v1/ops", body)[1]

    def settle(self, seconds=20, **body):
        """Repeats an operation until its answer is final, and returns the last answer."""
        deadline = time.monotonic() + seconds
        while (outcome := self.op(wait_ms=2000, **body)).get("status") not in ("committed", "refused", "ok"):
            if time.monotonic() > deadline:
                break
            time.sleep(0.2)
        return outcome

    def book(self, key, seconds=20, **pools):
        legs = [{"ledger": ledger, "pools": [pool], "count": 1} for ledger, pool in pools.items()]
        return self.settle(seconds, op="book", key=key, legs=legs)

    def stock(self, pools, units, partition, seconds=20):
        pools = [pools] if isinstance(pools, str) else pools
        key = os.urandom(8).hex()
        return self.settle(
            seconds, op="stock", key=key, ledger=self.ledger, pools=pools, units=units, partition=partition
        )

    def free(self, pool, partition, ledger=None):
        read = self.settle(op="read_pool", partition=partition, ledger=ledger or self.ledger, pool=pool)
        need(read.get("status") == "ok", f"could not read {pool}: {read}")
        return read["free"]

    def is_ready(self):
        return self.call("/readyz", seconds=3)[0] == 200

    def ready(self, seconds=60):
        need(until(self.is_ready, seconds), f"{self.label} did not get ready: {self.log()[-600:]}")
        return self


def finished(child, stdin=""):
    out, err = child.communicate(stdin, timeout=170)
    return subprocess.CompletedProcess(child.args, child.returncode, out, err)


class Site:
    def __init__(self, directory):
        self.dir, self.parties, self.commands, self.extra_env = directory, {}, [], {}
        self.host = f"127.{random.randrange(64, 128)}.{random.randrange(256)}.{random.randrange(1, 255)}"
        self.next_port = random.randrange(21000, 29000)
        self.cards = directory / "cards"
        self.cards.mkdir()
        self.interval = ("--block-interval-ms", 10)

    def __getitem__(self, label):
        return self.parties[label]

    def port(self):
        while True:
            self.next_port += 1
            try:
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    with socket.socket(type=kind) as probe:
                        probe.bind((self.host, self.next_port))
                return self.next_port
            except OSError:
                pass

    def party(self, label, role):
        self.parties[label] = Party(self, label, role)
        return self.parties[label]

    def validator_key(self, name, label=None):
        v = self.party(label or name, "validator")
        v.name, v.address, v.card = name, f"{self.host}:{self.port()}", v.dir / f"{name}.card.json"
        v.must("keygen", "validator", name, "--region", "eu", "--address", v.address)
        return v

    def operator_key(self, ledger):
        g = self.party(ledger, "gateway")
        g.ledger, g.card = ledger, g.dir / f"{ledger}.operator.card.json"
        g.must("keygen", "operator", ledger)
        g.flags, g.token_flags = ("--operator-key", f"{ledger}={ledger}.operator.key"), ("--operator", ledger)
        return g

    def account_key(self, name):
        g = self.party(name, "gateway")
        g.card = g.dir / f"{name}.account.card.json"
        g.must("keygen", "account", name)
        g.flags, g.token_flags = ("--account-key", f"{name}.account.key"), ()
        return g

    def twin(self, gateway, label):
        """Another gateway of the same party."""
        g = self.party(label, "gateway")
        g.flags, g.token_flags, g.ledger = gateway.flags, gateway.token_flags, getattr(gateway, "ledger", None)
        for key in [*gateway.dir.glob("*.operator.key"), *gateway.dir.glob("*.account.key")]:
            shutil.copy(key, g.dir)
        return g

    def configure(self, party, *flags):
        for file in ("genesis.json", "directory.json"):
            if (self.dir / file).exists():
                shutil.copy(self.dir / file, party.dir)
        common = (
            "--out",
            "config.toml",
            "--genesis",
            "genesis.json",
            "--data-dir",
            "data",
            "--tokens",
            "tokens.toml",
            "--api",
            party.api,
        )
        party.token = party.must("token", "add", "--file", "tokens.toml", *getattr(party, "token_flags", ()))
        if party.role == "validator":
            party.must(
                "configure",
                "validator",
                *common,
                "--key",
                f"{party.name}.key",
                "--listen",
                party.address,
                *self.interval,
                *flags,
            )
            party.must("validator", "init", "--config", "config.toml")
        else:
            party.must("keygen", "gateway", "g")
            party.must(
                "configure",
                "gateway",
                *common,
                "--key",
                "g.gateway.key",
                "--region",
                "eu",
                *party.flags,
                *self.interval,
                *flags,
            )
        return party

    def newcomer(self, name, *ledgers, label=None, flags=()):
        """A validator that is configured, and has yet to be started."""
        serves = [word for ledger in ledgers for word in ("--ledger", ledger)]
        return self.configure(self.validator_key(name, label), *serves, *flags)

    def found(self, weights, accounts, *flags):
        """`weights` has each ledger's validators."""
        names = sorted({name for members in weights.values() for name in members})
        parties = [*map(self.validator_key, names), *map(self.operator_key, weights), *map(self.account_key, accounts)]
        for party in parties:
            shutil.copy(party.card, self.cards)
        rows = [["name", "region", *weights]] + [
            [name, "eu", *(str(m.get(name, 0)) for m in weights.values())] for name in names
        ]
        (self.dir / "network.csv").write_text("".join(",".join(row) + "\n" for row in rows))
        parties[0].must(
            "genesis",
            "--network",
            self.dir / "network.csv",
            "--cards",
            self.cards,
            "--out",
            self.dir / "genesis.json",
            *flags,
        )
        for party in parties:
            self.configure(party).start()
        for party in parties:
            party.ready()

    def install(self, proposal, parties=None):
        first = next(iter(self.parties.values()))
        first.must("directory", "install", proposal, "--genesis", self.dir / "genesis.json")
        for party in parties or self.parties.values():
            if (party.dir / "genesis.json").exists():
                party.must("directory", "install", proposal)

    def close(self):
        for child in [*self.commands, *(party.child for party in self.parties.values())]:
            if child and child.poll() is None:
                child.kill()
                child.wait()


def equal(names, weight=25):
    return {name: weight for name in names}


@contextmanager
def site(weights=None, accounts=("tessera",), *flags):
    need(BINARY.exists(), "no target/release/chimera: run `cargo build --release` first")
    with tempfile.TemporaryDirectory(prefix="chimera-site-") as name:
        made = Site(Path(name))
        try:
            if weights:
                made.found(weights, accounts, *flags)
            yield made
        finally:
            made.close()
