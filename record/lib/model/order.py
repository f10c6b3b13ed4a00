"""Keys keep their outcomes, and the order that answers claim respects real time."""

from __future__ import annotations

from collections import defaultdict
from itertools import accumulate

from model.state import (
    ANSWER,
    CODES,
    NEVER,
    WAITS,
    Json,
    State,
    Write,
    has_waited,
)


class Order(State):
    def keys(self) -> None:
        attempts: dict[str, list[Json]] = defaultdict(list)
        for line in (line for line in self.record if "op" in line and line["code"]):
            kind = line["out"].get("error", {}).get("code", line["out"]["status"])
            self.expect(
                "only the errors that may pass, with their codes",
                CODES.get(kind) == line["code"]
                and (line["code"] not in (429, 503) or "retry_after" in line["out"])
                and (kind != "key_reused" or line["tag"] == "other body"),
                line,
            )
            if line["out"].get("assurance") == "overlap":
                self.expect("overlap is given only on request", line["op"].get("assurance") == "overlap", line)
            if kind == "pending":
                self.expect(WAITS, has_waited(line["op"], line["out"], line["t1"] - line["t0"]), line)
        for line in self.record:
            if line.get("tag") == "other body":
                self.expect("another body has no outcome", "height" not in line["out"], line)
            elif "key" in line.get("op", ()):
                attempts[line["op"]["key"]].append(line)
        taken: dict[tuple[str, str, int, int], str] = {}
        for key, lines in attempts.items():
            finals = [line for line in lines if "height" in line["out"]]
            if not (full := [line for line in finals if line["out"]["assurance"] == "full"]):
                self.expect(
                    "every write gets its answer", all(line["out"]["status"] == "error" for line in lines), lines
                )
                continue
            op, out = full[0]["op"], full[0]["out"]
            for line in (line for line in finals if line is not full[0]):
                promise = "overlap is upheld" if line["out"]["assurance"] == "overlap" else "a key keeps its outcome"
                self.expect(promise, all(line["out"].get(name) == out.get(name) for name in ANSWER), line, full[0])
            arrived: dict[str, int] = defaultdict(lambda: NEVER)
            for partition, _, height in (place for line in full for place in self.places(line["out"]["token"])):
                arrived[partition] = min(arrived[partition], height)
            sent = min(line["t0"] for line in lines if line["out"]["status"] != "error")
            self.writes[key] = write = Write(
                full[0]["who"],
                op,
                out,
                lines[0]["tag"],
                sent,
                min(line["t1"] for line in finals),
                arrived,
                any("passed_over" in line["out"] for line in finals),
            )
            write.gives_up = {
                "give_up" in line["op"]
                for line in lines
                if line["out"]["status"] != "error" and line["t0"] < write.answered
            }
            self.expect(
                "an error changes nothing", sent * 1000 < out["time_ms"] + self.slack_ms(out["time_ms"]), write, lines
            )
            self.expect(
                "a block's time is near the clocks",
                out["time_ms"] < write.answered * 1000 + self.slack_ms(out["time_ms"]),
                write,
            )
            for ledger in [op["ledger"]] if "ledger" in op else out["partition"].split("+"):
                first = taken.setdefault((out["partition"], ledger, *write.place), key)
                self.expect("one operation in each place", first == key, first, write)

    def real_time(self) -> None:
        """What anyone had been shown on a chain bounds every later write, `latest` read and restarted node."""
        shown: dict[tuple[str, str], list[tuple[float, int]]] = defaultdict(list)
        for line in self.answered:
            for partition, ledger, height in self.places(line["out"]["token"]):
                if "key" not in line["op"] or line["out"]["assurance"] == "full":
                    for chain in [ledger] if ledger != "all" else [*partition.split("+"), "all"]:
                        shown[partition, chain].append((line["t1"], height))
        self.floors = {
            chain: list(accumulate(sorted(seen), lambda a, b: (b[0], max(a[1], b[1])), initial=(0.0, 0)))
            for chain, seen in shown.items()
        }
        floor = self.floor
        for write in self.writes.values():
            partition = write.out["partition"]
            chains = [write.op["ledger"]] if "ledger" in write.op else partition.split("+")
            least = max(floor(partition, chain, write.sent) for chain in chains)
            self.expect("order respects real time", write.out["height"] > least, least, write)
        kills = defaultdict(list)
        for line in (line for line in self.events if line["event"] == "fault" and line["action"] in ("kill", "stop")):
            for name in line["names"]:
                kills[name].append(
                    (
                        line["t0"],
                        next(
                            (
                                end["t0"]
                                for end in self.events
                                if end["t0"] > line["t0"] and end["event"] == line["action"]
                            ),
                            NEVER,
                        ),
                    )
                )
        for line in (line for line in self.answered if line["out"]["status"] == "ok"):
            op, height = line["op"], line["out"]["height"]
            chain = op["ledger"] if op["op"] in ("read_pool", "search") else "all"
            asks_one = chain == "all" and op.get("assurance") == "overlap"
            if op.get("consistency") != "local":
                line["floor"] = floor(op["partition"], chain, line["t0"])
                asks_one or self.expect("latest reads are fresh", height >= line["floor"], line)
            elif (stops := [begin for begin, end in kills[line["node"]] if end < line["t0"]]) and not asks_one:
                least = floor(op["partition"], chain, stops[-1])
                self.expect("restarted nodes catch up", height >= least, least, line)
            for partition, ledger, least in self.places(op["after"][0]) if "after" in op else []:
                if partition == op["partition"] and ledger in ("all", chain):
                    self.expect("reads include their tokens", height >= least, least, line)

    def legs(self) -> None:
        """Each booking of `plenty` takes one unit on every ledger, for good."""
        for line in (line for line in self.record if "legs" in line):
            first, second = line["first"], line["second"]
            is_assured = first.get("assurance") == "overlap" and line["legs"] == "token"
            self.expect(
                "with overlap, legs are read together" if is_assured else "legs are read together",
                second["booked"] + second["pending"] >= first["booked"],
                line,
            )
