"""The localnet of record/, and writes to it that are repeated until they have an outcome."""

import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "record/lib"))
from net import FINAL, await_, network, table  # noqa: F401
from sites import need


def operate(net, ledger, op, **fields):
    """An operator's write, which must commit."""
    body = {"op": op, "key": os.urandom(6).hex(), "ledger": ledger, "wait_ms": 8000, **fields}
    gateway = (net.gateways(ledger) or net.gateways("marketplace"))[0]

    def attempt():
        outcome = net.call(gateway, "/v1/ops", body, ledger)
        return outcome["status"] in FINAL and outcome

    outcome = await_(f"answer to {op}", attempt, 40)
    need(outcome["status"] == "committed", f"{op} was refused as {outcome.get('reason')}")
    return outcome
