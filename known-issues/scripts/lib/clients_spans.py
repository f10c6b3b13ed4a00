"""A localnet of four ledgers, whose partitions open at their first use, with two gateways of one marketplace."""

import re
import shutil
import sys
import time
import traceback
from contextlib import contextmanager
from pathlib import Path

import reports_net
from reports_net import BINARY, CONTROL, brief, key, leg, post, setup  # noqa: F401

LEDGERS = ("air", "bus", "hotel", "rail")
HEAD = "name,region," + ",".join(LEDGERS) + "\n"
# The same four validators serve every ledger.
TOGETHER = HEAD + "".join(f"v{n},{'eu-west' if n < 3 else 'us-east'},25,25,25,25\n" for n in range(1, 5))
# Each ledger has one validator of its own, which is named after it.
APART = HEAD + "".join(
    f"{own}-1,{'eu-west' if n < 2 else 'us-east'}," + ",".join("100" if one == own else "0" for one in LEDGERS) + "\n"
    for n, own in enumerate(LEDGERS)
)


def main(body):
    """`body` returns whether the promise held, and a line. Any other end is a failure of the set-up."""
    try:
        holds, line = body()
    except SystemExit:
        raise
    except BaseException:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print(line)
    sys.exit(0 if holds else 1)


@contextmanager
def network(table=TOGETHER, *flags, marketplaces=1, units="0-999"):
    """Each ledger has the shared pool `P` on its base chain. `net.gateways` are the marketplace's, each with its token."""
    with reports_net.network(*flags, table=table, marketplaces=marketplaces) as net:
        net.gateways = [(gateway["url"], net.info["token"]) for gateway in net.info["gateways"]]
        for ledger in net.operators:
            net.stock(ledger, "P", units, ledger)
            net.must("set_rules", ledger, pools=["P"], rules={"shared": True})
        yield net


def trip(name, *ledgers, **fields):
    return {"op": "book", "key": name, "legs": [leg(ledger, "P") for ledger in ledgers], **fields}


def must_book(net, place, name, *ledgers, **fields):
    outcome = net.final(place, trip(name, *ledgers, **fields))
    setup(outcome["status"] == "committed", f"{name}: {brief(outcome)}")
    return outcome


def wait_for(what, condition, seconds=30):
    deadline = time.monotonic() + seconds
    while not (found := condition()):
        setup(time.monotonic() < deadline, f"waited in vain for {what}")
        time.sleep(0.1)
    return found


def move_out(net, process, node_settings=""):
    """Makes a stopped gateway a marketplace's on a machine of its own: it has no operator's key, and its own genesis,
    tokens and data. Returns its folder."""
    home = net.dir / f"{process['name']}.home"
    home.mkdir()
    shutil.copy(net.info["genesis"], home)
    (home / "tokens.toml").touch(0o600)
    (home / "tokens.toml").write_text(f'account = ["{net.info["token"]}"]\n')
    config = re.sub(r"\[operator_keys\][^[]*", "", Path(process["command"][-1]).read_text())
    for setting, name in ("genesis", "genesis.json"), ("tokens", "tokens.toml"), ("data_dir", "data"):
        config = re.sub(rf"(?m)^{setting} = .*", f'{setting} = "{home / name}"', config)
    (home / "gateway.toml").write_text(config.replace("[node]\n", f"[node]\n{node_settings}\n"))
    process["command"][-1] = str(home / "gateway.toml")
    return home


def denials(net, place, booked):
    """The `latest` reads of all partitions that answer `ok` there, without this booking. `passed_over` excuses only one that doesn't cite it."""
    wrong = []
    for read in {"op": "read_booking", "booking": booked["key"]}, {"op": "feed"}:
        for name, after in ("plain", []), ("token", [booked["token"]]), ("certificate", [booked["certificate"]]):
            answer = net.final(place, {**read, "after": after, "wait_ms": 4000}, 5)
            print(read["op"], name, str(brief(answer))[:200])
            shown = [item["booking"] for item in answer.get("bookings", []) + answer.get("changes", [])]
            if answer["status"] == "ok" and booked["key"] not in shown and (after or not answer.get("passed_over")):
                wrong.append(f"{read['op']} ({name})")
    return wrong
