#!/usr/bin/env python3
"""How early a destination may vote on an import. Each line names a rule and what goes wrong with it.

The source decides S, which sends a unit, or X, which sells it there. The destination decides D, which imports the unit
and sells it, or its rival E. D names S and the source's ballot 0, and has a child. The destination changes its
leader too, and has rules 5 and 6. There are no handovers, merges or lost disks.

The ledger has three correct validators and one that votes for anything. Its partner votes for whatever has the ledger's
polka, and shares any one of those three. Votes can be sorted by ballot, and the source's put first, since they only
ever allow more in the destination. So this covers one convoy, consecutive ones, and different leaders.
"""

from collections.abc import Callable, Collection, Iterable, Iterator
from functools import cache
from itertools import combinations, product
from typing import NamedTuple

SOURCE_BALLOTS, DESTINATION_BALLOTS = 5, 3
VOTERS = range(3)
Mark = tuple[int, str]  # A ballot and a block, whose name is its path from the origin.
Voters = frozenset[int]
GROUPS = [frozenset(group) for size in range(4) for group in combinations(VOTERS, size)]


class Chain(NamedTuple):
    locks: tuple[Mark, ...] = ((-1, ""),) * 3
    polkas: frozenset[Mark] = frozenset()
    decided: frozenset[str] = frozenset()


def is_quorum(voters: Iterable[int], weights: tuple[int, ...] = (1, 1, 1)) -> bool:
    """The faulty validator helps, and has the most weight that stays below a third."""
    faulty = (sum(weights) - 1) // 2
    return 3 * (faulty + sum(weights[v] for v in voters)) > 2 * (faulty + sum(weights))


def is_free(chain: Chain, voter: int, block: str, dead: str = "none") -> bool:
    """Rule 2, in a ballot above all so far."""
    locked_in, lock = chain.locks[voter]
    bases = [lock, *(base for ballot, base in chain.polkas if ballot > locked_in)]
    return lock.startswith(dead) or any(map(block.startswith, bases))


def locked(chain: Chain, polka: Mark, voters: Voters, weights: tuple[int, ...] = (1, 1, 1)) -> Chain:
    """After a polka, and these voters' 2a on it."""
    locks = tuple(max(lock, polka) if v in voters else lock for v, lock in enumerate(chain.locks))
    decided = {polka[1][0]} if is_quorum(voters, weights) else set()
    highest = frozenset({polka, *(other for other in chain.polkas if other[1] != polka[1])})
    return Chain(locks, highest, chain.decided | decided)


class Source(NamedTuple):
    """All that the destination's voters can know of it."""

    decided: frozenset[str]
    voted: Voters  # On S in ballot 0, like the next two.
    has_polka: bool
    locked: Voters
    locked_in_any: Voters


@cache
def sources() -> set[Source]:
    def ballot(number: int, chain: Chain, source: Source) -> Iterator[tuple[Chain, Source]]:
        for votes in product(("", "S", "X"), repeat=3):
            if any(block and not is_free(chain, v, block) for v, block in enumerate(votes)):
                continue
            by = {block: frozenset(v for v in VOTERS if votes[v] == block) for block in "SX"}
            now = source if number else source._replace(voted=by["S"], has_polka=is_quorum(by["S"]))
            yield chain, now
            for block, group in product(filter(lambda block: is_quorum(by[block]), "SX"), GROUPS):
                after, on_s = locked(chain, (number, block), group), group if block == "S" else frozenset[int]()
                first = now.locked if number else on_s
                yield after, now._replace(decided=after.decided, locked=first, locked_in_any=now.locked_in_any | on_s)

    states = {(Chain(), Source(frozenset(), frozenset(), False, frozenset(), frozenset()))}
    for number in range(SOURCE_BALLOTS):
        states = {after for state in states for after in ballot(number, *state)}
    assert all(len(source.decided) < 2 for _, source in states)
    return {source for _, source in states}


Gate = Callable[[Source], Collection[int]]  # The voters that it lets pass.


class Rules(NamedTuple):
    """Either vote is also allowed once S is decided, and a 1b once D has had a polka, as in rule 5."""

    one_b: Gate
    two_a: Gate = lambda _: VOTERS
    follows: bool = False  # Rule 6 waives the check for a 1b.
    checks_ancestors: bool = True
    polka_waives_2a: bool = False
    drops_dead_lock: bool = False  # A lock on D ends once X is decided.
    weights: tuple[int, ...] = (1, 1, 1)  # In the destination, heaviest first.


def destination(rules: Rules, decided: str, may_1b: Voters, may_2a: Voters) -> tuple[int, set[str]]:
    dead = "D" if rules.drops_dead_lock and "X" in decided else "none"

    def is_vouched(chain: Chain) -> bool:
        return any(block.startswith("D") for _, block in chain.polkas)

    def passing(block: str, gate: Voters, is_waived: bool) -> Voters:
        is_checked = block == "D" or (block == "Dc" and rules.checks_ancestors)
        return gate if is_checked and not is_waived and "S" not in decided else frozenset(VOTERS)

    def one_bs(chain: Chain, block: str) -> Voters:
        free = frozenset(v for v in VOTERS if is_free(chain, v, block, dead))
        first = free & passing(block, may_1b, is_vouched(chain))
        return free if first and rules.follows else first

    def two_as(chain: Chain, block: str) -> Voters:
        return passing(block, may_2a, rules.polka_waives_2a and is_vouched(chain))

    def ballot(number: int, before: Chain) -> Iterator[Chain]:
        for blocks in ("D", "Dc"), ("E",):
            chains = {before}
            for block in (block for block in blocks if is_quorum(one_bs(before, block), rules.weights)):
                groups = [group for group in GROUPS if group <= two_as(before, block)]
                chains |= {locked(chain, (number, block), group, rules.weights) for chain in chains for group in groups}
            yield from chains

    def can_go_on(chain: Chain) -> bool:
        """The faulty one falls silent, so a later ballot needs all three."""
        return any(len(one_bs(chain, block) & two_as(chain, block)) == 3 for block in ("D", "Dc", "E"))

    chains = {Chain()}
    for number in range(DESTINATION_BALLOTS):
        chains = {after for chain in chains for after in ballot(number, chain)}
    assert all(len(chain.decided) < 2 for chain in chains)
    sells, is_dead = any("D" in chain.decided for chain in chains), "X" in decided
    assert sells or "S" not in decided
    faults = {
        "sells twice": is_dead and sells,
        # The partner may decide it, and a recovery would build on it.
        "dead polka": is_dead and any(map(is_vouched, chains)),
        "false overlap": is_dead and any(lock.startswith("D") for chain in chains for _, lock in chain.locks),
        "stops for good": bool(decided) and not all(map(can_go_on, chains)),
    }
    return len(chains), {fault for fault, occurs in faults.items() if occurs}


def show(name: str, rules: Rules, *expected: str) -> None:
    def view(s: Source) -> tuple[str, list[tuple[int, bool, bool]]]:
        """Voters of equal weight are alike."""
        gates = sorted(((rules.weights[v], v in rules.one_b(s), v in rules.two_a(s)) for v in VOTERS), reverse=True)
        return "".join(s.decided), gates

    states, found = 0, set[str]()
    for decided, gates in sorted({(d, tuple(g)) for d, g in map(view, sources())}, reverse=True):
        may_1b, may_2a = (frozenset(v for v in VOTERS if gates[v][kind]) for kind in (1, 2))
        count, faults = destination(rules, decided, may_1b, may_2a)
        states, found = states + count, found | faults
        if "sells twice" in found:
            break
    worst = sorted({"sells twice"} & found or found)
    print(f"  {name:62}{states:7} states  {'FAILS: ' + ', '.join(worst) if worst else 'holds'}")
    assert worst == list(expected)


def once_it_has_a_polka(source: Source) -> Collection[int]:
    return VOTERS if source.has_polka else ()


if __name__ == "__main__":
    TWICE, DEAD = "sells twice", ("dead polka", "false overlap")
    on_lock = Rules(lambda s: s.locked)
    print("A 1b on D waits until")
    show("S is decided, as today", Rules(lambda _: (), follows=True))
    show("S has a polka, or the 2a on it is cast but not yet synced", Rules(once_it_has_a_polka), TWICE)
    show("the voter has locked S in any ballot", Rules(lambda s: s.locked_in_any), TWICE)
    show("it has locked S in the named ballot", on_lock)
    show("the same, but rule 6 waives that", on_lock._replace(follows=True), TWICE)
    show("the same, but a vote on D's child doesn't wait", on_lock._replace(checks_ancestors=False), TWICE)
    show("the same, but the destination has another set", on_lock._replace(weights=(3, 1, 1)), TWICE)

    together = Rules(lambda s: s.voted, lambda s: s.locked)
    print("With no extra round, a 1b on D follows the 1b on S, and a 2a on D")
    show("needs only its own polka", Rules(lambda s: s.voted), TWICE)
    show("follows the 2a on S, unless an earlier polka vouches for D", together._replace(polka_waives_2a=True), TWICE)
    show("follows the 2a on S, but one on D's child doesn't", together._replace(checks_ancestors=False), TWICE)
    show("follows the 2a on S, always", together, *DEAD, "stops for good")
    show("the same, and X's decision ends a lock on D", together._replace(drops_dead_lock=True), *DEAD)
