"""Ends and starts the processes of a localnet that runs with --no-restart."""

import os
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from localnet import Json, Localnet

WAIT_MAX_S = 120


def cpu_seconds(process: Json) -> float:
    fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def has_ended(process: Json) -> bool:
    with suppress(OSError):
        return len(os.listdir(f"/proc/{process['pid']}/task")) == 1 and not os.listdir(f"/proc/{process['pid']}/fd")
    return True


def seconds_until(holds: Callable[[], object]) -> float:
    began = time.monotonic()
    while time.monotonic() < began + WAIT_MAX_S:
        with suppress(OSError):
            if holds():
                return time.monotonic() - began
        time.sleep(0.05)
    raise TimeoutError


def end(process: Json, how: signal.Signals) -> float:
    os.kill(process["pid"], how)
    return seconds_until(lambda: has_ended(process))


def start(net: Localnet, process: Json) -> None:
    with (net.directory / "logs" / f"again-{process['name']}.log").open("w") as log:
        net.restarted.append(subprocess.Popen(process["command"], stdout=log, stderr=log))
    process["pid"] = net.restarted[-1].pid


def seconds_until_ready(net: Localnet, process: Json) -> float:
    return seconds_until(lambda: net.get(process, "/readyz"))
