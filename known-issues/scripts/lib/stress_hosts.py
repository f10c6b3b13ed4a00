"""Two hosts in network namespaces of their own, joined by a link whose rate can be capped. Needs root, `ip` and `tc`."""

from __future__ import annotations

import csv
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path

from stress_net import BINARY, Net, Node, set_up, until

NEAR, FAR = "10.9.0.1", "10.9.0.2"


def isolate():
    """Starts the script again in a new network namespace."""
    if "CHIMERA_ISOLATED" not in os.environ:
        set_up(
            shutil.which("tc") and subprocess.run(["unshare", "-n", "true"]).returncode == 0, "this needs root and tc"
        )
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "CHIMERA_ISOLATED": "1"})


def run(line, *prefix):
    done = subprocess.run([*prefix, "sh", "-ec", line], capture_output=True, text=True)
    set_up(done.returncode == 0, f"{line}: {done.stderr}")
    return done.stdout


class Hosts(Net):
    def __init__(self, directory, enter_far=(), ledgers=("hotel", "rail")):
        self.dir, self.children, self.enter_far, self.node = directory, {}, enter_far, {}
        token = lambda name: (directory / f"{name}.token").read_text().strip()
        for row in csv.DictReader((directory / "urls.csv").open()):
            home = directory / row["url"].split("//")[1].split(":")[0]
            command = [BINARY, row["role"], "--config", home / f"{row['name']}.{row['role']}.toml"]
            if row["role"] == "validator":
                subprocess.run([BINARY, "validator", "init", *command[2:]], cwd=home, check=True, capture_output=True)
            self.node[row["name"]] = Node({**row, "home": home, "command": command, "pid": 0}, token("account"))
        self.gateways = [node for node in self.node.values() if node.process["role"] == "gateway"]
        self.market = self.gateways[0]
        self.operator = {ledger: Node(self.market.process, token(ledger)) for ledger in ledgers}
        (directory / "logs").mkdir()

    def start(self, *names):
        for name in names:
            super().start(name, prefix=self.enter_far if self.node[name].address[0] == FAR else ())

    def wipe(self, name):
        shutil.rmtree(self.node[name].process["home"] / "data" / name, ignore_errors=True)

    def cap(self, mbit):
        """Caps what the far host can receive. The link buffers 50 ms."""
        run(f"tc qdisc replace dev near root tbf rate {mbit}mbit burst 64k latency 50ms")

    def received_mb(self):
        return int(next(l for l in run("cat /proc/self/net/dev").splitlines() if "near:" in l).split()[9]) / 1e6


@contextmanager
def hosts(table, *gateways, **settings):
    """`table` and `gateways` are as for deploy/generate.sh. Nothing is started yet."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    holder, net = subprocess.Popen(["unshare", "-n", "sleep", "1800"]), None
    with tempfile.TemporaryDirectory(prefix="chimera-") as name:
        try:
            until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10)
            enter_far = ["nsenter", "-t", str(holder.pid), "-n"]
            run(f"ip link add near type veth peer name far netns {holder.pid}")
            for device, address, prefix in (("near", NEAR, []), ("far", FAR, enter_far)):
                run(f"ip link set lo up; ip addr add {address}/24 dev {device}; ip link set {device} up", *prefix)
            (Path(name) / "network.csv").write_text(table)
            env = {**os.environ, "CHIMERA": str(BINARY), "LISTEN": "0.0.0.0", "API_LISTEN": "0.0.0.0", **settings}
            subprocess.run(
                ["deploy/generate.sh", f"{name}/network.csv", f"{name}/out", *gateways],
                env=env,
                check=True,
                capture_output=True,
            )
            yield (net := Hosts(Path(name) / "out", enter_far))
        finally:
            for child in [*(net.children.values() if net else ()), holder]:
                child.kill()
                child.wait()
            if net and (keep := os.environ.get("KEEP_LOGS")):
                shutil.copytree(net.dir / "logs", keep, dirs_exist_ok=True)
