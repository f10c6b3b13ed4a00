"""One call of each feature, with what it needs beforehand and what its answer must say."""

import random
import uuid
from collections.abc import Callable
from dataclasses import dataclass

from interfaces import Http
from localnet import PARTITION, Json, Localnet

STREAMED_BOOKINGS = 8_192


@dataclass
class Call:
    ops: list[Json]
    is_right: Callable[[Json], object]
    token: str


def write(op: str, **fields: object) -> Json:
    return {"op": op, "key": str(uuid.uuid4()), **fields}


def holds(count: int, units: int) -> Callable[[Json], bool]:
    return lambda outcome: [len(hold["units"]) for hold in outcome["holds"]] == [units] * count


def is_one_stay(nights: int, first: int) -> Callable[[Json], bool]:
    """Whether the holds from `first` on are the same units of that many pools."""
    return lambda outcome: (
        [hold["units"] for hold in outcome["holds"][first:]] == [outcome["holds"][-1]["units"]] * nights
    )


class Calls:
    """Every call gets pools of its own, so none can profit from the one before."""

    def __init__(self, net: Localnet) -> None:
        self.net, manifest = net, net.manifest()
        self.account, self.operators = manifest["token"], manifest["operator_tokens"]

    def prepare(self, op: Json) -> Json:
        token = self.operators[op["ledger"]] if "ledger" in op else self.account
        [outcome] = Http(self.net).send(token, [op])[1]
        assert outcome["status"] == "committed", outcome
        return op

    def pools(self, ledger: str, count: int, units: int = 40, partition: str = PARTITION) -> list[str]:
        names = [f"Zürich/{uuid.uuid4().hex[:8]}/Doppelzimmer/night-{night}" for night in range(count)]
        self.prepare(write("stock", ledger=ledger, pools=names, units=f"1-{units}", partition=partition))
        return names

    def trip(self, nights: int = 3, units: int = 40, **fields: object) -> Json:
        seat = {"ledger": "rail", "pools": self.pools("rail", 1, units), "count": 1}
        room = {"ledger": "hotel", "pools": self.pools("hotel", nights, units), "count": 1}
        return write("book", legs=[seat, room], traveler="t-204", **fields)

    def book(self) -> Call:
        return Call([self.trip()], holds(4, 1), self.account)

    def hold(self) -> Call:
        return Call([self.trip(hold_ms=600_000)], lambda outcome: outcome["expires_ms"], self.account)

    def book_with_terms(self) -> Call:
        terms = random.randbytes(32).hex()
        return Call([self.trip(terms=terms)], lambda outcome: outcome["terms"] == terms, self.account)

    def amend(self, op: str, effect: str) -> Call:
        amend = write(op, partition=PARTITION, booking=self.prepare(self.trip(hold_ms=600_000))["key"])
        return Call([amend], lambda outcome: outcome["effect"] == effect, self.account)

    def replace(self) -> Call:
        old = self.prepare(self.trip(units=1))
        return Call([write("book", legs=old["legs"], replaces=old["key"])], holds(4, 1), self.account)

    def add_night(self) -> Call:
        old = self.prepare(self.trip())
        legs = [{"ledger": "rail", "keep": 0}, {"ledger": "hotel", "keep": 1, "add": self.pools("hotel", 1)}]
        return Call([write("book", legs=legs, replaces=old["key"])], holds(5, 1), self.account)

    def change_suppliers(self) -> Call:
        old = {"partition": PARTITION, "booking": self.prepare(self.trip())["key"]}
        legs = [{"ledger": "hotel", "keep": 1}, {"ledger": "air", "pools": self.pools("air", 1, 40, "air"), "count": 1}]
        change = write("book", legs=legs, replaces=old)
        return Call([change], lambda outcome: holds(1, 1)(outcome) and holds(1, 1)(outcome["replaced"]), self.account)

    def same_units(self) -> Call:
        """Each night has lost other rooms, so few are free throughout."""
        trip = self.trip(nights=31, units=2_000)
        room = trip["legs"][1] | {"same_units": True}
        for night in random.sample(room["pools"], 4):
            gone = random.sample(range(1, 2_000), 1_000)
            self.prepare(write("withdraw", ledger="hotel", partition=PARTITION, pools=[night], units=gone))
        trip["legs"][1] = room
        return Call([trip], lambda outcome: len({hold["units"][0] for hold in outcome["holds"][1:]}) == 1, self.account)

    def scattered(self, nights: int, rooms: int, partition: str) -> tuple[list[str], int]:
        """Nights that have each lost a random quarter of their rooms, and how many rooms are free in all of them."""
        names, kept = self.pools("hotel", nights, rooms, partition), set(range(1, rooms + 1))
        for group in range(4):
            gone = random.sample(range(1, rooms), rooms // 4)
            kept -= set(gone)
            for at in range(group, nights, 4 * 32):
                some = names[at : at + 4 * 32 : 4]
                self.prepare(write("withdraw", ledger="hotel", partition=partition, pools=some, units=gone))
        return names, len(kept)

    def search_together(self, nights: int, rooms: int) -> Call:
        names, free = self.scattered(nights, rooms, PARTITION)
        op = {"op": "search", "partition": PARTITION, "ledger": "hotel", "pools": names, "same_units": True}
        return Call([op | {"consistency": "local"}], lambda page: page["free"] == free, self.account)

    def move_together(self, nights: int, rooms: int) -> Call:
        route = {"from": PARTITION, "to": "hotel", "count": 2, "same_units": True, "all_or_none": True}
        move = write("move", ledger="hotel", pools=self.scattered(nights, rooms, PARTITION)[0], **route)
        return Call([move], is_one_stay(nights, 0), self.operators["hotel"])

    def stay(self, nights: int, rooms: int, partition: str, **rules: object) -> Call:
        """A seat and one room for all nights, which begin in this partition."""
        trip, names = self.trip(), self.scattered(nights, rooms, partition)[0]
        self.prepare(write("set_rules", ledger="hotel", pools=names, rules=rules))
        trip["legs"][1] |= {"pools": names, "same_units": True}
        return Call([trip], is_one_stay(nights, 1), self.account)

    def largest(self) -> Call:
        """Eight legs of 31 pools and 16 units, each after 15 options that are too small."""
        legs = []
        for ledger, pools in ((ledger, self.pools(ledger, 4 * 32, 16)) for ledger in ("rail", "hotel")):
            short = self.pools(ledger, 1, 15)
            for nights in (pools[at : at + 31] for at in range(0, len(pools), 32)):
                options = [{"pools": nights[:30] + short, "count": 16}] * 15 + [{"pools": nights, "count": 16}]
                legs.append({"ledger": ledger, "any_of": options})
        return Call([write("book", legs=legs)], holds(8 * 31, 16), self.account)

    def stream(self) -> Call:
        legs = self.trip(units=STREAMED_BOOKINGS)["legs"]
        return Call([write("book", legs=legs) for _ in range(STREAMED_BOOKINGS)], holds(4, 1), self.account)

    def search(self, prefix: str, count: int) -> Call:
        op = {"op": "search", "partition": "hotel", "ledger": "hotel", "prefix": prefix, "limit": count}
        op["consistency"] = "local"
        return Call([op], lambda page: len(page["pools"]) == count, self.account)

    def feed(self, count: int) -> Call:
        op = {"op": "feed", "partition": PARTITION, "limit": count}
        return Call([op], lambda page: len(page["changes"]) == count, self.account)

    def operate(self, op: str, pools: int, **fields: object) -> Call:
        is_right = bool if op == "retire" else holds(pools, 10)
        operation = write(op, ledger="hotel", pools=self.pools("hotel", pools), **fields)
        return Call([operation], is_right, self.operators["hotel"])

    def cancel_leg(self) -> Call:
        cancel = write("cancel", partition=PARTITION, booking=self.prepare(self.trip())["key"], legs=[0])
        return Call([cancel], lambda outcome: outcome["effect"] == "released", self.account)

    def read_account(self) -> Call:
        op = {"op": "read_account", "partition": PARTITION, "ledger": "hotel"}
        return Call([op], lambda outcome: outcome["account"]["units"] > 0, self.account)

    def read_booking(self, nights: int) -> Call:
        """As the hotel's operator, who is shown only the rooms."""
        booking = {"account": "marketplace", "booking": self.prepare(self.trip(nights))["key"]}
        op = {"op": "read_booking", "partition": PARTITION, "ledger": "hotel", **booking}
        return Call([op], lambda outcome: holds(nights, 1)(outcome["booking"]), self.operators["hotel"])

    def search_with_overlap(self, count: int) -> Call:
        op: Json = {"op": "search", "partition": PARTITION, "ledger": "hotel", "pools": self.pools("hotel", count)}
        op |= {"limit": count, "assurance": "overlap"}
        return Call([op], lambda page: [pool["free"] for pool in page["pools"]] == [40] * count, self.account)

    def list_bookings(self, count: int) -> Call:
        legs = self.trip(units=count)["legs"]
        self.book_many(legs, count)
        op = {
            "op": "list_bookings",
            "ledger": "rail",
            "partition": PARTITION,
            "pools": legs[0]["pools"],
            "limit": count,
        }
        return Call([op], lambda page: 0 < len(page["bookings"]) <= count, self.operators["rail"])

    def book_many(self, legs: list[Json], count: int) -> None:
        ops = [write("book", legs=legs) for _ in range(count)]
        while ops:
            done = {o["key"] for o in Http(self.net).send(self.account, ops)[1] if o["status"] == "committed"}
            assert done, "nothing was booked"
            ops = [op for op in ops if op["key"] not in done]

    def control(self, op: str, pools: int, **fields: object) -> Call:
        return Call(
            [write(op, ledger="hotel", pools=self.pools("hotel", pools), **fields)], bool, self.operators["hotel"]
        )

    def count(self, pools: int, units: int) -> Call:
        """The pools have 40 units each, in a shared partition."""
        names = self.prepare(self.control("set_rules", pools, rules={"shared": True}).ops[0])["pools"]
        count = write("set_capacity", ledger="hotel", pools=names, units=units, version=1)
        return Call([count], bool, self.operators["hotel"])

    def reopen(self, pools: int) -> Call:
        close = self.prepare(self.control("close", pools, units="1-5").ops[0])
        return Call([write("reopen", ledger="hotel", pools=close["pools"])], bool, self.operators["hotel"])

    def revoke(self) -> Call:
        booking = {"partition": PARTITION, "account": "marketplace", "booking": self.prepare(self.trip())["key"]}
        return Call([write("revoke", ledger="hotel", reason="flood", **booking)], bool, self.operators["hotel"])

    def limit_account(self) -> Call:
        op = write("limit_account", ledger="hotel", account="marketplace", max_units=random.randrange(10**8, 10**9))
        return Call([op], bool, self.operators["hotel"])
