"""A small network with two gateways, and ways to run programs on the checkout's installed clients."""

from __future__ import annotations

import json
import os
import shutil
import socket
import subprocess
import sys
import traceback
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

import clients  # noqa: E402
import drills  # noqa: E402
from harness import (  # noqa: E402,F401
    bundle,
    chimera,
    localnet,  # noqa: E402
    wait_for,
)

CONTROL = "--control" in sys.argv
TWO_REGIONS = "name,region,rail,hotel\na,eu,25,25\nb,eu,25,25\nc,us,25,25\nd,us,25,25\n"


def main(body) -> None:
    """`body` returns whether the promise held, and a line. Any other end is a failure of the set-up."""
    try:
        holds, line = body()
    except BaseException:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(line)
    sys.exit(0 if holds else 1)


@contextmanager
def network(table: str = TWO_REGIONS, *flags):
    """Pools H and R are in hotel+rail, and Home is in hotel."""
    with drills.cluster(table, *flags) as cluster:
        cluster.urls = [gateway["url"] for gateway in cluster.net.info["gateways"]]
        cluster.names = [gateway["name"] for gateway in cluster.net.info["gateways"]]
        cluster.job = {
            "genesis": json.loads(Path(cluster.net.info["genesis"]).read_text()),
            "gateways": cluster.urls,
            "token": cluster.net.info["token"],
        }
        yield cluster


@contextmanager
def network_with_ferry():
    """The same with the ledger ferry and the partition ferry+hotel added. The cluster's `options` are those that a client needs.

    The network makes these additions on 0.3.0 and is then upgraded. With --charter it begins on this release, and ferry has a charter.
    """

    def add_ferry(directory: Path) -> None:
        for command in (["ledger", "add", "ferry", "a=1", "b=1", "c=1", "d=1"], ["partition", "add", "ferry+hotel"]):
            run = chimera(*command, "--dir", directory)
            assert run.returncode == 0, run.stderr

    @contextmanager
    def upgraded(directory: Path, *arguments):
        old = Path(os.environ.get("CHIMERA_0_3_0", ""))
        assert old.is_file(), "set CHIMERA_0_3_0 to the program of 0.3.0"
        with patch("harness.BINARY", old.resolve()), localnet(directory, *arguments):
            add_ferry(directory)
        with localnet(directory, "--no-restart") as net:
            yield net

    has_charter = "--charter" in sys.argv
    with patch("drills.localnet", localnet if has_charter else upgraded), network() as cluster:
        cluster.options = {}
        if has_charter:
            add_ferry(cluster.net.dir)
            cluster.options["charters"] = json.loads((cluster.net.dir / "charters.json").read_text())
        yield cluster


def cut(cluster, *names: str) -> None:
    assert chimera("localnet", "cut", "--dir", cluster.net.dir, *names).returncode == 0


def heal(cluster) -> None:
    assert chimera("localnet", "heal", "--dir", cluster.net.dir).returncode == 0


def state(cluster, key: str, partition: str = "hotel+rail", url: str = "") -> str:
    read = {"op": "read_booking", "partition": partition, "booking": key}
    return wait_for("a read", lambda: cluster.net.op(read, url).get("booking"), 30)["state"]


PRELUDE = """
import asyncio, json, os, sys, threading, time
from chimera_client import AsyncClient, ChimeraError, Client
job = json.loads(os.environ["JOB"])
SETTINGS = job["genesis"], job["gateways"], job["token"]
def trip(key, **more):
    legs = [{"ledger": "hotel", "pools": ["H"], "count": 1}, {"ledger": "rail", "pools": ["R"], "count": 1}]
    return {"op": "book", "key": key, "legs": legs, **more}
def say(value):
    print(json.dumps(value), flush=True)
"""


def python(code: str, job: dict, **options) -> subprocess.Popen:
    """Starts a program on the installed Python client. It has `job`, `SETTINGS`, `trip` and `say`."""
    command = [clients.installed() / "venv/bin/python", "-c", PRELUDE + code]
    environment = {**os.environ, "JOB": json.dumps(job)}
    return subprocess.Popen(
        command, env=environment, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options
    )


class Remote:
    """One Python client in a process of its own, whose methods this script calls."""

    CODE = """
client = Client(*SETTINGS, **job["options"])
for line in sys.stdin:
    path, arguments = json.loads(line)
    target = client
    for name in path.split("."):
        target = getattr(target, name)
    try:
        say(target(*arguments))
    except ChimeraError as error:
        say({"status": "raised", "message": str(error)})
"""

    def __init__(self, job: dict, **options) -> None:
        self.process = python(self.CODE, {**job, "options": options})

    def __enter__(self) -> Remote:
        return self

    def __exit__(self, *_) -> None:
        self.process.kill()
        self.process.wait()

    def call(self, path: str, *arguments):
        print(json.dumps([path, arguments]), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def send(self, op: dict) -> dict:
        return self.call("send", op)


def summary(outcome: dict) -> str:
    return outcome["error"]["code"] if outcome["status"] == "error" else outcome["status"]


@contextmanager
def nginx(directory: Path, upstream: str):
    """A real nginx, configured as docs/deployment.md says. Yields its URL."""
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    home = directory / f"nginx-{port}"
    home.mkdir()
    scratch = "".join(f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    server = f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {upstream}; }} }}"
    process = "user root; daemon off; master_process off; pid nginx.pid; error_log nginx.log; events {}"
    (home / "nginx.conf").write_text(f"{process} http {{ access_log access.log; {scratch} {server} }}")
    program = shutil.which("nginx") or "deploy/.tools/bin/nginx"
    child = subprocess.Popen([program, "-p", home, "-e", "nginx.log", "-c", "nginx.conf"])

    def listens() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    try:
        wait_for("nginx", listens, 10)
        yield f"http://127.0.0.1:{port}"
    finally:
        child.kill()
        child.wait()


def own_network(mtu: int) -> None:
    """Runs this script again in a network namespace of its own, whose loopback carries packets of this size."""
    if os.environ.get("CLIENTS_LAB_NAMESPACE") != str(os.getpid()):
        os.environ["CLIENTS_LAB_NAMESPACE"] = str(os.getpid())
        flags = ["--net"] if os.getuid() == 0 else ["--net", "--map-root-user"]
        if subprocess.run(["unshare", *flags, "true"]).returncode:
            raise OSError("cannot make a network namespace")
        os.execvp("unshare", ["unshare", *flags, sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "mtu", str(mtu), "up"], check=True)


# With --wan, air needs a validator that is 147 ms away, so a block is halfway through its vote for about that long.
FAR_AIR = "name,region,rail,hotel,air\n" + "".join(f"core-{n},us-east,50,50,33\n" for n in range(4))
FAR_AIR += "air-1,ap-northeast,0,0,34\nair-2,ap-northeast,0,0,34\n"


def signal_air(cluster, how: int) -> None:
    for name in ("air-1", "air-2"):
        os.kill(cluster.process[name]["pid"], how)
