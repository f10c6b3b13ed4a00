"""Keys keep their outcomes, and bookings change only for a cause."""

import itertools
from collections import defaultdict

from many.history import LIVE, SLACK_S, items, partition_of
from many.judge import Judge, serves
from model.state import WAITS, has_waited

CERTIFIED = (
    "status",
    "reason",
    "leg",
    "effect",
    "height",
    "index",
    "holds",
    "moved",
    "time_ms",
    "expires_ms",
    "partition",
)


class Keys(Judge):
    def judge_keys(self) -> None:
        for call in self.calls:
            if call["out"]["status"] == "pending":
                self.check(WAITS, has_waited(call["op"], call["out"], call["t1"] - call["t0"]), call)
            if call["out"]["status"] in ("committed", "refused"):
                first = self.writes[call["op"]["key"]].out
                name = (
                    "an overlap answer is upheld" if call["out"]["assurance"] == "overlap" else "a key has one outcome"
                )
                self.check(name, all(call["out"].get(n) == first.get(n) for n in CERTIFIED), call, first)
        chains = defaultdict(list)
        for write in self.final:
            if write.who in self.accounts:
                chains[write.out["partition"]].append(write)
        for writes in chains.values():
            writes.sort(key=lambda write: (write.out["height"], write.out["index"]))
            latest = writes[0]
            for before, write in itertools.pairwise(writes):
                is_apart = any(before.out[n] != write.out[n] for n in ("height", "index"))
                self.check("one order, which respects real time", is_apart and latest.t0 < write.t1, latest, write)
                latest = max(latest, write, key=lambda write: write.t0)


class Bookings(Keys):
    def judge_bookings(self) -> None:
        for write in self.of_kind("book"):
            op, out, life = write.op, write.out, self.lives.get(write.op["key"])
            if not write.is_committed:
                self.check("a refused booking takes nothing", not life, write, life)
                continue
            wanted = {
                "partition": partition_of(op),
                "height": out["height"],
                "holds": out["holds"],
                "account": write.who,
                "state": "held" if "hold_ms" in op else "booked",
            }
            self.check(
                "a certified booking is in its account's feed", life and wanted.items() <= life[0].items(), write, life
            )
            for number, leg in enumerate(op["legs"]):
                got = [hold for hold in out["holds"] if hold["leg"] == number and hold["ledger"] == leg["ledger"]]
                self.check(
                    "each leg holds what it asked for",
                    [hold["pool"] for hold in got] == leg["pools"]
                    and serves(leg, [set(hold["units"]) for hold in got])
                    and all(len(hold["units"]) == leg.get("count", 1) for hold in got),
                    write,
                )
        for key, life in self.lives.items():
            self.check("an error books nothing", key in self.writes and self.writes[key].may_have_arrived, life)

    def judge_lives(self) -> None:
        causes = defaultdict(set)
        for write in self.of_kind("cancel", "confirm", "extend", "amend"):
            life, out = self.lives.get(write.op["booking"], []), write.out
            said = out.get("effect") or out.get("reason") or "amended"
            causes[write.op["booking"], out["height"]].add(said)
            there = [change for change in life if change["height"] == out["height"]]
            states = {c["state"] for c in there + [change for change in life if change["height"] < out["height"]][-1:]}
            is_true = {
                "released": any(c["state"] == "cancelled" or "legs" in write.op and "released" in c for c in there),
                "confirmed": any(c["state"] == "booked" for c in there)
                and write.time < self.deadline(write.op["booking"]),
                "extended": any(c.get("extended_to_ms") == out.get("expires_ms") for c in there),
                "amended": any("amended" in c and items(out.get("holds")) <= items(c["holds"]) for c in there),
                "already_confirmed": "booked" in states,
                "unconfirmed": "held" in states,
                "preempted": False,
                "unknown_booking": False,
                "was_refused": False,
                "not_allowed": write.op["op"] in ("amend", "extend"),
                "account_suspended": write.op["op"] != "cancel",
            }
            for state in ("cancelled", "expired", "replaced", "revoked"):
                is_true[state] = is_true[f"already_{state}"] = state in states or "legs" in write.op
            is_true["revoked"] |= "leg" in write.op and any(
                "revoked_by" in c and c["height"] <= out["height"] for c in life
            )
            self.check("a change says truly what it did", is_true.get(said, True), write, life)
        revocations = [write for write in self.writes.values() if write.op["op"] == "revoke"]
        for key, life in self.lives.items():
            old = self.writes[key].op.get("replaces") if key in self.writes else None
            for before, change in itertools.pairwise(life):
                said, height = causes[key, change["height"]], change["height"]
                if (
                    before["state"] == "held"
                    and change["state"] not in LIVE
                    and any(c["height"] == height for c in self.lives.get(old, ()))
                ):
                    has_cause = True
                elif "revoked_by" in change:
                    gone = items(change.get("released") or change["holds"], change["revoked_by"])
                    has_cause = any(
                        w.who == change["revoked_by"]
                        and w.t0 - SLACK_S < change["time"] < w.t1 + SLACK_S
                        and (w.op.get("booking") == key or {item[1] for item in gone} & set(w.op.get("pools", ())))
                        for w in revocations
                    )
                elif change["state"] == "expired":
                    has_cause = before["state"] == "held" and change["time"] >= self.deadline(key)
                elif change["state"] == "replaced":
                    has_cause = any(
                        (c["height"], c["state"]) == (height, "booked")
                        for c in self.lives.get(change["replaced_by"], ())
                    )
                else:
                    has_cause = (
                        "amended"
                        if "amended" in change
                        else "extended"
                        if "extended_to_ms" in change
                        else "released"
                        if change["state"] == "cancelled" or "released" in change
                        else "confirmed"
                    ) in said
                self.check(
                    "a booking changes only for a cause, and ends once",
                    has_cause and before["state"] in LIVE,
                    change,
                    life,
                )
            self.check("every hold ends", life[-1]["state"] != "held", life)
            if old and (start := next((change for change in life if change["state"] == "booked"), None)):
                end = self.lives.get(old, [{}])[-1]
                self.check(
                    "a replacement ends the old booking",
                    (end.get("replaced_by"), end.get("height")) == (key, start["height"]),
                    life,
                    end,
                )
        for write in (w for w in revocations if w.is_committed):
            for pool in write.op.get("pools") or [pool for ledger, pool in self.pools if ledger == write.who]:
                for stint in itertools.chain(*self.stints[write.who, pool].values()):
                    if write.op.get("booking", stint.key) == stint.key and stint.seen_to_start < write.t0 < stint.end:
                        self.check("a revocation leaves nothing standing", stint.end < write.t1 + SLACK_S, write, stint)

    def judge_offers(self) -> None:
        for event in self.events["false offer"]:
            self.check(
                "a false offer leaves the key unused", not getattr(self.writes.get(event["key"]), "out", None), event
            )
        for write in self.of_kind("book"):
            for number, leg in enumerate(write.op["legs"] * write.is_committed):
                if leg["pools"] == ["offered"]:
                    offer, notes = leg.get("offer"), self.lives.get(write.op["key"], [{}])[0].get("legs", [])
                    self.check(
                        "a sale on offer has one, in time, and shows its terms",
                        offer
                        and offer["expires_ms"] > write.out["time_ms"]
                        and {"leg": number, "terms": offer["terms"]} in notes,
                        write,
                        notes,
                    )
