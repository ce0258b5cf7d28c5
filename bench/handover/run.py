#!/usr/bin/env python3
"""Runs the handover scenarios with real processes, and prints the figures that the manual quotes.

Usage: bench/handover/run.py HOMING [NAME...]
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

SCENARIOS = Path(__file__).resolve().parents[2] / "scenarios"

# The simulator sizes itself by the number of phones, which undercounts these loads.
RUNS = {
    "pelican-small": "",
    "pelican-slice": "",
    "handover/no-loss": "",
    "handover/mid-upload": "--shards 8",
    "handover/standby": "",
    "handover/outage": "--shards 8",
    "handover/slow-old-path": "--shards 8",
    "handover/quick-lossy-path": "--shards 8",
    "handover/race-control": "--shards 8",
    "handover/race": "--shards 8",
    "handover/few-addresses": "--shards 8",
    "handover/many-addresses": "--shards 8",
    "handover/one-session-replay": "--shards 8 --balancer-threads 4",
    "handover/handshake-flood": "--shards 8",
}


def spread(percentiles: dict[str, float]) -> str:
    return "/".join(f"{percentiles[key]:.0f}" for key in ("p50", "p99", "p999", "max"))


def fields(table: dict[str, float]) -> str:
    return ", ".join(
        f"{key} {round(value, 2)}" for key, value in table.items() if value
    )


def describe(report: dict[str, Any]) -> list[str]:
    handover, offered = report["handover"], report["offered"]
    classes = {
        "all": handover["all"],
        **handover["by_kind"],
        "mid-upload": handover["mid_upload"],
    }
    excess = (
        f"{name} ({of['count']}) {spread(of['excess_ms'])}"
        for name, of in classes.items()
        if of["count"]
    )
    return [
        f"violations: {fields(report['violations']) or 'none'}",
        f"excess: {', '.join(excess)}",
        f"forced {spread(handover['all']['forced_excess_ms'])}, beyond {spread(handover['all']['beyond_network_ms'])}",
        f"fresh update {spread(handover['fresh_update_ms'])}, update delay {spread(report['update_delay_ms'])}",
        *(
            f"{key}: {fields(report[key])}"
            for key in ("sessions", "photos", "attack", "cost")
        ),
        f"offered {offered['share']:.3f}, late {spread(offered['lateness_ms'])}",
    ]


def main(homing: str, *names: str) -> None:
    print("Times are p50/p99/p99.9/max, in ms.")
    for name in names or RUNS:
        with tempfile.TemporaryDirectory() as scratch:
            report = Path(scratch) / "report.json"
            command = [
                homing,
                "sim",
                f"{SCENARIOS / name}.toml",
                "--report",
                str(report),
                *RUNS[name].split(),
            ]
            run = subprocess.run(command, capture_output=True, text=True, check=False)
            if not report.exists():
                sys.exit(run.stderr)
            print(
                name, *describe(json.loads(report.read_text())), sep="\n  ", flush=True
            )


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    main(*sys.argv[1:])
