"""A checkout service for a train with a hotel, on a localnet. It needs aiohttp, and prints its URL.

    python checkout.py DIR DATABASE [HOLD_MS]

    GET    /offers?ledger=hotel&prefix=Graz/   What is free. The answer's `next` is the next page's `cursor`.
    PUT    /orders/KEY                         Holds {"train": POOL, "nights": [POOL], "guests": 2}. With
                                               "replaces": KEY it is a change, and the old order stands until it is paid.
                                               A change without "nights" keeps the rooms, also if the train was cancelled.
    POST   /orders/KEY/pay                     Confirms the hold.
    DELETE /orders/KEY                         Cancels.
    GET    /orders/KEY                         The order's state.

Every request can be repeated. Two rules make the service safe to kill at any moment:

- A write is stored before it is sent, and is sent again until it has a certified outcome.
- An order's state comes only from the feed, which also tells of what nobody asked for, such as an expiry.

A real service would also check who is asking.
"""

import asyncio
import json
import logging
import sqlite3
import sys
from pathlib import Path

from aiohttp import web

from chimera_client import AsyncClient, ChimeraError, Operation, Outcome
from chimera_client.shapes import Book, Feed, Json, Leg, PoolCounts, Search

PARTITION = "hotel+rail"
POLL_S = 0.2
RESEND_S = 2.0
SCHEMA = """
    PRAGMA journal_mode = WAL;
    CREATE TABLE IF NOT EXISTS writes (key TEXT PRIMARY KEY, op TEXT NOT NULL, outcome TEXT);
    CREATE INDEX IF NOT EXISTS open_writes ON writes (key) WHERE outcome IS NULL;
    CREATE TABLE IF NOT EXISTS orders (key TEXT PRIMARY KEY, state TEXT NOT NULL, holds TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS feeds (partition TEXT PRIMARY KEY, cursor TEXT NOT NULL);
"""
ERROR_STATUS = {"invalid": 400, "too_large": 400, "key_reused": 422}
# An order's key takes this prefix, so that it can't be the key of another order's payment.
ORDER = "order/"

log = logging.getLogger("checkout")


class Checkout:
    def __init__(self, client: AsyncClient, database: sqlite3.Connection, hold_ms: int) -> None:
        self.client, self.database, self.hold_ms = client, database, hold_ms
        self.sending: set[str] = set()

    async def offers(self, request: web.Request) -> web.Response:
        ledger, prefix = request.query.get("ledger", "hotel"), request.query.get("prefix", "")
        search: Search = {"op": "search", "partition": PARTITION, "ledger": ledger, "prefix": prefix}
        if "cursor" in request.query:
            search["cursor"] = request.query["cursor"]
        # A local read takes no round trip, and still includes this client's own bookings.
        search["consistency"] = "local"
        page = await self.send(search)
        if page["status"] != "ok":
            return answer(page)
        free = {pool["pool"]: count for pool in page["pools"] if (count := bookable(pool))}
        return web.json_response({"free": free, "next": page.get("next")})

    async def hold(self, request: web.Request) -> web.Response:
        try:
            trip = await request.json()
            seats: Leg = {"ledger": "rail", "pools": [trip["train"]], "count": trip["guests"]}
            rooms: Leg = {"ledger": "hotel", "keep": 1}
            if "nights" in trip or "replaces" not in trip:
                count = (trip["guests"] + 1) // 2
                rooms = {"ledger": "hotel", "pools": trip["nights"], "count": count, "same_units": True}
            book: Book = {
                "op": "book",
                "key": ORDER + request.match_info["key"],
                "hold_ms": self.hold_ms,
                "on_revoke": "leg",
                "legs": [seats, rooms],
            }
            if "replaces" in trip:
                book["replaces"] = ORDER + trip["replaces"]
        except (ValueError, KeyError, TypeError):
            return web.json_response({"error": "an order has a train, nights and guests"}, status=400)
        return await self.write(book)

    async def pay(self, request: web.Request) -> web.Response:
        key = request.match_info["key"]
        # A refusal is final for its key, so a payment must not overtake its order.
        if not self.database.execute(
            "SELECT 1 FROM writes WHERE key = ? AND outcome NOTNULL", [ORDER + key]
        ).fetchone():
            return web.json_response({"error": "there is no such order yet"}, status=404)
        attempt = self.attempt("pay", key)
        return await self.write({"op": "confirm", "key": attempt, "partition": PARTITION, "booking": ORDER + key})

    async def cancel(self, request: web.Request) -> web.Response:
        key = request.match_info["key"]
        row = self.database.execute("SELECT op, outcome FROM writes WHERE key = ?", [ORDER + key]).fetchone()
        if row is None:
            return web.json_response({"error": "there is no such order yet"}, status=404)
        # A pending order is given up, which tells whether it had been made. That needn't be stored: a hold expires.
        held = json.loads(row[1]) if row[1] else await self.send(json.loads(row[0]) | {"give_up": True})
        if held["status"] != "committed":
            return answer({"status": "committed"} if held["status"] == "refused" else {"status": "pending"})
        attempt = self.attempt("undo", key)
        return await self.write({"op": "cancel", "key": attempt, "partition": PARTITION, "booking": ORDER + key})

    def attempt(self, kind: str, order: str) -> str:
        """A refusal is final for its key, but a suspension, a deadline or a mark may have been lifted since."""
        key, refusals = f"{kind}/{order}", 0
        while self.was_refused(key):
            refusals += 1
            key = f"{kind[0]}{refusals}/{order}"
        return key

    def was_refused(self, key: str) -> bool:
        row = self.database.execute("SELECT outcome FROM writes WHERE key = ? AND outcome NOTNULL", [key]).fetchone()
        return row is not None and json.loads(row[0])["status"] == "refused"

    async def order(self, request: web.Request) -> web.Response:
        key = ORDER + request.match_info["key"]
        row = self.database.execute("SELECT state, holds FROM orders WHERE key = ?", [key]).fetchone()
        if row is None:
            return web.json_response({"state": "unknown"}, status=404)
        return web.json_response({"state": row[0], "holds": json.loads(row[1])})

    async def send(self, op: Operation) -> Outcome:
        try:
            return await self.client.send(op)
        except ChimeraError as error:
            log.warning("no believable answer: %s", error)
            return {"status": "pending"}

    async def write(self, op: Json) -> web.Response:
        key, text = op["key"], json.dumps(op)
        with self.database:
            is_new = self.database.execute("INSERT OR IGNORE INTO writes VALUES (?, ?, NULL)", [key, text]).rowcount
        stored, known = self.database.execute("SELECT op, outcome FROM writes WHERE key = ?", [key]).fetchone()
        if stored != text:
            return web.json_response({"error": "key_reused"}, status=422)
        if known or key in self.sending:
            return answer(json.loads(known) if known else {"status": "pending"})
        outcome = await self.settle(op)
        if outcome["status"] == "error" and is_new:
            # No attempt has changed anything, so the write is dropped and the customer is told.
            with self.database:
                self.database.execute("DELETE FROM writes WHERE key = ?", [key])
        return answer(outcome if is_new or outcome["status"] != "error" else {"status": "pending"})

    async def settle(self, op: Json) -> Outcome:
        """Sends a stored write, and keeps its certificate."""
        self.sending.add(op["key"])
        try:
            outcome = await self.send(op)
        finally:
            self.sending.remove(op["key"])
        if outcome["status"] in ("committed", "refused"):
            with self.database:
                self.database.execute("UPDATE writes SET outcome = ? WHERE key = ?", [json.dumps(outcome), op["key"]])
        return outcome

    async def resend(self) -> None:
        while True:
            rows = self.database.execute("SELECT key FROM writes WHERE outcome IS NULL").fetchall()
            await asyncio.gather(*(self.resend_one(key) for (key,) in rows))
            await asyncio.sleep(RESEND_S)

    async def resend_one(self, key: str) -> None:
        # The write may have been turned down and dropped since it was listed.
        row = self.database.execute("SELECT op FROM writes WHERE key = ? AND outcome IS NULL", [key]).fetchone()
        if row and key not in self.sending:
            await self.settle(json.loads(row[0]))

    async def reconcile(self) -> None:
        while True:
            # With `follow`, a gateway that is cut off says so in place of giving empty pages.
            feed: Feed = {"op": "feed", "partition": PARTITION, "consistency": "local", "follow": True, "limit": 1_024}
            if row := self.database.execute("SELECT cursor FROM feeds WHERE partition = ?", [PARTITION]).fetchone():
                feed["cursor"] = row[0]
            page = await self.send(feed)
            if page["status"] == "ok":
                rows = [(change["booking"], change["state"], json.dumps(change["holds"])) for change in page["changes"]]
                # The changes and the cursor are stored together, so none is lost or applied out of order.
                with self.database:
                    self.database.executemany("REPLACE INTO orders VALUES (?, ?, ?)", rows)
                    self.database.execute("REPLACE INTO feeds VALUES (?, ?)", [PARTITION, page["next"]])
            elif page["status"] == "error" and page["error"]["code"] == "cursor_pruned":
                self.start_over(page["error"].get("field"))
            else:
                log.warning("cannot read the feed: %s", page.get("error"))
            if not page.get("more"):
                await asyncio.sleep(POLL_S)

    def start_over(self, field: str | None) -> None:
        """Follows `cursor_pruned`, whose field tells the cause."""
        if field == "after":
            # The client has dropped a lost write's token. The next page tells whether the cursor has passed any.
            log.error("a recovery has lost recent writes")
            return
        with self.database:
            self.database.execute("DELETE FROM feeds WHERE partition = ?", [PARTITION])
            if field == "cursor":
                log.error("a recovery may have lost orders, so all are read again; their certificates stay in `writes`")
                self.database.execute("DELETE FROM orders")
            else:
                log.error("changes of orders on retired pools were pruned unread, so those keep their last known state")


def bookable(pool: PoolCounts) -> int:
    """An order can take a shared pool's units from the ledger's other partitions too."""
    return pool["free"] + (sum(pool.get("elsewhere", {}).values()) if pool.get("shared") else 0)


def answer(outcome: Outcome) -> web.Response:
    match outcome["status"]:
        case "committed":
            return web.json_response({"holds": outcome.get("holds", []), "expires_ms": outcome.get("expires_ms")})
        case "refused":
            return web.json_response({"refused": outcome["reason"]}, status=409)
        case "error":
            code = outcome["error"]["code"]
            return web.json_response({"error": code}, status=ERROR_STATUS.get(code, 503))
        case _:
            return web.json_response({"pending": "repeat the request to learn its outcome"}, status=202)


async def serve(directory: str, path: str, hold_ms: str = "600000") -> None:
    localnet = json.loads(Path(directory, "localnet.json").read_bytes())
    genesis = json.loads(Path(localnet["genesis"]).read_bytes())
    gateways = [gateway["url"] for gateway in localnet["gateways"]]
    database = sqlite3.connect(path)
    database.executescript(SCHEMA)
    async with AsyncClient(genesis, gateways, localnet["token"], account="marketplace") as client:
        checkout, app = Checkout(client, database, int(hold_ms)), web.Application()
        app.router.add_get("/offers", checkout.offers)
        app.router.add_put("/orders/{key}", checkout.hold)
        app.router.add_post("/orders/{key}/pay", checkout.pay)
        app.router.add_delete("/orders/{key}", checkout.cancel)
        app.router.add_get("/orders/{key}", checkout.order)
        runner = web.AppRunner(app)
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        print(f"http://127.0.0.1:{runner.addresses[0][1]}", flush=True)
        await asyncio.gather(checkout.resend(), checkout.reconcile())


if __name__ == "__main__":
    asyncio.run(serve(*sys.argv[1:]))
