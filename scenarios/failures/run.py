#!/usr/bin/env python3
"""Plays the scenarios of failure and overload, and prints each figure beside its goal."""

import argparse
import json
import math
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import reduce
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ATTACK_ENDS_MS = 39_000
STALL = "handover.interrupted_ms.p999"
PING = "ping_ms.met_fault"
BATTERY = {
    f"traffic.{name}": None for name in ("datagrams_sent", "ids_used", "handshakes")
}

# By scenario, the report's fields and the most that each may be. Times are in ms.
GOALS: dict[str, dict[str, float | None]] = {
    "silent-balancers": {STALL: 500, f"{PING}.p999": 500},
    "one-of-four": {STALL: 700, f"{PING}.p999": 700},
    "slow-balancer": {STALL: 800, f"{PING}.p999": 800},
    "lossy-balancer": {STALL: 800, f"{PING}.p999": 800},
    "longer-way-to-balancers": {"photo_ms.p99": 3000, "photos.unfinished": 0},
    "told-full": {f"{PING}.p99": 500},
    "stalling-balancers": {"handover.every_ms.p99": 200, STALL: 700},
    "silent-backends": {
        f"{PING}.p99": 750,
        f"{PING}.p999": 1000,
        "photo_ms.p999": 5000,
    },
    "silent-wifi": {"ping_ms.all.p999": 700},
    "half-vanishes": {f"{PING}.p99": 5000},
    "bad-radio": {**BATTERY},
    "dead-zone": {**BATTERY},
    "zone-loss": {
        "handover.all.excess_ms.p999": 300,
        "reconnect_ms.p99": 6000,
        "photo_ms.p99": 20_000,
        "photos.unfinished": 0,
    },
    "carrier-returns": {
        "handover.by_group.bystanders.excess_ms.p999": 400,
        "handover.by_group.returning.excess_ms.p99": 3000,
    },
    "saturated-link-short-queue": {"recovery_ms": 3000},
    "../deterministic/saturated-link": {"recovery_ms": 6000},
}


def play(homing: str, name: str, seed: int | None) -> dict[str, Any]:
    """Runs one scenario: on the virtual clock with a seed, or else with real processes."""
    engine = ["--shards", "8"] if seed is None else ["--seed", str(seed)]
    command = [
        homing,
        "sim",
        *([] if seed is None else ["seeds"]),
        f"{HERE / name}.toml",
    ]
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch) / "report.json"
        command += [*engine, "--report", str(path)]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        if not path.exists():
            sys.exit(run.stderr)
        report: dict[str, Any] = json.loads(path.read_text())
    congested = re.search(
        r"last over half full at ([0-9.]+)s", " ".join(report["notes"])
    )
    last_ms = float(congested[1]) * 1000 if congested else 0
    return report | {"recovery_ms": max(0, last_ms - ATTACK_ENDS_MS)}


def figure(report: dict[str, Any], field: str) -> float:
    """A report's field. A percentile of nothing is infinite, so that it meets no goal."""
    *parents, name = field.split(".")
    table = reduce(lambda table, key: table[key], parents, report)
    return math.inf if table.get("count") == 0 else float(table[name])


def show(name: str, reports: list[dict[str, Any]]) -> bool:
    """Prints one scenario's figures, a column for each run, and says whether all met their goals and kept every promise."""
    print(Path(name).name)
    all_met = True
    for field, goal in (GOALS[name] | {"sessions.broken": 0}).items():
        values = [figure(report, field) for report in reports]
        met = goal is None or max(values) <= goal
        verdict = "" if goal is None else f"goal {goal}: {'met' if met else 'MISSED'}"
        print(f"  {field:46}{''.join(f'{value:11.0f}' for value in values)}  {verdict}")
        all_met &= met
    broken = [{key: n for key, n in it["violations"].items() if n} for it in reports]
    print(f"  violations: {broken if any(broken) else 'none'}", flush=True)
    return all_met and not any(broken)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="scenarios to play [default: all]")
    parser.add_argument("--homing", default="target/release/homing")
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument(
        "--jobs", type=int, default=4, help="runs at once on the virtual clock"
    )
    parser.add_argument(
        "--real", action="store_true", help="one run each with real processes"
    )
    args = parser.parse_args()
    names = [name for name in GOALS if not args.names or Path(name).name in args.names]
    if unknown := set(args.names) - {Path(name).name for name in names}:
        parser.error(f"no such scenario: {', '.join(unknown)}")
    if args.real:
        names = [
            it for it in names if "bottleneck" not in (HERE / f"{it}.toml").read_text()
        ]
    seeds = [None] if args.real else range(1, args.seeds + 1)
    with ThreadPoolExecutor(1 if args.real else args.jobs) as pool:
        runs = {
            it: [pool.submit(play, args.homing, it, seed) for seed in seeds]
            for it in names
        }
        verdicts = [show(name, [run.result() for run in runs[name]]) for name in names]
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
