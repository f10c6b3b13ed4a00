"""A booking's life: how it is confirmed, and how it ends."""

from __future__ import annotations

import heapq
from collections import defaultdict
from collections.abc import Iterable
from itertools import chain, pairwise
from typing import Any

from model.state import (
    LAPSE_MS,
    LIVE,
    NEVER,
    Booking,
    Json,
    State,
    Write,
)


class Lives(State):
    def begin_block(self, time_ms: int) -> None:
        while self.deadlines and self.deadlines[0][0] <= time_ms:
            booking = self.bookings[heapq.heappop(self.deadlines)[1]]
            self.expect(
                "holds end in the first block after their deadline", booking.expires_ms > time_ms, time_ms, booking
            )

    def own(self, booking: Booking, holds: list[Json], time_ms: int, gains: bool) -> None:
        for hold in holds:
            pool, held = (
                self.pool(hold["ledger"], hold["pool"]),
                self.held[self.partition, hold["ledger"], booking.write.who],
            )
            for unit in hold["units"]:
                owners = pool.owners.setdefault(unit, [])
                if gains and not owners:
                    pool.booked, pool.since_ms[unit] = pool.booked | 1 << unit, time_ms
                    held[hold["pool"]] += 1
                owners.append(booking) if gains else owners.remove(booking)
                if not owners:
                    del pool.owners[unit]
                    pool.booked &= ~(1 << unit)
                    held[hold["pool"]] -= 1
                    self.tenures[hold["ledger"], hold["pool"]].append(
                        (
                            unit,
                            pool.since_ms[unit],
                            min(time_ms, booking.expires_ms + LAPSE_MS),
                            self.partition,
                            booking.write.who,
                        )
                    )

    def shift(self, booking: Booking, state: str, block: Json, **more: Any) -> None:
        if state not in LIVE:
            self.own(booking, booking.holds, block["time_ms"], gains=False)
            booking.ended_ms = block["time_ms"]
            del self.live[booking.key]
        more |= {"replaces": booking.original.key} if booking.original else {}
        if booking.original and state != "held":
            booking.original.replacement, booking.original = None, None
        for ledger, name in booking.pools:
            count = self.held[self.partition, ledger, booking.write.who][name]
            self.levels[ledger, name, booking.write.who][self.partition].append(
                (block["height"], block["time_ms"], count)
            )
        booking.state = state
        booking.history.append((block["height"], state, booking.holds if state in LIVE else []))
        terms = {"terms": booking.write.op["terms"]} if "terms" in booking.write.op else {}
        self.changes[self.partition].append(
            {
                "height": block["height"],
                "account": booking.write.who,
                "booking": booking.key,
                "state": state,
                "holds": booking.holds,
                "time_ms": block["time_ms"],
                **terms,
                **more,
            }
        )

    def end(self, booking: Booking, state: str, block: Json, **more: Any) -> None:
        for each in filter(None, (booking.replacement, booking)):
            self.shift(each, state, block, **more)

    def end_by_feed(self, change: Json) -> None:
        booking = self.live.get(change["booking"])
        if not self.expect("a booking ends once", booking, change, self.bookings.get(change["booking"])):
            return
        both, more = list(filter(None, (booking, booking.original))), {}
        if change["state"] == "expired":
            self.expect("no hold ends early", any(each.expires_ms <= change["time_ms"] for each in both), change, both)
        else:
            more = {name: change.get(name) for name in ("revoked_by", "reason")}
            orders = (
                [write for write in self.writes.values() if write.op.get("reason") == "audit"]
                if change.get("reason") == "audit"
                else [write for write in [self.writes.get(change.get("reason"))] if write]
            )
            self.expect(
                "a revocation ends only what it covers",
                any(
                    order.out["status"] == "committed"
                    and order.op["ledger"] == change.get("revoked_by")
                    and self.covers(order, each.key, each.holds)
                    and change["time_ms"] <= order.answered * 1000 + self.slack_ms(change["time_ms"])
                    for order in orders
                    for each in both
                ),
                change,
                orders,
                both,
            )
        self.expect("a held replacement ends with its original", not booking.replacement, change, booking.replacement)
        self.shift(booking, change["state"], change, **more)

    @staticmethod
    def covers(order: Write, key: str, holds: list[Json]) -> bool:
        op = order.op
        return (
            op["booking"] == key
            if "booking" in op
            else any(
                hold["ledger"] == op["ledger"]
                and hold["pool"] in op["pools"]
                and set(op.get("units", hold["units"])) & set(hold["units"])
                for hold in holds
            )
        )

    def state(self, account: str, key: str) -> str:
        write = self.writes.get(key)
        if not write or write.who != account or write.out["partition"] != self.partition:
            return "unknown"
        return self.bookings[key].state if key in self.bookings else "refused" if key in self.refused else "unknown"

    def why_not(self, account: str, key: str) -> str:
        return {"unknown": "unknown_booking", "refused": "unknown_booking"}.get(
            state := self.state(account, key), state
        )

    def too_late(self, booking: Booking, legs: Iterable[int], time_ms: int) -> set[bool]:
        """Whether it may, and whether it may not, be past a deadline of these legs."""
        own = [
            booking.deadlines[leg]
            for leg in set(legs) & {hold["leg"] for hold in booking.holds}
            if booking.state == "booked"
        ]
        late = [{until is not None and until <= time_ms for until in choices} for choices in own]
        return ({True} if any(True in each for each in late) else set()) | (
            {False} if all(False in each for each in late) else set()
        )

    def suspended(self, write: Write) -> set[bool]:
        each = [
            self.possible(ledger, "suspended", write.who, self.moment(write)) for ledger in self.partition.split("+")
        ]
        return ({True} if any(map(any, each)) else set()) | (set() if any(map(all, each)) else {False})

    def lacks_overlap(self, write: Write) -> set[bool]:
        """The load requires overlap only together with a margin that no two ledgers have."""
        if not self.strict_sets or "+" not in self.partition:
            return {False}
        if "epochs" not in write.out:
            return {False, True}
        ledgers = dict(zip(self.partition.split("+"), write.out["epochs"]))
        lasts = [
            max(
                (w for w in self.strict_sets if w.op["ledger"] == ledger and w.out["epoch"] <= epoch),
                key=lambda w: w.place,
                default=None,
            )
            for ledger, epoch in ledgers.items()
        ]
        strict = [last for last in lasts if last and last.op["require_overlap"]]
        return (
            {True} if any(last.out["epoch"] == ledgers[last.op["ledger"]] for last in strict) else {False, bool(strict)}
        )

    def gates(self, promise: str, write: Write, gates: Iterable[tuple[set[bool], str]]) -> bool:
        """Each gate may or may not give its answer, in turn. Returns whether the write has passed them all."""
        answer = write.out.get("reason") or write.out.get("effect")
        for closed, word in gates:
            if True in closed and answer == word or False not in closed:
                self.expect(
                    promise,
                    answer == word,
                    word,
                    write,
                    self.bookings.get(write.op.get("booking") or write.op.get("replaces")),
                )
                return False
        self.checks[promise] += 1
        return True

    def cancel(self, write: Write) -> None:
        op, out, promise = write.op, write.out, "a cancel says what it found"
        booking, state = self.live.get(op["booking"]), self.state(write.who, op["booking"])
        if not booking:
            self.gates(
                promise,
                write,
                [({True}, {"refused": "was_refused", "unknown": "preempted"}.get(state, f"already_{state}"))],
            )
            self.expect(
                "a cancel that finds nothing is refused", (out["status"] == "refused") == (state == "unknown"), write
            )
            return self.preempted.add((self.partition, write.who, op["booking"]))
        left, every = {hold["leg"] for hold in booking.holds}, set(range(len(booking.write.op["legs"])))
        legs = set(op.get("legs", left))
        self.gates(
            promise,
            write,
            [
                (self.too_late(booking, legs, out["time_ms"]), "cancel_until_ms"),
                ({bool(legs - every)}, "unknown_leg"),
                ({left <= legs}, "released"),
                ({not left & legs}, "already_cancelled"),
                ({bool(booking.original or booking.replacement)}, "replacement_open"),
                ({True}, "released"),
            ],
        )
        if out.get("effect") == "released" and left <= legs:
            self.end(booking, "cancelled", out)
        elif out.get("effect") == "released":
            released = [hold for hold in booking.holds if hold["leg"] in legs]
            self.own(booking, released, out["time_ms"], gains=False)
            booking.holds = [hold for hold in booking.holds if hold["leg"] not in legs]
            self.shift(booking, booking.state, out, released=released)

    def bars_to_confirming(self, write: Write) -> list[tuple[set[bool], str]]:
        booking, out = self.live.get(write.op["booking"]), write.out
        gates = [({not booking}, self.why_not(write.who, write.op["booking"]))]
        if booking:
            retired = [
                self.possible(hold["ledger"], "retired", hold["pool"], self.moment(write)) for hold in booking.holds
            ]
            old = booking.original
            gates += [
                ({booking.state == "booked"}, "already_confirmed"),
                (self.suspended(write), "account_suspended"),
                ({any(map(any, retired)), any(map(all, retired))}, "retired"),
                (self.too_late(old, range(8), out["time_ms"]) if old else {False}, "cancel_until_ms"),
            ]
        return gates

    def extend(self, write: Write) -> None:
        op, out, booking = write.op, write.out, self.live.get(write.op["booking"])
        too_long = [
            [
                op["hold_ms"] > rules.get("max_hold_ms", NEVER)
                for rules in self.possible(hold["ledger"], "rules", hold["pool"], self.moment(write))
            ]
            for hold in (booking.holds if booking else [])
        ]
        gates = [*self.bars_to_confirming(write), ({any(map(any, too_long)), any(map(all, too_long))}, "max_hold_ms")]
        if not self.gates("what bars an extension", write, gates):
            return
        ends = self.hold_ends(booking.write.out["time_ms"] + op["hold_ms"], booking.original)
        answers = {("extended", end) if end > booking.expires_ms else ("unchanged", booking.expires_ms) for end in ends}
        answer = out.get("effect"), out.get("expires_ms")
        self.expect("an extension gives the time asked for, and takes none", answer in answers, answers, write, booking)
        if out.get("effect") == "extended":
            booking.extended_to_ms = out["expires_ms"]
            heapq.heappush(self.deadlines, (booking.expires_ms, booking.key))
            self.shift(booking, "held", out, extended_to_ms=out["expires_ms"])

    def is_dropped(self, change: Booking, hold: Booking, height: int) -> bool:
        """Confirming a hold cancels a replacement that would outlast a deadline. The feed tells if that is in doubt."""
        legs = [hold.deadlines[leg] for leg in {each["leg"] for each in hold.holds}]
        late = [{until is not None and until < change.expires_ms for until in choices} for choices in legs]
        if all(False in each for each in late) and any(True in each for each in late):
            steps = [
                [(each["booking"], each["state"]) for each in line["out"]["changes"] if each["height"] == height]
                for line in self.answered
                if line["tag"] == "audit" and line["out"].get("changes") and "ledger" not in line["op"]
            ]
            return ((change.key, "cancelled"), (hold.key, "booked")) in pairwise(chain(*steps))
        return any(True in each for each in late)

    def confirm(self, write: Write) -> None:
        booking, out = self.live.get(write.op["booking"]), write.out
        self.gates("a confirmation says what it found", write, [*self.bars_to_confirming(write), ({True}, "confirmed")])
        if booking and out.get("effect") == "confirmed":
            if original := booking.original:
                self.shift(original, "replaced", out, replaced_by=booking.key)
            if booking.replacement and self.is_dropped(booking.replacement, booking, out["height"]):
                self.shift(booking.replacement, "cancelled", out)
            self.shift(booking, "booked", out)

    def revoke(self, write: Write) -> None:
        op = write.op
        if "booking" in op and write.out["status"] == "refused":
            stands = (booking := self.live.get(op["booking"])) and any(
                hold["ledger"] == op["ledger"] for hold in booking.holds
            )
            wanted = None if stands else "cancelled" if booking else self.why_not(op["account"], op["booking"])
            self.expect(
                "a refused revocation gives the booking's state",
                write.out["reason"] == wanted,
                wanted,
                write,
                self.bookings.get(op["booking"]),
            )

    def revocations(self) -> None:
        by_pool = defaultdict(list)
        for booking in self.bookings.values():
            for name in booking.pools:
                by_pool[name].append(booking)
        for order in (w for w in self.writes.values() if w.op["op"] == "revoke" and w.out["status"] == "committed"):
            op, by_ms = order.op, order.answered * 1000 + self.slack_ms(order.answered * 1000)
            if "booking" in op:
                booking = self.bookings.get(op["booking"])
                was_voided = not booking or booking.write.place > order.place
                self.expect(
                    "a revocation outlasts a merge" if was_voided else "a revocation ends all that it covers",
                    booking and booking.ended_ms <= by_ms,
                    order,
                    booking or self.writes.get(op["booking"]),
                )
            for booking in (
                b
                for name in op.get("pools", [])
                for b in by_pool[op["ledger"], name]
                if b.write.answered < order.sent and b.ended_ms > order.sent * 1000 - 10_000
            ):
                _, _, holds = self.as_of(booking, order.arrived[booking.write.out["partition"]])
                later = [hold for w in booking.amendments if w.answered >= order.sent for hold in w.out["holds"]]
                holds = [hold for hold in holds if not any(hold is each for each in later)]
                # A hold that has lapsed in an outage stands no more, although only the merge lists its end.
                stood_until_ms = min(by_ms, booking.ended_ms + self.slack_ms(booking.ended_ms))
                has_lapsed = booking.state == "expired" and booking.held_until_ms + LAPSE_MS <= stood_until_ms
                self.expect(
                    "a revocation ends all that it covers",
                    has_lapsed or not self.covers(order, "", holds),
                    order,
                    booking,
                )

    @staticmethod
    def as_of(booking: Booking, height: int) -> tuple[int, str, list[Json]]:
        return next((step for step in reversed(booking.history) if step[0] <= height), (0, "unknown", []))
