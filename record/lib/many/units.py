"""Each unit is in one place and one booking, and is refused only for a true reason."""

import itertools
from collections import Counter, defaultdict
from math import inf

from many.history import SLACK_S, Switch, partition_of
from many.judge import Judge, leavings, lots, serves
from net import Json

SHORT = ("sold_out", "unit_unavailable", "unknown_pool")


class Units(Judge):
    def judge_units(self) -> None:
        replaces = lambda a, b: a.key in self.writes and self.writes[a.key].op.get("replaces") == b.key
        for (ledger, pool), units in list(self.stints.items()):
            for unit, stints in units.items():
                running = []
                for stint in sorted(stints, key=lambda stint: (stint.start, stint.end)):
                    running = [other for other in running if other.end > stint.start]
                    rivals = [other for other in running if not (replaces(stint, other) or replaces(other, stint))]
                    self.check(
                        "no unit is booked twice",
                        not rivals and unit < self.pools[ledger, pool]["size"],
                        ledger,
                        pool,
                        unit,
                        stint,
                        rivals,
                    )
                    running.append(stint)
                    for move in self.journeys.get((ledger, pool, unit), ()):
                        self.check(
                            "no booked unit is moved",
                            not stint.start < move.time < stint.end,
                            ledger,
                            pool,
                            unit,
                            stint,
                            move,
                        )
                    if not self.is_shared(ledger, pool):
                        self.check(
                            "a unit is sold only where it is",
                            stint.partition in self.whereabouts(ledger, pool, unit, stint.start)[0],
                            ledger,
                            pool,
                            unit,
                            stint,
                        )
            for stint in (
                itertools.chain(*units.values()) if "max_per_account" in self.pools[ledger, pool]["rules"] else ()
            ):
                own = [(unit, s) for unit, stints in units.items() for s in stints if s.account == stint.account]
                held, before = (
                    {u: s for u, s in own if s.start <= stint.start < s.end},
                    {u for u, s in own if s.start < stint.start <= s.end},
                )
                is_change = stint.start > self.lives[stint.key][0]["time"] or "replaces" in self.writes[stint.key].op
                most = max(self.caps(ledger, pool, stint.start, stint.start)[1], len(before) * is_change)
                self.check("a cap holds over all partitions", len(held) <= most, ledger, pool, most, held)

    def caps(self, ledger: str, pool: str, t0: float, t1: float) -> tuple[float, float]:
        """The least and the most that a pool's cap may be in that time."""
        cap, lower, lift = (
            self.pools[ledger, pool]["rules"].get("max_per_account", inf),
            ("lower", ledger, "caps"),
            ("lift", ledger, "caps"),
        )
        return (
            inf if self.surely(lift, t0, t1) else cap - self.possibly(lower, t0, t1),
            inf if self.possibly(lift, t0, t1) else cap - self.surely(lower, t0, t1),
        )

    def is_shared(self, ledger: str, pool: str) -> bool | None:
        return self.pools[ledger, pool]["rules"].get("shared")

    def whereabouts(self, ledger: str, pool: str, unit: int, time: float) -> tuple[set[str], bool]:
        """Where an unshared unit may be just before that time, and whether it has surely arrived."""
        moves = [move for move in self.journeys.get((ledger, pool, unit), ()) if move.time < time]
        place, since = (moves[-1].op["to"], moves[-1].time) if moves else (self.pools[ledger, pool]["partition"], 0)
        has_left = any(self.possibly(("leave", ledger, other), since, time) for other in place.split("+"))
        return {place, ledger} if has_left else {place}, not moves or moves[-1].t1 < time - SLACK_S

    def free_in(self, partition: str, ledger: str, pool: str, t0: float, t1: float) -> set[int]:
        """The units that a booking there could surely have had all that time."""
        if self.possibly(("close", ledger, pool), t0, t1):
            return set()
        free = self.free_throughout(ledger, pool, t0, t1)
        stays = lambda unit: not any(t0 <= move.time <= t1 for move in self.journeys.get((ledger, pool, unit), ()))
        # A leaving sends units home without a move, so both ends of that time count.
        is_there = lambda unit: all(self.whereabouts(ledger, pool, unit, t) == ({partition}, True) for t in (t0, t1))
        return free if self.is_shared(ledger, pool) else {unit for unit in free if is_there(unit) and stays(unit)}

    def may_be_shut_out(self, account: str, t0: float, t1: float) -> bool:
        return any(self.possibly(("remove", ledger, account), t0, t1) for ledger in self.weights)

    def judge_reasons(self) -> None:
        for write in self.of_kind("book", "amend"):
            op, out, partition = write.op, write.out, write.out["partition"]
            account, options = op.get("account", write.who), op.get("legs") or [op["to"] | {"ledger": write.who}]
            if write.is_committed:
                for what in self.bars(account, partition, options) + leavings(partition):
                    if what in self.switches and (op["op"] == "book" or what[0] == "close"):
                        self.check("what is barred isn't booked", not self.surely(what, write.time), what, write)
            else:
                option = options[out.get("leg", 0) if op["op"] == "book" else 0]
                self.check_reason(
                    "",
                    out["reason"],
                    (account, partition, option),
                    (write.t0, write.t1),
                    (write.time, write.time),
                    write,
                )
        for call, op, out in self.answers("check"):
            window = call["t0"], call["t1"]
            for option, verdict in zip(op["options"], out["options"]):
                if not verdict["available"]:
                    self.check_reason(
                        "in a check: ", verdict["reason"], (call["who"], op["partition"], option), window, window, call
                    )
                    continue
                is_barred = any(
                    self.surely(what, *window) for what in self.bars(call["who"], op["partition"], [option])
                )
                most = min(
                    self.pools[option["ledger"], pool]["size"]
                    - sum(
                        any(s.seen_to_start < window[0] and window[1] < s.end - SLACK_S for s in stints)
                        for stints in self.stints[option["ledger"], pool].values()
                    )
                    for pool in option["pools"]
                )
                self.check(
                    "what a check calls available may be",
                    not is_barred and max(option.get("count", 1), verdict["free"]) <= most,
                    option,
                    most,
                    call,
                )

    def bars(self, account: str, partition: str, options: list[Json]) -> list[Switch]:
        found = [(kind, ledger, account) for kind in ("suspend", "remove") for ledger in partition.split("+")]
        found += [
            (kind, option["ledger"], pool)
            for kind in ("close", "stop")
            for option in options
            for pool in option["pools"]
        ]
        return found + [
            ("signer", option["ledger"], option["offer"]["signer"]) for option in options if "offer" in option
        ]

    def check_reason(
        self,
        prefix: str,
        reason: str,
        request: tuple[str, str, Json],
        window: tuple[float, float],
        moment: tuple[float, float],
        evidence: object,
    ) -> None:
        account, partition, option = request
        ledger, pools = option["ledger"], option["pools"]
        if reason in SHORT:
            is_shared = self.is_shared(ledger, pools[0])
            if not (is_shared and self.may_be_shut_out(account, *window)):
                free = [self.free_in(partition, ledger, pool, *(window if is_shared else moment)) for pool in pools]
                name = "a shared pool is really sold out" if is_shared else "a partition is really sold out"
                self.check(
                    prefix + name, not serves(option, free), option, [sorted(units)[:9] for units in free], evidence
                )
        elif reason == "max_per_account":
            held = {
                unit
                for unit, stints in self.stints[ledger, pools[0]].items()
                for s in stints
                if s.account == account and s.start < window[1] and s.seen_to_end > window[0]
            }
            cap = self.caps(ledger, pools[0], *moment)[0]
            self.check(
                prefix + "a cap is really reached", len(held) + option.get("count", 1) > cap, option, held, evidence
            )
        elif (
            reason in ("not_allowed", "account_suspended", "stop_sell") or reason == "offer_keys" and "offer" in option
        ):
            kind = {
                "not_allowed": "leave",
                "account_suspended": "suspend",
                "stop_sell": "stop",
                "offer_keys": "signer",
            }[reason]
            causes = [what for what in self.bars(account, partition, [option]) + leavings(partition) if what[0] == kind]
            self.check(
                prefix + "a bar that is named is in force",
                any(self.possibly(what, *moment) for what in causes),
                reason,
                evidence,
            )
        elif reason == "offer_expired":
            self.check("an offer has really expired", option["offer"]["expires_ms"] <= moment[0] * 1000 + 0.5, evidence)

    def judge_moves(self) -> None:
        takers = defaultdict(list)
        for write in self.writes.values():
            for leg in write.op["legs"] if write.op["op"] == "book" and write.may_have_arrived else ():
                takers[partition_of(write.op), leg["ledger"], leg["pools"][0]].append((write, leg.get("count", 1)))
        for write in self.of_kind("move"):
            op, ledger, moved = write.op, write.who, lots(write.out)
            listed = [move for move in self.moves.get((ledger, op["from"]), ()) if move["key"] == op["key"]]
            self.check(
                "the feed lists each move once",
                [(m["height"], m["to"], lots(m)) for m in listed]
                == [(write.out["height"], op["to"], moved)] * write.is_committed,
                write,
                listed,
            )
            left = [("leave", ledger, other) for other in op["to"].split("+")]
            if write.out.get("reason") == "not_allowed":
                self.check(
                    "a bar that is named is in force", any(self.possibly(what, write.time) for what in left), write
                )
                continue
            if op["from"] == ledger:
                self.check(
                    "nothing moves from the base chain to a left partition",
                    not any(self.surely(what, write.time) for what in left),
                    write,
                )
            for pool in (pool for own, pool in self.pools if own == ledger and not self.is_shared(own, pool)):
                if pool not in op.get("pools", [pool]) or self.pools[ledger, pool]["t0"] > write.time:
                    continue
                taken = {unit for name, unit in moved if name == pool}
                self.check(
                    "a move takes only units that are there",
                    all(op["from"] in self.whereabouts(ledger, pool, unit, write.time)[0] for unit in taken),
                    pool,
                    write,
                )
                if (
                    len(taken) < op.get("count", inf)
                    and not write.out.get("unsettled")
                    and write.out.get("reason") != "unsettled"
                ):
                    # A block that is later voided may have taken some.
                    in_doubt = sum(count for w, count in takers[op["from"], ledger, pool] if w.t0 < write.time < w.t1)
                    rest = self.free_in(op["from"], ledger, pool, write.time, write.time)
                    self.check(
                        "a move, also of all, leaves no free unit behind", len(rest) <= in_doubt, pool, rest, write
                    )

    def judge_census(self) -> None:
        for event in self.events["census"]:
            self.check("units come to rest", event["is_still"])
            found, (leaver, partner) = defaultdict(list), event["left"]
            for partition, ledger, pool, units in event["rows"]:
                found[ledger, pool] += (
                    [None] * sum(units.values()) if pool == "deep" else itertools.chain(*units.values())
                )
                if ledger == leaver and partner in partition.split("+"):
                    self.check(
                        "the leaver's free units go home", units.keys() <= {"booked"}, partition, ledger, pool, units
                    )
            for pool, spec in self.pools.items():
                counts = Counter(found[pool])
                counts.subtract([None] * spec["size"] if pool[1] == "deep" else range(spec["size"]))
                self.check(
                    "each unit is in one partition",
                    not any(counts.values()),
                    pool,
                    {u: n for u, n in counts.items() if n},
                )
