"""Ledgers of separate companies that change their validators, join and allow each other, as the manual says.

It adds the steps of docs/validators.md and docs/partners.md to operators_site.py.
"""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
import urllib.request

sys.dont_write_bytecode = True
from operators_site import BINARY, CONTROL, OPENER, main, need, said, site, until  # noqa: E402,F401

STARTED = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - STARTED:5.1f}]", *words, flush=True)


def key():
    return os.urandom(8).hex()


def brief(outcome):
    return {name: value for name, value in outcome.items() if name not in ("certificate", "token")}


def operate(gateway, op, seconds=30, **fields):
    outcome = gateway.settle(seconds, op=op, key=key(), ledger=gateway.ledger, **fields)
    need(outcome.get("status") == "committed", f"{gateway.ledger}'s {op}: {brief(outcome)}")
    return outcome


def running(net):
    return [party for party in net.parties.values() if party.child and party.child.poll() is None]


def newcomer(net, name, *ledgers, seeds=(), charters=(), checkpoint=None):
    """A new validator that runs, and has yet to be named by its ledgers."""
    new = net.validator_key(name)
    shutil.copy(net.dir / "genesis.json", new.dir)
    for charter in charters:
        new.must("directory", "install", charter)
    flags = [word for ledger in ledgers for word in ("--ledger", ledger)]
    if checkpoint:
        (new.dir / "checkpoint.json").write_text(checkpoint.must("validators", "checkpoint"))
        flags += ["--checkpoint", "checkpoint.json"]
    net.configure(new, *flags)
    (new.seed(*seeds) if seeds else new).start()
    need(until(lambda: new.call("/healthz", seconds=2)[0] == 200, 20), f"{name} did not start: {new.log()[-400:]}")
    return new


def change(operator, come=(), go=(), weight=10):
    """`validators set`, repeated while the gateway's check objects."""
    words = (
        [f"{v.name}={weight}" for v in come]
        + [f"{v.name}=0" for v in go]
        + [word for v in come for word in ("--card", v.card)]
    )
    command, runs = ("validators", "set", "--ledger", operator.ledger, "--key", key(), *words), []
    is_done = lambda: runs.append(operator.run(*command)) or runs[-1].returncode == 0
    need(until(is_done, 40, 0.5), f"validators set: {said(runs[-1])[-500:]}")


def retire(node, old, seconds=40):
    """Stops a removed validator and destroys its key, but only once `status --retired` says to. Returns the objection, if any."""
    runs = []
    if until(lambda: runs.append(node.run("status", "--retired", old.card)) or runs[-1].returncode == 0, seconds, 0.3):
        return old.destroy()
    return said(runs[-1])


def charter(net, name, validators, accounts=("tessera",), number=100):
    """Steps 1 and 2 of "Add a ledger". Returns the charter's path."""
    members, operator = [net.validator_key(v) for v in validators], net.operator_key(name)
    cards = net.dir / f"{name}-cards"
    cards.mkdir()
    for party in [*members, operator, *(net[account] for account in accounts)]:
        shutil.copy(party.card, cards)
        shutil.copy(net.dir / "genesis.json", party.dir)
    words = [
        "ledger",
        "add",
        name,
        *(f"{v}=10" for v in validators),
        "--cards",
        cards,
        "--genesis",
        "genesis.json",
        "--number",
        number,
    ]
    added = subprocess.run(
        [BINARY, *map(str, words)], cwd=operator.dir, env=operator.env(), capture_output=True, text=True
    )
    need(added.returncode == 0, f"ledger add: {said(added)}")
    path = operator.dir / f"{name}.charter.json"
    for party in [*members, operator, *(net[account] for account in accounts)]:
        party.must("directory", "install", path)
    for party in [*members, operator]:
        net.configure(party).start()
    for party in [*members, operator]:
        party.ready()
    return path


def stream(gateway, bodies):
    """The outcomes of many operations, in their order."""
    lines = "".join(json.dumps(body) + "\n" for body in bodies).encode()
    request = urllib.request.Request(
        gateway.url + "/v1/stream?share_proofs=true", lines, {"Authorization": f"Bearer {gateway.token}"}
    )
    return sorted(
        map(json.loads, OPENER.open(request, timeout=90).read().splitlines()), key=lambda outcome: outcome["line"]
    )


def commit_all(gateway, bodies, at_once, seconds=90):
    deadline = time.monotonic() + seconds
    while bodies:
        need(time.monotonic() < deadline, f"{len(bodies)} operations did not commit in time")
        sent, bodies = bodies[:at_once], bodies[at_once:]
        bodies += [body for body, outcome in zip(sent, stream(gateway, sent)) if outcome["status"] != "committed"]


class Links:
    """Puts a TCP relay at the address on each validator's card. UDP isn't passed on, so peers use TCP (docs/setup.md)."""

    def __init__(self, net):
        self.bytes_per_second = None
        make = net.validator_key

        def behind_relay(*arguments):
            validator = make(*arguments)
            public, private = int(validator.address.split(":")[1]), net.port()
            validator.address = f"{net.host}:{private}"
            self.spawn(self.accept, socket.create_server((net.host, public)), (net.host, private))
            return validator

        net.validator_key = behind_relay

    @staticmethod
    def spawn(work, *arguments):
        threading.Thread(target=work, args=arguments, daemon=True).start()

    def accept(self, server, target):
        while True:
            near = server.accept()[0]
            try:
                far = socket.create_connection(target)
            except OSError:
                near.close()
                continue
            for source, sink in ((near, far), (far, near)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.spawn(self.relay, source, sink)

    def relay(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                sink.sendall(data)
                if rate := self.bytes_per_second:
                    time.sleep(len(data) / rate)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
        source.close()


def join(net, name, validator, partner, **options):
    """All three steps of "Add a ledger". Returns the charter's path."""
    path = charter(net, name, [validator], **options)
    net[name].must("partners", "allow", partner, "--ledger", name)
    net[partner].must("partners", "allow", path, "--ledger", partner)
    return path


def stock(operator, pool, units, partition):
    outcome = operator.stock(pool, units, partition, 40)
    need(outcome.get("status") == "committed", f"{operator.ledger} could not stock {partition}: {brief(outcome)}")
