"""The table of where the time went in one run, as Markdown, from its report and the machines' recordings."""

import math
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from floors import floors
from localnet import Json

PULLING_TAGS = ("rare", "first-used")
BOOKING, BLOCK = "chimera_booking_stage_seconds", "chimera_block_stage_seconds"
# A row that begins with a dash is a part of the last one without, and is timed for each block or batch.
STAGES = [
    ("gateway", BOOKING, "admit", "Admitted at the gateway"),
    ("gateway", BOOKING, "pull", "Or admitted and pulled"),
    ("gateway", BOOKING, "batch", "Batch sent"),
    ("gateway", BOOKING, "order", "Back in a block"),
    ("validator", BLOCK, "queue", "- the leader's queue"),
    ("validator", BLOCK, "build", "- block built and sent"),
    ("validator", BLOCK, "spread", "- taken up by a validator"),
    ("validator", BLOCK, "execute", "- executed, and 1b signed"),
    ("gateway", BLOCK, "spread", "- taken up by a gateway, since it was begun"),
    ("gateway", BLOCK, "execute", "- checked there"),
    ("gateway", BOOKING, "decide", "Decided and verified at the gateway"),
    ("validator", BLOCK, "sync_1b", "- 1b synced"),
    ("validator", BLOCK, "polka", "- polka, and 2a signed"),
    ("validator", BLOCK, "sync_2a", "- 2a synced"),
    ("gateway", BOOKING, "answer", "Answered"),
]


@dataclass
class Times:
    """A histogram, as the number of times up to each bound."""

    up_to: defaultdict[float, float] = field(default_factory=lambda: defaultdict(float))
    sum_ms: float = 0

    def add(self, process: Json, metric: str, stage: str) -> None:
        bucket = re.compile(rf'{metric}_bucket\{{le="([^"]+)",stage="{stage}"\}}')
        for name, count in process.get("metrics", {}).items():
            if match := bucket.fullmatch(name):
                self.up_to[1e3 * float(match[1])] += count
        self.sum_ms += 1e3 * process.get("metrics", {}).get(f'{metric}_sum{{stage="{stage}"}}', 0)

    def count(self) -> float:
        return self.up_to.get(math.inf, 0)

    def quantile(self, share: float) -> float:
        rank, low, below = share * self.count(), 0.0, 0.0
        for high, count in sorted(self.up_to.items()):
            if count >= rank and count > below:
                return low + (high - low) * (rank - below) / (count - below)
            low, below = high, count
        return math.nan


def figure(value: float | None) -> str:
    """At least two digits. A wait that is `None` never ended."""
    if value is None or math.isinf(value):
        return "none"
    return f"{value:,.0f}" if abs(value) >= 9.95 else f"{value:.2g}"


def markdown(head: Sequence[str], rows: Iterable[Sequence[str | float | None]]) -> str:
    lines = [
        head,
        ["---", *["--:"] * (len(head) - 1)],
        *([c if isinstance(c, str) else figure(c) for c in r] for r in rows),
    ]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def ranks(values: dict[str, float]) -> str:
    """What half of them stay within, what 90% do, and the last one with its name."""
    order = sorted(values, key=values.__getitem__)
    half, most = (values[order[math.ceil(share * len(order)) - 1]] for share in (0.5, 0.9))
    return f"{figure(half)}, {figure(most)}, {figure(values[order[-1]])} ({order[-1]})"


def largest(counts: dict[str, float], divisor: float = 1, unit: str = "", most: int = 6) -> str:
    order = sorted((name for name in counts if counts[name]), key=counts.__getitem__, reverse=True)
    return ", ".join(f"{name} {figure(counts[name] / divisor)}{unit}" for name in order[:most]) or "none"


def cores(process: Json) -> float:
    return float(process["user"] + process["kernel"])


@dataclass
class Run:
    report: Json
    machines: list[Json]
    genesis: Json

    def processes(self, role: str) -> Iterator[tuple[str, Json]]:
        """Each with the name of its machine. On a single machine, each process stands for one."""
        for machine in self.machines:
            own = (process for process in machine["processes"] if process["role"] == role)
            yield from ((machine["machine"] if len(self.machines) > 1 else p["name"], p) for p in own)

    def counted(self, metric: str, roles: Sequence[str] = ("validator", "gateway")) -> dict[str, float]:
        """The sums over all processes, by the values of the labels."""
        sums = defaultdict[str, float](float)
        for _, process in (each for role in roles for each in self.processes(role)):
            for name, count in process.get("metrics", {}).items():
                if name.partition("{")[0] == metric:
                    sums[" ".join(name.split('"')[1::2])] += count
        return sums

    def waits(self) -> str:
        report, limits = self.report, floors(self.genesis)

        def row(name: str, figures: Json, pulls: bool) -> list[str | float | None]:
            limit = sorted(limits[pulls].values())
            floor = f"{statistics.median(limit):.0f} / {limit[-1]:.0f}" if limit else ""
            return [
                name,
                *(figures[key] for key in ("offered_per_s", "committed_per_s", "missed", "p50_ms", "p99_ms")),
                floor,
            ]

        tags = [tag for tag in report.get("slowest", {}).get("by_tag", {}) if tag in report["by_tag"]]
        rows = [row("All", report, False), *(row(f"`{t}`", report["by_tag"][t], t in PULLING_TAGS) for t in tags)]
        return markdown(
            ["Bookings", "Offered a second", "Committed", "Missed", "p50, ms", "p99", "Round trips alone"], rows
        )

    def stages(self) -> str:
        rows: list[list[str | float | None]] = []
        gateways_ms = bookings = 0.0
        for role, metric, stage, title in STAGES:
            every, by_machine = Times(), defaultdict[str, Times](Times)
            for machine, process in self.processes(role):
                every.add(process, metric, stage)
                by_machine[machine].add(process, metric, stage)
            if not every.count():
                continue
            medians = {machine: times.quantile(0.5) for machine, times in by_machine.items() if times.count()}
            rows.append(
                [
                    title,
                    every.count(),
                    every.sum_ms / every.count(),
                    *map(every.quantile, (0.5, 0.9, 0.99)),
                    ranks(medians),
                ]
            )
            if metric == BOOKING:
                gateways_ms, bookings = gateways_ms + every.sum_ms, every.count()
        if not bookings:
            return "The processes timed no booking."
        if mean_ms := self.report.get("mean_answered_ms"):
            rows.append(
                ["The client: sending, retries and verifying", "", mean_ms - gateways_ms / bookings, "", "", "", ""]
            )
        whose = "Machines'" if len(self.machines) > 1 else "Processes'"
        return markdown(["Stage, ms", "Count", "Mean", "p50", "p90", "p99", f"{whose} p50: half, 90%, last"], rows)

    def usage(self) -> str:
        def own(machine: Json, key: str) -> float:
            return float(sum(process[key] for process in machine["processes"]))

        def percent(used: Callable[[Json], float]) -> Callable[[Json], float]:
            return lambda m: 100 * used(m) / sum(m["per_s"].get(use, 0) for use in ("busy", "idle", "disk", "stolen"))

        def per_s(name: str, unit: float = 1) -> Callable[[Json], float]:
            return lambda machine: machine["per_s"].get(name, 0) / unit

        others = sum((Counter(machine["other_programs"]) for machine in self.machines), Counter[str]())
        uses: dict[str, Callable[[Json], float]] = {
            "Computing, %": percent(lambda m: own(m, "user")),
            "In the kernel, %": percent(lambda m: own(m, "kernel")),
            f"Other programs, mostly `{max(others, key=others.__getitem__, default='')}`, %": percent(
                lambda m: max(0, m["per_s"]["busy"] - own(m, "user") - own(m, "kernel"))
            ),
            "Waiting for the disk, %": percent(per_s("disk")),
            "Idle, %": percent(per_s("idle")),
            "Taken by the host, %": percent(per_s("stolen")),
            "Threads waiting for a core": lambda m: own(m, "waiting"),
            "The busiest thread, % of a core": lambda m: (
                100 * max(t["cores"] for p in m["processes"] for t in p["threads"])
            ),
            "Sent, Mbit/s": per_s("bytes", 1e6 / 8),
            "Sent, packets a ms": per_s("packets", 1e3),
            "Packets dropped for want of room, a second": per_s("dropped"),
        }
        if len(self.machines) == 1:
            return markdown(["The machine", ""], ([use, of(self.machines[0])] for use, of in uses.items()))
        validating = [m for m in self.machines if any(process["role"] == "validator" for process in m["processes"])]
        groups = {"Validators'": validating, "Gateways'": [m for m in self.machines if m not in validating]}
        groups = {name: machines for name, machines in groups.items() if machines}

        def cells(of: Callable[[Json], float]) -> Iterator[str | float]:
            for machines in groups.values():
                yield from (statistics.mean(map(of, machines)), ranks({m["machine"]: of(m) for m in machines}))

        head = [title for name in groups for title in (f"{name} mean", "Half, 90%, most")]
        return markdown(["Machines", *head], ([use, *cells(of)] for use, of in uses.items()))

    def costs(self) -> str:
        report = self.report
        answered = report["offered"] - report["missed"] or math.nan
        used = {role: sum(cores(p) for _, p in self.processes(role)) for role in ("validator", "gateway", "generator")}
        counts = {
            "CPU, ms": {f"{role}s": 1e3 * report["seconds"] * each for role, each in used.items()},
            "Blocks": self.counted("chimera_blocks_proposed_total"),
            "Messages": self.counted("chimera_messages_sent_total"),
            "Signatures": self.counted("chimera_signatures_total"),
            "Syncs": self.counted("chimera_log_write_seconds_count", ["validator"]),
            "Messages' kB": {"": sum(self.counted("chimera_peer_sent_bytes_total").values()) / 1e3},
        }
        rows: list[list[str | float]] = []
        for name, kinds in counts.items():
            total = sum(kinds.values())
            shares = largest(kinds, total / 100, "%") if len(kinds) > 1 else ""
            rows.append([name, total / report["seconds"], total / answered, shares])
        return markdown(["Cost", "A second", "For each booking", "Of which"], rows)

    def findings(self) -> Iterator[str]:
        report = self.report
        if (slowest := report.get("slowest")) and (total := sum(slowest["by_region"].values())):
            who = f"The {total:,} bookings that waited over {figure(slowest['above_ms'])} ms or got no answer"
            seconds = {f"second {second}": count for second, count in enumerate(slowest["by_second"])}
            shares = [
                largest(counts, total / 100, "%", 4) for counts in (slowest["by_region"], slowest["by_tag"], seconds)
            ]
            who = who if slowest["above_ms"] else f"The {total:,} bookings that got no answer"
            yield "**The slowest.** {} came from {}. They were {}. They were due in {}.".format(who, *shares)
        if report["missed"]:
            yield f"**Missed:** {largest(report['missed_by_cause'])}."
        for role in ("validator", "gateway"):
            if processes := [process for _, process in self.processes(role) if process["threads"]]:
                busiest = max(processes, key=lambda process: process["threads"][0]["cores"])
                thread = busiest["threads"][0]
                yield (
                    f"**{role.title()}s** used {figure(sum(map(cores, processes)))} cores. Half, 90% and the last used"
                    f" {ranks({process['name']: cores(process) for process in processes})}. The busiest thread was"
                    f" `{thread['name']}` of {busiest['name']}, which ran for {thread['cores']:.0%} of the time, and"
                    f" waited for a core for {thread['waiting']:.0%}."
                )
        yield f"**Calls for another leader:** {largest(self.counted('chimera_timeouts_total'))}."
        silent = [p["name"] for role in ("validator", "gateway") for _, p in self.processes(role) if "metrics" not in p]
        if silent:
            yield f"**Left out** of stages and counts are {len(silent)} processes that restarted or were silent."

    def table(self) -> str:
        findings = "\n".join(f"- {finding}" for finding in self.findings())
        return "\n\n".join([self.waits(), self.stages(), self.usage(), self.costs(), findings])
