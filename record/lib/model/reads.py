"""Reads, lists and feeds show what the model has at their heights."""

from __future__ import annotations

from bisect import bisect_right
from collections import defaultdict

from model.state import (
    LAPSE_MS,
    LIVE,
    NEVER,
    Json,
    State,
    Write,
    is_shared,
    mask,
    share,
    span,
    units_of,
)


class Reads(State):
    def waited(self, line: Json) -> None:
        if line["op"].get("consistency") != "local":
            self.expect(
                "a latest read waits for the verdict",
                line["t1"] - line["t0"] > line["op"]["wait_ms"] / 1000 - 0.05,
                line,
            )

    def seen_booking(self, line: Json, account: str, key: str, seen: Json) -> None:
        state, booking, ledger = self.state(account, key), self.live.get(key), line["op"].get("ledger")
        booking, clock_ms = booking if state in LIVE else None, line["t0"] * 1000 + line["clock_ms"]
        holds = [hold for hold in booking.holds if ledger in (None, hold["ledger"])] if booking else []
        if seen["state"] == "pending" and line["tag"] != "audit":
            return self.waited(line)
        if (
            seen["state"] == "expired"
            and booking
            and booking.expires_ms + LAPSE_MS <= line["t1"] * 1000 + self.slack_ms(clock_ms)
        ):
            return self.later.append((self.must_expire, booking, line))
        true = (seen["state"], seen["holds"]) == (state, holds) and (
            not booking
            or (
                seen.get("terms") == booking.write.op.get("terms")
                and seen.get("expires_ms", NEVER) == booking.expires_ms
            )
        )
        if ledger and booking and not holds:
            true = seen["state"] in ("cancelled", "revoked") and not seen["holds"]
        if ledger and line["node"].startswith(("operator", "second")) and not booking and not seen["holds"]:
            true = True  # An operator's gateway hears of no refusal, nor of a booking's end after that of its legs.
        promise = "all bookings stay, and no other is made" if line["tag"] == "audit" else "a booking reads true"
        self.expect(promise, true, state, holds, line, self.bookings.get(key))
        if booking and seen["state"] == "held":
            self.expect("an overdue hold isn't live", booking.expires_ms > clock_ms - 5, line)
            if booking.original and line["clock_ms"] == 0:
                self.expect(
                    "a held replacement lapses with its original",
                    booking.original.expires_ms + LAPSE_MS + 3000 > clock_ms,
                    line,
                    booking.original,
                )
        if line.get("floor", 0) > line["out"]["height"] and (holds or state == "unknown"):
            self.later.append((self.still_so, line, key, seen))

    def still_so(self, line: Json, key: str, seen: Json) -> None:
        if (
            (booking := self.bookings.get(key))
            and booking.write.who == line["op"].get("account", line["who"])
            or "list" in line["op"]["op"]
        ):
            self.expect("latest reads are fresh", self.as_of(booking, line["floor"])[1] == seen["state"], line, booking)

    def lists_the_newest(self, line: Json, order: Write) -> None:
        """With `overlap` a `latest` list asks one ledger's quorum, and may be of a height below a certificate's."""
        changes, seen = self.changes[line["op"]["partition"]], {each["booking"] for each in line["out"]["bookings"]}
        begin, end = (
            bisect_right(changes, height, key=lambda change: change["height"])
            for height in (line["out"]["height"], line["floor"])
        )
        missing = [
            booking
            for booking in (self.bookings[change["booking"]] for change in changes[begin:end])
            if booking.key not in seen and self.covers(order, "", self.as_of(booking, line["floor"])[2])
        ]
        self.expect("with overlap, a list has the newest bookings", not missing, missing, line)

    def read_booking(self, line: Json) -> None:
        self.seen_booking(line, line["op"].get("account", line["who"]), line["op"]["booking"], line["out"]["booking"])

    def list_bookings(self, line: Json) -> None:
        op, seen = line["op"], {each["booking"]: each for each in line["out"]["bookings"]}
        order = Write("", op, {}, "", 0, 0, {}, False)
        wanted = {
            key
            for key, booking in self.live.items()
            if "plenty" not in booking.holds[0]["pool"] and self.covers(order, "", booking.holds)
        }
        for key, each in seen.items():
            self.seen_booking(line, each["account"], key, each)
        extra = [key for key, each in seen.items() if key not in wanted and each["state"] != "pending"]
        by_ms = line["t1"] * 1000 + self.slack_ms(line["t1"] * 1000)
        missing = [
            self.live[key]
            for key in wanted - seen.keys()
            if self.live[key].expires_ms + LAPSE_MS > by_ms and "next" not in line["out"]
        ]
        if line.get("floor", 0) > line["out"]["height"] and "next" not in line["out"]:
            self.later.append((self.lists_the_newest, line, order))
        self.expect(
            "list_bookings gives what stands",
            not extra and not missing and len(seen) == len(line["out"]["bookings"]),
            extra,
            missing,
            line,
        )

    def read_account(self, line: Json) -> None:
        op, seen, when = line["op"], line["out"]["account"], ((self.counted(line), NEVER), line["t1"])
        least, most = self.units_held(op["ledger"], seen["name"], when)
        true = seen["name"] == op.get("account", line["who"]) and least <= seen["units"] <= (
            least if line["tag"] == "audit" else most
        )
        true &= seen["suspended"] in self.possible(op["ledger"], "suspended", seen["name"], when)
        true &= seen.get("max_units") in self.possible(op["ledger"], "limit", seen["name"], when)
        self.expect("an account reads true", true, least, most, line)

    def counts(self, line: Json, name: str, seen: Json) -> None:
        pool, when = self.pool(line["op"]["ledger"], name), ((line["out"]["height"], NEVER), line["t1"])
        lapsed = (
            self.lapsed(pool, line["t1"] * 1000 + self.slack_ms(line["t1"] * 1000)).bit_count()
            if len(pool.owners) < 99
            else 0
        )
        booked, total = (
            pool.booked.bit_count(),
            sum(seen.get(kind, 0) for kind in ("free", "booked", "pending", "closed")),
        )
        true = seen["booked"] <= booked <= seen["booked"] + seen["pending"] + lapsed
        if not is_shared(name) and not any(self.possible(line["op"]["ledger"], "retired", name, when)):
            true &= pool.here.bit_count() <= total <= (pool.here | pool.due).bit_count()
        self.expect("a pool reads true", true, name, booked, pool.here.bit_count(), line)
        seen["pending"] and self.waited(line)

    def search(self, line: Json) -> None:
        self.expect(
            "a search shows each pool once, in order",
            [seen["pool"] for seen in line["out"]["pools"]] == sorted(line["op"]["pools"]),
            line,
        )
        for seen in line["out"]["pools"]:
            self.counts(line, seen["pool"], seen)
            rules = seen.get("rules", {"shared": True} if seen.get("shared") else {})
            when = (line["out"]["height"], NEVER), line["t1"]
            # A node that knows its clock to be far ahead needn't end a sale by it.
            offset_ms = line["clock_ms"] if line["clock_ms"] <= 5000 else 0
            is_over = rules.get("sell_until_ms", NEVER) < line["t0"] * 1000 + offset_ms
            self.expect(
                "a search shows the rules, and offers only what can be sold",
                rules in self.possible(line["op"]["ledger"], "rules", seen["pool"], when)
                and not (is_over and (seen["free"] or any(seen.get("elsewhere", {}).values()))),
                line,
            )
            total = sum(seen.get(kind, 0) for kind in ("free", "booked", "pending", "closed")) + sum(
                seen.get("elsewhere", {}).values()
            )
            self.expect(
                "a search counts no unit twice",
                total <= self.stocked[line["op"]["ledger"], seen["pool"]].bit_count(),
                line,
            )

    def read_pool(self, line: Json) -> None:
        op, out = line["op"], line["out"]
        if line["tag"] == "idle":
            self.expect("idle pulled units go home", out["free"] == 0, line)
        if op.get("counts"):
            return self.counts(line, op["pool"], out)
        pool, when, ledger = self.pool(op["ledger"], op["pool"]), ((out["height"], NEVER), line["t1"]), op["ledger"]
        free, booked, pending, closed = (mask(out.get(kind, [])) for kind in ("free", "booked", "pending", "closed"))
        lapsed, retired = (
            self.lapsed(pool, line["t1"] * 1000 + self.slack_ms(line["t1"] * 1000)),
            self.possible(ledger, "retired", op["pool"], when),
        )
        every, owners = (
            free | booked | pending | closed,
            {unit: [owner.key for owner in own] for unit, own in pool.owners.items()},
        )
        true = (
            not booked & ~pool.booked
            and not pool.booked & ~(booked | pending | lapsed)
            and every == free + booked + pending + closed
        )
        self.expect("a pool reads true", true and not (pending and line["tag"] == "audit"), owners, line)
        self.later += [
            (self.must_expire, owner, line)
            for unit in units_of(lapsed & ~booked & ~pending)
            for owner in pool.owners[unit]
        ]
        if not is_shared(op["pool"]):
            self.land(pool, every, line["t1"])
            self.expect(
                "a unit is in one place",
                not every & ~pool.here and (any(retired) or every == pool.here),
                list(units_of(pool.here)),
                line,
            )
        self.expect(
            "closures, rules and retirements read true",
            (not free or not all(retired))
            and any(closed == (free | closed) & each for each in self.possible(ledger, "closed", op["pool"], when))
            and out.get("rules", {}) in self.possible(ledger, "rules", op["pool"], when),
            line,
        )
        self.expect(
            "an overdue hold isn't live",
            not booked & self.lapsed(pool, line["t0"] * 1000 + line["clock_ms"], 1005),
            owners,
            line,
        )
        old = [
            unit
            for unit in units_of(self.lapsed(pool, line["t0"] * 1000, LAPSE_MS + 3000))
            if all(
                max(each.history[-1][0] for each in (owner, owner.original, owner.replacement) if each)
                < self.committed(line) - 40
                for owner in pool.owners[unit]
            )
        ]
        if (
            old
            and op.get("consistency") == "latest"
            and self.slack_ms(line["t0"] * 1000) < 1000
            and line["t0"] > self.last_event(line["t0"]) + 3
        ):
            self.expect(
                "a solo ledger frees its units of old holds", not mask(old) & (booked | pending), old, owners, line
            )
        if line["clock_ms"] < -5000:
            self.expect(
                "a slow clock shows no lapsed hold",
                not booked & self.lapsed(pool, line["t0"] * 1000, LAPSE_MS + 2000),
                line,
            )
        pending and self.waited(line)

    def feeds(self) -> None:
        for line in (line for line in self.record if "astray" in line):
            self.expect("a feed takes no other feed's cursor", line["code"] == "invalid", line)
        pages: dict[tuple[str, str], list[Json]] = defaultdict(list)
        for line in (line for line in self.answered if line["op"]["op"] == "feed"):
            pages[line["op"]["partition"], line["who"]].append(line)
        for (partition, who), lines in pages.items():
            changes = [change for line in lines if line["tag"] == "audit" for change in line["out"]["changes"]]
            for account in self.net["accounts"]:
                model = [change for change in self.changes[partition] if change["account"] == account]
                model = (
                    list(filter(None, (share(change, who) for change in model)))
                    if who in self.net["ledgers"]
                    else model * (who == account)
                )
                own = [change for change in changes if change["account"] == account]
                self.expect(
                    "a feed has every change and no other",
                    own == model,
                    partition,
                    who,
                    next(((a, b) for a, b in zip([*own, None], [*model, None]) if a != b), None),
                )
                self.checks["a feed has every change and no other"] += len(model)
            moves = [
                (
                    w.out["height"],
                    w.op["key"],
                    w.op.get("to"),
                    [(hold["pool"], mask(hold["units"])) for hold in w.out["holds"]],
                )
                for w in self.departures[partition, who]
            ]
            heights, cursors = [change["height"] for change in changes], {None: (0, 0)}
            self.expect("a feed resumes at any node", heights == sorted(heights), partition, who)
            for line in lines:
                out, (start, first) = line["out"], cursors.get(line["op"].get("cursor"), (0, 0))
                gone = [
                    (m["height"], m["key"], m.get("to"), [(lot["pool"], span(lot["units"])) for lot in m["moved"]])
                    for m in out.get("moves", [])
                ]
                end, last = cursors[out["next"]] = start + len(out["changes"]), first + len(gone)
                standing = self.committed(line) if gone else out["height"]
                self.expect(
                    "a feed resumes at any node",
                    out["changes"] == changes[start:end]
                    and (out["more"] or end >= bisect_right(heights, standing))
                    and all(change["height"] <= out["height"] for change in out["changes"]),
                    changes[start : start + 2],
                    line,
                )
                self.expect(
                    "a feed has every move",
                    gone == moves[first:last]
                    and all(move[0] <= out["height"] for move in gone)
                    and (out["more"] or last >= bisect_right(moves, self.committed(line), key=lambda move: move[0])),
                    moves[first : first + 2],
                    line,
                )

    def listings(self) -> None:
        for line in (line for line in self.record if "listing" in line):
            order = Write("", line["listing"], {}, "", 0, 0, {}, False)
            wanted = sorted(
                key
                for key, booking in self.bookings.items()
                if booking.state in LIVE and self.covers(order, "", booking.holds)
            )
            self.expect(
                "list_bookings gives what stands",
                sorted(line["listed"]) == wanted,
                set(wanted) ^ set(line["listed"]),
                line["status"],
            )
