#!/usr/bin/env python3
"""Draws the overload curves of a worker and of a balancer's thread, with real processes.

Short runs find the most that a node keeps up with, in one kind of load. It is then offered several
times that. A curve is drawn at the largest of `--cores` at which the simulator offers every load on time.

It needs root. Each node has a core of its own, and all else shares the others.
"""

import argparse
import itertools
import math
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from queue import Queue
from threading import Semaphore

from hold import HOLDS
from play import WORK, Case, Outcome, play

# About what a core does in a second, which is where the search for the peak begins.
GUESSES = {
    "backend": {"photos": 700, "handshakes": 1600, "moves": 8000, "pings": 40_000},
    "balancer": {
        "photos": 1000,
        "handshakes": 12_000,
        "moves": 16_000,
        "pings": 80_000,
    },
}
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
        self.loads = Semaphore(args.loads)
        self.cores: Queue[int] = Queue()
        others = sorted(os.sched_getaffinity(0))
        for _ in range(args.nodes):
            self.cores.put(others.pop())
        os.sched_setaffinity(0, others)

    def play(self, case: Case) -> Outcome:
        core = self.cores.get()
        try:
            with ExitStack() as load:
                if case.watch_s:
                    load.enter_context(self.loads)
                return play(self.homing, case, core, load.close)
        finally:
            self.cores.put(core)

    def peak(self, case: Case, guess: float) -> float:
        """Doubles the load until the node falls behind, and then closes in on where it does."""
        rate, peak, kept_up, fell_behind = guess, 0.0, 0.0, math.inf
        while fell_behind > CLOSE_ENOUGH * kept_up and rate >= 5:
            done = self.play(replace(case, rate=round(rate))).done
            peak = max(peak, done)
            if done >= KEEPING_UP * rate:
                kept_up = rate
            else:
                fell_behind, kept_up = rate, max(kept_up, done)
            rate = min(2 * rate, math.sqrt(kept_up * fell_behind))
        return peak

    def overload(self, case: Case, peak: float, times: float) -> Outcome:
        # The backlog must be able to clear while the node is watched.
        load_s = min(12, 2 * int(0.46 * self.args.watch / (times - 1)))
        rate = round(times * peak)
        return self.play(
            replace(case, rate=rate, load_s=max(4, load_s), watch_s=self.args.watch)
        )

    def curve(self, role: str, kind: str, hold: str) -> None:
        for cores in sorted(self.args.cores, reverse=True):
            case = Case(role, kind, hold, cores)
            watchers = self.play(replace(case, load_s=4)).cores_used
            case = replace(case, cores=cores + watchers)
            peak = self.args.peak or self.peak(case, GUESSES[role][kind] * cores)
            loads = sorted(self.args.times * self.args.runs)
            with ThreadPoolExecutor(len(loads)) as pool:
                runs = [pool.submit(self.overload, case, peak, it) for it in loads]
            outcomes = [it.result() for it in runs]
            if all(it.is_on_time for it in outcomes):
                break
        rows = [
            f"{role}, {kind}, {hold}: peak {peak:.0f} a second on {cores} + {watchers:.3f} cores"
        ]
        for times, group in itertools.groupby(zip(loads, outcomes), lambda it: it[0]):
            rows.append(f"  {times:4g}x" + "".join(cell(it, peak) for _, it in group))
        print(*rows, sep="\n", flush=True)


def cell(it: Outcome, peak: float) -> str:
    broken = it.report["sessions"]["broken"]
    return (
        f" | {it.done / peak:4.0%} {min(it.bystanders_p99_ms, 99_999):5.0f} {it.recovery_s(peak):3.0f}"
        f"{f' {broken} BROKEN' if broken else ''}{'' if it.is_on_time else ' late'}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--homing", default="target/release/homing")
    add("--roles", nargs="+", default=list(GUESSES), choices=list(GUESSES))
    add("--kinds", nargs="+", default=list(WORK), choices=list(WORK))
    add("--holds", nargs="+", default=list(HOLDS), choices=list(HOLDS))
    add(
        "--cores",
        type=float,
        nargs="+",
        default=[0.4, 0.2, 0.1, 0.03],
        help="shares to try",
    )
    add(
        "--times", type=float, nargs="+", default=[2, 4, 10], help="loads over the peak"
    )
    add("--peak", type=float, help="a known peak a second, to skip the search")
    add("--runs", type=int, default=3, help="of each load")
    add("--watch", type=int, default=60, help="seconds after the load")
    add("--shards", type=int, default=4, help="threads that play a run's phones")
    add("--nodes", type=int, default=1, help="runs at once")
    add("--loads", type=int, default=1, help="those of them that may be under overload")
    args = parser.parse_args()
    bench = Bench(args)
    print(
        "Each run: work done over the peak, bystanders' p99 in ms, and recovery in s."
    )
    curves = list(itertools.product(args.roles, args.kinds, args.holds))
    with ThreadPoolExecutor(args.nodes) as pool:
        list(pool.map(lambda it: bench.curve(*it), curves))


if __name__ == "__main__":
    main()
