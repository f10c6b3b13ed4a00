"""What must hold after an upgrade, and after going back. Each check is named for its promise."""

import asyncio
import json
import re
import subprocess
from collections import Counter, defaultdict
from pathlib import Path

from net import FINAL, Json, has_ended
from upgrade.load import ACCOUNT, BRIEF_MS, Load, Reader, Write

GIST = ("status", "partition", "height", "index", "reason", "effect", "holds", "moved", "expires_ms")
SAME, ANSWERED, STANDS, VERIFIES, RESUMES, COUNTED = (
    "a repeated key has its first outcome",
    "an unanswered write gets an outcome",
    "a booking reads as it was left, after its old token and certificate",
    "a certificate verifies",
    "a cursor misses nothing and repeats nothing",
    "each unit is free in one place or has one booking",
)


def gist(out: Json) -> list[object]:
    return [out.get(field) for field in GIST]


def items(pages: list[Json]) -> dict[tuple[str, str], list[object]]:
    """By partition and list, since only those have an order. Later releases add other fields."""
    found = defaultdict(list)
    for page in pages:
        for kind in ("changes", "moves", "pools"):
            for item in page.get(kind, ()):
                fields = ("height", "account", "booking", "state", "holds", "key", "to", "moved", "pool")
                found[item.get("partition", ""), kind].append([item.get(field) for field in fields])
    return found


class Audit:
    def __init__(self, load: Load) -> None:
        self.load, self.net, self.checks, self.breaches = load, load.net, Counter(), defaultdict(list)
        self.answered = [Write(write.who, write.op, write.out) for write in load.writes if write.out]
        self.proofs, self.planted = [write.out for write in self.answered], set()

    def check(self, name: str, holds: object, *evidence: object) -> None:
        self.checks[name] += 1
        if not holds:
            self.breaches[name].append(evidence)

    async def repeat(self, write: Write, name: str = SAME) -> None:
        out = await self.load.insist(write.who, write.op)
        if write.out:
            self.check(name, gist(out) == gist(write.out), write.op, gist(write.out), gist(out), out.get("error"))
        else:
            self.check(ANSWERED, out["status"] in FINAL, write.op, out)
        if out["status"] in FINAL:
            self.proofs.append(out)
            write.out = write.out or out

    def bookings(self) -> list[tuple[Write, str]]:
        """Each with the state that its writes have left it in."""
        done = [write for write in self.load.writes if write.out]
        deeds = {w.op["booking"]: w.op["op"] for w in done if "booking" in w.op and w.out["status"] == "committed"}

        def state(write: Write) -> str:
            if write.out["status"] == "refused":
                return "refused"
            untouched = {None: "booked", BRIEF_MS: "expired"}.get(write.op.get("hold_ms"), "held")
            return {"cancel": "cancelled", "confirm": "booked"}.get(deeds.get(write.op["key"]), untouched)

        return [(write, state(write)) for write in done if write.op["op"] == "book"]

    async def read(self, write: Write, state: str) -> None:
        op = {"op": "read_booking", "partition": write.out["partition"], "booking": write.op["key"]}
        read = await self.load.insist(ACCOUNT, op | {"after": [write.out["token"], write.out["certificate"]]})
        holds, booking = write.out["holds"] if state in ("booked", "held") else [], read.get("booking", {})
        self.check(STANDS, (booking.get("state"), booking.get("holds")) == (state, holds), op, state, holds, read)

    async def commit(self, name: str, op: Json) -> None:
        out = await self.load.insist(ACCOUNT, op)
        self.check(name, out["status"] == "committed", op, gist(out), out.get("error"))
        self.load.writes.append(Write(ACCOUNT, op, out if out["status"] in FINAL else None))

    async def end_hold(self, hold: Write) -> None:
        deed = self.load.rng.choice(("confirm", "cancel"))
        op = self.load.new(deed, partition=hold.out["partition"], booking=hold.op["key"])
        await self.commit("an open hold can be confirmed or cancelled", op)

    async def resume(self, reader: Reader) -> None:
        rest = await self.load.pages(reader.who, reader.op, reader.cursor)
        whole = await self.load.pages(reader.who, reader.op, None)
        is_read = all(page["status"] == "ok" for page in rest + whole)
        self.check(RESUMES, is_read and items(reader.seen + rest) == items(whole), reader.op, reader.cursor, rest[-1])

    async def count(self, ledger: str, pool: str, taken: dict[tuple[str, str, str], list[int]]) -> None:
        # The idle units of a shared pool go home by themselves, perhaps between two reads.
        for _ in range(10 if pool == "shared" else 1):
            units, wrong = [], []
            for partition in self.load.partitions_of(ledger):
                op = {"op": "read_pool", "partition": partition, "ledger": ledger, "pool": pool}
                read = await self.load.insist(ledger, op)
                units += read.get("free", []) + read.get("booked", [])
                wrong += [partition] * (read.get("booked", []) != sorted(taken[partition, ledger, pool]))
            stocked = Counter(range(self.load.stocked[ledger, pool]))
            if wrong or Counter(units) == stocked:
                break
            await asyncio.sleep(2)
        lost, doubled = stocked - Counter(units), Counter(units) - stocked
        self.check(COUNTED, not (wrong or lost or doubled), ledger, pool, wrong, list(lost), list(doubled))

    async def census(self) -> None:
        taken = defaultdict(list)
        for write, state in self.bookings():
            for hold in write.out["holds"] if state in ("booked", "held") else ():
                taken[write.out["partition"], hold["ledger"], hold["pool"]] += hold["units"]
        await self.load.together(self.count(*pool, taken) for pool in self.load.stocked)

    def verify(self) -> None:
        (folder := self.load.folder / "outcomes").mkdir()
        files = [folder / f"{number}.json" for number in range(len(self.proofs))]
        for file, out in zip(files, self.proofs):
            file.write_text(json.dumps(out))
        for first in range(0, len(files), 2000):
            some = files[first : first + 2000]
            ran = self.net.run("verify", "--json", "--genesis", self.net.dir / "genesis.json", *some)
            verdicts = [json.loads(line) for line in ran.stdout.splitlines()]
            for file, verdict in zip(some, verdicts, strict=True):
                self.check(VERIFIES, verdict["valid"], file.name, verdict)

    def plant_lies(self) -> None:
        """A booking was told other units, a reader has seen too little, and a write can have no outcome."""
        write = next(write for write, state in self.bookings() if state == "booked")
        write.out = self.proofs[0] = write.out | {"holds": [hold | {"units": [65_000]} for hold in write.out["holds"]]}
        next(reader for reader in self.load.readers if reader.seen[0].get("changes")).seen[0]["changes"].pop()
        self.load.writes.append(Write(ACCOUNT, self.load.new("book", legs=[]), None))
        self.planted = {SAME, ANSWERED, STANDS, VERIFIES, RESUMES, COUNTED}

    async def beside_a_laggard(self) -> None:
        load, live = self.load, self.load.live_ledgers()
        bundles = (load.booking(name, load.pools[-1:]) for name in load.partitions if set(name.split("+")) <= live)
        await load.together(self.commit("ledgers sell while a partner hasn't upgraded", op) for op in bundles)

    async def after_upgrade(self, with_lies: bool) -> None:
        load = self.load
        if with_lies:
            self.plant_lies()
        await load.together(map(self.repeat, list(load.writes)))
        await asyncio.sleep(BRIEF_MS / 1000)
        await load.together(self.read(*booking) for booking in self.bookings())
        await load.together(self.end_hold(write) for write, state in self.bookings() if state == "held")
        bundles = (load.booking(name, load.pools[-1:]) for name in load.partitions)
        await load.together(self.commit("every partition takes a new bundle", op) for op in bundles)
        await self.census()
        await load.together(map(self.resume, load.readers))
        self.verify()
        for node in self.net.nodes.values():
            log = (self.net.dir / "logs" / f"{node.name}.log").read_text(errors="replace")
            errors = re.findall(r".*(?:ERROR|panicked).*", log)
            self.check("no process ends or logs an error", not errors and not has_ended(node.pidfd), node.name, errors)

    def refuses_the_data(self, program: Path) -> None:
        for node in self.net.nodes.values():
            ran = subprocess.run(["timeout", "10", program, *node.command[1:]], capture_output=True, text=True)
            self.check("the earlier release refuses the upgraded data", ran.returncode == 1, node.name, ran.stderr)

    async def after_going_back(self) -> None:
        name = "the copies have every outcome from before the upgrade"
        await self.load.together(self.repeat(write, name) for write in self.answered)

    def report(self) -> tuple[bool, str]:
        for name, count in self.checks.items():
            print(f"{count:7} checks, {len(self.breaches[name]):5} breaches: {name}")
            for evidence in self.breaches[name][:2]:
                print(f"        {str(evidence)[:900]}")
        broken = {name for name, breaches in self.breaches.items() if breaches}
        if self.planted:
            return broken == self.planted, f"{len(broken & self.planted)} of {len(self.planted)} checks noticed a lie"
        return not broken, f"{len(broken)} promises were broken" if broken else "every promise held"
