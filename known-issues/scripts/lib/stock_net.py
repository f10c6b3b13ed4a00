"""A localnet of four ledgers with one validator each, two marketplaces, and partitions that open at their first use."""

import sys
import traceback

from reports_net import CONTROL, brief, finish, key, leg, network, post, setup  # noqa: F401

APART = "name,region,hotel,rail,air,ferry\nh,eu-west,1,0,0,0\nr,eu-west,0,1,0,0\na,eu-west,0,0,1,0\nf,eu-west,0,0,0,1\n"


def run(test, *flags, table=APART, **options):
    """`test` is given the network, and returns whether the promise holds, and a line."""
    try:
        with network(*flags, table=table, **options) as net:
            for ledger in ("rail", "air", "ferry"):
                share(net, ledger, ["Seat"], "0-9999")
            holds, line = test(net)
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    finish(holds, line)


def share(net, ledger, pools, units, partition=None, **rules):
    """Stocks shared pools, by default on the base chain."""
    net.must("set_rules", ledger, pools=pools, rules={"shared": True, **rules}, create=True)
    net.must("stock", ledger, pools=pools, units=units, partition=partition or ledger)


def book(net, *legs, account=0, seconds=25, **fields):
    return net.final(net.accounts[account], {"op": "book", "key": key("b"), "legs": list(legs), **fields}, seconds)


def booked(net, *legs, **options):
    outcome = book(net, *legs, **options)
    setup(outcome["status"] == "committed", f"a booking: {brief(outcome)}")
    return outcome


def pool(net, partition, name, ledger="hotel"):
    """As its operator reads it."""
    answer = net.final(
        net.operators[ledger], {"op": "read_pool", "partition": partition, "ledger": ledger, "pool": name}
    )
    setup(answer["status"] == "ok", f"a read: {brief(answer)}")
    return answer


def process(net, name):
    return next(one for one in net.processes if one["name"] == name)


def said(outcome):
    return " ".join(filter(None, [outcome["status"], outcome.get("reason"), outcome.get("error", {}).get("code")]))


FOUR_HOTELS = APART.replace("h,eu-west,1,0,0,0\n", "".join(f"h{n},eu-west,1,0,0,0\n" for n in range(4)))


def stock_calendar(net, partition):
    """Stocks 50,000 pools."""
    file = net.dir / "rooms.csv"
    file.write_text(
        "ledger,pool,units,partition\n"
        + "".join(f"hotel,Hotel{n // 365}/Double/{n % 365:03},0-39,{partition}\n" for n in range(50_000))
    )
    setup(net.command("stock", "import", file).returncode == 0, "no import")


def change_rules(net, times):
    """Changes the minimum stay of those. Returns how often that was done before it had to wait."""
    for number in range(times):
        code = net.command(
            "rules", "--ledger", "hotel", "--prefix", "Hotel", "--min-nights", 2 + number % 2, "--timeout", 20
        ).returncode
        setup(code in (0, 4), f"chimera rules exits with {code}")
        if code == 4:
            return number
    return times
