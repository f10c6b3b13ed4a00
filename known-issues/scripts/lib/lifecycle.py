"""The steps of docs/accounts.md and docs/partners.md, on a site of operators_site.py."""

import json
import os
import re
import shutil
import subprocess
import sys

sys.dont_write_bytecode = True
import operators_site  # noqa: E402
from operators_site import need, said  # noqa: E402


def key():
    return os.urandom(6).hex()


def gist(outcome):
    return outcome.get("reason") or outcome.get("error", {}).get("code") or outcome.get("status")


def brief(outcome):
    return {name: value for name, value in outcome.items() if name not in ("certificate", "token")}


def operate(gateway, op, seconds=30, **fields):
    outcome = gateway.settle(seconds, op=op, key=key(), ledger=gateway.ledger, **fields)
    need(outcome.get("status") == "committed", f"{gateway.ledger}'s {op} {fields}: {brief(outcome)}")
    return outcome


def identity(card):
    return next(iter(json.loads(card.read_text()).values()))["identity"]


def give_files(net, party):
    for name in ("genesis.json", "charters.json"):
        if (net.dir / name).exists():
            shutil.copy(net.dir / name, party.dir)
    return party


def charter(net, name, validators, accounts, number):
    """Steps 1 and 2 of "Add a ledger". Everybody installs the charter."""
    others = [party for party in net.parties.values() if (party.dir / "genesis.json").exists()]
    members, operator = [net.validator_key(v) for v in validators], give_files(net, net.operator_key(name))
    (cards := net.dir / f"{name}-cards").mkdir()
    for party in [*members, operator, *accounts]:
        shutil.copy(party.card, cards)
    words = [
        "ledger",
        "add",
        name,
        *(f"{v}=25" for v in validators),
        "--cards",
        cards,
        "--genesis",
        "genesis.json",
        "--number",
        number,
    ]
    added = subprocess.run(
        [operators_site.BINARY, *map(str, words)], cwd=operator.dir, env=operator.env(), capture_output=True, text=True
    )
    need(added.returncode == 0, f"ledger add: {said(added)}")
    operator.charter = operator.dir / f"{name}.charter.json"
    operator.must("directory", "install", operator.charter, "--genesis", net.dir / "genesis.json")
    for party in others:
        party.must("directory", "install", operator.charter)
    for party in [*members, operator]:
        net.configure(give_files(net, party)).start()
    for party in [*members, operator]:
        party.ready()
    return operator


def permit(operator, vault):
    (vault.dir / "permit.json").unlink(missing_ok=True)
    operator.must(
        "archive",
        "permit",
        vault.dir / f"{vault.label}.archive.card.json",
        "--ledger",
        operator.ledger,
        "--key",
        operator_keys(operator)[-1],
        "--out",
        vault.dir / "permit.json",
    )


def archive(net, operator, label="vault"):
    vault = give_files(net, net.party(label, "archive"))
    vault.must("keygen", "archive", label)
    permit(operator, vault)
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
    return vault.start()


def operator_keys(operator):
    """All that it has had, the present one last."""
    return operator.__dict__.setdefault("keys", [operator.dir / f"{operator.ledger}.operator.key"])


def card_of(key_file):
    return key_file.with_suffix(".card.json")


def use_key(operator, key_file):
    operator.stop()
    operator.edit(lambda text: re.sub(r'"[^"]*\.operator\.key"', f'"{key_file}"', text))
    return operator.start()


def rotate_operator(operator, vaults=()):
    old, folder = operator_keys(operator)[-1], operator.dir / key()
    operator.must("keygen", "operator", operator.ledger, "--out", folder)
    operator.keys.append(new := folder / old.name)
    operate(operator, "rotate_operator", identities=[identity(card_of(one)) for one in (old, new)])
    use_key(operator, new).ready(30)
    for vault in vaults:
        vault.stop()
        permit(operator, vault)
        vault.start().ready(30)
    operate(operator, "rotate_operator", identities=[identity(card_of(new))])


def rotate_account(gateway, operators):
    name, old, folder = gateway.label, gateway.card, gateway.dir / key()
    gateway.must("keygen", "account", name, "--out", folder)
    gateway.card = folder / old.name
    for operator in operators:
        operate(operator, "admit_account", account=name, identities=[identity(old), identity(gateway.card)])
    gateway.stop()
    keys = f'account_key = "{folder}/{name}.account.key"\ntraveler_key = "{name}.account.key"\n'
    gateway.edit(
        lambda text: (
            keys
            + re.sub(r"(?m)^(account_key|traveler_key|account) = .*\n", "", text).replace(
                "[api]\n", f'[api]\naccount = "{name}"\n'
            )
        )
    )
    gateway.start().ready(30)
    for operator in operators:
        operate(operator, "admit_account", account=name, identities=[identity(gateway.card)])


def admit(net, name, operators):
    gateway = give_files(net, net.account_key(name))
    for operator in operators:
        operate(operator, "admit_account", account=name, identities=[identity(gateway.card)])
    return net.configure(gateway, "--account", name, "--traveler-key", f"{name}.account.key").start().ready(30)
