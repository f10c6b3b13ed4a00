"""The steps of docs/recovery.md, on a site of sites.py."""

import shutil
import signal
import time


def back_up(validator):
    validator.stop()
    validator.must("validator", "backup", "--config", "config.toml", "--to", "backup")
    validator.start().ready()


def lose_disks(parties):
    """Those that have a backup get it in place of their disks."""
    for party in parties:
        party.stop(signal.SIGKILL)
    for party in parties:
        shutil.rmtree(party.dir / "data")
        if (party.dir / "backup").exists():
            shutil.copytree(party.dir / "backup", party.dir / "data")


def way_back(operator, validators, plan):
    """Steps 2 to 5."""
    time.sleep(5)
    validators[0].stop()
    validators[0].must("recover", "plan", "--config", "config.toml", "--ledger", operator.ledger, "--out", plan)
    operator.must("recover", "approve", plan, "--genesis", "genesis.json", "--key", f"{operator.ledger}.operator.key")
    for v in validators:
        v.stop()
        v.must("recover", "sign", plan, "--config", "config.toml", "--out", f"{plan}.{v.name}")
        v.start()
    operator.must("recover", "finish", plan, *(f"{plan}.{v.name}" for v in validators), "--genesis", "genesis.json")
