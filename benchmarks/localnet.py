"""A fresh localnet with WAN delay, and the faults that a measurement can inject into it."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]

PARTITION = "hotel+rail"
LARGEST = "s01"  # Of a generated network.
START_TIMEOUT_S = 120
REJOIN_TIMEOUT_S = 90
THROTTLE_TIMEOUT_S = 15
FAULTS = ["kill-leader", "stop-leader", "pause-leader", "slow-leader", "cut-region", "kill-other", "wipe-other"]
FAULTS += ["half-the-cores", "restart-other", "restart-all", "damage-other", "replace-hotel"]
FAULTS += ["kill-host", "dark-ledger"]
SIGNALS = {"stop-leader": signal.SIGTERM, "pause-leader": signal.SIGSTOP}
HALVED_FOR_S = 10
PAGE_BYTES = 4096


@dataclass
class Localnet:
    chimera: Path
    directory: Path
    restarted: list[subprocess.Popen[bytes]] = field(default_factory=list)

    def manifest(self) -> Json:
        manifest: Json = json.loads((self.directory / "localnet.json").read_text())
        return manifest

    def get(self, gateway: Json, path: str) -> str:
        headers = {"Authorization": f"Bearer {self.manifest()['token']}"}
        request = urllib.request.Request(gateway["url"] + path, headers=headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as answer:
            return str(answer.read().decode())

    def leaders(self) -> dict[str, str]:
        status = json.loads(self.get(self.manifest()["gateways"][0], "/v1/status"))
        return {partition["name"]: partition["leader"] for partition in status["partitions"]}

    def memory_gib(self) -> tuple[float, float]:
        """The resident anonymous memory of all validators, and of all gateways."""
        manifest = self.manifest()
        validators, gateways = (sum(anonymous_gib(p["pid"]) for p in manifest[k]) for k in ("validators", "gateways"))
        return validators, gateways

    def log_lines(self, name: str = "") -> list[str]:
        paths = (self.directory / "logs").glob(f"{name}*")
        return [line for path in paths for line in path.read_text(errors="replace").splitlines()]

    def inject(self, fault: str) -> str:
        """Injects a fault, which mostly lasts for the rest of the run, and says whom it hit."""
        if fault == "half-the-cores":
            return self.halve_the_cores()
        if fault == "replace-hotel":
            return self.replace_validators("hotel")
        leaders = self.leaders()
        validators = self.manifest()["validators"]
        if fault == "kill-host":
            victim = max(validators, key=lambda v: len(v["weights"]))
        elif fault.endswith("-other"):
            others = (v for v in validators if v["name"] not in leaders.values())
            victim = max(others, key=lambda v: v["weights"].get("hotel", 0) + v["weights"].get("rail", 0))
        else:
            victim = next(v for v in validators if v["name"] == leaders.get(PARTITION, leaders.get(LARGEST)))
        if fault == "cut-region":
            # The region's gateway stays connected: its clients could not be served at all otherwise.
            self.control("cut", *(v["name"] for v in validators if v["region"] == victim["region"]))
            return str(victim["region"])
        if fault.startswith("restart-"):
            return self.restart(validators if fault == "restart-all" else [victim])
        if fault == "damage-other":
            return self.restart([victim], damaged=True)
        if fault == "slow-leader":
            return self.throttle(victim)
        os.kill(victim["pid"], SIGNALS.get(fault, signal.SIGKILL))
        return self.restart_wiped(victim) if fault == "wipe-other" else str(victim["name"])

    def control(self, verb: str, *names: str) -> None:
        command: list[str | Path] = [self.chimera, "localnet", verb, "--dir", self.directory, *names]
        subprocess.run(command, check=True, capture_output=True)

    def darken(self, seconds: float) -> str:
        """Cuts off a third of the largest ledger's weight for a while, taking those that serve the fewest others."""
        members = [v for v in self.manifest()["validators"] if LARGEST in v["weights"]]
        lacking, names = sum(v["weights"][LARGEST] for v in members) / 3, []
        for member in sorted(members, key=lambda v: len(v["weights"])):
            if lacking >= 0:
                names.append(member["name"])
                lacking -= member["weights"][LARGEST]
        self.control("cut", *names)
        time.sleep(seconds)
        self.control("heal")
        return ",".join(names)

    def halve_the_cores(self) -> str:
        """Confines validators and gateways to half of the cores for a while, and says how many leaders that cost."""
        before, manifest, cores = self.leaders(), self.manifest(), sorted(os.sched_getaffinity(0))
        for allowed, seconds in [(cores[: len(cores) // 2], HALVED_FOR_S), (cores, 0)]:
            confine(manifest["validators"] + manifest["gateways"], allowed)
            time.sleep(seconds)
        return f"all, {sum(before[name] != leader for name, leader in self.leaders().items())} leaders changed"

    def replace_validators(self, ledger: str) -> str:
        """Gives the weight of each of a ledger's validators to a new one, in one change."""
        old = {v["name"]: v["weights"][ledger] for v in self.manifest()["validators"] if ledger in v["weights"]}
        weights = [change for name, weight in old.items() for change in (f"{name}=0", f"new-{name}={weight}")]
        command: list[str | Path] = [self.chimera, "validators", "set", "--dir", self.directory, "--ledger", ledger]
        began = time.monotonic()
        subprocess.run([*command, *weights], check=True, capture_output=True)
        return f"{len(old)}, in a command of {time.monotonic() - began:.1f}s"

    def throttle(self, victim: Json) -> str:
        """Lets a leader run for a tenth of the time, in spells too short for any timeout, until it is replaced."""
        began, replaced = time.monotonic(), None
        with ThreadPoolExecutor() as pool:
            leaders = pool.submit(self.leaders)
            while replaced is None and time.monotonic() < began + THROTTLE_TIMEOUT_S:
                for action, seconds in [(signal.SIGSTOP, 0.18), (signal.SIGCONT, 0.02)]:
                    os.kill(victim["pid"], action)
                    time.sleep(seconds)
                if leaders.done():
                    replaced = time.monotonic() - began if leaders.result()[PARTITION] != victim["name"] else None
                    leaders = pool.submit(self.leaders)
        return f"{victim['name']} " + ("was not replaced" if replaced is None else f"replaced after {replaced:.1f}s")

    def restart(self, victims: list[Json], damaged: bool = False) -> str:
        """Kills validators and starts them again at once. Times their longest replay, and their return to voting."""
        for victim in victims:
            os.kill(victim["pid"], signal.SIGKILL)
        killed = time.monotonic()
        while any(Path(f"/proc/{victim['pid']}").exists() for victim in victims):
            time.sleep(0.01)
        for victim in victims:
            if damaged:
                damage(Path(victim["data_dir"]))
            with (self.directory / "logs" / f"again-{victim['name']}.log").open("w") as log:
                self.restarted.append(subprocess.Popen(victim["command"], stdout=log, stderr=log))
        sides, ready = sum(4 * len(victim["weights"]) for victim in victims), 0
        while ready < sides and time.monotonic() < killed + REJOIN_TIMEOUT_S:
            time.sleep(0.1)
            lines = self.log_lines("again-")
            ready = sum("standing=Some(Ready) ready=true" in line for line in lines)
        replay = max(float(line.rpartition("seconds=")[2]) for line in lines if "opened the log" in line)
        waited = time.monotonic() - killed
        return f"{len(victims)}, replay {replay:.2f}s, ready on {ready}/{sides} sides after {waited:.1f}s"

    def restart_wiped(self, victim: Json) -> str:
        """Empties a killed validator's disk before the supervisor restarts it, and times its return to voting."""
        killed = time.monotonic()
        time.sleep(0.1)
        Path(victim["data_dir"]).rename(self.directory / "wiped")
        # A ledger is in four partitions, and a validator rejoins each of its ledgers in each of them.
        sides = 4 * len(victim["weights"])
        while True:
            rejoined = sum("votes again" in line for line in self.log_lines(victim["name"] + "."))
            waited = time.monotonic() - killed
            if rejoined >= sides or waited > REJOIN_TIMEOUT_S:
                return f"{victim['name']} votes on {rejoined}/{sides} sides after {waited:.1f}s"
            time.sleep(0.2)


def confine(processes: list[Json], cores: list[int]) -> None:
    for process in processes:
        for thread in Path(f"/proc/{process['pid']}/task").iterdir():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)


def damage(data: Path) -> None:
    """Zeroes a page in the largest piece of each partition, and in each log file but the one with the votes."""
    for store in data.glob("*.store"):
        pieces = sorted(store.glob("*.piece"), key=lambda piece: piece.stat().st_size)
        for path in sorted(store.glob("*.log"))[:-1] + pieces[-1:]:
            with path.open("r+b") as file:
                file.seek(path.stat().st_size // 2 // PAGE_BYTES * PAGE_BYTES)
                file.write(bytes(PAGE_BYTES))


def anonymous_gib(pid: int) -> float:
    try:
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    except OSError:
        return 0
    return sum(int(line.split()[1]) for line in lines if line.startswith("RssAnon:")) / 2**20


def network_csv(chimera: Path, name: str, seed: str) -> str:
    """A network of `reference/`, that of a file, or for LEDGERSxVALIDATORS a generated one."""
    if size := re.fullmatch(r"(\d+)x(\d+)", name):
        flags = ["--ledgers", size[1], "--validators", size[2], "--seed", seed]
        return subprocess.check_output([chimera, "localnet", "generate", *flags], text=True)
    reference = Path(__file__).parent.parent / "reference" / f"{name}.csv"
    return (reference if reference.exists() else Path(name)).read_text(encoding="utf-8-sig")


@contextmanager
def running(chimera: Path, directory: Path, flags: list[str], wan: bool = True) -> Iterator[Localnet]:
    log = directory.with_suffix(".log")
    with log.open("w") as output:
        command = [str(chimera), "localnet", "up", "--dir", str(directory), *["--wan"] * wan, *flags]
        supervisor = subprocess.Popen(command, stdout=output, stderr=output)
    net = Localnet(chimera, directory)
    try:
        deadline = time.monotonic() + START_TIMEOUT_S
        while not (directory / "localnet.json").exists():
            if supervisor.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"the localnet did not start: {log.read_text()[-300:]}")
            time.sleep(0.1)
        yield net
    finally:
        for process in net.restarted:
            process.kill()
            process.wait()
        supervisor.terminate()
        supervisor.wait()
        shutil.rmtree(directory, ignore_errors=True)
