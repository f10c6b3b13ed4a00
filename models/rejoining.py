"""What a restarted validator must wait for before it votes again. It can't know whether its disk is the latest.

Its decided marker is enough: an old disk can then give evidence against it, but no fork. Its peers' word that they are
idle is not, and nor is anything that happens in another partition.

There are two ballots, three correct validators and one that votes for anything, so two correct votes make a quorum.
A block's name is its path from the origin. The first validator restarts once, and `m` has its marker.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from itertools import combinations, product
from typing import Literal, NamedTuple

Wait = Literal["nothing here", "idle peers", "marker"]

BALLOTS = range(2)
OLD_BLOCKS, NEW_BLOCKS = ("xx",), ("m", "ma")


class Mark(NamedTuple):
    ballot: int = 0
    height: int = 0
    block: str = ""


class Voter(NamedTuple):
    voted: Mark = Mark()  # These two are its log.
    lock: Mark = Mark()
    one_bs: tuple[Mark, ...] = ()  # These two are all that its key has ever sent.
    two_as: tuple[Mark, ...] = ()


class Rejoin(NamedTuple):
    phase: Literal["before", "out", "back"] = "before"
    voters: tuple[Voter, ...] = (Voter(),) * 3


def reachable(
    start: Rejoin, moves: Callable[[Rejoin], Iterable[Rejoin]], until: Callable[[Rejoin], bool]
) -> set[Rejoin]:
    seen, queue = {start}, deque([start])
    while queue and not until(queue[0]):
        fresh = [state for state in dict.fromkeys(moves(queue.popleft())) if state not in seen]
        seen.update(fresh)
        queue += fresh
    return seen


def quorums(votes: Iterable[tuple[Mark, ...]]) -> set[Mark]:
    return {mark for first, second in combinations(votes, 2) for mark in first if mark in second}


def votes_of(v: Voter, blocks: tuple[str, ...], polkas: set[Mark]) -> Iterator[Voter]:
    """Voting rules 1 to 3."""
    for ballot, block in product(BALLOTS, blocks):
        mark = Mark(ballot, len(block), block)
        is_one_chain = v.voted.ballot < ballot or (v.voted < mark and block.startswith(v.voted.block))
        bases = [v.lock, *(polka for polka in polkas if v.lock.ballot < polka.ballot <= ballot)]
        if is_one_chain and v.lock.ballot <= ballot and any(block.startswith(base.block) for base in bases):
            yield v._replace(voted=mark, one_bs=tuple(sorted({*v.one_bs, mark})))
    for polka in sorted(polkas):
        if v.voted.ballot <= polka.ballot:
            yield v._replace(lock=max(v.lock, polka), two_as=tuple(sorted({*v.two_as, polka})))


def faults_of(waits_for: Wait, *, is_old: bool) -> set[str]:
    def returns(s: Rejoin) -> Iterator[Voter]:
        me, *peers = s.voters
        if waits_for == "nothing here" or (waits_for == "idle peers" and set(peers) == {Voter()}):
            yield me
        for decision in quorums(v.two_as for v in peers) if waits_for == "marker" else ():
            if decision.block in NEW_BLOCKS:
                yield me._replace(voted=max(me.voted, decision), lock=max(me.lock, decision))

    def moves(s: Rejoin) -> Iterator[Rejoin]:
        me, *peers = s.voters
        blocks = OLD_BLOCKS if s.phase == "before" else OLD_BLOCKS + NEW_BLOCKS
        polkas = quorums(v.one_bs for v in s.voters)
        for peer, other in peers, peers[::-1]:
            yield from (s._replace(voters=(me, *sorted((v, other)))) for v in votes_of(peer, blocks, polkas))
        if s.phase == "out":
            yield from (Rejoin("back", (v, *peers)) for v in returns(s))
        else:
            yield from (s._replace(voters=(v, *peers)) for v in votes_of(me, blocks, polkas))
        if s.phase == "before":
            yield Rejoin("out", (me._replace(voted=Mark(), lock=Mark()) if is_old else me, *peers))

    def forks(s: Rejoin) -> bool:
        decided = sorted(mark.block for mark in quorums(v.two_as for v in s.voters))
        return any(not later.startswith(earlier) for earlier, later in combinations(decided, 2))

    def has_evidence(s: Rejoin) -> bool:
        return any((a.ballot, a.height) == (b.ballot, b.height) for a, b in combinations(s.voters[0].one_bs, 2))

    states = reachable(Rejoin(), moves, until=forks)
    assert any(mark.block in NEW_BLOCKS for s in states for mark in s.voters[0].two_as)
    if any(map(forks, states)):
        return {"fork"}
    return {"evidence"} if any(map(has_evidence, states)) else set()


EXPECTED: list[tuple[Wait, bool, set[str]]] = [
    ("nothing here", False, set()),
    ("nothing here", True, {"fork"}),
    ("idle peers", True, {"fork"}),
    ("marker", True, {"evidence"}),
    ("marker", False, set()),
]

if __name__ == "__main__":
    for wait, has_old_disk, expected in EXPECTED:
        found = faults_of(wait, is_old=has_old_disk)
        print(f"waits for {wait}, {'old' if has_old_disk else 'latest'} disk: {', '.join(found) or 'holds'}")
        assert found == expected
