"""Judges a record, and prints each promise's checks and breaches."""

import json
from collections import Counter
from pathlib import Path
from statistics import median

from many.checker import Checker
from many.judge import Judge
from many.lane_judge import LaneChecker
from many.lane_lies import LANE_LIES
from many.lies import LIES, Lie
from net import Json


def read(folder: Path) -> list[Json]:
    return [json.loads(line) for line in (folder / "record.jsonl").open()]


def unnoticed(folder: Path, truth: Judge, lies: list[tuple[str, Lie]]) -> list[str]:
    def is_noticed(name: str, plant: Lie) -> bool:
        plant(lines := read(folder), truth)
        return any(
            own == name and len(found) > len(truth.breaches.get(own, ()))
            for own, found in type(truth)(lines).breaches.items()
        )

    return [name for name, plant in lies if not is_noticed(name, plant)]


def judge(folder: Path, plants_lies: bool) -> tuple[bool, str]:
    lines = read(folder)
    has_lanes = any(line.get("event") == "lane" for line in lines)
    checker, lies = (LaneChecker(lines), LANE_LIES) if has_lanes else (Checker(lines), LIES)
    if has_lanes and (lags := sorted(checker.lags)):
        print(f"{len(lags)} local reads in a calm were {median(lags):.1f} s late, and the slowest {lags[-1]:.1f} s")
    if plants_lies:
        missed = unnoticed(folder, checker, lies)
        for name, _ in lies:
            checker.check("a planted lie is noticed", name not in missed, name)
    for name, count in sorted(checker.checks.items()):
        print(f"{count:8} checks {len(checker.breaches.get(name, ())):5} breaches  {name}")
    for name, breaches in checker.breaches.items():
        for evidence in breaches[:2]:
            print(f"\n{name}: {str(evidence)[:2500]}")
    faults = Counter(event["action"] for event in checker.events["fault"])
    opened = {life[0]["partition"] for life in checker.lives.values()} - set(checker.weights)
    slowest = max(checker.events["waited"], key=lambda event: event["seconds"])
    return not checker.breaches, (
        f"{len(checker.calls)} requests, {len(checker.lives)} bookings, {len(opened)} shared partitions, "
        f"{len(checker.events['switch'])} switches, {len(checker.of_kind('set_validators'))} handovers, "
        f"{sum(faults.values())} faults {dict(faults)}; the longest wait was {slowest['seconds']:.1f} s at a load of "
        f"{slowest['load']:.0f}; {len(checker.breaches)} of {len(checker.checks)} checks failed"
    )
