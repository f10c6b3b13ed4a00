"""How many heights a validator that has lost its log must sit out, so that it never signs twice at one height.

`rejoining.py` shows that no ballot is safe for it, so only heights count here. Before the loss it may have known any
block below its marker as its last decided one. A faulty leader may have had its vote at any height that rule 2 allows
from there.

A window that is narrow above a quiet block would save most of the wait, but only if the validator looks at every block
below its marker. The rules have no such window, and `journal/padding-after-a-lost-disk.md` says why. A merge is exempt
from the window, so no wait covers a vote on one.
"""

from collections.abc import Iterator
from itertools import product
from typing import Literal, NamedTuple

NARROW, WIDE = 2, 5
HEIGHTS = range(1, 14)


class Rules(NamedTuple):
    windows: tuple[int, ...]  # Those that a decided block may open.
    waits_for: Literal["a wide window", "a narrow window", "its parent's window", "every ancestor's window"]
    has_merges: bool = False


def chains(rules: Rules) -> Iterator[tuple[int, ...]]:
    """The window of each block below the marker, from the origin up."""
    for marker in range(1, WIDE + 3):
        yield from product(rules.windows, repeat=marker)


def signed_before(rules: Rules, chain: tuple[int, ...]) -> set[int]:
    def allows(decided: int, height: int) -> bool:
        return decided < height and (rules.has_merges or height <= decided + chain[decided])

    return {height for decided, height in product(range(len(chain)), HEIGHTS) if allows(decided, height)}


def resumes_at(rules: Rules, chain: tuple[int, ...]) -> int:
    """The decided height from which it votes. A later ballot may ask for a vote on that very block."""
    marker = len(chain)
    return {
        "a wide window": marker + WIDE,
        "a narrow window": marker + NARROW,
        "its parent's window": marker + chain[-1],
        "every ancestor's window": 1 + max(height + window for height, window in enumerate(chain)),
    }[rules.waits_for]


def fewest_blocks(rules: Rules) -> int | None:
    """The padding above the marker in the best case, or `None` if it can sign twice."""
    if any(max(signed_before(rules, chain)) >= resumes_at(rules, chain) for chain in chains(rules)):
        return None
    return min(resumes_at(rules, chain) - len(chain) for chain in chains(rules))


EXPECTED: list[tuple[Rules, int | None]] = [
    (Rules((WIDE,), "a wide window"), WIDE),
    (Rules((WIDE,), "a narrow window"), None),
    (Rules((NARROW, WIDE), "a narrow window"), None),
    (Rules((NARROW, WIDE), "its parent's window"), None),
    (Rules((NARROW, WIDE), "every ancestor's window"), NARROW),
    (Rules((WIDE,), "a wide window", has_merges=True), None),
]

if __name__ == "__main__":
    for tried, expected in EXPECTED:
        found = fewest_blocks(tried)
        print(f"{tried}: {'signs twice' if found is None else f'holds, from {found} blocks'}")
        assert found == expected
