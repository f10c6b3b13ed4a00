"""The lies that are planted in a record of lanes."""

from collections.abc import Callable, Iterator

from many.lies import Lie, calls, each, events, first, whole_feeds
from net import Json


def of_lanes(kind: str, status: str = "ok", tag: str = "lane/") -> Callable[[list[Json]], Iterator[Json]]:
    return lambda lines: (call for call in calls(lines, kind, status) if call["tag"].startswith(tag))


def shift_counts(by: int) -> Lie:
    return each(lambda c: c["op"].update(units=max(0, c["op"]["units"] + by)), of_lanes("set_capacity", "committed"))


def set_units(call: Json, units: Callable[[list[int]], list[int]]) -> None:
    for hold in call["out"]["holds"]:
        hold["units"] = units(hold["units"])


BOOKED = of_lanes("book", "committed")
LANE_LIES: list[tuple[str, Lie]] = [
    ("nothing is sold beyond the stock, a count or a closure", shift_counts(-1)),
    ("a refused leg can't be had", shift_counts(1)),
    ("no unit is booked twice", each(lambda c: set_units(c, lambda units: list(range(len(units)))), BOOKED)),
    (
        "a leg gets its first option that can be had",
        each(lambda c: [leg.get("any_of", []).reverse() for leg in c["op"]["legs"]], BOOKED),
    ),
    (
        "a count is refused just if it is late",
        each(lambda c: c["op"].update(version=10**6), of_lanes("set_capacity", "refused")),
    ),
    (
        "a change releases just the legs that it doesn't keep",
        each(lambda c: c["out"].get("replaced", {}).update(holds=[]), BOOKED),
    ),
    (
        "a kept leg is never free",
        each(lambda c: c["out"].update(free=c["out"]["booked"]), of_lanes("read_pool", tag="amid")),
    ),
    (
        "no reader sees half of a change",
        each(
            lambda c: c["out"]["booking"].get("holds", [])[-1:] and c["out"]["booking"]["holds"].pop(),
            of_lanes("read_booking", tag="amid"),
        ),
    ),
    ("a local read shows a prefix", first(lambda c: c["out"]["booked"].append(999), of_lanes("read_pool", tag="lazy"))),
    ("a fresh read shows a pool as it is", each(lambda c: c["out"].update(booked=[]), of_lanes("read_pool"))),
    (
        "a latest read shows the last count",
        each(lambda c: c["out"].get("capacity", {}).update(version=1), of_lanes("read_pool")),
    ),
    (
        "a fresh search shows a pool as it is",
        each(lambda c: [own.update(free=own["free"] + 1) for own in c["out"]["pools"]], of_lanes("search")),
    ),
    ("a check is exact", each(lambda c: c["out"]["options"][0].update(available=True), of_lanes("check"))),
    (
        "a fresh read shows a booking as it is",
        each(lambda c: c["out"].get("booking", {}).update(state="booked"), of_lanes("read_booking")),
    ),
    (
        "the feeds have just the certified changes",
        first(lambda page: page["changes"].pop(0), lambda lines: whole_feeds(lines, False)),
    ),
    (
        "an intent ends as its change did",
        each(
            lambda page: [change.get("intent", {}).update(state="open") for change in page["changes"]],
            lambda lines: whole_feeds(lines, False),
        ),
    ),
    (
        "a ledger is shown only its own legs, and no intent",
        first(lambda page: page["changes"][0].update(intent={}), lambda lines: whole_feeds(lines, True)),
    ),
    ("a local read catches up by itself", each(lambda event: event.update(t1=event["t1"] + 10**4), events("lag"))),
]
