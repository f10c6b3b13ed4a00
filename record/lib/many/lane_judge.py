"""Replays each lane, and requires of every answer its one right value."""

import copy
from collections import defaultdict
from math import inf

from many.bookings import Keys
from many.checker import Events
from many.faults import STALL_S
from many.history import Write, items
from many.lanes import SIZE, Lane, kept, sold
from net import Json

# An option may be passed over after that long, and a change be given up.
OPTION_S, CHANGE_S = 3, 15
PASSING = ("no_connection", "overloaded", "partition_unavailable", "behind")


class LaneChecker(Keys, Events):
    def judge_lanes(self) -> None:
        tagged = defaultdict(list)
        for call in self.calls:
            tagged[call["tag"].removeprefix("lazy ")].append(call)
        for event in self.events["lane"]:
            lane, applied = Lane(event["pool"], event["hub"], event["is_counted"]), set()
            # By partition and ledger, the units that were booked from each height on.
            pasts = defaultdict(lambda: [(0, set())])
            for call in tagged[lane.pool]:
                op, out = call["op"], call["out"]
                if out["status"] == "ok":
                    getattr(self, f"check_{op['op']}")(lane, call, pasts)
                elif out["status"] == "error":
                    self.check("an error is one that is worth a repeat", out["error"]["code"] in PASSING, call)
                elif "height" in out and op["key"] not in applied:
                    applied.add(op["key"])
                    write, before = self.writes[op["key"]], copy.deepcopy(lane)
                    self.check_write(lane, write)
                    lane.apply(write.who, op, out)
                    self.check_amid(before, write, tagged[f"amid {op['key']}"])
                    for step in (out, out.get("replaced")):
                        for ledger in step["partition"].split("+") if step and write.who in self.accounts else ():
                            units = set(lane.taken(ledger, step["partition"]))
                            pasts[step["partition"], ledger].append((step["height"], units))

    def check_write(self, lane: Lane, write: Write) -> None:
        op, out = write.op, write.out
        if op["op"] == "book":
            self.check_booking(lane, write)
        elif op["op"] == "set_capacity":
            is_late = op["version"] < lane.versions.get(write.who, 1)
            self.check(
                "a count is refused just if it is late",
                out.get("reason") == ("stale_version" if is_late else None),
                write,
            )
        elif op["op"] == "cancel":
            self.check("a cancel finds its booking standing", out.get("effect") == "released", write)
        elif op["op"] != "move":
            self.check("an operator's sound write commits", write.is_committed, write)

    def check_booking(self, lane: Lane, write: Write) -> None:
        op, out, legs = write.op, write.out, sold(write.op)
        fits = lambda leg, option: option["pools"] == ["deep"] or option["count"] <= lane.free(leg["ledger"])
        served = [[option for option in leg.get("any_of", [leg]) if fits(leg, option)] for leg in legs]
        if not write.is_committed:
            is_overdue = out["reason"] == "given_up" and "replaces" in op and write.t1 - write.t0 > CHANGE_S
            is_short = out["reason"] == "sold_out" and not served[out["leg"]]
            self.check("a refused leg can't be had", is_overdue or is_short, write, lane)
            return
        self.check("nothing is sold beyond the stock, a count or a closure", all(served), write, lane)
        for number, (leg, options) in enumerate(zip(legs, served)):
            got = [(h["ledger"], h["pool"], len(h["units"])) for h in out["holds"] if h["leg"] == number]
            options = options[: None if write.t1 - write.t0 > OPTION_S else 1]
            wanted = [[(leg["ledger"], option["pools"][0], option["count"])] for option in options]
            self.check("a leg gets its first option that can be had", got in wanted or not options, write, lane)
        held = {item for trip in lane.trips.values() for item in items(trip.holds)}
        self.check("no unit is booked twice", not held & items(out["holds"]), write, lane)
        if "replaces" in op:
            going = [hold for hold in lane.trips[op["replaces"]["booking"]].holds if hold["leg"] not in kept(op)]
            end = out.get("replaced", {})
            self.check(
                "a change releases just the legs that it doesn't keep",
                end.get("status") == "committed" and items(end.get("holds")) == items(going),
                write,
                going,
            )

    def check_amid(self, lane: Lane, write: Write, calls: list[Json]) -> None:
        """The reads during a change, which were sent one after the other."""
        has_happened = False
        for call in (call for call in calls if call["out"]["status"] == "ok"):
            op, out, old = call["op"], call["out"], lane.trips[write.op["replaces"]["booking"]].holds
            staying = items([hold for hold in old if hold["leg"] in kept(write.op)])
            if op["op"] == "read_pool":
                free = {(op["ledger"], op["pool"], unit) for unit in out["free"]}
                self.check("a kept leg is never free", not free & staying, call, write)
            elif (state := out["booking"]["state"]) != "pending":
                shown = items(out["booking"].get("holds")) if state == "booked" else set()
                is_new = op["booking"] == write.op["key"]
                before, after = (set(), items(write.out.get("holds"))) if is_new else (items(old), staying)
                allowed = [before] * (not has_happened) + [after] * write.is_committed
                self.check("no reader sees half of a change", shown in allowed, call, write)
                has_happened |= shown != before

    def check_read_pool(self, lane: Lane, call: Json, pasts: dict) -> None:
        op, out = call["op"], call["out"]
        ledger, past = op["ledger"], pasts[op["partition"], op["ledger"]]
        booked, pending, free = (set(out.get(name, ())) for name in ("booked", "pending", "free"))
        shows = lambda units: booked <= units <= booked | pending
        if call["tag"].startswith("lazy"):
            is_joint = out["token"].endswith(f"-all-{out['height']}")
            reached = [units for height, units in past if height <= out["height"]]
            self.check(
                "a local read shows a prefix", any(map(shows, reached[-1:] if is_joint else reached)), call, past
            )
            return
        self.check(
            "a fresh read shows a pool as it is",
            shows(past[-1][1]) and not free & set(lane.taken(ledger)) and len(free) <= lane.free(ledger),
            call,
            lane,
        )
        if lane.is_counted and "after" not in op:
            count = {"units": lane.sizes.get(ledger, SIZE), "version": lane.versions.get(ledger, 1)}
            self.check(
                "a latest read shows the last count", count.items() <= out.get("capacity", {}).items(), call, lane
            )

    def check_search(self, lane: Lane, call: Json, pasts: dict) -> None:
        op = call["op"]
        for shown in call["out"]["pools"]:
            here = len(lane.taken(op["ledger"], op["partition"]))
            self.check(
                "a fresh search shows a pool as it is",
                shown["booked"] <= here <= shown["booked"] + shown["pending"]
                and shown["free"] <= lane.free(op["ledger"]),
                call,
                lane,
            )

    def check_check(self, lane: Lane, call: Json, pasts: dict) -> None:
        option, verdict = call["op"]["options"][0], call["out"]["options"][0]
        if verdict.get("reason") != "busy":
            self.check("a check is exact", verdict["available"] == (option["count"] <= lane.free(lane.hub)), call, lane)

    def check_read_booking(self, lane: Lane, call: Json, pasts: dict) -> None:
        trip, out = lane.trips.get(call["op"]["booking"]), call["out"]
        for shown in out.get("bookings") or [out["booking"]]:
            is_right = shown["state"] == ("booked" if trip else "cancelled")
            is_right &= not trip or items(shown.get("holds")) == items(trip.holds)
            self.check("a fresh read shows a booking as it is", is_right or shown["state"] == "pending", call, trip)

    def judge_feeds(self) -> None:
        """Each write that has had an effect is in the feeds once, and nothing else is."""
        due = defaultdict(list)
        for write in (write for write in self.of_kind("book", "cancel") if write.is_committed):
            op, out = write.op, write.out
            due[op.get("booking", op["key"])].append((out["height"], "booked" if op["op"] == "book" else "cancelled"))
            if out.get("replaced", {}).get("holds"):
                due[op["replaces"]["booking"]].append(
                    (out["replaced"]["height"], "booked" if kept(op) else "cancelled")
                )
        intents = defaultdict(list)
        for key in due.keys() | self.lives.keys():
            life = self.lives.get(key, [])
            for change in (change for change in life if "intent" in change):
                intents[change["intent"]["key"]].append(change["intent"]["state"])
            shown = [(change["height"], change["state"]) for change in life if "intent" not in change]
            self.check("the feeds have just the certified changes", shown == sorted(due[key]), key, due[key], life)
        for write in (write for write in self.writes.values() if "replaces" in write.op):
            allowed = (
                [["open", "confirmed"]] if write.is_committed else [[], *[["open", "cancelled"]] * bool(write.out)]
            )
            self.check("an intent ends as its change did", intents[write.op["key"]] in allowed, write)
        for (who, _), changes in self.feeds.items():
            for change in changes if who not in self.accounts else ():
                is_own = items(change["holds"]) == items(change["holds"], who)
                self.check(
                    "a ledger is shown only its own legs, and no intent", is_own and "intent" not in change, change
                )

    def judge_lags(self) -> None:
        """A gateway gets the time of a stall from the end of the last fault."""
        marks = sorted((event["t0"], kind) for kind in ("fault", "restore") for event in self.events[kind])
        calms = [
            (since, until)
            for (since, kind), (until, _) in zip([(0, ""), *marks], [*marks, (inf, "")])
            if kind != "fault"
        ]
        self.lags = []
        for event in self.events["lag"]:
            seconds = max(min(until, event["t1"]) - max(since, event["t0"]) for since, until in calms)
            self.check("a local read catches up by itself", seconds < STALL_S, event)
            self.lags += [seconds] * any(since + 5 < event["t0"] and event["t1"] < until for since, until in calms)
