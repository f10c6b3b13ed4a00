"""Each unit is in one place, as it is stocked, moved and withdrawn."""

from __future__ import annotations

from collections import Counter, defaultdict, deque
from typing import Any

from model.state import (
    LAPSE_MS,
    Booking,
    Pool,
    State,
    Write,
    is_shared,
    mask,
    span,
    units_of,
)


class Units(State):
    def routes(self) -> None:
        """Follows each unit of the pools that aren't shared, always by its earliest departure from where it is."""
        leaving: dict[tuple[str, str, int], dict[str | None, deque[Write]]] = defaultdict(lambda: defaultdict(deque))
        self.stocked: dict[tuple[str, str], int] = defaultdict(int)
        self.gone: Counter[tuple[str, str, int]] = Counter()
        for write in sorted((w for w in self.writes.values() if "ledger" in w.op), key=lambda write: write.place):
            op, out = write.op, write.out
            if op["op"] == "stock":
                wanted = "already_stocked" if write.tag == "stocked twice" else None
                self.expect("stock is refused only if the ledger has the units", out.get("reason") == wanted, write)
                for name in op["pools"] if out["status"] == "committed" else []:
                    if write.tag == "set-up":
                        self.pools[op["partition"], op["ledger"], name].here |= span(op["units"])
                        self.stocked[op["ledger"], name] |= span(op["units"])
                    else:
                        leaving[op["ledger"], name, unit := int(op["units"].split("-")[0])][None].append(write)
                        self.gone[op["ledger"], name, unit] -= 1
            for hold in out.get("holds", []) if op["op"] in ("move", "withdraw") else []:
                for unit in hold["units"]:
                    leaving[op["ledger"], hold["pool"], unit][out["partition"]].append(write)
                    self.gone[op["ledger"], hold["pool"], unit] += op["op"] == "withdraw"
        for (ledger, name, unit), exits in (item for item in leaving.items() if not is_shared(item[0][1])):
            place = next((p for p in self.net["partitions"] if self.pools[p, ledger, name].here >> unit & 1), "")
            while exits[place]:
                write = exits[place].popleft()
                if place := write.op["partition"] if write.op["op"] == "stock" else write.op.get("to"):
                    self.pools[place, ledger, name].arrivals[unit].append(write)
            self.expect("a unit is in one place", not any(exits.values()), ledger, name, unit, dict(exits))
        for pool in self.pools.values():
            pool.due = mask(pool.arrivals) & ~pool.here

    def land(self, pool: Pool, bits: int, seen: float) -> None:
        for unit in units_of(bits & pool.due):
            move = pool.arrivals[unit].popleft()
            self.expect("a unit is in one place", move.sent < seen, "here before its move was sent", unit, move)
        pool.here, pool.due = pool.here | bits & pool.due, pool.due & ~bits

    def arrive(self, write: Write) -> None:
        for name in write.op["pools"]:
            pool = self.pool(write.op["ledger"], name)
            late = mask(unit for unit, moves in pool.arrivals.items() if write in moves)
            self.expect("a unit is in one place", not late & ~pool.due, "arrived before it left", write)
            self.land(pool, late, write.answered)

    def lapsed(self, pool: Pool, time_ms: float, wait_ms: int = LAPSE_MS) -> int:
        """The units that have only owners whose deadline is that long past."""
        return mask(
            unit for unit, owners in pool.owners.items() if all(o.expires_ms + wait_ms <= time_ms for o in owners)
        )

    def must_expire(self, booking: Booking, evidence: Any) -> None:
        self.expect("a lapsed hold ends as expired", booking.state == "expired", booking, evidence)

    def move(self, write: Write) -> None:
        op, out, when = write.op, write.out, self.moment(write)
        self.departures[self.partition, op["ledger"]] += [write] * (out["status"] == "committed")
        got = {hold["pool"]: mask(hold["units"]) for hold in out.get("holds", [])}
        wanted, listed = op.get("count") or len(op["units"]), mask(op["units"]) if "units" in op else -1
        proper = got.keys() <= set(op["pools"]) and all(
            bits and not bits & ~listed and bits.bit_count() <= wanted for bits in got.values()
        )
        proper &= bool(got) == (out["status"] == "committed")
        if got and op.get("all_or_none"):
            proper &= [bits.bit_count() for bits in got.values()] == [wanted] * len(op["pools"])
        if got and op.get("same_units"):
            proper &= len(got) == len(op["pools"]) and len(set(got.values())) == 1
        self.expect("a move takes what it asks for", proper, write)
        for name in op["pools"]:
            pool, bits, retired = (
                self.pool(op["ledger"], name),
                got.get(name, 0),
                self.possible(op["ledger"], "retired", name, when),
            )
            self.expect("a retired pool sells and moves nothing", not bits or not all(retired), write)
            if bits & pool.booked:
                owners = [owner for unit in units_of(bits & pool.booked) for owner in pool.owners[unit]]
                if self.expect(
                    "no booked unit is moved",
                    not bits & pool.booked & ~self.lapsed(pool, out["time_ms"]),
                    write,
                    owners,
                ):
                    self.later += [(self.must_expire, owner, write) for owner in owners]
            self.checks["no booked unit is moved"] += bool(bits)
            if not is_shared(name):
                self.land(pool, bits, write.answered)
                self.expect("a unit is in one place", not bits & ~pool.here, "not here", write)
                free = pool.here & ~pool.booked & listed
                is_sure = (
                    "+" not in self.partition
                    or self.is_calm(write.sent - 5, write.answered + 5)
                    and "unsettled" not in out
                )
                if is_sure and not any(retired) and not {"same_units", "all_or_none"} & op.keys():
                    self.expect("a move takes what is free", bits.bit_count() >= min(wanted, free.bit_count()), write)
                pool.here &= ~bits
                pool.due |= mask(unit for unit in units_of(bits) if pool.arrivals[unit])

    withdraw = move

    def across_partitions(self) -> None:
        for (ledger, name), tenures in self.tenures.items():
            last = None
            for tenure in sorted(tenures):
                if last and last[0] == tenure[0] and last[3] != tenure[3]:
                    self.expect(
                        "no unit is held in two partitions",
                        min(last[2] - tenure[1], tenure[2] - last[1]) <= self.slack_ms(tenure[1]),
                        ledger,
                        name,
                        last,
                        tenure,
                    )
                last = tenure if not last or last[0] != tenure[0] or tenure[2] > last[2] else last

    def conservation(self) -> None:
        seen: dict[tuple[str, str], dict[str, set[int]]] = defaultdict(lambda: defaultdict(set))
        for line in (line for line in self.answered if line["tag"] == "audit" and line["op"]["op"] == "read_pool"):
            units = mask(unit for kind in ("free", "booked", "pending", "closed") for unit in line["out"].get(kind, []))
            seen[line["op"]["ledger"], line["op"]["pool"]][line["op"]["partition"]].add(units)
        for (ledger, name), places in (item for item in seen.items() if not item[0][1].startswith("day/")):
            gone = {unit: self.gone[ledger, name, unit] for unit in units_of(self.stocked[ledger, name])}
            units = sorted(unit for views in places.values() for unit in units_of(min(views)))
            self.expect(
                "at the end each unit is in one place, at every node",
                all(len(views) == 1 for views in places.values())
                and units == [unit for unit, count in gone.items() if not count]
                and set(gone.values()) <= {0, 1},
                ledger,
                name,
                {partition: [list(units_of(view)) for view in views] for partition, views in places.items()},
                gone,
            )
