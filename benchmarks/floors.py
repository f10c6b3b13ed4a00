"""The waits that a network's round trips alone impose on a bundle of its two largest ledgers.

The bundle goes to a leader in the best region. The block goes to every validator, two rounds of votes go straight to
whoever needs them, and nothing takes any time. A pull is one more such decision, at the leader, ahead of the bundle's.
"""

import statistics
from itertools import accumulate

from localnet import Json

ByRegion = dict[str, float]


def floors(genesis: Json) -> tuple[ByRegion, ByRegion]:
    """In ms, by the client's region: with stock in place, and with a pull. Nothing without round trips."""
    trips = genesis["round_trips_ms"]
    sets = sorted((ledger["set"]["validators"] for ledger in genesis["ledgers"]), key=len)[-2:]
    if any(validator["card"]["region"] not in trips for validators in sets for validator in validators):
        return {}, {}

    def quorum_at(to: str, validators: list[Json], cast: ByRegion) -> float:
        votes = sorted((cast[r := v["card"]["region"]] + trips[r][to] / 2, v["weight"]) for v in validators)
        sums = list(accumulate(weight for _, weight in votes))
        return float(next(at for (at, _), weight in zip(votes, sums, strict=True) if 3 * weight > 2 * sums[-1]))

    def after_votes(cast: ByRegion) -> ByRegion:
        return {to: max(quorum_at(to, validators, cast) for validators in sets) for to in trips}

    def led_from(leader: str) -> tuple[ByRegion, ByRegion]:
        decided = after_votes(after_votes({to: trips[leader][to] / 2 for to in trips}))
        in_place = {client: trips[client][leader] / 2 + decided[client] for client in trips}
        return in_place, {client: wait + decided[leader] for client, wait in in_place.items()}

    return min(map(led_from, trips), key=lambda waits: statistics.mean(waits[0].values()))
