"""A localnet on which four validators serve the ledger `hub` and its partners, and streams to all of its parties."""

import argparse
import itertools
import json
import tempfile
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from interfaces import ROOT
from localnet import Json, Localnet, anonymous_gib, running
from processes import cpu_seconds
from streams import Stream, each, key, open_history

POOLS_PER_OPERATION = 1_024
REGIONS = ["eu-central", "eu-west", "us-east", "us-west"]
Ledgers = tuple[str, ...]


def parser(about: str | None) -> argparse.ArgumentParser:
    made = argparse.ArgumentParser(description=about, formatter_class=argparse.RawDescriptionHelpFormatter)
    made.add_argument("--chimera", type=Path, default=ROOT / "target/release/chimera")
    made.add_argument("--scratch", type=Path, default=Path.cwd(), help="where the data goes")
    return made


def megabytes(process: Json) -> str:
    return f"{anonymous_gib(process['pid']) * 2**30 / 1e6:.0f} MB"


class Hub:
    def __init__(self, net: Localnet, partners: Sequence[str]) -> None:
        manifest, history = net.manifest(), open_history(net)
        self.net, self.partners, self.validators = net, partners, manifest["validators"]
        self.gateways = [manifest["gateways"][0] | {"token": manifest["token"]}, *manifest.get("other_gateways", [])]
        accounts = ["marketplace", *(f"marketplace-{number}" for number in range(2, len(self.gateways) + 1))]
        self.markets = [
            Stream(one, one["token"], history, name) for one, name in zip(self.gateways, accounts, strict=True)
        ]
        desks, tokens = manifest.get("operator_gateways", {}), manifest["operator_tokens"]
        self.operators = {name: Stream(desks.get(name, self.gateways[0]), tokens[name], history) for name in tokens}

    def combinations(self, count: int) -> list[Ledgers]:
        """So many that have the hub, smallest first."""
        every = (("hub", *some) for size in range(1, 8) for some in itertools.combinations(self.partners, size))
        return list(itertools.islice(every, count))

    async def stock(self, ledger: str, pools: Sequence[str], units: int, partition: str, shared: bool = False) -> None:
        async def page(first: int) -> None:
            op, send = (
                {"ledger": ledger, "pools": pools[first : first + POOLS_PER_OPERATION]},
                self.operators[ledger].must,
            )
            await send({"op": "stock", "key": key(), **op, "units": f"0-{units - 1}", "partition": partition}, 300)
            if shared:
                await send({"op": "set_rules", "key": key(), **op, "rules": {"shared": True}}, 300)

        await each(range(0, len(pools), POOLS_PER_OPERATION), page, 16)

    def costs(self) -> Counter[str]:
        """So far: the ms of CPU of each group, and the blocks on the hub's `base` chain and `elsewhere`."""
        groups = {"validators": self.validators, "gateway": self.gateways[:1], "others": self.gateways[1:]}
        costs = Counter({name: round(1000 * sum(map(cpu_seconds, group))) for name, group in groups.items()})
        for partition in json.loads(self.net.get(self.validators[-1], "/v1/status"))["partitions"]:
            costs["base" if partition["name"] == "hub" else "elsewhere"] += partition["height"]
        return costs


@contextmanager
def hub_with(partners: int, args: argparse.Namespace, *flags: str, wan: bool = False) -> Iterator[Hub]:
    """With `wan` the validators are in four regions."""
    names = [f"p{number:02}" for number in range(partners)]
    places = zip("abcd", REGIONS if wan else ["eu-west"] * 4, strict=True)
    rows = [f"name,region,hub,{','.join(names)}", *(f"{name},{at},10{',10' * partners}" for name, at in places)]
    with tempfile.TemporaryDirectory(prefix="hub-", dir=args.scratch.resolve()) as work:
        network = Path(work, "network.csv")
        network.write_text("\n".join([*rows, ""]))
        all_flags = ["--network", str(network), "--no-restart", *flags]
        with running(args.chimera.resolve(), Path(work, "net"), all_flags, wan) as net:
            yield Hub(net, names)
