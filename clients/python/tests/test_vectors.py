import copy
from collections.abc import Iterator

import pytest
from vectors import CASES, VECTORS

from chimera_client import UnknownSetError, Verifier, VerifyError
from chimera_client.shapes import Json


def judge(case: Json) -> str:
    verifier = Verifier(VECTORS["genesis"])
    verifier.adopt(VECTORS["sets"][case["sets"]]["answer"])
    try:
        verifier.verify(case["outcome"], None if case.get("alone") else case["op"], case.get("account"))
    except UnknownSetError:
        return "unknown_set"
    except VerifyError:
        return "invalid"
    return "valid"


@pytest.mark.parametrize("case", VECTORS["cases"], ids=lambda case: case["name"])
def test_outcome_is_judged_as_listed(case: Json) -> None:
    assert judge(case) == case["expect"]


@pytest.mark.parametrize("name", VECTORS["sets"])
def test_handovers_are_judged_as_listed(name: str) -> None:
    sets, adopted = VECTORS["sets"][name], True
    try:
        Verifier(VECTORS["genesis"]).adopt(sets["answer"])
    except VerifyError:
        adopted = False
    assert adopted == sets["valid"]


def test_a_checkpoint_spares_a_new_verifier_the_handovers() -> None:
    late, (first, second) = CASES["after two handovers"], (Verifier(VECTORS["genesis"]) for _ in range(2))
    first.adopt(VECTORS["sets"]["true"]["answer"])
    early, checkpoint = second.checkpoint(), first.checkpoint()
    for junk in [{**checkpoint, "network": "0" * 64}, {"partitions": 1}]:
        with pytest.raises(VerifyError):
            second.trust(junk)
    with pytest.raises(UnknownSetError):
        second.verify(late["outcome"], late["op"])
    second.trust(checkpoint)
    second.trust(early)
    second.verify(late["outcome"], late["op"])
    assert second.checkpoint() == checkpoint != early


def slots(value: Json) -> Iterator[tuple[Json, Json]]:
    for name in value if isinstance(value, dict) else range(len(value)) if isinstance(value, list) else []:
        yield value, name
        yield from slots(value[name])


@pytest.mark.parametrize("junk", [-1, 1.5, "x", [[]], {"x": 1}])
def test_junk_in_any_field_is_rejected(junk: Json) -> None:
    case = copy.deepcopy(CASES["a solo descendant"])
    for holder, name in list(slots(case["outcome"])):
        kept, holder[name] = holder[name], junk
        assert judge(case) == "invalid", name
        holder[name] = kept
