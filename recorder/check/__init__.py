"""Holds a record against the promises.

A case is left out only where the promise's own words do not cover it. Known bugs count as violations like any other.
Some rules are stricter than the manual: every confirmed ping and every event must reach both a live subscriber and the stream.
"""

from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from recorder.check import (
    events,
    items,
    operations,
    photos,
    pings,
    topics,
    transport,
    updates,
)
from recorder.check.record import Events, Record, by, load

CHECKS = [
    transport.echoes,
    transport.bridges,
    transport.deaths,
    transport.endings,
    transport.wire,
    transport.drops,
    photos.receipts,
    photos.store,
    photos.drains,
    items.contents,
    items.order,
    items.resumption,
    pings.outcomes,
    pings.waits,
    pings.copies,
    pings.stream,
    updates.showings,
    updates.answers,
    updates.ways,
    updates.kept,
    updates.online,
    updates.revocations,
    topics.showings,
    topics.answers,
    events.numbering,
    events.sessions,
    events.losses,
    events.fetched,
    events.deaths,
    operations.drains,
    operations.recovery,
]
# The starts of the names of the rules that hold however late any process runs, so that CI can judge by them.
UNTIMED = (
    *("B1", "B4", "B5/T4", "B7"),
    *("C1 ", "C2", "C10", "C11"),
    *("S1 a stored", "I1", "I2", "E2", "J1", "J3"),
    *("D1 read", "D1 offline and", "D1 superseded", "D1 a malformed"),
    *("D4 each", "D4 a ping", "D4 an announced", "D6 a revocation"),
    *("W1", "W2"),
    "No node",
)


def judge(recorded: Events) -> Record:
    record = Record(recorded)
    for check in CHECKS:
        check(record)
    if record.plan.get("is_untimed"):
        for rule in [it for it in record.cases if not it.startswith(UNTIMED)]:
            del record.cases[rule]
            record.violations.pop(rule, None)
    return record


def report(folders: Iterable[Path], every: bool) -> bool:
    """Prints each violation with the faults in force, and any stall of the recorder's own processes."""
    cases, broken, stalled = Counter[str](), Counter[str](), Counter[str]()
    for folder in folders:
        print(f"== {folder.name}")
        record = judge(load(folder))
        cases += record.cases
        for cause, count in record.uncovered.items():
            print(f"  outside the promises: {count} events {cause}")
        for rule, found in sorted(record.violations.items()):
            broken[rule] += len(found)
            notes = [
                {"t": t, "what": what, "context": record.context(t)}
                for t, what in sorted(found)
            ]
            groups = [*by(notes, "context").items()]
            groups.sort(key=lambda it: it[0].endswith("stalled"))
            stalled[rule] += sum(len(it) for c, it in groups if c.endswith("stalled"))
            for context, group in groups[: None if every else 6]:
                print(f"  {rule}: {len(group)} of {len(found)} [{context}]")
                for it in group[: None if every else 1]:
                    print(f"      at {it['t'] - record.t0:.2f} s: {it['what'][:330]}")
    for rule in sorted(cases):
        beside = f"  ({stalled[rule]} beside a stall)" * bool(stalled[rule])
        print(f"{rule:66}{cases[rule]:>9}{broken[rule]:>7}{beside}")
    return not broken.total()
