"""All checks, with those of errors, overlap and the faults' own events."""

import itertools

from many.bookings import Bookings
from many.faults import STALL_S
from many.history import Weights, partition_of
from many.judge import Judge, leavings
from many.reads import Reads
from many.units import Units


def margin(a: Weights, b: Weights) -> int:
    """In hundredths of a percent, as in crates/ops/FORMAT.md."""
    slack = lambda weights: sum(weights.values()) - (sum(weights.values()) * 2 // 3 + 1)
    left, rest = slack(b), -slack(a)
    for name in sorted(a.keys() & b.keys(), key=lambda name: -a[name] / b[name]):
        taken = min(b[name], left)
        left, rest = left - taken, rest + a[name] - a[name] * taken // b[name]
    return max(rest, 0) * 10_000 // sum(a.values())


class Events(Judge):
    def judge_events(self) -> None:
        for name, kind, is_good in (
            ("what has its quorums goes on", "waited", lambda event: event["seconds"] < STALL_S),
            ("a certificate verifies", "verified", lambda event: event["code"] == 0),
            ("a feed adds up to its statement", "statement", lambda event: event["code"] == 0),
            ("every request is answered in the end", "unanswered", lambda _: False),
            ("no validator diverges or signs twice", "logged", lambda event: not event["lines"]),
            ("no process ends by itself", "died", lambda _: False),
            ("the load itself works", "load failed", lambda _: False),
        ):
            for event in self.events[kind]:
                self.check(name, is_good(event), event)


class Checker(Bookings, Units, Reads, Events):
    def judge_errors(self) -> None:
        false_offers = {event["key"] for event in self.events["false offer"]}
        for call in self.calls:
            op, code = call["op"], call["out"].get("error", {}).get("code")
            write = self.writes.get(op.get("key"))
            window = write.t0 if write and write.t1 > call["t0"] else call["t0"], call["t1"]
            if code == "unauthorized" and call["node"].startswith(("gateway", "operator")):
                partition = partition_of(op) or "+".join(self.weights)
                causes = [("remove", ledger, call["who"]) for ledger in partition.split("+")]
                first = next(iter(self.feeds.get((call["who"], partition), ())), None)
                if not first or self.seen(partition, first["height"]) > window[0]:
                    causes += leavings(partition) + [
                        ("suspend", ledger, call["who"]) for ledger in partition.split("+")
                    ]
                self.check("unauthorized has a cause", any(self.possibly(what, *window) for what in causes), call)
            elif code == "invalid" and op["op"] == "move" and call["out"]["error"].get("field") == "to":
                left = [("leave", call["who"], other) for other in op["to"].split("+")]
                self.check("a bar that is named is in force", any(self.possibly(what, *window) for what in left), call)
            elif code in ("invalid", "key_reused", "cursor_pruned", "account_full"):
                is_unopened = op["op"] == "move" and not any(
                    w.is_committed
                    and w.t1 < call["t0"]
                    and (
                        w.who in self.accounts
                        and w.out["partition"] == op["from"]
                        or w.who == call["who"]
                        and w.op.get("to") == op["from"]
                    )
                    for w in self.final
                )
                self.check("a sound request isn't called invalid", is_unopened or op.get("key") in false_offers, call)

    def judge_overlap(self) -> None:
        if any(event["action"] == "replace" for event in self.events["fault"]):
            return
        sets = {ledger: {0: (weights, False)} for ledger, weights in self.weights.items()}
        for write in sorted(
            (w for w in self.of_kind("set_validators") if w.is_committed),
            key=lambda w: (w.out["height"], w.out["index"]),
        ):
            weights, requires = sets[write.who][max(sets[write.who])]
            changes = {change["name"]: change["weight"] for change in write.op["validators"]}
            sets[write.who][write.out["epoch"]] = weights | changes, write.op.get("require_overlap", requires)
        for write in self.of_kind("book"):
            voters = [
                sets[ledger].get(epoch)
                for ledger, epoch in zip(write.out["partition"].split("+"), write.out.get("epochs", ()))
            ]
            if all(voters) and len(voters) > 1 and any(requires for _, requires in voters):
                lacks = any(
                    a[1] and min(margin(a[0], b[0]), margin(b[0], a[0])) < 1000
                    for a, b in itertools.permutations(voters, 2)
                )
                if write.is_committed or write.out["reason"] == "insufficient_overlap":
                    self.check(
                        "bundles commit just while the required overlap holds",
                        lacks != write.is_committed,
                        write,
                        voters,
                    )
