"""What a restarted validator must wait for before it votes again. It can't know whether its disk is the latest.

Its decided marker is enough: an old disk can then give evidence against it, but no fork. Its peers' word that they are
idle is not, and nor is anything that happens in another partition. To sit out the last ballot in its log changes
nothing: the latest disk is safe without that, and an old one forks with it.

It gives no evidence either if its last votes show up every old disk, which then waits until the ledger has passed all
old heights, and if it repeats only votes that it has cast. Its log also has the decision on which it came back.
To sit out the marker's ballot in place of those heights is not enough, since it may have voted in a later one.

There are two ballots, three correct validators and one that votes for anything, so two correct votes make a quorum.
A block's name is its path from the origin. The first validator restarts once, and `m` has its marker.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from itertools import combinations, product
from typing import Literal, NamedTuple

Wait = Literal["nothing here", "the next ballot", "idle peers", "marker"]
LastVotes = Literal["none", "all but a 1b of the log's last ballot", "all"]

NEW_BLOCKS = ("m", "ma")


class Rules(NamedTuple):
    waits_for: Wait
    is_old: bool
    last_votes: LastVotes = "none"
    repeats: Literal["votes", "log"] = "votes"
    sits_out: Literal["old heights", "old heights, in two ballots", "the marker's ballot"] = "old heights"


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
    is_lost: bool = False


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


def votes_of(v: Voter, ballots: int, blocks: tuple[str, ...], polkas: set[Mark]) -> Iterator[Voter]:
    """Voting rules 1 to 3."""
    for ballot, block in product(range(ballots), blocks):
        mark = Mark(ballot, len(block), block)
        is_one_chain = v.voted.ballot < ballot or (v.voted < mark and block.startswith(v.voted.block))
        bases = [v.lock, *(polka for polka in polkas if v.lock.ballot < polka.ballot <= ballot)]
        if is_one_chain and v.lock.ballot <= ballot and any(block.startswith(base.block) for base in bases):
            yield v._replace(voted=mark, one_bs=tuple(sorted({*v.one_bs, mark})))
    for polka in sorted(polkas):
        if v.voted.ballot <= polka.ballot:
            yield v._replace(lock=max(v.lock, polka), two_as=tuple(sorted({*v.two_as, polka})))


def restarts(me: Voter, rules: Rules) -> Iterator[tuple[Voter, bool]]:
    """Each disk that it may start on, and whether it counts that as lost."""
    copies = product((Mark(), *me.one_bs), (Mark(), *me.two_as)) if rules.is_old else [(me.voted, me.lock)]
    for voted, lock in copies:
        is_excused = rules.last_votes != "all" and voted != Mark() and voted.ballot == me.voted.ballot
        lacks_vote = lock < me.lock or (voted < me.voted and not is_excused)
        yield me._replace(voted=voted, lock=lock), lacks_vote and rules.last_votes != "none"


def faults_of(rules: Rules) -> set[str]:
    waits_for = rules.waits_for
    # Last votes need a copy from between two 1b votes. They only prevent evidence, which lies within one ballot.
    ballots, old_blocks = (2, ("bb",)) if rules.last_votes == "none" else (1, ("b", "bb"))
    if rules.sits_out != "old heights":
        ballots, old_blocks = 2, ("b",)
    # A later ballot may propose the decided block again, so that must lie above the old heights, and not just at them.
    resumes_at = len(old_blocks[-1]) + ballots - 1

    def returns(s: Rejoin) -> Iterator[Voter]:
        me, *peers = s.voters
        if waits_for == "nothing here" or (waits_for == "idle peers" and set(peers) == {Voter()}):
            yield me
        if waits_for == "the next ballot":
            yield me._replace(voted=Mark(me.voted.ballot + 1)) if me.voted != Mark() else me
        for decision in quorums(v.two_as for v in peers) if waits_for == "marker" else ():
            if decision.block not in NEW_BLOCKS:
                continue
            if s.is_lost and rules.sits_out == "the marker's ballot":
                yield me._replace(voted=max(me.voted, Mark(decision.ballot + 1)), lock=max(me.lock, decision))
            elif not s.is_lost or decision.height >= resumes_at:
                yield me._replace(voted=max(me.voted, decision), lock=max(me.lock, decision))

    def moves(s: Rejoin) -> Iterator[Rejoin]:
        me, *peers = s.voters
        blocks = old_blocks if s.phase == "before" else old_blocks + NEW_BLOCKS
        polkas = quorums(v.one_bs for v in s.voters)
        for peer, other in peers, peers[::-1]:
            yield from (s._replace(voters=(me, *sorted((v, other)))) for v in votes_of(peer, ballots, blocks, polkas))
        if s.phase == "out":
            yield from (Rejoin("back", (v, *peers)) for v in returns(s))
        else:
            yield from (s._replace(voters=(v, *peers)) for v in votes_of(me, ballots, blocks, polkas))
        if s.phase == "back" and rules.repeats == "log":
            yield s._replace(voters=(me._replace(one_bs=tuple(sorted({*me.one_bs, me.voted}))), *peers))
        if s.phase == "before":
            yield from (Rejoin("out", (v, *peers), is_lost) for v, is_lost in restarts(me, rules))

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


EXPECTED: list[tuple[Rules, set[str]]] = [
    (Rules("nothing here", is_old=False), set()),
    (Rules("nothing here", is_old=True), {"fork"}),
    (Rules("the next ballot", is_old=False), set()),
    (Rules("the next ballot", is_old=True), {"fork"}),
    (Rules("idle peers", is_old=True), {"fork"}),
    (Rules("marker", is_old=True), {"evidence"}),
    (Rules("marker", is_old=False), set()),
    (Rules("marker", is_old=False, repeats="log"), {"evidence"}),
    (Rules("marker", is_old=True, last_votes="all but a 1b of the log's last ballot"), {"evidence"}),
    (Rules("marker", is_old=True, last_votes="all"), set()),
    (Rules("marker", is_old=True, last_votes="all", sits_out="the marker's ballot"), {"evidence"}),
    (Rules("marker", is_old=True, last_votes="all", sits_out="old heights, in two ballots"), set()),
]

if __name__ == "__main__":
    for tried, expected in EXPECTED:
        found = faults_of(tried)
        print(f"{tried}: {', '.join(found) or 'holds'}")
        assert found == expected
