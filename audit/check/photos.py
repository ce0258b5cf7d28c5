"""The courier application's receipts, judged by the store and by the backends' system calls."""

import hashlib
import re
from collections import defaultdict
from itertools import pairwise, zip_longest
from math import inf
from types import SimpleNamespace as Event
from typing import NamedTuple

from ..record.plan import photo_key
from .record import Record
from .verdict import Verdict

STORE = "fleet/photos/v1/photos"
CONFLICT = "code 18"
LOOK_S = 0.02  # from a writer's look at a name to its rename
SYNC = re.compile(r"(\S+) f(?:data)?sync\(\d+<.*/(fleet/photos/.*)>\) += 0 .*<(\S+)>")
RENAME = re.compile(
    r'(\S+) (?:rename|link)\w*\(.*/(fleet/photos/\S+)",.*/(fleet/photos/\S+)".*\) += 0'
)


def stored_name(event: Event) -> str:
    return f"fleet/photos/{photo_key(event.driver, event.delivery)}"


class Rename(NamedTuple):
    t: float
    source: str
    confirmed: (
        float  # when its writer, two calls later, went on to sync the store's folder
    )


def renames(record: Record) -> dict[str, list[Rename]]:
    """How each photo got its name, in order."""
    found: dict[str, list[Rename]] = defaultdict(list)
    for line, later in zip_longest(record.syscalls, record.syscalls[2:], fillvalue=""):
        if (match := RENAME.match(line)) and match[3].startswith(STORE):
            sync = SYNC.match(later)
            confirmed = float(sync[1]) if sync and sync[2] == STORE else inf
            found[match[3]].append(Rename(float(match[1]), match[2], confirmed))
    return {name: sorted(all) for name, all in found.items()}


def receipts(record: Record, verdict: Verdict) -> None:
    """Courier: a receipt is right, and means that exactly this photo is in the store"""
    for event in record["receipt"]:
        name, photo = stored_name(event), (record.folder / event.file).read_bytes()
        verdict.require(record.stored.get(name) == photo, f"{name} is not {event.file}")
        if event.receipt is not None:
            names = b"".join(
                bytes([len(n)]) + n
                for n in (event.driver.encode(), event.delivery.encode())
            )
            expected = hashlib.sha256(names + len(photo).to_bytes(8)).hexdigest()
            verdict.require(event.receipt == expected, f"{name} got a wrong receipt")


def stored_once(record: Record, verdict: Verdict) -> None:
    """Courier: the store holds whole photos, each once; only a different photo is refused"""
    sent = {file.read_bytes() for file in record.folder.glob("sent/*")}
    for name, photo in record.stored.items():
        verdict.require(photo in sent, f"{name} is no photo that was sent")
    receipted = {stored_name(event): event.t for event in record["receipt"][::-1]}
    for name, writes in renames(record).items():
        # Only a name that was not confirmed when the next writer looked is written again.
        verdict.require(
            all(
                earlier.source != later.source
                and later.t < min(earlier.confirmed + LOOK_S, receipted.get(name, inf))
                for earlier, later in pairwise(writes)
            ),
            f"{name} was replaced",
        )
    for event in record["refused"]:
        conflict = event.file.endswith("-other") and event.error == CONFLICT
        verdict.require(conflict, f"{event.file} was refused: {event.error}")


def synced_before_receipt(record: Record, verdict: Verdict) -> None:
    """Courier: the photo is synced, then renamed, then both its folders are synced, before a receipt"""
    syncs: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for line in record.syscalls:
        if match := SYNC.match(line):
            syncs[match[2]].append((float(match[1]), float(match[1]) + float(match[3])))
    named = renames(record)
    for name, writes in named.items():
        verdict.require(
            all(any(end <= it.t for _, end in syncs[it.source]) for it in writes),
            f"{name} was renamed unsynced",
        )
    for event in record["receipt"]:
        name = stored_name(event)
        # A write that was finished counts, or else the latest. A racing one may be under way.
        earlier = [it for it in named.get(name, []) if it.t < event.t]
        finished = [it for it in earlier if it.confirmed < event.t]
        renamed = max((it.t for it in finished or earlier), default=inf)
        for folder in (name.rpartition("/")[0], STORE):
            synced = any(
                renamed < start and end < event.t for start, end in syncs[folder]
            )
            verdict.require(
                synced, f"{name} got its receipt before {folder} was synced"
            )


def nothing_left_over(record: Record, verdict: Verdict) -> None:
    """Courier: uploads that a kill cut off are removed when a backend starts"""
    started = max(e.t for e in record["started"] if e.node not in record.public)
    left = [name for name, t in record.incoming.items() if t < started - 1]
    verdict.require(not left, f"{left} are still in incoming/")


def earlier_photos_are_known(record: Record, verdict: Verdict) -> None:
    """Courier: this code gives a receipt for a photo that the last release stored, and refuses a different one"""
    release = record["started"][0].binary
    newer = (e for e in reversed(record["started"]) if e.binary != release)
    upgraded = max({event.node: event.t for event in newer}.values())
    first_drain = min(fault.since for fault in record["fault"])
    earlier = {stored_name(e) for e in record["receipt"] if e.t < first_drain}
    for event in record["receipt"] + record["refused"]:
        if event.t > upgraded + 1 and stored_name(event) in earlier:
            refused = event.kind == "refused"
            verdict.require(
                refused == event.file.endswith("-other"),
                f"{event.file} got a wrong answer: {event.kind}",
            )
