#!/usr/bin/env python3
"""Draws the overload curves of a worker and of a balancer's thread, with real processes.

Short runs find the most that a node keeps up with, in one kind of load. It is then offered several
times that. A run whose load the simulator offered late is void, and needs a smaller share of a core.

It needs root. Each slowed node has a core of its own, and all else shares the others.
"""

import argparse
import itertools
import json
import math
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict, replace
from pathlib import Path
from queue import Queue
from threading import Semaphore

from hold import HOLDS
from play import WORK, Case, Outcome, play

# The share of a core at which the simulator can offer ten times the peak, and about what that peak is.
SHARES = {
    "backend": {
        "photos": (0.15, 100),
        "handshakes": (0.15, 250),
        "moves": (0.07, 600),
        "pings": (0.07, 3500),
    },
    "balancer": {
        "photos": (0.1, 100),
        "handshakes": (0.06, 700),
        "moves": (0.06, 900),
        "pings": (0.06, 5000),
    },
}
# Pings that have piled up are cheaper, so their peak is the most that arrive this soon, at the median.
PROMPT_PINGS_MS = 200
# A node that does this share of what is offered keeps up.
KEEPING_UP = 0.95
# The search for the peak ends when it has been bounded within this ratio.
CLOSE_ENOUGH = 1.2


class Bench:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args = args
        self.homing = [
            args.homing,
            "--shards",
            str(args.shards),
            "--balancer-threads",
            "1",
        ]
        self.quotas = Semaphore(args.nodes)
        self.cores: Queue[int] = Queue()
        others = sorted(os.sched_getaffinity(0))
        for _ in range(args.nodes):
            self.cores.put(others.pop())
        os.sched_setaffinity(0, others)

    def play(self, case: Case) -> Outcome:
        with ExitStack() as stack:
            if case.hold == "quota":
                stack.enter_context(self.quotas)
                return play(self.homing, case, os.sched_getaffinity(0))
            core = self.cores.get()
            stack.callback(self.cores.put, core)
            return play(self.homing, case, {core})

    def find_peak(self, role: str, kind: str, hold: str) -> Case:
        """Raises the load until the node falls behind, and then closes in on where it does."""
        share, guess = SHARES[role][kind]
        case = Case(role, kind, hold, share * self.args.scale)
        watchers = self.play(replace(case, load_s=4)).cores_used
        case = replace(case, cores=case.cores + watchers)
        rate, peak, kept_up, fell_behind = guess * self.args.scale, 0.0, 0.0, math.inf
        while fell_behind > CLOSE_ENOUGH * kept_up and rate >= 5:
            outcome = self.play(replace(case, rate=round(rate)))
            if kind == "pings" and outcome.pings_median_ms > PROMPT_PINGS_MS:
                fell_behind = rate
            elif outcome.done >= KEEPING_UP * rate:
                kept_up, peak = rate, max(peak, outcome.done)
            else:
                fell_behind, peak = rate, max(peak, outcome.done)
                kept_up = max(kept_up, peak)
            rate = min(1.4 * rate, math.sqrt(kept_up * fell_behind) or rate / 1.4)
        return replace(case, rate=round(peak))

    def overload(self, peak: Case, times: float) -> str:
        # The backlog must be able to clear while the node is watched.
        load_s = max(4, min(12, 2 * int(0.46 * self.args.watch / (times - 1))))
        rate = round(times * peak.rate)
        it = self.play(replace(peak, rate=rate, load_s=load_s, watch_s=self.args.watch))
        broken = it.report["sessions"]["broken"]
        return (
            f"{it.done / peak.rate:.0%} {min(it.bystanders_p99_ms, 99_999):.0f} {it.recovery_s(peak.rate):.0f}"
            f"{f' {broken} BROKEN' if broken else ''}{'' if it.is_on_time else ' late'}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--homing", default="target/release/homing")
    add("--roles", nargs="+", default=list(SHARES), choices=list(SHARES))
    add("--kinds", nargs="+", default=list(WORK), choices=list(WORK))
    add("--holds", nargs="+", default=list(HOLDS), choices=list(HOLDS))
    add("--scale", type=float, default=1, help="multiplies each node's share of a core")
    add("--times", type=float, nargs="*", default=[2, 4, 10], help="over the peak")
    add("--peaks", type=Path, help="reads the peaks from this file, or else saves them")
    add("--watch", type=int, default=60, help="seconds after the load")
    add("--shards", type=int, default=4, help="threads that play a run's phones")
    add("--nodes", type=int, default=1, help="runs at once, with each hold")
    args = parser.parse_args()
    bench = Bench(args)
    curves = list(itertools.product(args.roles, args.kinds, args.holds))
    with ThreadPoolExecutor(len(curves) * max(1, len(args.times))) as pool:
        if args.peaks and args.peaks.exists():
            peaks = [Case(**it) for it in json.loads(args.peaks.read_text())]
        else:
            peaks = list(pool.map(lambda it: bench.find_peak(*it), curves))
        if args.peaks:
            args.peaks.write_text(json.dumps([asdict(it) for it in peaks]))
        rows = {
            peak: [pool.submit(bench.overload, peak, it) for it in args.times]
            for peak in peaks
        }
        print("Each run: work over the peak, bystanders' p99 in ms, and recovery in s.")
        for it, runs in rows.items():
            name = f"{it.role} {it.kind} {it.hold}: {it.rate}/s on {it.cores:.2f} cores"
            print(name, *(run.result() for run in runs), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
