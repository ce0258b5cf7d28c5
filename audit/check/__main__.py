"""Judges one story's record, then shows that each check catches the faults planted for it."""

import argparse
import gc
import multiprocessing
import sys
from pathlib import Path

from .plants import PLANTS
from .record import Record
from .suites import SUITES, UNTIMED
from .verdict import Check, Verdict, judge

SHOWN = 4


def report(name: str, promise: str | None, verdict: Verdict) -> None:
    result = (
        "FAIL" if verdict.faults else "VOID" if verdict.too_many_excused() else "ok"
    )
    print(f"{result:4} {name}: {promise}")
    margin = verdict.least_margin
    spare = "" if margin is None else f", least margin {margin * 1000:.0f} ms"
    print(f"       {verdict.cases} cases, {len(verdict.faults)} faults{spare}")
    for text in verdict.faults[:SHOWN]:
        print(f"       fault: {text}")
    for reason, count in verdict.outside.items():
        print(f"       {count} outside the promise: {reason}")
    if verdict.excused:
        print(
            f"       {len(verdict.excused)} not judged, such as: {verdict.excused[0]}"
        )


def cases_of(faults: list[str]) -> set[str]:
    """A deadline that is missed by more is still the same case."""
    return {text.partition(" took ")[0] for text in faults}


def faults_after_planting(index: int) -> set[str]:
    """Runs in a forked process, so the planted fault touches only its copy of the record."""
    check, plant = plants[index]
    try:
        plant(record)
    except (StopIteration, IndexError):
        return set()
    verdict = judge(check, record)
    return cases_of(verdict.faults) if verdict.cases else set()


def missed_plants(verdicts: dict[Check, Verdict]) -> list[str]:
    """A plant is caught if it adds to what is found with no allowance for lateness."""
    record["late"].clear()
    record["overflow"].clear()
    record["backlog"].clear()
    with multiprocessing.get_context("fork").Pool(3, maxtasksperchild=1) as pool:
        found = pool.map(faults_after_planting, range(len(plants)), chunksize=1)
    before = {
        check: cases_of(judge(check, record).faults if v.faults or v.excused else [])
        for check, v in verdicts.items()
    }
    pairs = zip(plants, found, strict=True)
    missed = [plant.__name__ for (check, plant), new in pairs if new <= before[check]]
    planted = {check for _, check, _ in PLANTS}
    return missed + [f"(none for {c.__name__})" for c in verdicts if c not in planted]


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", type=Path)
parser.add_argument("--untimed", action="store_true")
args = parser.parse_args()
# The record is millions of objects that all live to the end.
gc.disable()
record = Record(args.folder)
suite = [it for it in SUITES[record.story] if it in UNTIMED or not args.untimed]
plants = [
    (check, plant)
    for story, check, plant in PLANTS
    if story == record.story and check in suite
]
verdicts = {check: judge(check, record) for check in suite}
for check, verdict in verdicts.items():
    report(check.__name__, check.__doc__, verdict)
late = [event.by for event in record["late"] + record["backlog"]]
excused = sum(len(verdict.excused) for verdict in verdicts.values())
print(
    f"\n{len(record.datagrams)} datagrams, {len(record.sessions)} sessions,"
    f" {len(record['path'])} paths, {len(record['fault'])} node faults."
    f"\nA recorder or node ran late {len(late)} times, by {max(late, default=0):.3f} s at worst;"
    f" {excused} cases were not judged for that.",
    flush=True,
)
missed = missed_plants(verdicts)
failed = sum(bool(v.faults) or v.too_many_excused() for v in verdicts.values())
print(f"Planted faults: {len(plants)}, missed: {', '.join(missed) or 'none'}.")
print(f"Checks: {len(verdicts)}, failed: {failed}.")
sys.exit(bool(failed or missed))
