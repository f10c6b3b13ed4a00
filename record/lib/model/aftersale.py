"""An amendment changes only its leg, and attestations and statements certify what the model has."""

from __future__ import annotations

import struct
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable
from hashlib import sha256
from itertools import groupby
from typing import Any

from model.state import AMENDED, Json, State, Write, mask, share

STATES = {"booked": 0, "cancelled": 1, "held": 5, "expired": 6, "replaced": 7, "revoked": 8}


def var(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + var(number >> 7)


def vec(count: int, items: bytes = b"") -> bytes:
    return struct.pack("<I", count) + items


def string(text: str) -> bytes:
    return vec(len(text.encode()), text.encode())


def option(value: Any, encode: Callable[[Any], bytes]) -> bytes:
    return b"\0" if value is None else b"\1" + encode(value)


def hold_bytes(hold: Json) -> bytes:
    runs = [[unit for _, unit in run] for _, run in groupby(enumerate(hold["units"]), lambda pair: pair[1] - pair[0])]
    pool = sha256(f"chimera/1/pool{hold['pool']}".encode()).digest()[:16]
    return bytes([hold["leg"]]) + pool + var(len(runs)) + b"".join(var(run[0]) + var(len(run) - 1) for run in runs)


def line_of(change: Json, ledger: str) -> bytes:
    """As crates/ops/FORMAT.md has it. This load puts no mark or offer on a leg."""
    released = change.get("released", [])
    details = (
        option(change.get("terms"), bytes.fromhex)
        + vec(len(released), b"".join(map(hold_bytes, released)))
        + vec(0)
        + option(change.get("amended"), lambda amended: bytes([amended["leg"], amended.get("waive", False), 0]))
        + option(change.get("revoked_by"), lambda revoker: bytes([revoker == ledger]))
        + option(change.get("reason"), string)
        + option(change.get("extended_to_ms"), struct.Struct("<Q").pack)
    )
    head = bytes([len(change["booking"]), *change["booking"].encode(), STATES[change["state"]]])
    holds = b"".join(map(hold_bytes, change["holds"]))
    return head + var(change["time_ms"]) + holds + b"\xff" + option(details if any(details) else None, bytes)


class AfterSale(State):
    def amend(self, write: Write) -> None:
        op, out, ledger = write.op, write.out, write.op["ledger"]
        booking = self.live.get(op["booking"])
        old = [h for h in booking.holds if (h["leg"], h["ledger"]) == (op["leg"], ledger)] if booking else []
        gates = [
            ({not booking}, self.why_not(op["account"], op["booking"])),
            ({bool(booking and booking.state == "held"), bool(old and booking.state == "held")}, "unconfirmed"),
            ({not old}, "unknown_leg"),
        ]
        if not self.gates("what bars an amendment", write, gates):
            return
        if out["status"] == "refused":
            is_free = self.sure_choice(write, op["to"] | {"ledger": ledger}, op["to"], [], {})
            is_true = {
                "sold_out": not is_free,
                "max_per_account": "capped" in op["to"]["pools"][0],
                "account_limit": any(self.possible(ledger, "limit", op["account"], self.moment(write))),
            }
            self.expect("an amendment is refused only for a true reason", is_true.get(out["reason"]), write)
            return
        asked = sorted((op["leg"], ledger, name, op["to"]["count"]) for name in op["to"]["pools"])
        got = sorted((h["leg"], h["ledger"], h["pool"], len(h["units"])) for h in out["holds"])
        self.expect("an amendment gives exactly what was asked for", got == asked, write)
        before = {ledger: self.holdings(ledger, op["account"], write)}
        if booking.replacement:
            self.shift(booking.replacement, "revoked", out, revoked_by=ledger, reason=AMENDED)
        self.own(booking, old, out["time_ms"], gains=False)
        for hold in out["holds"]:
            self.take(write, ledger, hold["pool"], mask(hold["units"]), [])
        self.own(booking, out["holds"], out["time_ms"], gains=True)
        new = Counter({hold["pool"]: mask(hold["units"]) for hold in out["holds"]})
        released = [
            hold | {"units": units}
            for hold in sorted(old, key=lambda hold: hold["pool"])
            if (units := [unit for unit in hold["units"] if not new[hold["pool"]] >> unit & 1])
        ]
        booking.holds = sorted([*(h for h in booking.holds if h not in old), *out["holds"]], key=lambda h: h["leg"])
        booking.amendments.append(write)
        more = {"amended": {"ledger": ledger, "leg": op["leg"]}} | ({"released": released} if released else {})
        if op.get("waive"):
            booking.deadlines[op["leg"]], more["amended"]["waive"] = {None}, True
        self.shift(booking, "booked", out, reason=op["reason"], **more)
        self.stays_within_caps(write, op["account"], before)

    def attest(self, write: Write) -> None:
        op, out, promise = write.op, write.out, "an attestation says what stands"
        booking = self.live.get(op["booking"])
        holds = [hold for hold in booking.holds if op.get("ledger") in (None, hold["ledger"])] if booking else []
        gates = [({not booking}, self.why_not(op.get("account", write.who), op["booking"])), ({not holds}, "cancelled")]
        if self.gates(promise, write, gates):
            wanted = holds, booking.write.op.get("terms"), booking.expires_ms if booking.state == "held" else None
            self.expect(promise, tuple(map(out.get, ("holds", "terms", "expires_ms"))) == wanted, wanted, write)

    def running_totals(self, partition: str, ledger: str, account: str) -> list[tuple[int, int, bytes]]:
        totals = [(-1, 0, bytes(32))]
        own = (share(change, ledger) for change in self.changes[partition] if change["account"] == account)
        for height, changes in groupby(filter(None, own), lambda change: change["height"]):
            (_, count, digest), lines = totals[-1], [line_of(change, ledger) for change in changes]
            step = digest + struct.pack("<Q", height) + vec(sum(map(len, lines)), b"".join(lines))
            totals.append((height, count + len(lines), sha256(string("chimera/4/statement") + step).digest()))
        return totals

    def statements(self) -> None:
        known: dict[tuple[str, str, str], list[tuple[int, int, bytes]]] = {}
        for write in (write for write in self.writes.values() if write.op["op"] == "statement"):
            _, ledger, account = whose = write.op["partition"], write.op["ledger"], write.op.get("account", write.who)
            totals = known[whose] = known.get(whose) or self.running_totals(*whose)
            _, count, digest = totals[bisect_left(totals, (write.out["height"],)) - 1]
            wanted = {"ledger": ledger, "account": account, "count": count, "hash": digest.hex()}
            self.expect("a statement adds up the feed", write.out.get("statement") == wanted, wanted, write)
