"""Feeds, reads and lists show what has happened."""

import itertools
from collections import Counter, defaultdict

from many.history import LAPSE_S, LIVE, SLACK_S, items
from many.judge import Judge
from net import Json


class Reads(Judge):
    def judge_feeds(self) -> None:
        for partition in self.events["audit"][0]["used"]:
            for ledger in partition.split("+"):
                brief = lambda c: (
                    c["height"],
                    c["booking"],
                    c["state"],
                    sorted(items(c["holds"], ledger)),
                    c["time_ms"],
                )
                concerns = lambda c: (
                    c["amended"]["ledger"] == ledger
                    if "amended" in c
                    else items(c.get("released") or c["holds"], ledger)
                )
                feed = self.feeds.get((ledger, partition), [])
                for account in self.accounts:
                    ours, theirs = (
                        [brief(c) for c in feed if c["account"] == account],
                        [brief(c) for c in self.feeds.get((account, partition), []) if concerns(c)],
                    )
                    for pair in itertools.zip_longest(ours, theirs):
                        self.check(
                            "each ledger's feed has its legs of each change",
                            pair[0] == pair[1],
                            partition,
                            ledger,
                            pair,
                        )
                for change in feed:
                    holds = change["holds"] + change.get("released", [])
                    self.check(
                        "a ledger is shown only its own legs",
                        items(holds) == items(holds, ledger)
                        and {note["leg"] for note in change.get("legs", ())} <= {hold["leg"] for hold in holds},
                        ledger,
                        change,
                    )
        got, moves = defaultdict(int), defaultdict(int)
        for call, op, out in self.answers("feed"):
            if call["tag"] != "follow":
                continue
            for kind, counts, whole in (("changes", got, self.feeds), ("moves", moves, self.moves)):
                for entry in out.get(kind, ()):
                    feed = call["who"], entry["partition"]
                    expected = [
                        known | {"partition": feed[1]} for known in whole.get(feed, [])[counts[feed] : counts[feed] + 1]
                    ]
                    self.check(
                        "a feed of all partitions has each entry once, in order",
                        [entry] == expected,
                        call["node"],
                        call["t0"],
                        op,
                        entry,
                        expected,
                    )
                    counts[feed] += 1
            for (who, partition), changes in self.feeds.items() if not (op.get("follow") or out["more"]) else ():
                if who == call["who"] and partition not in out.get("passed_over", ()) and changes:
                    missed = [
                        c for c in changes[got[who, partition] :][:1] if self.seen(partition, c["height"]) < call["t0"]
                    ]
                    self.check("a latest feed lacks only what it passes over", not missed, partition, missed, call)
        for event in self.events["followed"]:
            self.check("a feed of all partitions comes to its end", event["is_whole"], event)

    def least_height(self, call: Json, partition: str) -> int:
        """What the read's token demands. The load gives only tokens of the partition that is read."""
        places = [place.split("-") for token in call["op"].get("after", ()) for place in token.split(".")[2:3]]
        return max((int(place[2]) for place in places if place[1] == "all"), default=0)

    def states(self, life: list[Json], call: Json, is_latest: bool = True) -> list[Json | None]:
        """The changes of a booking that a read may show as its last. `None` stands for none."""
        least = self.least_height(call, life[0]["partition"]) if "op" in call else 0
        is_due = lambda c: c["height"] <= least or is_latest and self.seen(c["partition"], c["height"]) < call["t0"]
        return [None, *(c for c in life if c["time"] < call["t1"] + SLACK_S)][sum(map(is_due, life)) :]

    def judge_reads(self) -> None:
        for call, op, out in self.answers("read_booking"):
            if (
                not (life := self.lives.get(op["booking"]))
                or (shown := out.get("booking", {"state": "unknown"}))["state"] == "pending"
            ):
                continue
            allowed, ledger = self.states(life, call, op["consistency"] == "latest"), op.get("ledger")
            if "partition" in op:
                allowed = [c for c in [None, *(c for c in life if c["height"] <= out["height"])][-1:] if c in allowed]

            def fits(change: Json | None) -> bool:
                if not change or not (held := items(change["holds"], ledger)):
                    return not shown.get("holds") and (
                        bool(change) or shown["state"] == "unknown"
                    )  # Its legs may have gone.
                return shown["state"] == change["state"] and (
                    change["state"] not in LIVE or items(shown["holds"]) == held
                )

            name = (
                "a booking reads as it was at a fresh height"
                if "partition" in op
                else "a booking is found by its key alone"
            )
            has_lapsed = (
                shown["state"] == life[-1]["state"] == "expired" and self.deadline(op["booking"]) + LAPSE_S < call["t1"]
            )
            self.check(name, has_lapsed or any(map(fits, allowed)), call, life)
        users = defaultdict(set)
        for (ledger, pool), units in self.stints.items():
            for stint in itertools.chain(*units.values()):
                users[ledger, pool, stint.partition].add(stint.key)
                users[ledger, pool].add(stint.key)

        def units_of(change: Json | None, ledger: str, pool: str) -> set[int]:
            return (
                {item[2] for item in items(change["holds"], ledger) if item[1] == pool}
                if change and change["state"] in LIVE
                else set()
            )

        for call, op, out in self.answers("read_pool"):
            if op.get("counts"):
                continue
            ledger, pool, booked, pending = op["ledger"], op["pool"], set(out["booked"]), set(out["pending"])
            must, may, is_joint = set(), set(), out["token"].endswith(f"-all-{out['height']}")
            for key in users.get((ledger, pool, op["partition"]), ()):
                states = self.states(self.lives[key], call, op.get("consistency") != "local")
                exact = [None, *(c for c in self.lives[key] if c["height"] <= out["height"])][-1]
                states = [exact] if is_joint and exact in states else states
                choices = [units_of(change, ledger, pool) for change in states] or [set()]
                may |= set.union(*choices)
                if not (self.lives[key][-1]["state"] == "expired" and self.deadline(key) + LAPSE_S < call["t1"]):
                    must |= set.intersection(*choices)
            self.check(
                "a pool reads as it was at a fresh height",
                must <= booked | pending
                and booked <= may
                and out["height"] >= self.least_height(call, op["partition"]),
                must,
                may,
                call,
            )
        for call in self.lists:
            listed = Counter(entry["booking"] for entry in call["listed"])
            doubted = {entry["booking"] for entry in call["listed"] if entry["state"] == "pending"}
            stands = {
                key: {bool(units_of(c, call["ledger"], call["pool"])) for c in self.states(self.lives[key], call)}
                for key in users.get((call["ledger"], call["pool"]), ())
            }
            wrong = [
                key
                for key in stands.keys() | listed.keys()
                if key not in doubted and (listed[key] > 1 or bool(listed[key]) not in stands.get(key, {False}))
            ]
            self.check(
                "a list has the bookings that stand, in all partitions",
                not wrong,
                call,
                [self.lives.get(key) for key in wrong[:2]],
            )
