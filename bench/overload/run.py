#!/usr/bin/env python3
"""Draws the overload curves of a worker and of a balancer's thread, with real processes.

One node is held to a part of a core. Short runs find the most that it does of one kind of load, and
then it is offered two and four times that. Bystanders move while the load lasts, and
watchers move all the time, which shows when the node is back to normal.

The floor is the share of the node's time that would be left if it also ran the kernel's receive path
for the datagrams that it drops. Over loopback the sender runs it, so the floor excuses no miss here.

It needs root. The node has the last of the cores that this program may use, and all else the others.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from floor import seconds_a_drop
from hold import cpu_seconds, held

# The seconds of a run: phones connect, the load comes, and the load has ended.
START, END, DURATION = 5, 17, 37
# The load's first seconds are left out of the work done.
WARM_UP = 2
# A node counts as normal only if it stays so for this long before the run ends.
PROOF = 5
# A node that does this share of what is offered keeps up.
KEEPING_UP = 0.95
# The search for the peak ends when it has been bounded within this ratio.
CLOSE_ENOUGH = 1.1
# A simulator that is later than this, at p99, did not offer the load that the row names.
MOST_LATENESS_MS = 50

# For each kind of load, the report's name for its work, and a light load a second for one core.
KINDS = {
    "photos": ("photos", 500),
    "handshakes": ("sessions", 1_250),
    "moves": ("handovers", 5_000),
    "pings": ("pings", 20_000),
}
NETWORK = 'rtt = ["40ms", "90ms"]\njitter = "15ms"\nloss = "0.5%"\nspeed = "5Mbit"'
OTHERS = 'count = 500\nnetworks = ["cell"]\nramp = "2s"\nping = { size = "200B", every = "10s" }'


@dataclass
class Sample:
    """The node at one moment."""

    resident_mb: float
    cpu_s: float
    drops: int


@dataclass
class Point:
    """One run. Rates are for a second."""

    offered: int
    done: float
    # The cores that the node used, and the share of its work that the kernel's drops would leave.
    cores: float
    floor: float
    bystanders_p99_ms: float
    recovery_s: float
    peak_mb: float
    final_mb: float
    broken: int
    lateness_ms: float


def load(kind: str, rate: int) -> str:
    """The group of phones that makes the load, and its events."""
    group = '[phones.load]\nnetworks = ["load"]\n'
    seconds = END - START
    if kind == "handshakes":
        return f'{group}count = {rate * seconds}\nstart = "{START}s"\nramp = "{seconds}s"\n'
    # Each phone takes one photo, moves every 2 s, or pings five times a second.
    count = {"photos": rate * seconds, "moves": rate * 2, "pings": rate // 5}[kind]
    group += f'count = {count}\nramp = "{START - 1}s"\n'
    event = '[[events]]\nat = "{}s"\n'.format
    if kind == "photos":
        burst = (
            'do = "burst"\ngroup = "load"\nkind = "photo"\nsize = ["100KB", "400KB"]\n'
        )
        return f'{group}{event(START)}{burst}over = "{seconds}s"\n'
    if kind == "moves":
        storm = 'do = "storm"\ngroup = "load"\nkind = "hard"\nover = "2s"\n'
        return group + "".join(event(at) + storm for at in range(START, END, 2))
    return f'{group}ping = {{ size = "200B", every = "200ms" }}\npings_end = "{END}s"\n'


def scenario(kind: str, rate: int, backends: int, duration: int) -> str:
    return f"""duration = "{duration}s"
settle = "{3 if duration > END else 0}s"
fleet = {{ balancers = 1, backends = {backends} }}
[networks.cell]
{NETWORK}
[networks.load]
{NETWORK}
[phones.watchers]
{OTHERS}
moves = {{ hard = 50 }}
[phones.bystanders]
{OTHERS}
{load(kind, rate)}
[[events]]
at = "{START}s"
do = "storm"
group = "bystanders"
kind = "hard"
over = "{END - START}s"
"""


def node_of(simulator: int, role: str) -> int:
    children = Path(f"/proc/{simulator}/task/{simulator}/children").read_text().split()
    argv = {
        int(pid): Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        for pid in children
    }
    return next(pid for pid, words in argv.items() if words[1] == role)


def sample(pid: int) -> Sample:
    files = {file.resolve().name for file in Path(f"/proc/{pid}/fd").iterdir()}
    sockets = (line.split() for line in Path("/proc/net/udp").read_text().splitlines())
    return Sample(
        resident_mb=int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096 / 1e6,
        cpu_s=cpu_seconds(pid),
        drops=sum(int(it[-1]) for it in sockets if f"socket:[{it[9]}]" in files),
    )


def measure(
    args: argparse.Namespace, role: str, kind: str, rate: int, duration: int
) -> Point:
    with tempfile.TemporaryDirectory() as scratch:
        file, out = Path(scratch) / "load.toml", Path(scratch) / "report.json"
        file.write_text(scenario(kind, rate, 1 if role == "backend" else 4, duration))
        command = [
            args.homing,
            "sim",
            file,
            "--report",
            out,
            "--shards",
            str(args.shards),
        ]
        command += ["--balancer-threads", "1"]
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as simulator:
            assert simulator.stderr
            # The simulator prints a line each second, which starts with the time.
            lines = (line.split() for line in simulator.stderr)
            seconds = (float(words[0]) for words in lines if words[1:2] == ["s"])
            if not any(second >= START for second in seconds):
                sys.exit(f"the simulator could not play {kind} at {rate} a second")
            node = node_of(simulator.pid, role)
            with held(node, args.core, args.cores):
                samples = {
                    int(second): sample(node) for second in seconds if second < duration
                }
        return point(args, json.loads(out.read_text()), kind, rate, samples)


def point(
    args: argparse.Namespace,
    report: dict[str, Any],
    kind: str,
    rate: int,
    samples: dict[int, Sample],
) -> Point:
    loaded = [at for at in samples if START + WARM_UP <= at <= END]
    first, last, lasted = (
        samples[loaded[0]],
        samples[loaded[-1]],
        loaded[-1] - loaded[0],
    )
    memory = [it.resident_mb for it in samples.values()]
    work = report["work_by_second"]
    done = sum(second[KINDS[kind][0]] for second in work["load"][START + WARM_UP : END])
    # One slow handover in a second may be the radio's doing.
    slow = [
        at for at, second in enumerate(work["watchers"]) if second["slow_handovers"] > 1
    ]
    normal = max([END, *(at + 1 for at in slow)])
    return Point(
        offered=rate,
        done=done / (END - START - WARM_UP),
        cores=(last.cpu_s - first.cpu_s) / lasted,
        floor=1 - (last.drops - first.drops) / lasted * args.drop_s / args.cores,
        bystanders_p99_ms=report["handover"]["by_group"]["bystanders"]["excess_ms"][
            "p99"
        ],
        recovery_s=normal - END if normal <= DURATION - PROOF else math.inf,
        peak_mb=max(memory),
        final_mb=memory[-1],
        broken=report["sessions"]["broken"],
        lateness_ms=report["offered"]["lateness_ms"]["p99"],
    )


def find_peak(args: argparse.Namespace, role: str, kind: str) -> float:
    """Doubles the load until the node falls behind, and then closes in on where it does."""
    rate = KINDS[kind][1] * args.cores * args.first
    peak, kept_up, fell_behind = 0.0, 0.0, math.inf
    while fell_behind > CLOSE_ENOUGH * kept_up and rate >= 5:
        it = measure(args, role, kind, round(rate), END)
        peak = max(peak, it.done)
        print(row(role, kind, it, peak), flush=True)
        if it.done >= KEEPING_UP * it.offered:
            kept_up = rate
        else:
            fell_behind = rate
        middle = math.sqrt(kept_up * fell_behind) if kept_up else rate / 2
        rate = min(2 * rate, middle)
    return peak


def curve(args: argparse.Namespace, role: str, kind: str) -> None:
    peak = args.peak or find_peak(args, role, kind)
    # A node may do more past its capacity than at it. That is then its peak, and the loads follow.
    for _ in range(1 if args.peak else 2):
        rates = [round(times * peak) for times in args.times]
        points = [measure(args, role, kind, rate, DURATION) for rate in rates]
        assumed, peak = peak, max(peak, *(it.done for it in points))
        for it in points:
            print(row(role, kind, it, peak) + aftermath(it), flush=True)
        if peak <= CLOSE_ENOUGH * assumed:
            break


def row(role: str, kind: str, it: Point, peak: float) -> str:
    return (
        f"{role:9}{kind:11}{it.offered:8}{it.offered / peak:7.1f}{it.done:8.0f}{it.done / peak:7.0%}"
        f"{it.floor:7.0%}{it.cores:7.3f}{it.lateness_ms:10.0f}"
    )


def aftermath(it: Point) -> str:
    is_void = it.lateness_ms > MOST_LATENESS_MS
    return (
        f"{it.bystanders_p99_ms:12.0f}{it.recovery_s:10.0f}{it.peak_mb:9.0f}{it.final_mb:8.0f}"
        f"{it.broken:8}{'  void: the simulator was late' if is_void else ''}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homing", default="target/release/homing")
    parser.add_argument("--roles", nargs="+", default=["backend", "balancer"])
    parser.add_argument("--kinds", nargs="+", default=list(KINDS), choices=list(KINDS))
    parser.add_argument(
        "--cores", type=float, default=0.1, help="what the node is held to"
    )
    parser.add_argument(
        "--first", type=float, default=1, help="scales the lightest load"
    )
    parser.add_argument(
        "--shards", type=int, default=4, help="threads that play the phones"
    )
    parser.add_argument(
        "--peak", type=float, help="a known peak a second, to skip the search"
    )
    parser.add_argument(
        "--times", type=float, nargs="+", default=[2, 4], help="loads over the peak"
    )
    args = parser.parse_args()
    *others, args.core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    args.drop_s = seconds_a_drop()
    print(
        f"The kernel takes {args.drop_s * 1e9:.0f} ns to receive and drop a datagram."
    )
    print(
        "node     load        offered  /peak    done  /peak  floor  cores  sim late"
        "  others p99  normal s  peak MB  end MB  broken"
    )
    for role in args.roles:
        for kind in args.kinds:
            curve(args, role, kind)


if __name__ == "__main__":
    main()
