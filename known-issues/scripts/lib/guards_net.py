"""What the scripts on tokens, accounts and archives share, on top of reports_net."""

import itertools
import os
import socket
import subprocess
import sys
import tomllib
import traceback
from pathlib import Path

from reports_net import BINARY, key, setup


def table(ledgers, validators=1):
    """Every validator serves every ledger. With more than three ledgers, partitions open by themselves."""
    rows = [["name", "region", *ledgers]] + [[f"v{n + 1}", "eu", *["1"] * len(ledgers)] for n in range(validators)]
    return "".join(",".join(row) + "\n" for row in rows)


def main(test):
    """`test` returns whether the promise holds, and a line to print."""
    try:
        holds, line = test()
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    print(line)
    sys.exit(0 if holds else 1)


def chimera(*arguments, **options):
    run = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, **options)
    setup(run.returncode == 0, f"chimera {' '.join(map(str, arguments[:2]))}: {run.stderr.strip()}")
    return run.stdout.strip()


def config_of(process):
    command = process["command"]
    return Path(command[command.index("--config") + 1])


def add_token(process, *flags):
    config = config_of(process)
    return chimera("token", "add", "--file", config.parent / tomllib.loads(config.read_text())["api"]["tokens"], *flags)


def cpu_seconds(process):
    fields = Path(f"/proc/{process['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def megabytes(process, what="VmRSS"):
    lines = Path(f"/proc/{process['pid']}/status").read_text().splitlines()
    return next((int(line.split()[1]) >> 10 for line in lines if line.startswith(what)), 0)


def many_ledgers(count):
    return ["hotel", *(f"l{n:02}" for n in range(1, count))]


def combinations(ledgers):
    """The names of the partitions of three to eight ledgers that have the first."""
    return [
        "+".join((ledgers[0], *others)) for size in range(2, 8) for others in itertools.combinations(ledgers[1:], size)
    ]


def cancel_in(net, account, partitions):
    """Sends a cancel of a booking that doesn't exist to each, and returns the answers."""
    answers = []
    for at in range(0, len(partitions), 250):
        cancels = [
            {"op": "cancel", "key": key(), "partition": name, "booking": "none"} for name in partitions[at : at + 250]
        ]
        answers += net.stream(net.accounts[account], cancels)
    return answers


def stock_shared(net, ledger, pool, units):
    net.must("set_rules", ledger, pools=[pool], rules={"shared": True}, create=True)
    net.stock(ledger, pool, units, ledger)


def said(outcome):
    return " ".join(filter(None, [outcome["status"], outcome.get("reason"), outcome.get("error", {}).get("message")]))


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as unused:
        return f"127.0.0.1:{unused.getsockname()[1]}"


def start_extra(net, role, name, *flags):
    """Configures and starts one more gateway or archive, with the genesis and an empty disk."""
    address, config = free_address(), net.dir / f"{name}.toml"
    common = (
        "--genesis",
        net.dir / "genesis.json",
        "--data-dir",
        net.dir / "data" / name,
        "--region",
        "eu",
        "--api",
        address,
    )
    chimera("configure", role, "--out", config, *common, *flags)
    process = {"name": name, "url": f"http://{address}", "command": [str(BINARY), role, "--config", str(config)]}
    net.start(process)
    net.processes.append(process)
    return process


def open_all(net, ledgers):
    """Has the first marketplace use every combination of up to eight ledgers."""
    unused = ["+".join(some) for size in range(2, 9) for some in itertools.combinations(ledgers, size)]
    for _ in range(8):
        unused = [name for name, answer in zip(unused, cancel_in(net, 0, unused)) if answer["status"] != "refused"]
    setup(not unused, "some partitions didn't open")
