"""One lane: its own pools, a model of them, and a search of all choices that judges each answer."""

from __future__ import annotations

import asyncio
import itertools
from collections.abc import Collection
from dataclasses import dataclass, field
from random import Random
from time import time as now
from typing import TYPE_CHECKING, Any

from model.state import ANSWER, NEVER
from net import Json

if TYPE_CHECKING:
    from lanes import Lanes

UNITS, STEPS, DAY_MS = 6, 45, 86_400_000
Place = tuple[str, str]  # A ledger and a pool.
NIGHTS = ("2027-02-27", "2027-02-28", "2027-03-01")


def is_too_short(pools: Collection[str], rules: Json) -> bool:
    """For one or two pools. The first night and the last don't adjoin."""
    nights = 1 if {name.split("/")[-1] for name in pools} == set(NIGHTS[::2]) else len(pools)
    return bool(len(pools) < rules.get("min_pools", 0) or nights < rules.get("min_nights", 0))


def units_in(holds: list[Json], place: Place) -> set[int]:
    return {unit for hold in holds if (hold["ledger"], hold["pool"]) == place for unit in hold["units"]}


def with_rivals(legs: list[Json], number: int) -> list[Json]:
    """That leg, and all that are tied to it by common pools."""
    places = [{(leg["ledger"], pool) for option in leg.get("any_of", []) for pool in option["pools"]} for leg in legs]
    tied = places[number]
    for own in places * len(legs):
        tied = tied | own if tied & own else tied
    return [leg for leg, own in zip(legs, places) if own & tied]


@dataclass
class Pool:
    where: dict[int, str] = field(default_factory=dict)  # Unknown for the free units of a shared pool.
    closed: set[int] = field(default_factory=set)
    rules: Json = field(default_factory=dict)
    exists: bool = False


@dataclass(eq=False)
class Booking:
    key: str
    who: str
    partition: str
    holds: list[Json]
    state: str
    original: Booking | None = None
    states: list[str] = field(default_factory=list)
    on_revoke: str = "bundle"
    marked: set[int] = field(default_factory=set)

    def units(self, place: Place) -> set[int]:
        return units_in(self.holds, place)

    def leg(self, number: int) -> list[Json]:
        return [hold for hold in self.holds if hold["leg"] == number]


class Lane:
    def __init__(self, load: Lanes, name: str) -> None:
        self.load, self.rng = load, Random(f"{load.seed}/{name}")
        self.is_current = now() > load.upgraded  # No old release answers it.
        ends = NIGHTS if self.is_current and self.rng.random() < 0.5 else "abc"
        self.names = [f"lane/{name}/{end}" for end in ends]
        self.ledgers = [name for name in load.open_partitions if "+" not in name]
        self.pools = {(ledger, pool): Pool() for ledger in self.ledgers for pool in self.names}
        self.live: list[Booking] = []
        self.trail: list[Any] = []
        self.retired_ms: dict[str, int] = {}

    @property
    def partitions(self) -> list[str]:
        return [name for name in self.load.open_partitions if set(name.split("+")) <= set(self.ledgers)]

    def is_shunned(self, who: str, partition: str) -> bool:
        return self.load.dark in partition or self.load.was_closed(who, partition, now())

    def homes(self, ledger: str) -> list[str]:
        return [partition for partition in self.partitions if ledger in partition.split("+")]

    def may_be_pruned(self, ledgers: str, time_ms: float) -> bool:
        return all(self.retired_ms.get(ledger, NEVER) + 7 * DAY_MS <= time_ms for ledger in ledgers.split("+"))

    def expect(self, promise: str, holds: object, *evidence: Any) -> None:
        self.load.expect(
            promise,
            holds,
            *evidence,
            *(
                []
                if holds
                else [repr(self.pools), [(b.key, b.who, b.partition, b.holds) for b in self.live], self.trail[-3:]]
            ),
        )

    async def write(self, who: str, op: str, **fields: Any) -> Json:
        body = self.load.new(op, **fields)
        self.last = out = await self.load.until_final(self.rng, who, body)
        self.load.history.append((who, body, {name: out.get(name) for name in ANSWER}, self))
        self.trail.append((who, body, {name: value for name, value in out.items() if name != "certificate"}))
        return out

    def taken(
        self, place: Place, who: str | None = None, but: tuple[Booking, ...] = (), partition: str | None = None
    ) -> set[int]:
        return {
            unit
            for b in self.live
            if b not in but and who in (None, b.who) and partition in (None, b.partition)
            for unit in b.units(place)
        }

    def shift(self, booking: Booking, state: str) -> None:
        for each in [*(b for b in self.live if b.original is booking and state != "booked"), booking]:
            each.state = state
            each.states.append(state)
            if state != "booked":
                self.live.remove(each)

    def can_serve(self, legs: list[Json], free: dict[Place, set[int]], held: dict[Place, set[int]] | None) -> bool:
        """Tries every option and every choice of units. Without `held` there are no caps."""
        if not legs:
            return True
        leg = legs[0]
        for option in leg["any_of"]:
            places = [(leg["ledger"], pool) for pool in option["pools"]]
            if "amends" not in leg and any(is_too_short(option["pools"], self.pools[p].rules) for p in places):
                continue
            if "units" in option:
                choices: Any = (
                    [[option["units"]] * len(places)]
                    if all(set(option["units"]) <= free[place] for place in places)
                    else []
                )
            elif leg["same_units"]:
                choices = (
                    [c] * len(places)
                    for c in itertools.combinations(set.intersection(*(free[p] for p in places)), option["count"])
                )
            else:
                choices = itertools.product(
                    *(self.unlike(free[place], option["count"], place, legs[1:], held) for place in places)
                )
            for choice in choices:
                got = dict(zip(places, map(set, choice)))
                after = held and held | {place: held[place] | units for place, units in got.items()}
                if not (
                    after
                    and any(len(after[place]) > self.pools[place].rules.get("max_per_account", 99) for place in got)
                ):
                    if self.can_serve(
                        legs[1:], free | {place: free[place] - units for place, units in got.items()}, after
                    ):
                        return True
        return False

    @staticmethod
    def unlike(
        free: set[int], count: int, place: Place, later: list[Json], held: dict[Place, set[int]] | None
    ) -> list[tuple[int, ...]]:
        """The choice of units matters only to a later leg that is particular about them."""
        choices = list(
            itertools.combinations(sorted(free, key=lambda unit: unit not in (held or {}).get(place, ())), count)
        )
        matters = any(
            leg["ledger"] == place[0] and place[1] in o["pools"] and (leg["same_units"] or "units" in o)
            for leg in later
            for o in leg["any_of"]
        )
        return choices if matters else choices[:1]

    def some_option(self) -> Json:
        rng = self.rng
        pools = rng.sample(self.names, rng.choice((1, 1, 2)))
        return {"pools": pools} | (
            {"units": [rng.randrange(UNITS)]} if rng.random() < 0.15 else {"count": rng.choice((1, 1, 1, 2, 3))}
        )

    def some_leg(self, ledger: str) -> Json:
        options = [self.some_option() for _ in range(self.rng.choice((1, 2, 2, 3)))]
        return {"ledger": ledger, "any_of": options, "same_units": self.rng.random() < 0.4}

    def keep_some(self, old: Booking, legs: list[Json]) -> list[Json]:
        """Turns some of the legs into kept ones, and returns what those must hold."""
        rng, kept, left = self.rng, [], {hold["leg"]: hold["ledger"] for hold in old.holds}
        for number, ledger in enumerate([leg["ledger"] for leg in legs]):
            if (own := [n for n in left if left[n] == ledger]) and rng.random() < 0.6:
                del left[source := rng.choice(own)]
                holds, part = old.leg(source), {}
                if rng.random() < 0.3:
                    holds = [rng.choice(holds)]
                    part = {"pools": [holds[0]["pool"]]} | rng.choice(({}, {"units": holds[0]["units"][-1:]}))
                legs[number] = {"ledger": ledger, "keep": source, **part}
                kept += [hold | {"leg": number, "units": part.get("units", hold["units"])} for hold in holds]
        return kept

    def bars_to_replacing(self, old: Booking, legs: list[Json], kept: list[Json]) -> set[str]:
        bars, whole = set(), set()
        for number, leg in ((number, leg) for number, leg in enumerate(legs) if "keep" in leg):
            holds = [hold | {"leg": leg["keep"]} for hold in kept if hold["leg"] == number]
            names = [hold["pool"] for hold in holds]
            if holds == old.leg(leg["keep"]):
                whole.add(leg["keep"])
            elif any(is_too_short(names, self.pools[leg["ledger"], name].rules) for name in names):
                bars |= {"min_pools", "min_nights"}
        return bars | ({"marked"} if old.marked - whole else set())

    def free_in(self, partition: str, lent: tuple[Booking, ...] = ()) -> dict[Place, set[int]]:
        return {
            place: {unit for unit, at in pool.where.items() if at == partition or pool.rules.get("shared")}
            - pool.closed
            - self.taken(place, but=lent)
            for place, pool in self.pools.items()
        }

    async def drop_unreachable(
        self, free: dict[Place, set[int]], who: str, partition: str, began: float, lent: tuple[Booking, ...]
    ) -> None:
        for closed in (p for p in self.partitions if self.load.was_closed(who, p, began) and p != partition):
            for place in (
                place for place in free if place[0] in closed.split("+") and place[0] in partition.split("+")
            ):
                free[place] &= await self.outside(closed, place) | {unit for b in lent for unit in b.units(place)}

    def judge_overlap(self, partition: str, began: float) -> None:
        is_required = any(self.load.overlap_required_until[ledger] > began for ledger in partition.split("+"))
        self.expect("overlap is lacking only where it is required", is_required and "+" in partition, partition)

    def judge_leg(self, leg: Json, holds: list[Json]) -> None:
        got = {hold["pool"]: hold["units"] for hold in holds}
        self.expect(
            "exactly what was asked for",
            any(
                set(o["pools"]) == set(got)
                and all(units == o["units"] if "units" in o else len(units) == o["count"] for units in got.values())
                for o in leg["any_of"]
            )
            and (not leg["same_units"] or len(set(map(tuple, got.values()))) == 1)
            and ("amends" in leg or not any(is_too_short(got, self.pools[leg["ledger"], name].rules) for name in got)),
        )

    def sell(
        self, holds: list[Json], who: str, partition: str, free: dict[Place, set[int]], held: dict[Place, set[int]]
    ) -> None:
        for place, pool in self.pools.items():
            units = units_in(holds, place)
            listed = sum(len(hold["units"]) for hold in holds if (hold["ledger"], hold["pool"]) == place)
            self.expect("only free and open units are sold", units <= free[place] and len(units) == listed, place)
            self.expect(
                "max_per_account holds over all partitions",
                not units
                or len(held[place] | units) <= max(pool.rules.get("max_per_account", 99), len(self.taken(place, who))),
                place,
            )
            pool.where |= dict.fromkeys(units, partition)

    async def book(self) -> None:
        rng, began = self.rng, now()
        who = rng.choice(self.load.accounts)
        partition, old = (
            rng.choice([p for p in self.partitions if not self.is_shunned(who, p)] or self.partitions),
            None,
        )
        if (
            own := [b for b in self.live if not b.original and not self.is_shunned(b.who, b.partition)]
        ) and rng.random() < 0.35:
            old = rng.choice(own)
            who, partition = old.who, old.partition
        heir = next((b for b in self.live if old and b.original is old), None)
        hold_ms = 0 if heir else rng.choice((0, 0, 0, 300, 0 if self.load.ages else DAY_MS))
        ledgers = partition.split("+")
        legs = [
            self.some_leg(ledger)
            for ledger in rng.sample(ledgers, len(ledgers)) + rng.choices(ledgers, k=rng.choice((0, 0, 1, 2)))
        ]
        kept = self.keep_some(old, legs) if old and self.is_current and rng.random() < 0.5 else []
        on_revoke = {"on_revoke": "leg"} if self.is_current and rng.random() < 0.4 else {}
        out = await self.write(
            who,
            "book",
            legs=legs,
            traveler="t",
            **on_revoke,
            **{"replaces": old.key} if old else {},
            **{"hold_ms": hold_ms} if hold_ms else {},
        )

        lent = tuple(filter(None, (old, heir)))
        free = {place: units - units_in(kept, place) for place, units in self.free_in(partition, lent).items()}
        held = {place: self.taken(place, who, () if hold_ms else lent) | units_in(kept, place) for place in self.pools}
        sold = [leg for leg in legs if "keep" not in leg]
        if out.get("reason") == "insufficient_overlap":
            return self.judge_overlap(partition, began)
        if bars := old and self.bars_to_replacing(old, legs, kept):
            self.expect("a mark or a minimum stay bars a replacement", out["status"] == "refused", bars)
            if out.get("reason") in bars:
                return
        if out["status"] == "refused":
            await self.drop_unreachable(free, who, partition, began, lent)
            if "keep" in legs[out.get("leg", 0)] and out["reason"] != "max_per_account":
                return self.expect("a kept leg has the same units", False)
            apart = [[each for each in sold if each["ledger"] == ledger] for ledger in ledgers]
            self.expect(
                "nothing is refused that some choice serves",
                not all(self.can_serve(some, free, held) for some in apart),
                free,
                held,
            )
            if out["reason"] in ("sold_out", "unit_unavailable") and all(len(each["any_of"]) == 1 for each in sold):
                self.expect(
                    "sold_out is not said for a cap", not all(self.can_serve(some, free, None) for some in apart), free
                )
            if out["reason"] in ("sold_out", "unit_unavailable") and self.is_current:
                self.expect(
                    "a refusal names the leg that can't be had",
                    not self.can_serve(with_rivals(legs, out["leg"]), free, held),
                    free,
                )
            if out["reason"] == "max_per_account":
                most = lambda place: sum(
                    max(o.get("count", 1) * (place[1] in o["pools"]) for o in each["any_of"])
                    for each in sold
                    if each["ledger"] == place[0]
                )
                self.expect(
                    "max_per_account is not said within the cap",
                    any(
                        most(place) and len(held[place]) + most(place) > pool.rules.get("max_per_account", 99)
                        for place, pool in self.pools.items()
                    ),
                    held,
                )
            is_absent = lambda pool: not pool.rules.get("shared") and partition not in pool.where.values()
            named = legs[out.get("leg", 0)]
            lacks_pools = all(
                any(is_absent(self.pools[named["ledger"], name]) for name in o["pools"])
                for o in named.get("any_of", [])
            )
            return self.expect(
                "a refusal has a true reason",
                out["reason"] in ("sold_out", "unit_unavailable", "max_per_account", "min_pools", "min_nights")
                or (out["reason"] == "unknown_pool" and lacks_pools),
            )
        booking = Booking(
            out["key"],
            who,
            partition,
            out["holds"],
            "held" if hold_ms else "booked",
            old if hold_ms else None,
            **on_revoke,
        )
        booking.states.append(booking.state)
        for number, each in enumerate(legs):
            if "keep" in each:
                wanted = [hold for hold in kept if hold["leg"] == number]
                self.expect("a kept leg has the same units", booking.leg(number) == wanted, wanted)
                booking.marked |= {number} if each["keep"] in old.marked else set()
            else:
                self.judge_leg(each, booking.leg(number))
        self.sell([hold for hold in out["holds"] if hold not in kept], who, partition, free, held)
        if old and not hold_ms:
            self.shift(old, "replaced")
        self.live.append(booking)
        self.load.all_bookings.append(booking)
        if hold_ms == 300:
            while (
                await self.load.until_final(
                    rng, who, {"op": "read_booking", "partition": partition, "booking": booking.key}
                )
            )["booking"]["state"] != "expired":
                await asyncio.sleep(0.2)
            await self.write(who, "cancel", partition=partition, booking=booking.key)
            self.expect("an expired hold stays so", self.last.get("effect") == "already_expired")
            self.shift(booking, "expired")

    async def outside(self, closed: str, place: Place) -> set[int]:
        reads = [
            await self.load.until_final(
                self.rng, place[0], {"op": "read_pool", "partition": partition, "ledger": place[0], "pool": place[1]}
            )
            for partition in self.homes(place[0])
            if partition != closed
        ]
        return {unit for read in reads for unit in read["free"]}

    async def amend(self) -> None:
        """An operator gives its leg other units, or puts a mark on it or lifts that."""
        if not (own := [b for b in self.live if not self.is_shunned(b.who, b.partition)]):
            return
        booking = self.rng.choice(own)
        hold, who, partition = self.rng.choice(booking.holds), booking.who, booking.partition
        number, ledger, leg = hold["leg"], hold["ledger"], self.some_leg(hold["ledger"])
        change = {"to": {name: leg[name] for name in ("any_of", "same_units")}}
        if number in booking.marked or self.rng.random() < 0.25:
            change = {"mark": "" if number in booking.marked else "used"}
        target = {"ledger": ledger, "partition": partition, "account": who, "booking": booking.key, "leg": number}
        out = await self.write(ledger, "amend", **target, **change, reason="lane")
        if booking.state == "held":
            return self.expect("a hold can't be amended", out.get("reason") == "unconfirmed")
        lent, leg = (booking, *(b for b in self.live if b.original is booking)), leg | {"amends": True}
        rest = [hold for hold in booking.holds if hold["leg"] != number]
        free = {place: units - units_in(rest, place) for place, units in self.free_in(partition, lent).items()}
        held = {place: self.taken(place, who, lent) | units_in(rest, place) for place in self.pools}
        if out["status"] == "refused":
            is_true = "to" in change and not self.can_serve([leg], free, held)
            return self.expect("no amendment is refused that some choice serves", is_true, free, held)
        if "to" in change:
            self.judge_leg(leg, out["holds"])
            self.sell(out["holds"], who, partition, free, held)
            booking.holds = sorted(rest + out["holds"], key=lambda hold: hold["leg"])
        else:
            booking.marked ^= {number}
        for heir in lent[1:]:
            self.shift(heir, "revoked")
        booking.states.append("booked")
        out = await self.write(who, "attest", partition=partition, booking=booking.key)
        self.expect("an amendment changes only its own leg", out.get("holds") == booking.holds, booking)

    async def check(self) -> None:
        """Its first answer must be right, unless it says that it can't tell."""
        rng, began = self.rng, now()
        who, partition = rng.choice(self.load.accounts), rng.choice(self.partitions)
        if any(self.is_shunned(who, each) for each in self.partitions):
            return
        leg = self.some_leg(rng.choice(partition.split("+")))
        free, held = self.free_in(partition), {place: self.taken(place, who) for place in self.pools}
        for option in leg.pop("any_of"):
            read = {"op": "check", "partition": partition, "options": [leg | option]}
            out = await self.load.until_final(rng, who, read)
            is_available = out["options"][0]["available"]
            is_partial = "passed_over" in out and out["options"][0].get("reason") == "busy"
            is_partial |= any(self.load.was_closed(who, p, began) for p in self.partitions)
            if out["options"][0].get("reason") == "insufficient_overlap":
                self.judge_overlap(partition, began)
            elif self.can_serve([leg | {"any_of": [option]}], free, held):
                self.expect("check finds what a booking would get", is_available or is_partial, who, read, out)
            else:
                self.expect("check offers nothing that a booking wouldn't get", not is_available, who, read, out, held)

    def revoke(self, place: Place, units: list[int]) -> None:
        for booking in list(self.live):
            legs = {hold["leg"] for hold in booking.holds if units_in([hold], place) & set(units)}
            rest = [hold for hold in booking.holds if hold["leg"] not in legs]
            if booking not in self.live or not legs:
                continue
            if rest and (booking.state, booking.on_revoke) == ("booked", "leg"):
                for heir in [b for b in self.live if b.original is booking]:
                    self.shift(heir, "revoked")
                booking.holds, booking.marked = rest, booking.marked - legs
                booking.states.append("booked")
            else:
                self.shift(booking, "revoked")

    async def confirm_or_cancel(self) -> None:
        if not (own := [b for b in self.live if not self.is_shunned(b.who, b.partition)]):
            return await self.book()
        booking = self.rng.choice(own)
        target, legs = (
            {"partition": booking.partition, "booking": booking.key},
            sorted({hold["leg"] for hold in booking.holds}),
        )
        if booking.state == "held" and self.rng.random() < 0.6:
            self.expect(
                "a hold is confirmed", (await self.write(booking.who, "confirm", **target)).get("effect") == "confirmed"
            )
            original, booking.original = booking.original, None
            original and self.shift(original, "replaced")
            return self.shift(booking, "booked")
        is_partial = (
            len(legs) > 1
            and self.rng.random() < 0.3
            and not booking.original
            and not any(b.original is booking for b in self.live)
        )
        leg = self.rng.choice(legs)
        out = await self.write(booking.who, "cancel", **target, **{"legs": [leg]} if is_partial else {})
        if booking.state == "booked" and booking.marked & set([leg] if is_partial else legs):
            return self.expect("a marked leg can't be cancelled", out.get("reason") == "marked")
        self.expect("a cancel releases", out.get("effect") == "released")
        if is_partial:
            booking.holds = [hold for hold in booking.holds if hold["leg"] != leg]
            return booking.states.append(booking.state)
        self.shift(booking, "cancelled")

    async def operate(self, place: Place, what: str) -> None:
        rng, (ledger, name), pool = self.rng, place, self.pools[place]
        named, units = {"ledger": ledger, "pools": [name]}, sorted(rng.sample(range(UNITS), 2))
        if (
            ledger == self.load.dark
            or what == "revoke"
            and self.load.dark in self.ledgers
            or not (pool.exists or what in ("set_rules", "stock"))
        ):
            return
        pool.exists = True
        if what == "set_rules":
            rules = {
                "shared": pool.rules.get("shared") or rng.random() < 0.7,
                "max_per_account": rng.choice((0, 0, 1, 2, 3, 4)),
                "min_pools": rng.choice((*[0] * 9, 2)),
                "min_nights": self.is_current and rng.choice((*[0] * 9, 2)),
            }
            before, pool.rules = pool.rules, {rule: value for rule, value in rules.items() if value}
            change = {rule: pool.rules.get(rule) for rule in rules if pool.rules.get(rule) != before.get(rule)}
            merges = change and self.is_current and rng.random() < 0.5
            fields = {"rules": change, "merge": True} if merges else {"rules": pool.rules}
            await self.write(ledger, what, **named, **fields, create=True)
        elif what == "stock":
            unit, partition = (
                rng.choice([unit for unit in range(UNITS) if unit not in pool.where] or [0]),
                rng.choice(self.homes(ledger)),
            )
            more = [
                unit,
                *itertools.takewhile(
                    lambda next: next not in pool.where and rng.random() < 0.6, range(unit + 1, UNITS)
                ),
            ]
            out = await self.write(ledger, what, **named, units=f"{unit}-{more[-1]}", partition=partition)
            self.expect(
                "stock is refused only if the ledger has the units",
                out.get("reason") == ("already_stocked" if unit in pool.where else None),
            )
            return pool.where.update(dict.fromkeys(more if unit not in pool.where else [], partition))
        elif what in ("close", "reopen"):
            await self.write(ledger, what, **named, units=units)
            pool.closed = pool.closed | set(units) if what == "close" else pool.closed - set(units)
        elif what == "revoke":
            await self.write(ledger, what, **named, units=units, reason="lane")
            self.revoke(place, units)
        elif len(self.homes(ledger)) > 1:
            source, to = rng.sample(self.homes(ledger), 2)
            out = await self.write(
                ledger,
                what,
                **named,
                count=2,
                **{"from_": source, "to": to} if what == "move" else {"partition": source},
            )
            got = {unit for hold in out.get("holds", []) for unit in hold["units"]}
            free = {unit for unit, at in pool.where.items() if at == source or pool.rules.get("shared")} - self.taken(
                place
            )
            self.expect(
                "a move takes what is free",
                got <= free and (pool.rules.get("shared") or out.get("unsettled") or len(got) == min(2, len(free))),
            )
            return [
                pool.where.update({unit: to}) if what == "move" else pool.where.pop(unit, 0) for unit in got
            ] and None
        else:
            return
        self.expect("an operator's write commits", self.last["status"] == "committed")

    async def look(self, place: Place) -> None:
        """Reads a pool at any node: `latest`, or `local` after the last write's certificate or token, if that was of
        this pool."""
        (ledger, name), pool, rng = place, self.pools[place], self.rng
        partition, (_, op, _) = rng.choice(self.homes(ledger)), self.trail[-1]
        read, is_local = (
            {"op": "read_pool", "partition": partition, "ledger": ledger, "pool": name},
            op.get("pools") == [name] and op.get("ledger") == ledger,
        )
        read |= {"consistency": "local", "after": [self.last[rng.choice(("certificate", "token"))]]} if is_local else {}
        out = await self.load.until_final(rng, ledger, read, anywhere=True)
        shown, booked = (
            {unit for kind in ("free", "booked", "pending", "closed") for unit in out.get(kind, [])},
            self.taken(place, partition=partition),
        )
        rules_hold = out.get("rules", {}) == pool.rules or not shown
        closures_hold = not pool.closed & set(out["free"]) and set(out.get("closed", [])) <= pool.closed
        placed = pool.rules.get("shared") or shown == {unit for unit, at in pool.where.items() if at == partition}
        if not is_local:
            self.expect(
                "a pool reads true",
                set(out["booked"]) <= booked <= {*out["booked"], *out["pending"]}
                and rules_hold
                and closures_hold
                and placed,
                read,
                out,
            )
        elif self.last["status"] == "committed":
            moved = {unit for hold in self.last.get("holds", []) for unit in hold["units"]}
            self.expect(
                "a read includes an operator's write in `after`",
                {
                    "set_rules": rules_hold,
                    "close": closures_hold,
                    "reopen": closures_hold,
                    "revoke": not set(op.get("units", [])) & set(out["booked"]),
                    "move": pool.rules.get("shared")
                    or (
                        moved <= shown
                        if partition == op.get("to")
                        else partition != op.get("from") or not moved & shown
                    ),
                }.get(op["op"], True),
                partition,
                "certificate" if isinstance(read["after"][0], dict) else "token",
                out,
            )

    async def play(self) -> None:
        rng = self.rng
        for place in self.pools:
            for what in rng.sample(("set_rules", "stock", "stock", "stock", "stock"), 5):
                await self.operate(place, what)
        for _ in range(STEPS * len(self.ledgers)):
            place, dice = rng.choice(list(self.pools)), rng.random()
            if self.load.stopping:
                return
            if dice < 0.2:
                await self.operate(
                    place,
                    rng.choice(
                        (
                            "set_rules",
                            "set_rules",
                            "stock",
                            "stock",
                            "close",
                            "reopen",
                            "reopen",
                            "revoke",
                            "move",
                            "move",
                            "withdraw",
                        )
                    ),
                )
            else:
                await (self.confirm_or_cancel() if dice < 0.2 + min(0.4, len(self.live) * 0.09) else self.book())
            if (dice < 0.2 or rng.random() < 0.3) and place[0] != self.load.dark:
                await self.look(place)
            if self.is_current and rng.random() < 0.3:
                await rng.choice((self.amend, self.check))()
        if rng.random() < 0.7 and self.load.dark not in self.ledgers:
            # If one ledger retires nothing, its bundles outlast the keys of the others' revocations.
            for ledger in rng.sample(self.ledgers, len(self.ledgers) - (rng.random() < 0.3)):
                self.retired_ms[ledger] = (await self.write(ledger, "retire", ledger=ledger, pools=self.names))[
                    "time_ms"
                ]
