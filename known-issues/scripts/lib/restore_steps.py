"""The steps of docs/backups.md and docs/recovery.md of 0.4.0, on a site of sites.py."""

import csv
import json
import os
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from sites import need, said

VERBOSE = "--verbose" in sys.argv


def note(*words):
    if VERBOSE:
        print(time.strftime("%H:%M:%S"), *words, flush=True)


def short(outcome):
    return {name: value for name, value in outcome.items() if name not in ("certificate", "token")}


def commit(outcome):
    need(outcome.get("status") == "committed", f"not committed: {str(short(outcome))[:400]}")
    return outcome


def must(party, *words):
    """For a command that logs a lot before its error."""
    run = party.run(*words)
    need(run.returncode == 0, f"{party.label}: chimera {words[0]} {words[1]}: {' '.join(run.stderr.split())[-700:]}")
    return run.stdout


def leg(ledger, pool, *units):
    return {"ledger": ledger, "pools": [pool], **({"units": list(units)} if units else {"count": 1})}


def state(party, key, partition, **more):
    read = party.settle(op="read_booking", partition=partition, booking=key, **more)
    need(read.get("status") == "ok", f"could not read {key}: {short(read)}")
    return read["booking"]["state"]


def archive(net, operator, label="vault"):
    vault = net.party(label, "archive")
    shutil.copy(net.dir / "genesis.json", vault.dir)
    vault.must("keygen", "archive", label)
    operator.must(
        "archive",
        "permit",
        vault.dir / f"{label}.archive.card.json",
        "--ledger",
        operator.ledger,
        "--genesis",
        "genesis.json",
        "--key",
        f"{operator.ledger}.operator.key",
        "--out",
        vault.dir / "permit.json",
    )
    vault.must(
        "configure",
        "archive",
        "--out",
        "config.toml",
        "--genesis",
        "genesis.json",
        "--key",
        f"{label}.archive.key",
        "--permit",
        "permit.json",
        "--data-dir",
        "data",
        "--region",
        "eu",
        "--api",
        vault.api,
        *net.interval,
    )
    return vault.start().ready()


def back_up(validator):
    validator.stop()
    shutil.rmtree(validator.dir / "backup", ignore_errors=True)
    validator.must("validator", "backup", "--config", "config.toml", "--to", "backup")
    validator.start().ready()


def lose_disks(validators):
    """They are killed. Those that have a backup get it in place of their disks."""
    for v in validators:
        v.child.send_signal(signal.SIGKILL)
    for v in validators:
        v.stop(signal.SIGKILL)
        shutil.rmtree(v.dir / "data")
        if (v.dir / "backup").exists():
            shutil.copytree(v.dir / "backup", v.dir / "data")


def collect(net, parties, folder="evidence"):
    """Step 1: stops these gateways and archives, and moves their data directories into one folder."""
    (net.dir / folder).mkdir(exist_ok=True)
    for party in parties:
        party.stop()
        (party.dir / "data").rename(net.dir / folder / party.label)
    return net.dir / folder


def save(path, records):
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


def start_all(validators):
    """Step 2."""
    for v in validators:
        if not v.child or v.child.poll() is not None:
            v.start()
    time.sleep(3)


def recover(operator, validators, evidence=(), flags=(), name=None):
    """Step 3. Returns the plan's path, and the plan in words."""
    plan, planner = operator.site.dir / (name or f"{operator.ledger}.plan"), validators[0]
    planner.stop()
    words = must(
        planner,
        "recover",
        "plan",
        "--config",
        "config.toml",
        "--ledger",
        operator.ledger,
        "--out",
        plan,
        *(word for path in evidence for word in ("--evidence", path)),
        *flags,
    )
    note(words)
    operator.must("recover", "approve", plan, "--genesis", "genesis.json", "--key", f"{operator.ledger}.operator.key")
    for v in validators:
        v.stop()
        must(v, "recover", "sign", plan, "--config", "config.toml", "--out", f"{plan}.{v.label}.signature")
        v.start()
    signatures = [f"{plan}.{v.label}.signature" for v in validators]
    for _ in range(3):
        run = operator.run("recover", "finish", plan, *signatures, "--genesis", "genesis.json")
        note(said(run))
        if run.returncode == 0:
            return plan, words
    need(False, f"recover finish: {said(run)[:600]}")


def listed(plan, kind=""):
    """One of the plan's lists, as a set of (pool, unit)."""
    with open(f"{plan}{kind and '.' + kind}.csv", newline="", encoding="utf-8-sig") as rows:
        runs = [(row["pool"], run.split("-")) for row in csv.DictReader(rows) for run in row["units"].split(",")]
    return {(pool, unit) for pool, run in runs for unit in range(int(run[0]), int(run[-1]) + 1)}


def put_on_sale(operator, plan):
    """Step 4."""
    if operator.child.poll() is not None:
        operator.start().ready()
    if listed(plan):
        note(operator.must("stock", "import", f"{plan}.csv", "--restock"))
    if listed(plan, "closed"):
        note(operator.must("reopen", "--ledger", operator.ledger, "--list", f"{plan}.closed.csv"))


def snapshots(party, partition):
    return sum("wrote a snapshot" in line and f'"{partition}"' in line for line in party.log().splitlines())


def bring_snapshots(operator, partition, other, count, witness):
    """Sends moves that change nothing and count as much work, until `witness` has written so many more snapshots."""
    goal, deadline = snapshots(witness, partition) + count, time.monotonic() + 40 * count
    move = dict(op="move", ledger=operator.ledger, all=True, page=9, to=other, wait_ms=3000, **{"from": partition})
    with ThreadPoolExecutor(16) as pool:
        while snapshots(witness, partition) < goal:
            need(time.monotonic() < deadline, f"no snapshot came in {partition}")
            list(pool.map(lambda _: operator.op(key=os.urandom(8).hex(), **move), range(16)))
