"""A small localnet whose clocks can be moved ahead by days. Only its own processes see the false clock."""

import http.client
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

from localnet import Json, Localnet, running

CLOCK_SHIM = Path(__file__).parent / "../crates/chimera/tests/service/troubles.c"
PATIENCE_S = 60


def call(url: str, path: str, token: str = "", op: Json | None = None) -> tuple[int, bytes]:
    with closing(http.client.HTTPConnection(url.removeprefix("http://"), timeout=PATIENCE_S)) as connection:
        headers = {"Authorization": f"Bearer {token}"}
        connection.request("POST" if op else "GET", path, json.dumps(op) if op else None, headers)
        response = connection.getresponse()
        return response.status, response.read()


@dataclass
class Aging:
    net: Localnet
    manifest: Json
    #: For whatever starts one of the network's processes.
    environment: dict[str, str]
    clock: Path

    def set_day(self, day: int) -> None:
        os.truncate(self.clock, day)

    def send(self, op: Json) -> Json:
        token = self.manifest["operator_tokens"][op["ledger"]] if "ledger" in op else self.manifest["token"]
        deadline = time.monotonic() + PATIENCE_S
        while True:
            outcome: Json = json.loads(call(self.manifest["gateways"][0]["url"], "/v1/ops", token, op)[1])
            if outcome["status"] in ("committed", "refused", "ok"):
                return outcome
            assert time.monotonic() < deadline, outcome
            time.sleep(0.01)

    def commit(self, op: Json) -> Json:
        outcome = self.send(op)
        assert outcome["status"] == "committed", outcome
        return outcome

    def command(self, *arguments: object) -> None:
        command = [str(self.net.chimera), *map(str, arguments), "--dir", str(self.net.directory)]
        subprocess.run(command, check=True, capture_output=True, env=self.environment)

    def validator(self, name: str) -> Json:
        found: Json = next(validator for validator in self.manifest["validators"] if validator["name"] == name)
        return found

    def megabytes(self, name: str, pattern: str) -> float:
        """What some of a validator's files take on the disk."""
        total = 0
        for file in Path(self.validator(name)["data_dir"]).glob(pattern):
            with suppress(FileNotFoundError):
                total += file.stat().st_blocks * 512
        return total / 1e6

    def cpu_s(self) -> float:
        """The time that the threads of the first validators and the gateway have had a core."""
        total = 0
        for process in self.manifest["validators"] + self.manifest["gateways"]:
            for thread in Path(f"/proc/{process['pid']}/task").iterdir():
                with suppress(OSError):
                    total += int((thread / "schedstat").read_text().split()[0])
        return total / 1e9


@contextmanager
def aging(chimera: Path, ledgers: list[str], flags: list[str]) -> Iterator[Aging]:
    """The validators `v1` to `v4` serve every ledger."""
    with ExitStack() as stack:
        home = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        subprocess.run(["cc", "-shared", "-fPIC", CLOCK_SHIM, "-ldl", "-o", home / "shim.so"], check=True)
        rows = [["name", "region", *ledgers]] + [[f"v{n}", "eu-west", *["25"] * len(ledgers)] for n in range(1, 5)]
        (home / "network.csv").write_text("".join(",".join(row) + "\n" for row in rows))
        (home / "days-ahead").touch()
        environment = os.environ | {"LD_PRELOAD": str(home / "shim.so"), "TROUBLES": str(home)}
        flags = ["--network", str(home / "network.csv"), "--no-restart", *flags]
        with mock.patch.dict(os.environ, environment):
            net = stack.enter_context(running(chimera.resolve(), home / "net", flags, wan=False))
        yield Aging(net, net.manifest(), environment, home / "days-ahead")
