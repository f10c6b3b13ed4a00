#!/usr/bin/env python3
"""Who must check an import, and against what. Each line names a rule and what goes wrong with it.

A ledger's source decides S, which sends a unit, or X, which sells it there. Its destination is shared with a partner.
There D imports the unit in S's name and sells it, Dc is D's child, and E is their rival. D's proof is false, since with
a true one S is decided and every voter can tell. The faulty leader that makes D needs no keys for that.

The ledger has three correct validators, and one that votes for anything. The partner's validators don't check the
import, so the partner has a polka and a decision for any block at any time, whether or not it is faulty. Any correct
validator may be the partner's too, and may so have a record of the partner's votes on D. Each has a replica of the
source, which may lag, and may forget what it has seen. There are no merges, and the destination has one set.
"""

from collections.abc import Callable, Iterator
from functools import cache
from itertools import combinations, product
from typing import NamedTuple

SOURCE_BALLOTS, DESTINATION_BALLOTS = 3, 2
VOTERS = range(3)
Mark = tuple[int, str]  # A ballot and a block, whose name is its path from the origin.
Voters = frozenset[int]
GROUPS = [frozenset(group) for size in range(4) for group in combinations(VOTERS, size)]
NOBODY, ALL = GROUPS[0], GROUPS[-1]
# With the faulty validator, two correct ones are a quorum and one is over a third. Without it, that takes one more.
QUORUM, OVER_A_THIRD = 2, 1


class Chain(NamedTuple):
    locks: tuple[Mark, ...] = ((-1, ""),) * 3
    polkas: frozenset[Mark] = frozenset()  # Those that can be proved.
    decided: frozenset[str] = frozenset()
    voted: Voters = NOBODY  # For D or its child, as the ledger's validators.
    locked: Voters = NOBODY  # On S, at any time.


def free_for(chain: Chain, block: str) -> Voters:
    """Those whom rule 2 allows a 1b, in a ballot above all so far."""

    def is_free(locked_in: int, lock: str) -> bool:
        return any(map(block.startswith, [lock, *(base for ballot, base in chain.polkas if ballot > locked_in)]))

    return frozenset(v for v in VOTERS if is_free(*chain.locks[v]))


def after_polka(chain: Chain, polka: Mark) -> Iterator[Chain]:
    """Any voters cast a 2a. A polka with good MACs and a bad signature locks them too, but proves nothing later."""
    highest = frozenset({polka, *(other for other in chain.polkas if other[1] != polka[1])})
    for group, polkas in product(GROUPS, (highest, chain.polkas)):
        yield chain._replace(
            locks=tuple(max(lock, polka) if v in group else lock for v, lock in enumerate(chain.locks)),
            polkas=polkas,
            decided=chain.decided | ({polka[1][0]} if len(group) >= QUORUM else set()),
            voted=chain.voted | (group if polka[1][0] == "D" else NOBODY),
            locked=chain.locked | (group if polka[1] == "S" else NOBODY),
        )


@cache
def sources() -> set[Chain]:
    chains = {Chain()}
    for number in range(SOURCE_BALLOTS):
        polkas = [(chain, block) for chain, block in product(chains, "SX") if len(free_for(chain, block)) >= QUORUM]
        chains |= {after for chain, block in polkas for after in after_polka(chain, (number, block))}
    assert all(len(chain.decided) < 2 for chain in chains)
    return chains


def has_decision(source: Chain) -> Voters:
    return ALL if "S" in source.decided else NOBODY


class Rules(NamedTuple):
    believers: Callable[[Chain], Voters] = has_decision  # Those whose replica of the source may spare them the proof.
    checks_ancestors: bool = True
    own_vote_vouches: bool = True
    follows_own_ledger: bool = True  # Rule 6.
    follows_partner: bool = False
    partners_polka_vouches: bool = False
    partners_record_vouches: bool = False


def one_bs(rules: Rules, chain: Chain, block: str, believers: Voters, third: int) -> Voters:
    """Those who may vote for a block, if it takes `third` correct voters to be followed."""
    free = free_for(chain, block)
    is_checked = block == "D" or (block == "Dc" and rules.checks_ancestors)
    has_polka = rules.partners_polka_vouches or any(base.startswith("D") for _, base in chain.polkas)
    if not is_checked or has_polka or rules.follows_partner or rules.partners_record_vouches:
        return free
    first = free & (believers | (chain.voted if rules.own_vote_vouches else NOBODY))
    return free if rules.follows_own_ledger and len(first) >= third else first


def destination(rules: Rules, is_sent: bool, believers: Voters) -> tuple[int, set[str]]:
    def ballot(number: int, before: Chain) -> Iterator[Chain]:
        """Within a ballot a voter keeps to one chain, so only one of the rivals can get a polka."""
        for blocks in ("D", "Dc"), ("E",):
            chains = {before}
            for block in blocks:
                for chain in list(chains):
                    for group in (g for g in GROUPS if g <= one_bs(rules, chain, block, believers, OVER_A_THIRD)):
                        voted = chain if block == "E" else chain._replace(voted=chain.voted | group)
                        chains |= {voted, *(after_polka(voted, (number, block)) if len(group) >= QUORUM else ())}
            yield from chains

    def can_go_on(chain: Chain) -> bool:
        """The faulty one falls silent, so a later ballot needs all three. Their replicas have forgotten S by then."""
        return any(one_bs(rules, chain, block, NOBODY, OVER_A_THIRD + 1) == ALL for block in ("D", "Dc", "E"))

    def has_one_line(chain: Chain) -> bool:
        """Rival locks that nobody can prove may stall any block, with an import or without."""
        return any(len(free_for(chain, block)) == 3 for block in ("Dc", "E"))

    chains = {Chain()}
    for number in range(DESTINATION_BALLOTS):
        chains = {after for chain in chains for after in ballot(number, chain)}
        if not is_sent and any("D" in chain.decided for chain in chains):
            return len(chains), {"sells twice"}
    assert all(len(chain.decided) < 2 for chain in chains)
    stops = any(has_one_line(chain) and not can_go_on(chain) for chain in chains)
    return len(chains), {"stops for good"} if stops else set()


def show(name: str, rules: Rules, *expected: str) -> None:
    """Voters are alike, so only the number of believers matters."""
    views = {("S" in s.decided, len(rules.believers(s))) for s in sources() if s.decided}
    states, found = 0, set[str]()
    for is_sent, count in sorted(views):
        more, faults = destination(rules, is_sent, frozenset(range(count)))
        states, found = states + more, found | faults
        if found:
            break
    print(f"  {name:70}{states:7} states  {'FAILS: ' + ', '.join(found) if found else 'holds'}")
    assert sorted(found) == list(expected)


if __name__ == "__main__":
    TWICE, STOPS = "sells twice", "stops for good"
    print("Only the ledger's own validators check. They skip the proof")
    show("never", Rules(lambda _: NOBODY))
    show("if their replica of the source has the ledger's decision on S", Rules())
    # A leader, the partner or retired keys can give any replica one of these.
    show("if it has executed S, or has any ledger's decision, by any set", Rules(lambda _: ALL), TWICE)
    show("if it has a polka on S", Rules(lambda s: ALL if any(b == "S" for _, b in s.polkas) else NOBODY), TWICE)
    show("if it has locked S", Rules(lambda s: s.locked), TWICE)
    print("With the ledger's decision, and also")
    show("the partner's polka vouches for D", Rules(partners_polka_vouches=True), TWICE)
    show("over a third of the partner may be followed", Rules(follows_partner=True), TWICE)
    show("a record of a vote or a decision for the partner vouches for D", Rules(partners_record_vouches=True), TWICE)
    show("a vote on D's child needs no check", Rules(checks_ancestors=False), TWICE)
    show("nobody is followed", Rules(follows_own_ledger=False), STOPS)
    show("a validator's own earlier vote doesn't vouch", Rules(own_vote_vouches=False), STOPS)
