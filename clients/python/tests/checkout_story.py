"""Uses the checkout example over HTTP, against the localnet in CHIMERA_DIR. `clients/check` runs it."""

import json
import os
import sqlite3
import subprocess
import sys
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from chimera_client import Client
from chimera_client.shapes import Json

NET = Path(os.environ["CHIMERA_DIR"])
EXAMPLE = Path(__file__).parents[1] / "examples" / "checkout.py"
RUN = uuid.uuid4().hex[:8]
TRAIN, FIRST, SECOND = (f"{RUN}/{name}" for name in ("train", "night-1", "night-2"))


class Shop:
    def __init__(self, url: str) -> None:
        self.url = url

    def call(self, method: str, path: str, body: Json = None) -> tuple[int, Json]:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, method=method)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as reply:
                return reply.status, json.load(reply)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)

    def hold(self, key: str, nights: list[str], **more: Json) -> tuple[int, Json]:
        return self.call("PUT", f"/orders/{RUN}{key}", {"train": TRAIN, "nights": nights, "guests": 2, **more})

    def pay(self, key: str) -> tuple[int, Json]:
        return self.call("POST", f"/orders/{RUN}{key}/pay")

    def free(self) -> Json:
        return self.call("GET", f"/offers?ledger=hotel&prefix={RUN}/")[1]["free"]

    def wait_for(self, **states: str) -> None:
        deadline = time.monotonic() + 60
        while (seen := {key: self.call("GET", f"/orders/{RUN}{key}")[1]["state"] for key in states}) != states:
            assert time.monotonic() < deadline, seen
            time.sleep(0.05)


@contextmanager
def shop(database: Path, hold_ms: int) -> Iterator[Shop]:
    """It ends with a kill."""
    command = [sys.executable, str(EXAMPLE), str(NET), str(database), str(hold_ms)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as service:
        try:
            assert service.stdout
            yield Shop(service.stdout.readline().strip())
        finally:
            service.kill()


def supply(op: Json) -> None:
    net = json.loads((NET / "localnet.json").read_bytes())
    genesis, gateways = json.loads(Path(net["genesis"]).read_bytes()), [net["gateways"][0]["url"]]
    with Client(genesis, gateways, net["operator_tokens"][op["ledger"]]) as operator:
        assert operator.send(op | {"key": uuid.uuid4().hex})["status"] == "committed"


def stock(trains: list[str], nights: list[str]) -> None:
    supply({"op": "stock", "ledger": "rail", "pools": trains, "units": "0-9", "partition": "hotel+rail"})
    supply({"op": "stock", "ledger": "hotel", "pools": nights, "units": "0-1", "partition": "hotel+rail"})


def test_search_hold_pay_change_cancel_and_reconcile(tmp_path: Path) -> None:
    stock([TRAIN], [FIRST, SECOND])
    database = tmp_path / "orders.db"
    with shop(database, 600_000) as first:
        assert first.free() == {FIRST: 2, SECOND: 2}
        assert first.pay("a")[0] == 404
        held = first.hold("a", [FIRST])
        assert (held[0], first.hold("a", [FIRST]), first.hold("a", [SECOND])[0]) == (200, held, 422)
        assert (first.pay("a")[0], first.free()) == (200, {FIRST: 1, SECOND: 2})
        assert first.hold("big", [FIRST], guests=4) == (409, {"refused": "sold_out"})
        assert [first.hold("odd", [], guests=guests)[0] for guests in (2, "two")] == [400, 400]

        assert first.hold("b", [SECOND], replaces=f"{RUN}a")[0] == 200
        first.wait_for(a="booked", b="held")
        assert (first.pay("b")[0], first.free()) == (200, {FIRST: 2, SECOND: 1})
        first.wait_for(a="replaced", b="booked")

    with shop(database, 500) as hasty:
        assert hasty.hold("c", [FIRST], replaces=f"{RUN}b")[0] == 200
    # The service died between storing a write and sending it.
    undo = {"op": "cancel", "key": f"undo/{RUN}d", "partition": "hotel+rail", "booking": f"order/{RUN}d"}
    with shop(database, 600_000) as third:
        third.wait_for(b="booked", c="expired")
        assert (third.pay("c"), third.hold("d", [FIRST])[0]) == ((409, {"refused": "expired"}), 200)
    with closing(sqlite3.connect(database)) as stored, stored:
        stored.execute("INSERT INTO writes VALUES (?, ?, NULL)", [undo["key"], json.dumps(undo)])

    with shop(database, 600_000) as last:
        assert last.call("DELETE", f"/orders/{RUN}b")[0] == 200
        # This order is stored, and may or may not have been sent by the time that it is given up.
        legs = [{"ledger": ledger, "pools": [pool], "count": 1} for ledger, pool in (("rail", TRAIN), ("hotel", FIRST))]
        pending = {"op": "book", "key": f"order/{RUN}e", "legs": legs}
        with closing(sqlite3.connect(database)) as stored, stored:
            stored.execute("INSERT INTO writes VALUES (?, ?, NULL)", [pending["key"], json.dumps(pending)])
        assert [last.call("DELETE", f"/orders/{RUN}{key}")[0] for key in ("e", "big", "none")] == [200, 200, 404]
        last.wait_for(a="replaced", b="cancelled", c="expired", d="cancelled")
        assert last.free() == {FIRST: 2, SECOND: 2}


def test_an_order_lives_through_a_cancelled_train(tmp_path: Path) -> None:
    early, late, night = (f"{RUN}-{name}" for name in ("early", "late", "night"))
    stock([early, late], [night])
    with shop(tmp_path / "orders.db", 600_000) as only:
        room = only.hold("trip", [night], train=early)[1]["holds"][1]
        assert only.pay("trip")[0] == 200
        supply({"op": "set_rules", "ledger": "hotel", "pools": [night], "rules": {"sell_until_ms": 1}})
        supply({"op": "revoke", "ledger": "rail", "pools": [early], "reason": "strike"})
        assert only.hold("anew", [night], train=late, replaces=f"{RUN}trip") == (409, {"refused": "sell_until_ms"})
        moved = only.call("PUT", f"/orders/{RUN}moved", {"train": late, "guests": 2, "replaces": f"{RUN}trip"})
        assert (moved[1]["holds"][1], only.pay("moved")[0]) == (room, 200)
        only.wait_for(trip="replaced", moved="booked")
        # The strike is over, and the railway itself moves the order back. The service learns that from its feed.
        booking = {"partition": "hotel+rail", "account": "marketplace", "booking": f"order/{RUN}moved", "leg": 0}
        supply({"op": "amend", "ledger": "rail", "to": {"pools": [early], "count": 2}, "reason": "it runs"} | booking)
        deadline = time.monotonic() + 30
        while (holds := only.call("GET", f"/orders/{RUN}moved")[1]["holds"])[0]["pool"] != early:
            assert time.monotonic() < deadline
            time.sleep(0.1)
        assert holds[1] == room
