"""Records what one machine and its processes did during a load, from Linux's /proc and the processes' metrics."""

import os
import time
import urllib.request
from collections import Counter
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from localnet import Json

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
METRICS_TIMEOUT_S = 20
METRICS = ("chimera_block_stage_", "chimera_booking_stage_", "chimera_log_write_seconds_count", "chimera_uptime")
COUNTERS = "_total"
THREADS_KEPT = 3
# The last answers come within this time of the load's end, unless the network is overloaded.
DRAIN_S = 2


@dataclass(frozen=True)
class Process:
    name: str
    role: str
    pid: int
    url: str = ""


def gains(before: Mapping[str, float], after: Mapping[str, float]) -> dict[str, float]:
    return {name: gain for name, value in after.items() if (gain := value - before.get(name, 0)) > 0}


def metrics_of(process: Process) -> dict[str, float]:
    """Nothing if it gives no answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with suppress(OSError, ValueError), opener.open(process.url + "/metrics", timeout=METRICS_TIMEOUT_S) as answer:
        series = (line.rpartition(" ") for line in answer.read().decode().splitlines() if not line.startswith("#"))
        return {name: float(value) for name, _, value in series if name.startswith(METRICS) or COUNTERS in name}
    return {}


def machine_counters(is_alone: bool) -> dict[str, float]:
    """Seconds of all cores by their use, and what the busiest device has sent: loopback, if the machine `is_alone`."""
    user, nice, system, idle, disk, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"busy": user + nice + system + irq + softirq, "idle": idle, "disk": disk, "stolen": stolen}
    lines = (line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    devices = (counts.split() for name, _, counts in lines if (name.strip() == "lo") == is_alone)
    sent = max(devices, key=lambda device: int(device[9]), default=["0"] * 12)
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Udp:")
    overflows = sum(int(value) for name, value in zip(names, values, strict=True) if name.endswith("bufErrors"))
    traffic = {"bytes": int(sent[8]), "packets": int(sent[9]), "dropped": int(sent[11]) + overflows}
    return {name: count / TICKS_PER_S for name, count in ticks.items()} | traffic


def process_seconds() -> dict[str, float]:
    """Of every process on the machine, by `PID NAME user` and `PID NAME kernel`."""
    seconds: dict[str, float] = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            head, _, tail = path.read_text().rpartition(")")
            label, fields = head.replace("(", "", 1), tail.split()
            seconds |= {
                f"{label} user": int(fields[11]) / TICKS_PER_S,
                f"{label} kernel": int(fields[12]) / TICKS_PER_S,
            }
    return seconds


def thread_seconds(process: Process) -> dict[str, float]:
    """By `ID NAME ran` and `ID NAME waited`, which is for a core."""
    seconds: dict[str, float] = {}
    with suppress(OSError):
        for thread in Path(f"/proc/{process.pid}/task").iterdir():
            with suppress(OSError):
                label = f"{thread.name} {(thread / 'comm').read_text().strip()}"
                ran, waited, _ = (thread / "schedstat").read_text().split()
                seconds |= {f"{label} ran": int(ran) / 1e9, f"{label} waited": int(waited) / 1e9}
    return seconds


class Recording:
    """Scrapes the metrics when it is made, which should be a little before the load, since that takes CPU."""

    def __init__(self, machine: str, processes: list[Process], is_alone: bool) -> None:
        self.machine, self.processes, self.is_alone = machine, processes, is_alone
        self.before, self.begun = self.scrape(), time.monotonic()
        self.usage: Json = {}

    def scrape(self) -> list[dict[str, float]]:
        with ThreadPoolExecutor(len(self.processes)) as pool:
            return list(pool.map(metrics_of, self.processes))

    def watch(self, seconds: float) -> None:
        """Measures the machine from now on, for as long as the load lasts."""
        threads_before = [thread_seconds(process) for process in self.processes]
        began, machine_before, cpu_before = time.monotonic(), machine_counters(self.is_alone), process_seconds()
        time.sleep(max(0, began + seconds - time.monotonic()))
        seconds = time.monotonic() - began
        machine, cpu = gains(machine_before, machine_counters(self.is_alone)), gains(cpu_before, process_seconds())
        own: dict[int, Json] = {process.pid: {"user": 0, "kernel": 0} for process in self.processes}
        others = Counter[str]()
        for label, used in cpu.items():
            pid, *name, mode = label.split(" ")
            if int(pid) in own:
                own[int(pid)][mode] = used / seconds
            else:
                others[" ".join(name)] += round(1e3 * used / seconds)
        for process, before in zip(self.processes, threads_before, strict=True):
            threads = gains(before, thread_seconds(process))
            ran = sorted((label for label in threads if label.endswith(" ran")), key=threads.__getitem__, reverse=True)
            own[process.pid] |= {
                "waiting": sum(time for label, time in threads.items() if label.endswith(" waited")) / seconds,
                "threads": [
                    {
                        "name": " ".join(label.split(" ")[1:-1]),
                        "cores": threads[label] / seconds,
                        "waiting": threads.get(label.removesuffix("ran") + "waited", 0) / seconds,
                    }
                    for label in ran[:THREADS_KEPT]
                ],
            }
        self.usage = {
            "machine": self.machine,
            "per_s": {name: gain / seconds for name, gain in machine.items()},
            "other_programs": {name: millicores / 1e3 for name, millicores in others.most_common(THREADS_KEPT)},
            "processes": [{"name": p.name, "role": p.role, **own[p.pid]} for p in self.processes],
        }

    def finish(self) -> Json:
        """Adds what each process has counted. One that restarted or was silent has no `metrics`."""
        time.sleep(DRAIN_S)
        least_s = time.monotonic() - self.begun - 1
        for process, before, after in zip(self.usage["processes"], self.before, self.scrape(), strict=True):
            gained = gains(before, after)
            if before and gained.get("chimera_uptime_seconds", 0) >= least_s:
                # A bucket that gained nothing still bounds the next.
                process["metrics"] = dict.fromkeys((name for name in after if "_bucket" in name), 0) | gained
        return self.usage
