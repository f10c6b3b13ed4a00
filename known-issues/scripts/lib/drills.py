"""What several scripts share: stopping processes, damaging disks, cutting single links and moving clocks."""

import atexit
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import time
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from harness import bundle, chimera, localnet, require, scratch, wait_for

FOUR = "name,region,rail,hotel\n" + "".join(f"{name},eu,25,25\n" for name in "abcd")


class Cluster:
    """A localnet whose processes this script stops and starts itself."""

    def __init__(self, net):
        self.net, self.children = net, {}
        self.process = {p["name"]: p for p in net.info["validators"] + net.info["gateways"]}

    def disk(self, name):
        return self.net.dir / "data" / name

    def log(self, name):
        return (self.net.dir / "logs" / f"{name}.log").read_text()

    def stop(self, *names, how=signal.SIGKILL):
        for name in names:
            os.kill(self.process[name]["pid"], how)
        for name in names:
            if name in self.children:
                self.children.pop(name).wait()
            wait_for("an exit", lambda: not Path(f"/proc/{self.process[name]['pid']}").exists(), 20)

    def start(self, *names):
        for name in names:
            with open(self.net.dir / "logs" / f"{name}.log", "a") as log:
                self.children[name] = subprocess.Popen(self.process[name]["command"], stdout=log, stderr=log)
            self.process[name]["pid"] = self.children[name].pid

    def is_ready(self, name):
        try:
            return self.net.call("/v1/status", url=self.process[name]["url"])["ready"]
        except (OSError, KeyError):
            return False

    def wait_ready(self, *names):
        wait_for(f"readiness of {names}", lambda: all(map(self.is_ready, names)), 40)

    def books_within(self, seconds, body):
        """The seconds until the operation is committed, or None."""
        start = time.monotonic()
        while time.monotonic() < start + seconds:
            try:
                if self.net.op({**body, "wait_ms": 2000})["status"] == "committed":
                    return time.monotonic() - start
            except OSError:
                pass
            time.sleep(0.3)
        return None


@contextmanager
def cluster(table=FOUR, *flags):
    with scratch() as d:
        (d / "network.csv").write_text(table)
        with localnet(d / "net", "--network", d / "network.csv", "--no-restart", *flags) as net:
            running = Cluster(net)
            try:
                net.stock("hotel", "H", "0-999", "hotel+rail")
                net.stock("rail", "R", "0-999", "hotel+rail")
                net.stock("hotel", "Home", "0-999", "hotel")
                yield running
            finally:
                for child in running.children.values():
                    child.kill()
                    child.wait()


def flip(path, offset):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)


def bring_snapshots(c, count, names="abcd"):
    """Sends cheap operations that count as much work, until hotel+rail has written so many more snapshots."""
    from concurrent.futures import ThreadPoolExecutor

    written = lambda: min(c.log(name).count("wrote a snapshot") for name in names)
    goal, tag = written() + count, os.urandom(4).hex()
    move = {"op": "move", "ledger": "rail", "all": True, "page": 9, "from": "hotel+rail", "to": "rail"}
    with ThreadPoolExecutor(32) as pool:
        for turn in range(200):
            if written() >= goal:
                break
            list(pool.map(c.net.op, ({**move, "key": f"{tag}-{turn}-{n}"} for n in range(128))))
    require(written() >= goal, "no snapshot came")
    time.sleep(2)


def book_many(c, count):
    """Fills several chunks of records, which every later snapshot shares."""
    import json
    import urllib.request

    for ledger, pool in (("hotel", "Many-H"), ("rail", "Many-R")):
        c.net.stock(ledger, pool, "0-65535", "hotel+rail")
    for start in range(0, count, 2000):
        lines = "".join(
            json.dumps(bundle(f"many-{n}", hotel="Many-H", rail="Many-R")) + "\n" for n in range(start, start + 2000)
        )
        request = urllib.request.Request(
            c.net.info["gateways"][0]["url"] + "/v1/stream?share_proofs=true",
            lines.encode(),
            {"Authorization": f"Bearer {c.net.info['token']}"},
        )
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60).read()


def generate(d, hosts=("localhost",) * 4):
    """Runs deploy/generate.sh on free loopback ports. Returns the environment for start.sh, and a client."""
    import json
    import socket

    from harness import BINARY, Network

    def is_free(port):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                return False
        return True

    base = next(b for b in range(12000 + os.getpid() % 400 * 16, 20000, 16) if all(map(is_free, range(b, b + 16))))
    env = {**os.environ, "CHIMERA": str(BINARY), "PEER_PORT": str(base), "API_PORT": str(base + 8)}
    (d / "network.csv").write_text(
        "name,region,host,rail,hotel\n" + "".join(f"{n},eu,{h},25,25\n" for n, h in zip("abcd", hosts))
    )
    subprocess.run(
        ["deploy/generate.sh", d / "network.csv", d / "out", "eu=localhost"], env=env, check=True, capture_output=True
    )
    token = lambda name: (d / "out" / f"{name}.token").read_text().strip()
    info = {
        "token": token("account"),
        "operator_tokens": {"hotel": token("hotel")},
        "gateways": [{"url": f"http://127.0.0.1:{base + 12}"}],
    }
    (d / "localnet.json").write_text(json.dumps(info))
    return env, Network(d)


def kill_started(folder):
    """Ends the processes that start.sh began from this folder."""
    for file in folder.glob("*.pid"):
        pid = file.read_text().strip()
        try:
            if pid and Path(f"/proc/{pid}/cwd").resolve() == folder.resolve():
                os.kill(int(pid), signal.SIGKILL)
        except OSError:
            pass
    time.sleep(0.5)


def ask(net, body, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        try:
            outcome = net.op({**body, "wait_ms": 2000})
            if outcome["status"] in ("committed", "refused", "ok"):
                return outcome
        except OSError:
            pass
        time.sleep(0.2)
    return {"status": "no answer"}


STOCK = {"op": "stock", "key": "s", "ledger": "hotel", "pool": "Home", "units": "0-9", "partition": "hotel"}


def block_records(segment):
    """The offsets of the bodies of a segment's block records."""
    data, offset, found = segment.read_bytes(), 32, []
    while offset + 16 < len(data) and data[offset + 4] in (1, 2):
        if data[offset + 4] == 1 and data[offset + 16] == 0:
            found.append(offset + 16)
        offset += 16 + -(-(struct.unpack_from("<I", data, offset + 4)[0] >> 8) // 8) * 8
    return found


AISLE = ",".join(str(2 * seat) for seat in range(100))  # every other seat of 200


def reweigh(net, number):
    body = {
        "op": "set_validators",
        "key": f"set-{number}",
        "ledger": "hotel",
        "validators": [{"name": "v1", "weight": 10 + number % 2}],
    }
    return net.call("/v1/ops", body, token=net.info["operator_tokens"]["hotel"])


def one_validator(d):
    (d / "one.csv").write_text("name,region,hotel\nv1,eu-west,10\n")
    return "--network", d / "one.csv", "--block-interval-ms", 1


def four_validators(d):
    (d / "four.csv").write_text(
        "name,region,rail,hotel,air\n" + "".join(f"v{i},eu-west,25,25,25\n" for i in range(1, 5))
    )
    return "--network", d / "four.csv", "--no-restart", "--block-interval-ms", 10


def is_ready(process):
    try:
        return bool(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(process["url"] + "/readyz", timeout=5)
        )
    except OSError:
        return False


def median_ms(net, tag, seconds, url=""):
    end, waits = time.monotonic() + seconds, []
    while (start := time.monotonic()) < end:
        net.op(bundle(f"{tag}-{len(waits)}", hotel="H", rail="R"), url)
        waits.append(time.monotonic() - start)
        time.sleep(0.03)
    return 1000 * sorted(waits)[len(waits) // 2]


def restart(process, edit):
    """Starts one of the localnet's processes again, on an edited config."""
    config = Path(process["command"][-1])
    config.write_text(edit(config.read_text()))
    os.kill(process["pid"], signal.SIGKILL)
    time.sleep(0.5)
    child = subprocess.Popen(process["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(child.kill)
    process["pid"] = child.pid
    wait_for(f"restart of {process['name']}", lambda: is_ready(process), 60)


def separate_conditions(net):
    """Gives each process a conditions file of its own, so that single links can be cut."""
    for process in net.info["validators"] + net.info["gateways"]:
        own = shutil.copy(net.dir / "conditions.json", net.dir / f"{process['name']}.json")
        restart(process, lambda text: re.sub(r"conditions = .*", f'conditions = "{own}"', text))


def cut(net, one, others):
    for process, names in [(one, [other["name"] for other in others]), *((other, [one["name"]]) for other in others)]:
        file = net.dir / f"{process['name']}.json"
        content = json.loads(file.read_text())
        content["conditions"]["cut"] = names
        (net.dir / "next").write_text(json.dumps(content))
        (net.dir / "next").rename(file)


# Adds the length of the file $DAYS_AHEAD, in days, to a process's wall clock.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *t) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(id, t);
    struct stat file;
    if (id == CLOCK_REALTIME && stat(getenv("DAYS_AHEAD"), &file) == 0) t->tv_sec += 86400 * file.st_size;
    return result;
}
"""


def preload(d):
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", d / "shim.so", "-ldl"], input=SHIM, text=True, check=True
    )
    os.environ.update(LD_PRELOAD=str(d / "shim.so"), DAYS_AHEAD=str(d / "days"))


def load(net, first_day, days):
    """Stocks 10,000 pools for each day."""
    rows = (
        f"hotel,H{h:05}/day-{day:03},0-19,hotel+rail\n"
        for day in range(first_day, first_day + days)
        for h in range(10_000)
    )
    (net.dir / "rows.csv").write_text("ledger,pool,units,partition\n" + "".join(rows))
    require(chimera("stock", "import", net.dir / "rows.csv", "--dir", net.dir).returncode == 0, "the import failed")
