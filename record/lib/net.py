"""A localnet whose processes a script starts itself, each with its own links and its own clock."""

from __future__ import annotations

import http.client
import json
import os
import re
import select
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from sites import BINARY, need, until

Json = dict[str, Any]
FINAL = ("committed", "refused", "ok")
CHARTERED = 0xFF00  # A chartered ledger's base chain has this number plus the ledger's.

# Adds the milliseconds in the file $CLOCK_OFFSET, as 8 bytes, to a process's wall clock.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long long *offset;
static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void begin(void) {
    void *map = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET"), O_RDONLY), 0);
    offset = map == MAP_FAILED ? 0 : map;
}
int clock_gettime(clockid_t id, struct timespec *t) {
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(id, t);
    if (id == CLOCK_REALTIME && offset && *offset) {
        long long ns = t->tv_sec * 1000000000LL + t->tv_nsec + *offset * 1000000;
        t->tv_sec = ns / 1000000000, t->tv_nsec = ns % 1000000000;
    }
    return result;
}
"""


def table(ledgers: str, **rows: str) -> str:
    regions = ("us-east", "eu-west", "us-west", "eu-central")
    lines = [f"{name.replace('_', '-')},{regions[n % 4]},{row}\n" for n, (name, row) in enumerate(rows.items())]
    return f"name,region,{ledgers}\n" + "".join(lines)


NETWORKS = {
    # Two ledgers that are connected, so `overlap` answers. Either can go dark by itself.
    "close": table("hotel,rail", c_1="25,33", c_2="25,33", c_3="25,33", c_4="25,33", r_1="0,34", r_2="0,34"),
    # Two ledgers with one validator in common. Either can go dark, and a cut can leave one working on each side.
    "apart": table("hotel,rail", c_1="25,25", h_1="25,0", h_2="25,0", h_3="25,0", r_1="0,25", r_2="0,25", r_3="0,25"),
    # As `apart`, with two more ledgers. The genesis then lists only base chains, and the load opens the rest.
    "opened": table(
        "air,bus,hotel,rail",
        c_1="25,25,25,25",
        h_1="25,0,25,0",
        h_2="25,0,25,0",
        h_3="0,25,25,0",
        r_1="0,25,0,25",
        r_2="0,25,0,25",
        r_3="25,0,0,25",
    ),
    # Three ledgers and seven partitions. Only air and hotel are connected.
    "three": table(
        "air,hotel,rail",
        c_1="33,25,25",
        c_2="33,25,25",
        c_3="33,25,0",
        c_4="33,25,0",
        a_1="34,0,0",
        a_2="34,0,0",
        r_1="0,0,25",
        r_2="0,0,25",
    ),
}


def partition_name(text: str, partitions: list[str], ledgers: dict[int, str]) -> str:
    """A token names a listed partition by its number, and an opened one by its ledgers', as in `0+2@0`."""
    members, is_opened, _ = text.partition("@")
    if is_opened:
        return "+".join(sorted(ledgers[int(n)] for n in members.split("+")))
    return ledgers[int(text) - CHARTERED] if int(text) >= CHARTERED else partitions[int(text)]


def has_ended(pidfd: int, seconds: float | None = 0) -> bool:
    poll = select.poll()
    poll.register(pidfd, select.POLLIN)
    return bool(poll.poll(seconds and seconds * 1000))


def await_(what: str, probe: Callable[[], Any], seconds: float) -> Any:
    return need(until(probe, seconds), f"no {what} within {seconds} s")


@dataclass(eq=False)
class Node:
    name: str
    url: str
    command: list[str]
    pidfd: int | None
    party: str | None = None  # A gateway's account or ledger. A validator has none.
    ledgers: set[str] = field(default_factory=set)  # Every ledger that a validator has served.
    deaf_to: set[str] = field(default_factory=set)
    child: subprocess.Popen[bytes] | None = None
    paused: bool = False
    clock_ms: int = 0
    starts: int = 0
    recovering: bool = False  # New, or on a spoilt disk, and not yet seen to be ready.
    retired: bool = False


class Net:
    def __init__(self, directory: Path, clocks: bool) -> None:
        self.dir, self.clocks, self.age_ms = directory, clocks, 0
        self.nodes: dict[str, Node] = {}
        self.spare_gateways: Json = {}
        self.adopt()
        genesis = json.loads((directory / "genesis.json").read_text())
        self.ledgers: list[str] = [ledger["name"] for ledger in genesis["ledgers"]]
        self.numbered = dict(enumerate(self.ledgers))
        self.partitions = ["+".join(self.ledgers[n] for n in members) for members in genesis["partitions"]]
        if self.partitions == self.ledgers:
            self.partitions += ["hotel+rail", "air+bus", "air+hotel+rail"]
        if clocks:
            subprocess.run(
                ["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", directory / "shim.so", "-ldl"],
                input=SHIM,
                text=True,
                check=True,
            )

    def adopt(self) -> list[Node]:
        """Reads localnet.json again, and returns the processes that are new in it."""
        self.info = info = json.loads((self.dir / "localnet.json").read_text())
        self.tokens = {"marketplace": info["token"], **info["operator_tokens"]}
        entries = [(entry, None) for entry in info["validators"]] + [
            (entry, "marketplace") for entry in info["gateways"]
        ]
        entries += [(entry, ledger) for ledger, entry in info.get("operator_gateways", {}).items()]
        for entry in info.get("other_gateways", []):
            account = re.search(r'^account = "(.*)"', Path(entry["command"][-1]).read_text(), re.M)[1]
            self.tokens[account] = entry["token"]
            entries.append((entry, account))
        new = [
            Node(e["name"], e["url"], e["command"], os.pidfd_open(e["pid"]), party)
            for e, party in entries
            if e["name"] not in self.nodes and e.get("pid")
        ]
        self.nodes |= {node.name: node for node in new}
        for entry in info["validators"]:
            if entry["name"] in self.nodes:
                self.nodes[entry["name"]].ledgers |= set(entry["weights"])
        return new

    def name_in_token(self, text: str) -> str:
        try:
            return partition_name(text, self.partitions, self.numbered)
        except KeyError:
            charters = json.loads((self.dir / "charters.json").read_text())
            self.numbered |= {each["ledger"]["set"]["id"]["ledger"]: each["ledger"]["name"] for each in charters}
            return partition_name(text, self.partitions, self.numbered)

    def add_gateway(self, model: str, name: str) -> None:
        """A second gateway for the party of `model`, not yet started."""
        need(self.run("keygen", "gateway", name, "--out", self.dir / "keys").returncode == 0, "keygen failed")
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        old, config = self.nodes[model], self.dir / "config" / f"{name}.toml"
        text = Path(old.command[-1]).read_text().replace(old.url[7:], address)
        config.write_text(
            text.replace(f"/{model}.gateway", f"/{name}.gateway").replace(f"data/{model}", f"data/{name}")
        )
        identity = json.loads((self.dir / "keys" / f"{name}.gateway.card.json").read_text())["gateway"]["identity"]
        self.spare_gateways[identity] = {"name": name, "region": "eu-west"}
        self.nodes[name] = Node(name, f"http://{address}", [*old.command[:-1], str(config)], None, old.party)

    def run(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True)

    def weights(self, ledger: str) -> dict[str, int]:
        return {v["name"]: v["weights"][ledger] for v in self.info["validators"] if v["weights"].get(ledger)}

    def gateways(self, party: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node.party == party]

    def disk(self, name: str) -> Path:
        return self.dir / "data" / name

    def deafen(self, name: str, to: Iterable[str]) -> None:
        """From now on the process hears nothing from exactly these. They still hear it."""
        self.nodes[name].deaf_to = set(to) - {name}
        content = json.loads((self.dir / "conditions.json").read_text())
        content["conditions"]["cut"] = sorted(self.nodes[name].deaf_to)
        content["conditions"]["processes"] |= self.spare_gateways
        (draft := self.dir / f"{name}.next").write_text(json.dumps(content))
        draft.rename(self.dir / f"{name}.links.json")

    def cut(self, some: Iterable[str], others: Iterable[str] | None = None, both_ways: bool = True) -> None:
        """Adds to the cuts in force: `some` no longer hear `others`, who are all the rest by default."""
        some = set(some)
        others = set(self.nodes) - some if others is None else set(others)
        for hearers, speakers in [(some, others), (others, some)][: 1 + both_ways]:
            for name in hearers:
                self.deafen(name, self.nodes[name].deaf_to | speakers)

    def heal(self) -> None:
        for name in list(self.nodes):
            self.deafen(name, ())

    def set_clock(self, name: str, offset_ms: int) -> None:
        self.nodes[name].clock_ms = offset_ms
        file = os.open(self.dir / f"{name}.clock", os.O_WRONLY | os.O_CREAT, 0o600)
        os.write(file, struct.pack("q", self.age_ms + offset_ms))
        os.close(file)

    def notify(self, names: Iterable[str], number: int) -> None:
        for node in (self.nodes[name] for name in names):
            if node.pidfd is not None:
                try:
                    signal.pidfd_send_signal(node.pidfd, number)
                except ProcessLookupError:
                    pass
                node.paused = number == signal.SIGSTOP

    def kill(self, names: Iterable[str], how: int = signal.SIGKILL) -> None:
        names = list(names)
        self.notify(names, how)
        self.notify(names, signal.SIGCONT)
        for node in (self.nodes[name] for name in names):
            pidfd, node.pidfd = node.pidfd, None
            if pidfd is not None:
                if not has_ended(pidfd, 20):
                    signal.pidfd_send_signal(pidfd, signal.SIGKILL)
                    has_ended(pidfd, None)
                os.close(pidfd)
            if node.child:
                node.child.wait()

    def seeds(self) -> str:
        present = {name for ledger in self.ledgers for name in self.weights(ledger)}
        members = [
            member
            for member in json.loads((self.dir / "plan.json").read_text())["members"]
            if member["name"] in present
        ]
        return ", ".join(f'{{ identity = "{member["identity"]}", address = "{member["peer"]}" }}' for member in members)

    def start(self, names: Iterable[str]) -> None:
        for node in (self.nodes[name] for name in names if self.nodes[name].pidfd is None):
            config, env = Path(node.command[-1]), dict(os.environ)
            links = f'conditions = "{self.dir}/{node.name}.links.json"'
            if node.party and any(self.info["epochs"].values()):
                links += f"\nseeds = [{self.seeds()}]"  # On an empty disk it knows only the validators of the genesis.
            config.write_text(re.sub(r"conditions = .*(\nseeds = .*)?", links, config.read_text()))
            self.deafen(node.name, node.deaf_to)
            self.set_clock(node.name, node.clock_ms)
            if self.clocks:
                env |= {"LD_PRELOAD": str(self.dir / "shim.so"), "CLOCK_OFFSET": str(self.dir / f"{node.name}.clock")}
            with (self.dir / "logs" / f"{node.name}.log").open("a") as log:
                node.child = subprocess.Popen(node.command, stdout=log, stderr=log, env=env, start_new_session=True)
            node.pidfd, node.paused, node.starts = os.pidfd_open(node.child.pid), False, node.starts + 1

    def wipe(self, name: str) -> None:
        shutil.rmtree(self.disk(name))
        self.disk(name).mkdir(mode=0o700)

    def call(self, name: str, path: str, body: Json | None = None, party: str = "") -> Json:
        """One request. The status `lost` means that it may have arrived."""
        node = self.nodes[name]
        connection = http.client.HTTPConnection(node.url[7:], timeout=(body or {}).get("wait_ms", 10_000) / 1000 + 3)
        try:
            headers = {"Authorization": f"Bearer {self.tokens[party or node.party or 'marketplace']}"}
            connection.request("POST" if body else "GET", path, body and json.dumps(body).encode(), headers)
            return dict(json.loads(connection.getresponse().read()))
        except (OSError, http.client.HTTPException, ValueError):
            return {"status": "lost"}
        finally:
            connection.close()

    def wait_ready(self, names: Iterable[str] | None = None, seconds: float = 60) -> None:
        for name in list(self.nodes if names is None else names):
            await_(f"readiness of {name}", lambda: self.call(name, "/v1/status").get("ready"), seconds)


@contextmanager
def network(
    layout: str,
    *flags: object,
    clocks: bool = False,
    folder: Path | None = None,
    prepare: Callable[[Net], None] = lambda _: None,
    program: Path = BINARY,
) -> Iterator[Net]:
    """`layout` is a name in NETWORKS, or a table. `folder` is kept, and otherwise a temporary one is used."""
    need(BINARY.exists(), "no target/release/chimera: run `cargo build --release` first")
    with tempfile.TemporaryDirectory(prefix="chimera-") as scratch:
        folder = folder or Path(scratch)
        (folder / "network.csv").write_text(NETWORKS.get(layout, layout))
        command = [
            program,
            "localnet",
            "up",
            "--dir",
            folder / "net",
            "--network",
            folder / "network.csv",
            "--no-restart",
        ]
        supervisor, net = (
            subprocess.Popen(
                [*command, *map(str, flags)],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                start_new_session=True,
            ),
            None,
        )
        try:
            await_("localnet", lambda: (folder / "net/localnet.json").exists() or supervisor.poll() is not None, 120)
            need(supervisor.poll() is None, "the localnet ended before it was ready")
            net = Net(folder / "net", clocks)
            prepare(net)
            net.kill(net.nodes)
            net.start(net.nodes)
            net.wait_ready()
            yield net
        finally:
            if net:
                net.kill(net.nodes)
            if supervisor.poll() is None:
                supervisor.send_signal(signal.SIGINT)
                try:
                    supervisor.wait(20)
                except subprocess.TimeoutExpired:
                    os.killpg(supervisor.pid, signal.SIGKILL)
