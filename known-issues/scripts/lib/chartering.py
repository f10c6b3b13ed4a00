"""Ledgers that join a site with a charter, as docs/partners.md says."""

import shutil
import subprocess

import sites
from sites import need, said


def charter(net, name, number):
    """Starts a ledger with one validator, and returns its charter's path."""
    validator, operator = net.validator_key(f"{name}-validator"), net.operator_key(name)
    cards = [word for party in (validator, operator, net["tessera"]) for word in ("--cards", party.card)]
    for party in (validator, operator):
        shutil.copy(net.dir / "genesis.json", party.dir)
    words = ("ledger", "add", name, f"{validator.name}=1", *cards, "--genesis", "genesis.json", "--number", number)
    command = [sites.BINARY, *map(str, words)]
    added = subprocess.run(command, cwd=operator.dir, env=operator.env(), capture_output=True, text=True, check=False)
    need(added.returncode == 0, f"ledger add: {said(added)}")
    path = operator.dir / f"{name}.charter.json"
    for party in (validator, operator):
        party.must("directory", "install", path)
        net.configure(party).start()
    operator.ready()
    return path
