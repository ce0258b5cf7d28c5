"""Says where the time of a run on many machines went, as tables in Markdown.

Usage: where_time_goes.py REPORT.json[.gz] [SCENARIO]
The report is that of `homing sim play`. The scenario gives the phases, and is pelican.toml unless named.
A phase's shares of time are those of the fleet's cores, until 90% of the machines had finished it.
"""

import gzip
import json
import math
import sys
import tomllib
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path
from statistics import median
from typing import Any

Json = dict[str, Any]
ROLES = ["phones", "balancers", "backends"]
TIMES = [
    "Computing",
    "Sending",
    "Disk",
    "Simulator",
    "Others",
    "Withheld",
    "Idle",
    "Queued",
]
PERCENTILES = ["p50", "p99", "p999"]
NO_PART = {"mean_ms": 0, "largest_in": 0}
STEP = 0.1
# A machine has finished a ramp or a recovery when this share of its phones have.
NEARLY_ALL = 0.999


@dataclass
class Phase:
    name: str
    began: float
    # When its last work is due to begin.
    ended: float
    finish: Callable[[Json, "Phase"], float | None]


def seconds(text: str) -> float:
    for unit, size in [("ms", 1e-3), ("min", 60), ("s", 1)]:
        if text.endswith(unit):
            return float(text.removesuffix(unit)) * size
    raise ValueError(text)


def passed(machine: Json, phase: Phase) -> list[Json]:
    found: list[Json] = machine["passed"][int(phase.began) : math.ceil(phase.ended)]
    return found


def last_handover(machine: Json, phase: Phase) -> float | None:
    return max((it["last_ended_s"] for it in passed(machine, phase)), default=None)


def first_to_reach(counts: Iterable[float], level: float) -> float:
    reached = (STEP * (n + 1) for n, it in enumerate(counts) if it >= level)
    return next(reached, math.inf)


def reconnected(machine: Json, phase: Phase) -> float | None:
    counts = machine["reconnections"][round(phase.began / STEP) :]
    counts = counts[: round((phase.ended - phase.began) / STEP)]
    level = 0.99 * sum(counts)
    return phase.began + first_to_reach(accumulate(counts), level) if level else None


def phases(scenario: Json, machines: list[Json]) -> list[Phase]:
    groups = scenario["phones"].values()
    each = sum(it["count"] for it in groups) / sum(
        bool(it["sessions"]) for it in machines
    )

    def connected(machine: Json, _: Phase) -> float | None:
        sessions = machine["sessions"]
        return first_to_reach(sessions, NEARLY_ALL * each) if sessions else None

    launched = min(it["launched_s"] for it in machines)
    ramp, end = max(seconds(it["ramp"]) for it in groups), seconds(scenario["duration"])
    events = [(seconds(it["at"]), it) for it in scenario.get("events", [])]
    found = [
        Phase("Start", launched, launched, lambda it, _: float(it["ready_s"])),
        Phase("Ramp", 0, ramp, connected),
        Phase("Steady", ramp, min([end, *(at for at, _ in events)]), last_handover),
    ]
    for at, it in events:
        if it["do"] in ("storm", "attack") and found[-1].began != at:
            length = seconds(it.get("over") or it["for"])
            found.append(Phase(it["do"].title(), at, at + length, last_handover))
        elif it["do"] == "kill" and it["target"] == "balancer":
            found.append(Phase("Balancer killed", at, at + 2, last_handover))
        elif it["do"] == "kill":
            found.append(Phase("Backend killed", at, min(at + 40, end), reconnected))
    return [*found, Phase("End", end - 10, end, last_handover)]


def quantile(values: Sequence[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def samples(machines: Iterable[Json], began: float, ended: float) -> list[Json]:
    every = (sample for it in machines for sample in it["samples"])
    return [it for it in every if began < it["at_s"] - 0.5 < ended]


def shares(some: list[Json]) -> dict[str, float]:
    """Each kind of time, as a share of all the cores' time."""
    spent: Counter[str] = Counter()
    for sample in some:
        spent.update(sample["cpu_s"])
        for name, it in sample["programs"].items():
            kind = name.split(":")[0] if ":" in name else "product"
            system = min(it["system_s"], it["ran_s"])
            spent.update({kind: it["ran_s"], f"{kind} queued": it["queued_s"]})
            spent.update({f"{kind} system": system})
    kinds = ["user", "system", "interrupts", "disk_wait", "stolen", "idle"]
    whole = sum(spent[it] for it in kinds) or 1
    return {name: it / whole for name, it in spent.items()}


def table(heading: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in [heading, ["---"] * len(heading), *rows]:
        print("|", " | ".join(map(str, row)), "|")
    print()


def why_last(machine: Json, peers: list[Json], phase: Phase) -> str:
    """Sets one machine beside the median of its role."""

    def facts(it: Json) -> list[float]:
        own = shares(samples([it], phase.began, phase.ended + 1))
        moves = passed(it, phase)
        count = sum(it["handovers"] for it in moves)
        twins = 1e3 * sum(it["twins_s"] for it in moves) / max(count, 1)
        return [100 * own.get("stolen", 0), it["trial_ms"], count, twins]

    typical = map(median, zip(*map(facts, peers), strict=True))
    names = ["withheld {}%", "trial {} ms", "{} moves", "twins {} ms"]
    pairs = zip(names, facts(machine), typical, strict=True)
    words = (name.format(f"{own:,.0f} ({usual:,.0f})") for name, own, usual in pairs)
    return f"{machine['roles'][0]}: {', '.join(words)}"


def phase_row(phase: Phase, machines: list[Json]) -> list[object]:
    ends = [
        (end, it) for it in machines if (end := phase.finish(it, phase)) is not None
    ]
    times = [end - phase.began for end, _ in ends] or [math.nan]
    # A move ends on three machines at once. The one that was robbed most is named.
    lasts = [it for end, it in ends if end - phase.began == max(times)]
    last = max(
        lasts,
        key=lambda it: shares(samples([it], phase.began, phase.ended + 1)).get(
            "stolen", 0
        ),
        default=machines[0],
    )
    peers = [it for it in machines if it["roles"] == last["roles"]]
    fleet = [it for it in machines if it["roles"] != ["phones"]]
    most = phase.began + quantile(times, 0.9)
    due = "" if phase.finish is reconnected else f"{phase.ended - phase.began:.0f}"
    return [
        f"{phase.name}, from {phase.began:.0f} s",
        due,
        *(f"{quantile(times, it):.1f}".replace("inf", "never") for it in (0.5, 0.9, 1)),
        *(time_cells(fleet, phase.began, most) if most > 0 else [""] * len(TIMES)),
        why_last(last, peers, phase),
    ]


def time_cells(machines: list[Json], began: float, ended: float) -> list[str]:
    of = Counter(shares(samples(machines, began, ended)))
    cells = [of["product"] - of["product system"], of["product system"]]
    cells += [of[it] for it in ["disk_wait", "simulator", "other", "stolen", "idle"]]
    queued = of["product queued"] / of["product"] if of["product"] > 0.001 else 0
    return [*(f"{100 * it:.0f}" for it in cells), f"{queued:.1f}"]


def request_rows(report: Json) -> Iterable[list[object]]:
    control = report["control"]
    for name, it in [
        ("A move, until its echo", report["handover"]["all"]["stall_ms"]),
        ("Its excess over one round trip", control["excess_ms"]),
        ("The limit on these machines: bare twins", control["twin_excess_ms"]),
        (
            "What the radio and the simulator forced",
            report["handover"]["all"]["forced_excess_ms"],
        ),
        ("Each move beyond its own twins", control["beyond_twin_ms"]),
        ("Ping", report["ping_ms"]["all"]),
        ("Ping that met a fault", report["ping_ms"]["met_fault"]),
        ("Update", report["update_delay_ms"]),
        ("Photo", report["photo_ms"]),
        ("Handshake", report["handshake_ms"]),
        ("Reconnection", report["reconnect_ms"]),
        ("The simulator's own lateness", report["offered"]["lateness_ms"]),
    ]:
        times = ("never" if it[p] >= 1e9 else f"{it[p]:,.0f}" for p in PERCENTILES)
        yield [name, f"{it['count']:,}", *times]


def update_rows(bands: list[Json]) -> Iterable[list[object]]:
    """Each cause's mean in each band, and the share of its updates whose largest part that was."""
    slowest = bands[2]["causes"]
    causes = {cause for it in bands for cause in it["causes"]}
    for cause in sorted(causes, key=lambda it: -slowest.get(it, NO_PART)["mean_ms"]):
        parts = (it["causes"].get(cause, NO_PART) for it in bands)
        yield [
            cause,
            *(f"{it['mean_ms']:,.0f} ({it['largest_in']:.0%})" for it in parts),
        ]
    for name, key in [
        ("**The whole wait**", "mean_ms"),
        ("How many", "count"),
        ("The least of them", "least_ms"),
        ("A bare probe on the same hops, one way", "bare_one_way_mean_ms"),
        ("The same, there and back", "bare_round_trip_mean_ms"),
    ]:
        yield [name, *(f"{it[key]:,.0f}" for it in bands)]
    yield ["Never read on their session", *(f"{it['unread']:.1%}" for it in bands)]
    worst = (sum(share for _, share in it["worst_machines"]) for it in bands)
    yield ["From the five worst backends' machines", *(f"{it:.0%}" for it in worst)]


def breach_rows(breaches: Json) -> Iterable[list[object]]:
    for promise, its in breaches.items():
        yield [promise, "**All**", *(f"{its[it]:,}" for it in ["raw", "excused"])]
        for cause, it in sorted(its["causes"].items(), key=lambda it: -it[1]["count"]):
            yield ["", cause, f"{it['count']:,}", "Yes" if it["is_excused"] else "No"]


def print_inquest(report: Json) -> None:
    inquest = report["inquest"]
    updates = inquest["updates"]
    table(
        ["Updates' mean ms (largest in)", "All", "Slowest 1%", "0.1%", "Session ended"],
        update_rows([*updates["bands"], updates["stranded"]]),
    )
    waits = [
        ("Update", report["update_delay_ms"]),
        ("A bare probe on its hops, one way", updates["bare_one_way_ms"]),
        ("The same, there and back", updates["bare_round_trip_ms"]),
    ]
    table(
        ["Wait", "p50, ms", "p99", "p99.9"],
        ([name, *(f"{it[p]:,.0f}" for p in PERCENTILES)] for name, it in waits),
    )
    table(["Promise", "Cause", "Breaches", "Excused"], breach_rows(inquest["breaches"]))
    dropped = Counter(inquest["dropped"]).most_common()
    table(["Dropped by", "Packets"], ([name, f"{it:,}"] for name, it in dropped))
    table(
        ["Nodes", "Mean", "Most"],
        (
            [name, f"{sum(its) / len(its):.1f}", max(its)]
            for name, its in [
                ("Backends that were full", inquest["full_backends"]),
                ("Balancers that slowed watches", inquest["slowing_balancers"]),
            ]
            if its
        ),
    )


def main(report_file: str, scenario_file: str | None = None) -> None:
    with (gzip.open if report_file.endswith(".gz") else open)(
        report_file, "rb"
    ) as file:
        report = json.load(file)
    usual = Path(__file__).resolve().parents[2] / "scenarios/pelican.toml"
    scenario = tomllib.loads(Path(scenario_file or usual).read_text())
    if report.get("inquest"):
        print_inquest(report)
    machines = report["machines"]
    if not machines:
        return
    every = phases(scenario, machines)
    table(
        [
            "Phase",
            "Due, s",
            "Half",
            "90%",
            "Last",
            *TIMES,
            "The last machine (its role's median)",
        ],
        (phase_row(it, machines) for it in every),
    )
    table(["Request", "Count", "p50, ms", "p99", "p99.9"], request_rows(report))
    by_role = {role: [it for it in machines if role in it["roles"]] for role in ROLES}
    peak = every[1].ended, every[-1].ended
    table(
        ["After the ramp", *TIMES],
        ([role, *time_cells(its, *peak)] for role, its in by_role.items()),
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
