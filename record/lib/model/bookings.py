"""A booking gets the units that it should, or a true refusal."""

from __future__ import annotations

import heapq
from bisect import bisect_right
from collections import Counter
from collections.abc import Iterable
from functools import reduce
from operator import and_

from model.state import (
    NEVER,
    Booking,
    Json,
    State,
    Write,
    is_shared,
    mask,
    units_of,
)


class Bookings(State):
    def broken_rules(self, write: Write, ledger: str, option: Json) -> list[set[str | None]]:
        """For each of an option's pools, what may bar it."""

        def rule(rules: Json) -> str | None:
            return next(
                (
                    name
                    for name, broken in (
                        ("sell_until_ms", rules.get("sell_until_ms", NEVER) <= write.out["time_ms"]),
                        ("min_pools", len(option["pools"]) < rules.get("min_pools", 0)),
                        ("max_hold_ms", write.op.get("hold_ms", 0) > rules.get("max_hold_ms", NEVER)),
                    )
                    if broken
                ),
                None,
            )

        when = self.moment(write)
        return [
            {
                "unknown_pool" if retired else rule(rules)
                for rules in self.possible(ledger, "rules", name, when)
                for retired in self.possible(ledger, "retired", name, when)
            }
            for name in option["pools"]
        ]

    def sure_choice(
        self,
        write: Write,
        leg: Json,
        option: Json,
        lent: list[Booking],
        got: dict[str, int],
        keeps: Iterable[Booking] = (),
    ) -> dict[str, int] | None:
        """What an option takes from the units that are surely free and open, and from those that it `got`. Those of
        `keeps` come first."""
        if any(map(is_shared, option["pools"])) or any(
            bars != {None} for bars in self.broken_rules(write, leg["ledger"], option)
        ):
            return None
        free = {}
        for name in option["pools"]:
            pool, closed = (
                self.pool(leg["ledger"], name),
                reduce(int.__or__, self.possible(leg["ledger"], "closed", name, self.moment(write))),
            )
            back = mask(
                unit
                for old in lent
                for hold in old.holds
                for unit in hold["units"]
                if (hold["ledger"], hold["pool"]) == (leg["ledger"], name)
            )
            free[name] = pool.here & (~pool.booked | back) & ~closed | got.get(name, 0)
        if "units" in option:
            return (
                None
                if any(mask(option["units"]) & ~bits for bits in free.values())
                else dict.fromkeys(free, mask(option["units"]))
            )
        if leg.get("same_units"):
            free = dict.fromkeys(free, reduce(and_, free.values()))
        if any(bits.bit_count() < option["count"] for bits in free.values()):
            return None
        if keeps:
            own = {name: self.units_in(keeps, leg["ledger"], name) for name in free}
            return {
                name: mask(
                    heapq.nsmallest(
                        option["count"],
                        units_of(bits),
                        lambda unit: (
                            -sum(own[each] >> unit & 1 for each in (free if leg.get("same_units") else [name]))
                        ),
                    )
                )
                for name, bits in free.items()
            }
        return {
            name: bits ^ reduce(lambda rest, _: rest & rest - 1, range(option["count"]), bits)
            for name, bits in free.items()
        }

    def units_held(self, ledger: str, account: str, when: tuple[tuple[int, int], float]) -> tuple[int, int]:
        """The least and the most that count against an account's cap."""
        held = self.held[self.partition, ledger, account]
        maybe = sum(
            count for name, count in held.items() if count and any(self.possible(ledger, "retired", name, when))
        )
        return held.total() - maybe, held.total()

    def book(self, write: Write) -> None:
        op, out = write.op, write.out
        old, reason = self.live.get(op.get("replaces")), out.get("reason")
        gates = [
            (write.gives_up, "given_up"),
            ({(self.partition, write.who, op["key"]) in self.preempted}, "cancelled"),
            (self.suspended(write), "account_suspended"),
            (self.lacks_overlap(write), "insufficient_overlap"),
        ]
        if "replaces" in op:
            gates += [({not old}, self.why_not(write.who, op["replaces"]))] + (
                [
                    (self.too_late(old, range(8), out["time_ms"]), "cancel_until_ms"),
                    ({bool(old.original or old.replacement and "hold_ms" in op)}, "replacement_open"),
                ]
                if old
                else []
            )
        passed = self.gates("what bars a booking", write, gates)
        lent = list(filter(None, (old, old and old.replacement)))
        if reason:
            self.refused.add(op["key"])
            return self.refusal(write, lent) if passed else None
        self.expect(
            "every leg, with its terms and deadline",
            {hold["leg"] for hold in out["holds"]} == set(range(len(op["legs"])))
            and out.get("terms") == op.get("terms")
            and out.get("expires_ms")
            in (self.hold_ends(out["time_ms"] + op["hold_ms"], old) if "hold_ms" in op else {None}),
            write,
        )
        booking = self.bookings[op["key"]] = self.live[op["key"]] = Booking(write, out["holds"])
        self.checks["a shared pool's free units are pulled"] += write.tag == "must" and is_shared(
            out["holds"][0]["pool"]
        )
        for number, leg in enumerate(op["legs"]):
            self.judge_leg(booking, number, leg, lent)
        before = {ledger: self.holdings(ledger, write.who, write) for ledger in self.partition.split("+")}
        self.own(booking, booking.holds, out["time_ms"], gains=True)
        if old and "hold_ms" in op:
            old.replacement, booking.original = booking, old
        elif old:
            self.end(old, "replaced", out, replaced_by=op["key"])
        self.shift(booking, "held" if "hold_ms" in op else "booked", out)
        if "hold_ms" in op:
            heapq.heappush(self.deadlines, (booking.expires_ms, booking.key))
        self.stays_within_caps(write, write.who, before)

    def holdings(self, ledger: str, account: str, write: Write) -> tuple[int, Counter[str]]:
        _, most = self.units_held(ledger, account, self.moment(write))
        return most, Counter(self.held[self.partition, ledger, account])

    def stays_within_caps(self, write: Write, account: str, before: dict[str, tuple[int, Counter[str]]]) -> None:
        when = self.moment(write)
        for ledger, (most, counts) in before.items():
            limits, (least, after) = (
                self.possible(ledger, "limit", account, when),
                self.units_held(ledger, account, when),
            )
            if None not in limits:
                self.expect(
                    "an account stays within its cap", least <= max(limits) or after <= most, limits, least, write
                )
            for name, count in (self.held[self.partition, ledger, account] - counts).items():
                caps = [rules.get("max_per_account", NEVER) for rules in self.possible(ledger, "rules", name, when)]
                caps += [
                    rules.get("max_per_account", NEVER)
                    for change, rules in self.settings.get((ledger, "rules", name), [])
                    if change.sent < when[1] < change.answered
                ]
                if max(caps) < NEVER:
                    self.later.append((self.within_cap, write, account, ledger, name, count + counts[name], max(caps)))

    @staticmethod
    def hold_ends(asked_ms: int, old: Booking | None) -> set[int]:
        """What `expires_ms` may be. A held replacement ends when its original does, or can no longer be replaced."""
        ends = {min(asked_ms, old.expires_ms) if old and old.state == "held" else asked_ms}
        for leg in {hold["leg"] for hold in old.holds} if old and old.state == "booked" else ():
            ends = {min(end, until or end) for end in ends for until in old.deadlines[leg]}
        return ends

    def judge_leg(self, booking: Booking, number: int, leg: Json, lent: list[Booking]) -> None:
        write, ledger, when = booking.write, leg["ledger"], self.moment(booking.write)
        got = {
            hold["pool"]: mask(hold["units"])
            for hold in booking.holds
            if hold["leg"] == number and hold["ledger"] == ledger
        }
        options = leg.get("any_of", [leg])
        fits = [
            n
            for n, option in enumerate(options)
            if set(option["pools"]) == got.keys()
            and all(
                bits == mask(option["units"]) if "units" in option else bits.bit_count() == option["count"]
                for bits in got.values()
            )
        ]
        booking.deadlines[number] = {
            rules.get("cancel_until_ms")
            for name in got
            if name == "plain/b"
            for rules in self.possible(ledger, "rules", name, when)
        } or {None}
        if not self.expect(
            "exactly what was asked for",
            fits and (not leg.get("same_units") or len(set(got.values())) == 1),
            number,
            write,
        ):
            return
        self.expect(
            "no booking breaks a rule or takes a retired pool",
            all(None in bars for bars in self.broken_rules(write, ledger, options[fits[0]])),
            number,
            write,
        )
        for name, bits in got.items():
            self.take(write, ledger, name, bits, lent)
        keeps = lent if "hold_ms" in write.op else []
        rest = [
            (hold["pool"], mask(hold["units"]))
            for hold in booking.holds
            if hold["leg"] != number and hold["ledger"] == ledger
        ]
        for choice in filter(
            None, (self.sure_choice(write, leg, option, lent, {}, keeps) for option in options[: fits[0]])
        ):
            self.passes_a_cap("an option is passed over only for a cap", write, ledger, choice, rest, lent)
        choices = [self.sure_choice(write, leg, options[n], lent, got) for n in fits]
        lowest = any(choice in (None, got) for choice in choices)
        if keeps and not lowest:
            # In place of the lowest units it may only keep its own, and only if a cap demands that.
            own = {name: self.units_in(keeps, ledger, name) for name in got}
            own = dict.fromkeys(own, reduce(int.__or__, own.values())) if leg.get("same_units") else own
            lowest = not any(bits & ~choices[0][name] & ~own[name] for name, bits in got.items())
            self.passes_a_cap(
                "a held replacement keeps its units only for a cap", write, ledger, choices[0], rest, lent
            )
        self.expect("the first option and the lowest units", lowest, number, write)

    def take(self, write: Write, ledger: str, name: str, bits: int, lent: list[Booking]) -> None:
        pool = self.pool(ledger, name)
        others = [owner for unit in units_of(bits) for owner in pool.owners.get(unit, []) if owner not in lent]
        self.expect("no unit is held twice", not others, write, others)
        self.expect(
            "no booking takes a closed unit",
            any(not bits & closed for closed in self.possible(ledger, "closed", name, self.moment(write))),
            name,
            write,
        )
        if not is_shared(name):
            self.land(pool, bits, write.answered)
            self.expect("no unit is held twice", not bits & ~pool.here, "not in this partition", name, write)

    @staticmethod
    def units_in(bookings: Iterable[Booking], ledger: str, name: str) -> int:
        return mask(
            unit
            for each in bookings
            for hold in each.holds
            for unit in hold["units"]
            if (hold["ledger"], hold["pool"]) == (ledger, name)
        )

    def passes_a_cap(
        self,
        promise: str,
        write: Write,
        ledger: str,
        choice: dict[str, int],
        rest: list[tuple[str, int]],
        lent: list[Booking],
    ) -> None:
        """That choice, with the `rest` of the booking, must pass a cap. A replacement frees the old units, and a
        held one counts them once."""
        growth, when = Counter[str](), self.moment(write)
        for name, bits in [*choice.items(), *rest]:
            growth[name] += (bits & ~self.units_in(lent, ledger, name) if "hold_ms" in write.op else bits).bit_count()
        for name in {
            hold["pool"] for old in lent for hold in old.holds if hold["ledger"] == ledger and "hold_ms" not in write.op
        }:
            growth[name] -= (
                0
                if any(self.possible(ledger, "retired", name, when))
                else self.units_in(lent, ledger, name).bit_count()
            )
        most = self.units_held(ledger, write.who, when)[1] + growth.total()
        if growth.total() > 0 and any(
            limit is not None and most > limit for limit in self.possible(ledger, "limit", write.who, when)
        ):
            self.checks[promise] += 1
        else:
            self.may_pass_cap(promise, write, ledger, {name: growth[name] for name in choice})

    def may_pass_cap(self, promise: str, write: Write, ledger: str, growth: dict[str, int]) -> None:
        """Counts what the account holds here, and the most that it held in each other partition, from the last block
        that anyone had seen committed before the request."""

        def most(partition: str, levels: list[tuple[int, int, int]]) -> int:
            first = bisect_right(levels, self.floor(partition, "all", write.sent), key=lambda level: level[0])
            return max(
                [
                    levels[first - 1][2] if first else 0,
                    *(count for _, time_ms, count in levels[first:] if time_ms < end + self.slack_ms(end)),
                ]
            )

        def judge() -> None:
            elsewhere = {
                name: sum(
                    most(*each)
                    for each in self.levels[ledger, name, write.who].items()
                    if each[0] != write.out["partition"]
                )
                for name in growth
            }
            self.expect(
                promise,
                any(more > 0 and here[name] + elsewhere[name] + more > caps[name] for name, more in growth.items()),
                growth,
                here,
                elsewhere,
                caps,
                write,
            )

        end, here = write.out["time_ms"], {name: self.held[self.partition, ledger, write.who][name] for name in growth}
        caps = {
            name: min(
                rules.get("max_per_account", NEVER)
                for rules in self.possible(ledger, "rules", name, self.moment(write))
            )
            for name in growth
        }
        self.later.append((judge,))

    def refusal(self, write: Write, lent: list[Booking]) -> None:
        op, out, reason = write.op, write.out, write.out["reason"]
        if not self.expect("a refusal has a true reason", "leg" in out, write):
            return
        leg = op["legs"][out["leg"]]
        options, ledger = leg.get("any_of", [leg]), leg["ledger"]
        if write.tag == "blame" and reason != "account_limit":
            is_last = (reason, out["leg"]) == ("unit_unavailable", len(op["legs"]) - 1)
            self.expect("a refusal names the leg that can't be had", is_last, write)
        if reason == "account_limit":
            most = sum(
                max(len(o["pools"]) * o.get("count", 1) for o in each.get("any_of", [each]))
                for each in op["legs"]
                if each["ledger"] == ledger
            )
            most += self.units_held(ledger, write.who, self.moment(write))[1]
            self.expect(
                "a refusal has a true reason",
                any(
                    limit is not None and most > limit
                    for limit in self.possible(ledger, "limit", write.who, self.moment(write))
                ),
                write,
            )
        elif write.tag == "must" and not is_shared(options[0]["pools"][0]):
            self.expect("moved units can be sold", False, write)
        elif write.tag == "must" and any(
            any(self.possible(own, "suspended", write.who, self.moment(write))) for own in self.partition.split("+")
        ):
            self.notes["refused while being suspended, which bars pulls"] += 1
        elif write.tag == "must":
            if reason == "max_per_account" and not write.passed_over and write.answered < write.sent + 2:
                promise = "an account can take all of its cap"
            elif write.passed_over or not self.is_calm(write.sent - 10, write.answered):
                promise = "amid faults, nothing is refused that is free elsewhere"
            else:
                promise = "a shared pool's free units are pulled"
            self.expect(promise, False, write)
        elif reason == "max_per_account":
            caps = [
                rules.get("max_per_account", NEVER)
                for o in options
                for name in o["pools"]
                for rules in self.possible(ledger, "rules", name, self.moment(write))
            ]
            self.expect("a refusal has a true reason", min(caps) < NEVER, write)
            self.may_pass_cap(
                "max_per_account is not said within the cap",
                write,
                ledger,
                {
                    name: max(o.get("count", 1) for o in options if name in o["pools"])
                    - self.units_in([] if "hold_ms" in op else lent, ledger, name).bit_count()
                    for option in options
                    for name in option["pools"]
                },
            )
            if write.tag == "fill":
                self.expect(
                    "no part of a cap is lost",
                    self.held[self.partition, ledger, write.who][options[0]["pools"][0]] >= min(caps),
                    caps,
                    write,
                )
        else:
            bars = {bar for option in options for each in self.broken_rules(write, ledger, option) for bar in each}
            self.expect("a refusal has a true reason", reason in {"sold_out", "unit_unavailable", *bars}, write)
            self.expect(
                "nothing free is refused",
                not any(self.sure_choice(write, leg, option, lent, {}) for option in options),
                write,
            )

    def within_cap(self, write: Write, account: str, ledger: str, name: str, here: int, cap: int) -> None:
        time_ms, slack = write.out["time_ms"], self.slack_ms(write.out["time_ms"])
        others = [
            tenure
            for tenure in self.tenures[ledger, name]
            if tenure[3] != write.out["partition"]
            and tenure[4] == account
            and tenure[1] + slack < time_ms < tenure[2] - slack
        ]
        self.expect(
            "max_per_account holds over all partitions", here + len(others) <= cap, name, cap, here, others, write
        )
