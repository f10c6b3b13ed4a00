"""Separate companies whose network begins on an earlier release, and is upgraded by the steps of CHANGELOG.md."""

import os
import shutil
import signal
from contextlib import contextmanager
from pathlib import Path

import sites
from sites import CONTROL, equal, main, need, said, until  # noqa: F401

NEW = sites.BINARY


def release(version):
    variable = "CHIMERA_" + version.replace(".", "_")
    return Path(
        need(
            os.environ.get(variable) or shutil.which(f"chimera-{version}"),
            f"set {variable} to the program of {version}",
        )
    ).resolve()


def use(program):
    """From now on every command and every start has this program."""
    sites.BINARY = program


def key():
    return os.urandom(6).hex()


def brief(outcome):
    return {name: value for name, value in outcome.items() if name not in ("certificate", "token", "key")}


def leg(ledger, *pools, **fields):
    return {"ledger": ledger, "pools": list(pools), **(fields if "units" in fields else {"count": 1, **fields})}


def send(gateway, op, seconds=20, **fields):
    """A write under a new key, repeated until its answer is final."""
    own = {"ledger": gateway.ledger} if getattr(gateway, "ledger", None) else {}
    return gateway.settle(seconds, op=op, **{"key": key(), **own, **fields})


def commit(gateway, op, **fields):
    outcome = send(gateway, op, 40, **fields)
    need(outcome.get("status") == "committed", f"{op} {fields}: {brief(outcome)}")
    return outcome


def running(s, role):
    return [party for party in s.parties.values() if party.role == role and party.child and party.child.poll() is None]


def stop_all(s, how=signal.SIGTERM):
    gateways, validators = running(s, "gateway"), running(s, "validator")
    for group in (gateways, validators):
        for party in group:
            party.child.send_signal(how)
        for party in group:
            party.child.wait()
    return validators + gateways


def upgrade(s, program=NEW, how=signal.SIGTERM, wait=True):
    """Stops every gateway, then every validator, and starts them in the other order with the same files."""
    parties = stop_all(s, how)
    use(program)
    for party in parties:
        party.start()
    for party in parties if wait else ():
        party.ready()


def approve(s, proposal, *ledgers, flags=()):
    for ledger in ledgers:
        s[ledger].must("directory", "approve", proposal, "--ledger", ledger, *flags)


def propose_partition(s, name, by):
    proposal = s.dir / f"{name}-{key()}.proposal.json"
    by.must("partition", "add", name, "--out", proposal)
    return proposal


def add_ledger(s, name, weights, approvers, by):
    """An addition of 0.2.0 or 0.3.0: a ledger that is served by validators which run already."""
    operator = s.operator_key(name)
    shutil.copy(operator.card, s.cards)
    proposal = s.dir / f"{name}.proposal.json"
    by.must("ledger", "add", name, *(f"{v}={w}" for v, w in weights.items()), "--cards", s.cards, "--out", proposal)
    approve(s, proposal, *approvers)
    s.install(proposal)
    return s.configure(operator).start().ready()


@contextmanager
def site(version, weights, accounts=("tessera",), *flags):
    need(NEW.exists(), "no target/release/chimera")
    use(release(version) if version else NEW)
    with sites.site(weights, accounts, *flags) as s:
        yield s
