"""The checkout example's background work, with a client whose answers the test chooses."""

import asyncio
import json
import runpy
import sqlite3
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

from chimera_client.shapes import Json

EXAMPLE = runpy.run_path(str(Path(__file__).parents[1] / "examples" / "checkout.py"))


class Scripted:
    def __init__(self, answer: Callable[[Json], Json]) -> None:
        self.answer, self.sent = answer, list[Json]()

    async def send(self, op: Json) -> Json:
        self.sent.append(op)
        return self.answer(op)


def checkout(client: Scripted) -> Any:
    database = sqlite3.connect(":memory:")
    database.executescript(EXAMPLE["SCHEMA"])
    return EXAMPLE["Checkout"](client, database, 1_000)


def test_a_write_that_was_dropped_after_it_was_listed_is_not_sent_again() -> None:
    client = Scripted(lambda _: {"status": "pending"})
    shop = checkout(client)
    shop.database.executemany("INSERT INTO writes VALUES (?, ?, NULL)", [(k, json.dumps({"key": k})) for k in "ab"])

    async def story() -> None:
        resending = asyncio.create_task(shop.resend())
        await asyncio.sleep(0)
        shop.database.execute("DELETE FROM writes WHERE key = 'a'")
        await asyncio.sleep(0.05)
        resending.cancel()

    asyncio.run(story())
    assert client.sent == [{"key": "b"}]


async def reconcile_twice(shop: Any, client: Scripted) -> None:
    reconciling = asyncio.create_task(shop.reconcile())
    while len(client.sent) < 2:
        await asyncio.sleep(0.01)
    reconciling.cancel()


def test_a_pruned_cursor_is_given_up_for_what_is_left() -> None:
    pruned = {"status": "error", "error": {"code": "cursor_pruned"}}
    left = {"status": "ok", "changes": [{"booking": "order/1", "state": "booked", "holds": []}], "next": "new"}
    client = Scripted(lambda op: pruned if op.get("cursor") == "old" else left)
    shop = checkout(client)
    shop.database.execute("INSERT INTO feeds VALUES ('hotel+rail', 'old')")
    asyncio.run(reconcile_twice(shop, client))
    assert shop.database.execute("SELECT key, state FROM orders").fetchall() == [("order/1", "booked")]


def test_a_gateway_that_is_cut_off_hides_no_change() -> None:
    # Such a gateway turns only a followed feed away, after which a client asks the next.
    stale = {"status": "ok", "changes": [], "next": "old"}
    fresh = {"status": "ok", "changes": [{"booking": "order/1", "state": "revoked", "holds": []}], "next": "new"}
    client = Scripted(lambda op: fresh if op.get("follow") else stale)
    shop = checkout(client)
    asyncio.run(reconcile_twice(shop, client))
    assert shop.database.execute("SELECT key, state FROM orders").fetchall() == [("order/1", "revoked")]


@pytest.mark.parametrize(("cause", "kept"), [({}, [("order/0",)]), ({"field": "cursor"}, [])])
def test_an_order_that_the_feed_lacks_outlasts_pruning_but_no_recovery(cause: Json, kept: Json) -> None:
    refusal = {"status": "error", "error": {"code": "cursor_pruned", **cause}}
    client = Scripted(
        lambda op: refusal if op.get("cursor") == "old" else {"status": "ok", "changes": [], "next": "new"}
    )
    shop = checkout(client)
    shop.database.execute("INSERT INTO feeds VALUES ('hotel+rail', 'old')")
    shop.database.execute("INSERT INTO orders VALUES ('order/0', 'booked', '[]')")
    asyncio.run(reconcile_twice(shop, client))
    assert shop.database.execute("SELECT key FROM orders").fetchall() == kept


def test_offers_count_the_units_that_an_order_could_pull() -> None:
    pool = {"free": 1, "elsewhere": {"hotel": 8}}
    pools = [{"pool": "shared", "shared": True, **pool}, {"pool": "allotted", **pool}]
    shop = checkout(Scripted(lambda _: {"status": "ok", "pools": pools}))
    offers = asyncio.run(shop.offers(SimpleNamespace(query={})))
    assert json.loads(offers.text)["free"] == {"shared": 9, "allotted": 1}


def test_a_cancel_gets_a_new_key_only_after_a_refusal() -> None:
    statuses = iter(["refused", "pending", "committed"])
    client = Scripted(lambda _: {"status": next(statuses), "reason": "cancel_until_ms"})
    shop = checkout(client)
    shop.database.execute("INSERT INTO writes VALUES ('order/a', '{}', ?)", [json.dumps({"status": "committed"})])
    request = SimpleNamespace(match_info={"key": "a"})
    assert [asyncio.run(shop.cancel(request)).status for _ in range(4)] == [409, 202, 200, 200]
    assert [op["key"] for op in client.sent] == ["undo/a", "u1/a", "u1/a"]


def test_a_payment_is_tried_again_after_a_refusal() -> None:
    statuses = iter(["refused", "committed"])
    shop = checkout(Scripted(lambda _: {"status": next(statuses), "reason": "account_suspended"}))
    shop.database.execute("INSERT INTO writes VALUES ('order/a', '{}', ?)", [json.dumps({"status": "committed"})])
    request = SimpleNamespace(match_info={"key": "a"})
    assert [asyncio.run(shop.pay(request)).status for _ in range(3)] == [409, 200, 200]
