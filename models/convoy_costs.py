#!/usr/bin/env python3
"""Cores, traffic and waits of convoys, and of release 0.5.0, on the generator's traffic in a warm network.

Usage: convoy_costs.py 12x40|tessera|... RATE [today|FIELD=VALUE,...]...
Each argument is one run, with those fields of `Design` changed. CHIMERA names the program, which makes the network.
Cores are demand, so waits hold only while machines have room. No faults, handovers, openings or snapshots are counted.
Release 0.5.0 took 1.1 (busy partitions) to 1.8 (sparse ones) times these cores at validators, 1.6 to 2.5 at gateways.
"""

import csv
import heapq
import math
import os
import random
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field, replace
from itertools import accumulate, chain, combinations, count, product
from pathlib import Path

Partition = tuple[int, ...]  # Its ledgers. The first is the largest, and so the anchor.

ROOT = Path(__file__).resolve().parent.parent
TRIPS = list(csv.reader((ROOT / "reference/round-trips-ms.csv").read_text().splitlines()))
WAY_MS = [[int(cell) / 2 for cell in row[1:]] for row in TRIPS[1:]]
REGIONS = range(len(WAY_MS))  # Captains are in the first.
THREADS, SLICE_BLOCKS, ALONE_PER_S, HANDOFF_S, VERDICT_S, ACKNOWLEDGMENT_S = 6, 16, 1_500, 60, 0.8, 3
SEAL_MS, READ_GAP_MS, WARM_UP_MS, VOTE_BYTES, MAC_BYTES, PATH_BYTES, PACKET_BYTES = 4, 45, 600, 170, 16, 200, 1_340
BLOCK_BYTES, BATCH_BYTES, WRITE_BYTES, IMPORT_BYTES, EXTRACT_BYTES = 300, 140, 65, 1_230, 315
PRICES = {  # µs of CPU: the least possible, and on a busy machine.
    "block": (25, 0), "built": (0, 0), "mirrored": (11, 0),  # `Design.block_us` sets the real ones.
    "write": (2.3, 3.5), "import": (15, 25), "pull": (22, 33), "extract": (4, 10),
    "share": (135, 200), "sum": (1, 1.2), "mac": (0.08, 0.11),
    "pairing": (950, 1_340), "loop": (440, 620),  # Verifying one list, and each further one with it.
    "seal": (16, 26), "seal check": (8, 12), "slice check": (55, 76),  # Ed25519.
    "turn": (0, 75), "sync": (70, 165), "wake": (19, 55), "send": (4, 35), "receive": (1, 30),
    "bytes out": (2e-4, 1e-3), "bytes in": (2e-4, 2e-3), "request": (2.5, 18), "client": (3.5, 15),
}  # fmt: skip


@dataclass(frozen=True)
class Design:
    convoys: int = 1
    beat_ms: int = 25
    block_us: int = 110  # A voter's fixed cost of a block. A captain pays 1.5 times that more, and a gateway half.
    base_apart: int = 1  # A base chain's block is a convoy of one.
    aligned: int = 1  # Beats fall on multiples of the clock. Otherwise they are only the least gap.
    gather_ms: float = 2.0  # What reaches a voter's worker within this time shares a wake-up and a sync.
    regional_sums: int = 0  # Votes go to the region's aggregator alone, which sends its sums to the others.
    first_polkas: str = "own"  # The lists that a voter verifies for a ballot's first block: own, all or none.
    decisions: str = "macs"  # Or pairings, at validators, unless a later decision comes soon.
    early_imports: int = 0  # An import is ordered at its source's polka.
    marketplaces: int = 1  # The largest has a gateway in each region, and the others have one each.
    prices: str = "real"  # Or least.


TODAY = Design(convoys=0, beat_ms=16, block_us=600, aligned=0, gather_ms=0.5, first_polkas="none", decisions="pairings")


def mix(ledgers: int) -> tuple[dict[Partition, float], set[Partition]]:
    """bench/src/workload/mix.rs, with the numbers of `fastrand`: each combination's share, and the rare ones."""
    appeal, state = dict[Partition, float](), 1
    for p in chain(*(combinations(range(ledgers), size) for size in (1, 2, 3, 4))):
        state = (state + 0x2D358DCCAA6C78A5) % 2**64
        high, low = divmod(state * (state ^ 0x8BB84B93962EACC9), 2**64)
        appeal[p] = (1 if len(p) > 1 else 0.3) * math.prod(n + 1 for n in p) ** -0.7 * 4 ** ((high ^ low) / 2**64)
    used = sorted(appeal, key=lambda p: -appeal[p])[: round(1_100 * (ledgers / 24) ** 2.25)]
    shares = {p: (1 + rank / (1.8 * ledgers)) ** -2.3 for rank, p in enumerate(used)}
    total, shared = sum(shares.values()), [p for p in reversed(used) if len(p) > 1]
    tails = zip(shared, accumulate(shares[p] for p in shared), strict=True)
    return {p: s / total for p, s in shares.items()}, {p for p, tail in tails if tail - shares[p] / 2 < total / 5}


class Network:
    def __init__(self, name: str) -> None:
        if name == "tessera":  # With `holiday`. Follow-ups are a booking's confirmation, cancellation or expiry.
            text, self.follow_ups, self.rare = (ROOT / "reference/tessera.csv").read_text(), 0.12, set[Partition]()
            self.shares: dict[Partition, float] = {(0, 2): 0.46, (1, 2): 0.46} | {(n,): 0.08 / 3 for n in range(3)}
        else:
            program, (ledgers, validators) = os.environ.get("CHIMERA", ROOT / "target/release/chimera"), name.split("x")
            flags = ["localnet", "generate", "--ledgers", ledgers, "--validators", validators, "--seed", "1"]
            text, self.follow_ups = subprocess.check_output([program, *flags], text=True), 0.51
            self.shares, self.rare = mix(int(ledgers))
        _, regions, *columns = zip(*list(csv.reader(text.splitlines()))[1:], strict=True)
        self.region = [TRIPS[0].index(region) - 1 for region in regions]
        self.ledgers = sorted(({v: int(w) for v, w in enumerate(c) if int(w)} for c in columns), key=len, reverse=True)
        self.seats = [frozenset(n for n, ledger in enumerate(self.ledgers) if v in ledger) for v in range(len(regions))]
        self.groups = {own: [v for v, seats in enumerate(self.seats) if seats == own] for own in self.seats}
        self.voters = [set(ledger) for ledger in self.ledgers]
        for n, ledger in enumerate(self.ledgers):  # The lightest stand by, unless a region would hear a quorum later.
            cast, spares = {v: WAY_MS[0][self.region[v]] for v in ledger}, (0, max(ledger.values()))
            soonest = [self.quorum_ms(n, cast, spare) for spare in spares]
            for light in sorted(ledger, key=ledger.__getitem__):
                self.voters[n].remove(light)
                if [self.quorum_ms(n, cast, spare) for spare in spares] != soonest:
                    self.voters[n].add(light)

    def quorum_ms(self, n: int, cast: dict[int, float], spare: int = 0) -> list[float]:
        """When each region has heard a quorum of ledger `n`, whose voters cast at these times."""
        weights, need = self.ledgers[n], sum(self.ledgers[n].values()) * 2 / 3 + spare
        heard = [sorted([(cast[v] + way[self.region[v]], weights[v]) for v in self.voters[n]]) for way in WAY_MS]
        sums = [zip(votes, accumulate([weight for _, weight in votes]), strict=True) for votes in heard]
        return [next((at for (at, _), total in votes if total > need), math.inf) for votes in sums]


class Meter:
    def __init__(self, design: Design) -> None:
        self.price = {kind: both[design.prices == "real"] for kind, both in PRICES.items()}
        if design.prices == "real":
            self.price |= {"block": design.block_us, "built": 1.5 * design.block_us, "mirrored": design.block_us / 2}
        self.counts = defaultdict[str, defaultdict[int, float]](lambda: defaultdict(float))  # By kind and process.
        self.verified = defaultdict[int, set[int]](set)

    def spend(self, processes: Collection[int], counts: dict[str, float]) -> float:
        """Returns the ms of CPU that each of them takes for it."""
        for kind, times in counts.items():
            for process in processes if times else ():
                self.counts[kind][process] += times
        return sum(times * self.price.get(kind, 0) for kind, times in counts.items()) / 1e3

    def mail(self, sources: Collection[int], targets: Collection[int], size: float, times: float = 1) -> None:
        """Each source sends each target `size` bytes in `times` messages. Many sources' messages share wake-ups."""
        packets, fan_in, fan_out = max(times, size / PACKET_BYTES + times / 2), len(sources), len(targets)
        self.spend(sources, {"send": times * fan_out, "packets": packets * fan_out, "bytes out": size * fan_out})
        self.spend(targets, {"receive": times * fan_in, "bytes in": size * fan_in, "wake": times * min(fan_in, 10)})

    def verify(self, process: int, roots: set[int]) -> float:
        """Verifies together those of the lists that are new to it. Returns the ms that this takes on all threads."""
        if not (new := roots - self.verified[process]):
            return 0
        self.verified[process] |= new
        return self.spend([process], {"pairing": 1}) + self.spend([process], {"loop": len(new) - 1}) / THREADS

    def total(self, kind: str, processes: Collection[int]) -> float:
        return sum(self.counts[kind][process] for process in processes)

    def cores(self, processes: Collection[int], kinds: Collection[str] = PRICES) -> float:
        return sum(self.total(kind, processes) * self.price[kind] for kind in kinds) / 1e6


@dataclass
class Write:
    kind: str  # booking; pull; other, a follow-up; ending, which frees pulled units; or return, to a base chain.
    due: float
    gateway: int
    partition: Partition  # The bundle's.
    proofs: list[set[int]] = field(default_factory=list)  # For each import, the roots that decided its source.
    pulled: list[tuple[float, set[int]]] = field(default_factory=list)  # A bundle's pulls share these times and proofs.


class Convoy:
    def __init__(self, number: int, net: Network, blocks: dict[Partition, list[Write]]) -> None:
        self.blocks, self.anchor, self.is_base = blocks, min(blocks)[0], max(map(len, blocks)) == 1
        lists = {n: frozenset(p for p in blocks if n in p) for n in set(chain(*blocks))}
        self.root = {n: hash((number, leaves)) for n, leaves in lists.items()}  # A convoy of one has one root.
        self.slices = {own: {p for n in own & set(lists) for p in lists[n]} for own in net.groups if own & set(lists)}
        votes = {n: {(self.root[n], v) for v in net.voters[n]} for n in lists}
        self.shares = Counter(v for _, v in set(chain(*votes.values())))  # Each voter's, in one round.
        self.macs = {own: len(set(chain(*(votes[n] for n in {*chain(*ps)})))) for own, ps in self.slices.items()}
        self.seals = {p: {(w.gateway, w.due // SEAL_MS) for w in blocks[p] if w.kind != "return"} for p in blocks}

    def roots(self, partitions: Collection[Partition], ledgers: Collection[int] = ()) -> set[int]:
        """Of the lists that hold these blocks, or only of those ledgers' lists."""
        return {self.root[n] for p in partitions for n in p if n in ledgers or not ledgers}

    def work(self, partitions: Collection[Partition]) -> tuple[dict[str, float], float]:
        """What executing these blocks takes, and their bytes."""
        writes, seals = [w for p in partitions for w in self.blocks[p]], sum(len(self.seals[p]) for p in partitions)
        imports, pulls = sum(len(w.proofs) for w in writes), sum(w.kind == "pull" for w in writes)
        size = len(partitions) * BLOCK_BYTES + seals * BATCH_BYTES + len(writes) * WRITE_BYTES + imports * IMPORT_BYTES
        counts = {"block": len(partitions), "write": len(writes), "import": imports, "pull": pulls, "seal check": seals}
        return {**counts, "slice check": 1}, size


class Run:
    def __init__(self, net: Network, rate: float, design: Design) -> None:
        self.net, self.rate, self.design, self.dice, self.meter = net, rate, design, random.Random(1), Meter(design)
        self.writes_per_s = defaultdict(float, {p: rate * (1 + net.follow_ups) * s for p, s in net.shares.items()})
        tail = [rank**-2 for rank in range(3, design.marketplaces)]  # The marketplaces after the third.
        shares = [0.68 / len(REGIONS)] * len(REGIONS) + [0.16, 0.07, *(0.09 * each / sum(tail) for each in tail)]
        shares, self.validators = shares[: len(REGIONS) + design.marketplaces - 1], range(len(net.region))
        self.gateways = {len(net.region) + g: share / sum(shares) for g, share in enumerate(shares)}
        self.region, self.clients = net.region + [g % len(REGIONS) for g in range(len(shares))], max(self.gateways) + 1
        # Those in the fewest ledgers lead and aggregate. Today those in the most do, and a leader aggregates too.
        order = sorted(self.validators, key=lambda v: len(net.seats[v]) * (1 if design.convoys else -1))
        self.local = [[[v for v in order if v in vs and net.region[v] == r] for r in REGIONS] for vs in net.ledgers]
        self.captains = [local[0][0] for local in self.local]
        self.hubs = [[home[design.convoys % len(home)], *(vs[0] for vs in others)] for home, *others in self.local]
        self.events, self.serial = list[tuple[float, int, Partition, Write | None]](), count()  # None is a beat.
        self.free_at = defaultdict[tuple[int, bool], float](float)  # By validator, and whether for base chains.
        self.turns, self.waits = defaultdict[tuple[int, bool], list[float]](list), defaultdict[str, list[float]](list)
        self.draw(end := WARM_UP_MS + min(60, max(2, 10_000 / rate)) * 1e3)
        self.play(end)
        self.settle((end - WARM_UP_MS) / 1e3)

    def lag(self) -> float:
        """Queues, syncs and jitter on one hop. Their spread is that of journal/packets.md, and their median fitted."""
        return (2.6 if self.design.prices == "real" else 0.3) * self.dice.lognormvariate(0, 0.7)

    def submit(self, at: float, place: Partition, write: Write | None) -> None:
        heapq.heappush(self.events, (at, next(self.serial), place, write))

    def draw(self, end: float) -> None:
        net, dice, writes = self.net, self.dice, self.rate * (1 + self.net.follow_ups)
        for p in dice.choices(list(net.shares), list(net.shares.values()), k=round(writes * end / 1e3)):
            due, (g,) = dice.uniform(0, end), dice.choices(list(self.gateways), list(self.gateways.values()))
            kind = "other" if dice.random() * writes > self.rate else "pull" if p in net.rare else "booking"
            write, at = Write(kind, due, g, p), due + -due % SEAL_MS + WAY_MS[self.region[g]][0] + self.lag()
            for place in [(n,) for n in p] if kind == "pull" else [p]:
                self.submit(at, place, write)
            if kind == "pull" and dice.random() < 0.21:
                self.submit(due := dice.uniform(0, end), p, Write("ending", due, g, p))

    def play(self, end: float) -> None:
        design, is_warm = self.design, False
        waiting, last = dict[Partition, dict[Partition, list[Write]]](), defaultdict[Partition, float](float)
        while self.events and self.events[0][0] < end:
            now, number, p, write = heapq.heappop(self.events)
            if not is_warm and (is_warm := now >= WARM_UP_MS):
                for record in (self.meter.counts, self.turns, self.waits):
                    record.clear()
            if not write:
                self.carry(now, Convoy(number, self.net, waiting.pop(p)))
                continue
            is_alone = design.base_apart if len(p) == 1 else self.rate * self.net.shares[p] > ALONE_PER_S
            if (key := p if is_alone or not design.convoys else (-1, p[0])) not in waiting:
                last[key] = now + -now % design.beat_ms if design.aligned else max(now, last[key] + design.beat_ms)
                self.submit(last[key], key, None)
            waiting.setdefault(key, {}).setdefault(p, []).append(write)

    def carry(self, now: float, convoy: Convoy) -> None:
        """A convoy's way: its blocks, two rounds of votes, the gateways' answers, and what it exports."""
        net, design, meter = self.net, self.design, self.meter
        polka = self.vote(convoy, self.spread(now, convoy), with_macs=True)
        decision = self.vote(convoy, self.hear_polkas(convoy, polka), with_macs=design.decisions == "macs")
        self.hear_decisions(convoy)
        answered = {g: decision[self.region[g]] + self.feed(convoy, g) for g in self.gateways}
        meter.spend([self.clients], {"blocks": len(convoy.blocks), "convoys": 1, "lists": len({*convoy.root.values()})})
        export_ms = self.lag() + meter.price["pairing"] / 1e3
        for p, w in ((p, w) for p, block in convoy.blocks.items() for w in block):
            if w.kind == "booking":
                self.waits["rare" if p in net.rare else "popular"].append(answered[w.gateway] - w.due)
            if w.kind == "pull":  # A gateway sends the booking once it has seen the pulls executed.
                decided = max(decision[0], now + 2 * WAY_MS[0][self.region[w.gateway]])
                w.pulled.append(((polka[0] if design.early_imports else decided) + export_ms, convoy.roots([p])))
                if len(w.pulled) == len(w.partition):
                    booking = Write("booking", w.due, w.gateway, w.partition, [roots for _, roots in w.pulled])
                    self.submit(max(at for at, _ in w.pulled), w.partition, booking)
            sharers = w.kind == "booking" and p in net.rare and 1 + self.rate * net.shares[p] * ACKNOWLEDGMENT_S
            for n in p if w.kind == "ending" or (sharers and self.dice.random() * sharers < 1) else ():
                self.submit(decision[0] + export_ms, (n,), Write("return", w.due, w.gateway, p, [convoy.roots([p])]))

    def relay(self, convoy: Convoy, process: int) -> int:
        """Its region's aggregator sends it a small convoy. The anchor's validators there share out a large one."""
        local, hub = self.local[convoy.anchor][self.region[process]], self.hubs[convoy.anchor][self.region[process]]
        relays = [v for v in local if v not in (hub, self.captains[convoy.anchor]) and process not in local]
        return relays[process % len(relays)] if relays and len(convoy.blocks) > SLICE_BLOCKS else hub

    def spread(self, now: float, convoy: Convoy) -> dict[int, float]:
        """The blocks are built, streamed and executed. Returns when each member has done that."""
        net, meter, captain, hubs = self.net, self.meter, self.captains[convoy.anchor], self.hubs[convoy.anchor]

        def execute(v: int, partitions: Collection[Partition], ms: float) -> float:
            if v == captain or not self.design.convoys:  # With convoys, the others ask their own replica of the source.
                meter.verify(v, {root for p in partitions for w in convoy.blocks[p] for root in chain(*w.proofs)})
            self.free_at[v, convoy.is_base] = max(now, self.free_at[v, convoy.is_base]) + ms / THREADS
            return self.free_at[v, convoy.is_base]

        counts, size = convoy.work(convoy.blocks)
        sent = execute(captain, convoy.blocks, meter.spend([captain], {**counts, "built": len(convoy.blocks)}))
        meter.mail([captain], hubs, size)
        lags, executed = [self.lag() for _ in REGIONS], {captain: sent}
        for own, mine in convoy.slices.items():
            counts, size = convoy.work(mine)
            paths = 0 if convoy.anchor in own or len(convoy.blocks) == 1 else sum(len({*p} - own) for p in mine)
            for v in (v for v in net.groups[own] if v != captain):
                relay, r, ms = self.relay(convoy, v), net.region[v], meter.spend([v], counts)
                meter.mail([relay], [v], size + paths * PATH_BYTES)
                way = WAY_MS[0][r] + (0 if relay in hubs else self.lag())
                self.turns[v, convoy.is_base] += [now + way] * (v in convoy.shares)
                executed[v] = way + lags[r] + max(sent + ms / len(mine), execute(v, mine, ms))
        return executed

    def vote(self, convoy: Convoy, ready: dict[int, float], with_macs: bool) -> list[float]:
        """One round. Returns when each region's aggregator has the quorums of all lists."""
        net, meter, hubs, cast = self.net, self.meter, self.hubs[convoy.anchor], dict[int, float]()
        for r in {net.region[v] for v in convoy.shares}:
            voters = [v for v in convoy.shares if net.region[v] == r]
            takers, others = ([hubs[r]], hubs[:r] + hubs[r + 1 :]) if self.design.regional_sums else (hubs, [])
            shares, mac_bytes, hop = sum(convoy.shares[v] for v in voters), 0, self.lag() + 1 if others else 0
            for v in voters:
                macs = with_macs * convoy.macs[net.seats[v]]
                ms = meter.spend([v], {"share": convoy.shares[v], "mac": 2 * macs}) / min(convoy.shares[v], THREADS)
                cast[v], mac_bytes = ready[v] + ms + self.lag() + hop, mac_bytes + macs * MAC_BYTES
            meter.mail(voters, takers, (shares * VOTE_BYTES + mac_bytes / len(takers)) / len(voters))
            meter.mail([hubs[r]], others, len(convoy.root) * VOTE_BYTES + mac_bytes / len(hubs), min(len(voters), 2))
            meter.spend(takers, {"sum": shares})
        return [max(times) for times in zip(*(net.quorum_ms(n, cast) for n in convoy.root), strict=True)]

    def hear_polkas(self, convoy: Convoy, polka: list[float]) -> dict[int, float]:
        """Returns when each voter believes them. A block is its ballot's first if none came since the last handoff."""
        net, meter, how, age_s = self.net, self.meter, self.design.first_polkas, self.dice.uniform(0, HANDOFF_S)
        shared, believed = [p for p in convoy.blocks if len(p) > 1 and how != "none"], dict[int, float]()
        firsts = {p for p in shared if self.dice.random() < math.exp(-self.writes_per_s[p] * age_s)}
        for own, mine in convoy.slices.items():
            size = len(convoy.roots(mine)) * VOTE_BYTES + convoy.macs[own] * MAC_BYTES
            polkas = {~root for root in convoy.roots(mine & firsts, own if how == "own" else ())}
            for v in convoy.shares.keys() & net.groups[own]:
                meter.mail([self.hubs[convoy.anchor][net.region[v]]], [v], size)
                self.turns[v, convoy.is_base].append(polka[net.region[v]])
                believed[v] = polka[net.region[v]] + meter.verify(v, polkas)
        return believed

    def is_wanted(self, p: Partition, block: list[Write]) -> bool:
        """Whether members verify this decision. A later one covers it only in its partition, and imports can't wait."""
        is_source = not self.design.early_imports and any(w.kind == "pull" for w in block)
        rate = min(self.writes_per_s[p], 1e3 / self.design.beat_ms)
        return is_source or (not self.design.convoys and rate < 10) or self.dice.random() * (1 + rate * VERDICT_S) < 1

    def hear_decisions(self, convoy: Convoy) -> None:
        meter, by_macs = self.meter, self.design.decisions == "macs"
        wanted = {p for p, block in convoy.blocks.items() if by_macs or self.is_wanted(p, block)}
        meter.verify(self.captains[convoy.anchor], convoy.roots(convoy.blocks))  # It exports only what it has verified.
        for own, mine in convoy.slices.items():
            for v in self.net.groups[own] if (roots := convoy.roots(mine & wanted)) else ():
                size = len(roots) * VOTE_BYTES + by_macs * convoy.macs[own] * MAC_BYTES
                meter.mail([self.hubs[convoy.anchor][self.region[v]]], [v], size)
                meter.verify(v, set() if by_macs else roots)

    def feed(self, convoy: Convoy, g: int) -> float:
        """A gateway's batches and its mirror. Returns the ms from the decision until its clients have verified that."""
        meter, blocks, feeder = self.meter, convoy.blocks, self.relay(convoy, g)
        seals, writes = [seal for seal in chain(*convoy.seals.values()) if seal[0] == g], [*chain(*blocks.values())]
        meter.mail([g], [self.captains[convoy.anchor]], len(seals) * (BATCH_BYTES + WRITE_BYTES), len({*seals}))
        meter.spend([feeder], {"extract": len(blocks)})
        meter.mail([feeder], [g], (3 * len(blocks) + len(writes)) * EXTRACT_BYTES, 2)
        meter.spend([g], {"mirrored": len(blocks), "write": len(writes) / 2, "seal": len(seals)})
        outcomes = {w.partition for w in writes if w.gateway == g and w.kind not in ("pull", "return")}
        meter.verify(self.clients, convoy.roots(outcomes))
        roots = convoy.roots(outcomes if self.design.convoys else blocks)
        return self.lag() + meter.verify(g, roots) + self.lag() + meter.price["pairing"] / 1e3

    def settle(self, seconds: float) -> None:
        """Turns the counts into rates, and adds what goes by the second: requests, pulses, heartbeats and reads."""
        net, design, meter, requests = self.net, self.design, self.meter, self.rate * (4 + self.net.follow_ups)
        for (v, _), times in self.turns.items():
            turns = sorted(times)[:1]
            for at in sorted(times):
                turns += [at] if at >= turns[-1] + design.gather_ms else []
            meter.spend([v], {"turn": len(turns), "sync": len(turns), "wake": len(turns) - len(times)})
        for counts in meter.counts.values():
            counts.update({process: times / seconds for process, times in counts.items()})
        meter.spend([self.clients], {"client": requests})
        meter.mail(range(self.clients), self.validators, 100)
        reads = defaultdict[Partition, float](float)  # A search of a shared pool also reads its base chain.
        for p, share in net.shares.items():
            reads[p] += self.rate * share * (len(p) == 1 or not design.convoys)
            for n in p if len(p) > 1 and (net.rare or design.convoys) else ():
                reads[n,] += self.rate * share / len(p)
        asked = [({v for n in p for v in net.voters[n]}, rate, p) for p, rate in reads.items() if rate]
        for voters, rate, p in asked:  # Heartbeats and statuses.
            awake, replicas = (1 - math.exp(-rate)) * (len(p) == 1 or rate > 10), [*voters, *self.gateways]
            meter.mail([self.captains[p[0]]], replicas, 20 * awake * 330, 20 * awake)
            meter.mail(replicas, [self.captains[p[0]]], 6 * awake * 100, 6 * awake)
        if design.convoys:  # One question to each validator serves all partitions.
            asked = [({v}, sum(rate for voters, rate, _ in asked if v in voters), ()) for v in self.validators]
        for g, share in self.gateways.items():
            meter.spend([g], {"request": requests * share})
            for voters, rate, _ in asked:
                in_gap = 1.5 * rate * share * READ_GAP_MS / 1e3
                rounds = in_gap / (in_gap + math.exp(-in_gap)) * 1e3 / READ_GAP_MS
                meter.mail([g], voters, 40 * rounds, 0.8 * rounds)
                meter.mail(voters, [g], 100 * rounds, 0.8 * rounds)
        meter.counts["wake"].update({v: n / (1 + n * 2e-4) for v, n in meter.counts["wake"].items()})  # Often awake.

    def report(self) -> None:
        meter, everyone = self.meter, range(self.clients + 1)
        rows: dict[str, Collection[int]] = {"validators": self.validators, "gateways": self.gateways}
        rows |= {f"busiest {role[:-1]}": [max(vs, key=lambda v: meter.cores([v]))] for role, vs in rows.items()}
        rows |= {"largest sender": [max(everyone, key=meter.counts["bytes out"].__getitem__)], "clients": everyone[-1:]}
        kinds = ["block", "share", "pairing", "loop", "sync", "send", "packets", "bytes out"]
        print(f"{'A second':17}   cores", *(f"{kind:>13}" for kind in kinds))
        for name, processes in rows.items():
            print(f"{name:17} {meter.cores(processes):7.2f}", *(f"{meter.total(k, processes):13,.0f}" for k in kinds))
        causes = Counter({kind: meter.cores(everyone, [kind]) for kind in PRICES})
        print(f"{causes.total():.1f} cores:", ", ".join(f"{kind} {n:.1f}" for kind, n in causes.most_common(12)))
        print(", ".join(f"{meter.total(kind, everyone):,.0f} {kind}" for kind in ("blocks", "convoys", "lists")))
        for tag, waits in sorted(self.waits.items()):
            print(f"{tag}:", " / ".join(f"{sorted(waits)[int(len(waits) * q)]:.0f}" for q in (0.5, 0.99)), "ms")


if __name__ == "__main__":
    for network, argument in product([Network(sys.argv[1])], sys.argv[3:] or [""]):
        print(f"\n{sys.argv[1]} at {sys.argv[2]} a second: {argument or 'convoys'}")
        pairs = [change.split("=") for change in argument.split(",") if "=" in change]
        changes = {name: type(getattr(Design, name))(value) for name, value in pairs}
        Run(network, float(sys.argv[2]), replace(TODAY if "today" in argument else Design(), **changes)).report()
