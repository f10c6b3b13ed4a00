"""A small network for scripts about what happens to a booking after its sale, and a supplier who signs offers."""

import json
import os
import subprocess
import sys
import time
import traceback
from datetime import UTC, datetime

from reports_net import BINARY, post, setup

SHARED = "hotel+rail"
TWO = "name,region,rail,hotel\nr1,eu-west,100,0\nh1,eu-west,0,100\n"


def _failed(*error):
    traceback.print_exception(*error)
    print(f"set-up failed: {error[1]!r}", flush=True)
    os._exit(2)


sys.excepthook = _failed


def account_name(net, account=0):
    return post(*net.accounts[account], None, "/v1/me")["account"]


def as_operator(net, ledger, *arguments):
    """Runs a command at the operator's own gateway."""
    url, token = net.operators[ledger]
    command = [BINARY, *map(str, arguments), "--ledger", ledger, "--url", url, "--genesis", net.dir / "genesis.json"]
    env = {**os.environ, "CHIMERA_TOKEN": token, "XDG_CACHE_HOME": str(net.dir / "cache")}
    return subprocess.run(command, capture_output=True, text=True, env=env)


class Fares:
    def __init__(self, net):
        self.net, self.account = net, account_name(net)
        made = subprocess.run([BINARY, "keygen", "--out", net.dir, "account", "fares"], capture_output=True, text=True)
        setup(made.returncode == 0, f"keygen: {made.stderr}")
        self.key = next(net.dir.glob("fares*.key"))
        self.identity = json.loads(next(net.dir.glob("fares*.card.json")).read_text())["account"]["identity"]

    def sign(self, parts, booking, leg, terms, *flags, seconds=600):
        expires = datetime.fromtimestamp(time.time() + seconds, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        signed = self.net.command(
            "offer",
            *parts,
            "--signer",
            self.key,
            "--partition",
            SHARED,
            "--account",
            self.account,
            "--booking",
            booking,
            "--leg",
            leg,
            "--terms",
            terms,
            "--expires",
            expires,
            *flags,
        )
        setup(signed.returncode == 0, f"offer: {signed.stderr}")
        return json.loads(signed.stdout)
