"""The courier application's receipts, judged by the store and by the backends' system calls."""

import hashlib
import re
from collections import defaultdict
from math import inf
from types import SimpleNamespace as Event
from typing import NamedTuple

from ..record.plan import photo_key
from .record import Record
from .verdict import Verdict

NAMED, WRITTEN = "fleet/photos/v1/photos", "fleet/photos/v2/photos"
LEDGER = "fleet/photos/v2/ledger.sqlite-wal"
CONFLICT = "code 18"
SYNC = re.compile(r"(\S+) f(?:data)?sync\(\d+<.*/(fleet/photos/.*)>\) += 0 .*<(\S+)>")
MKDIR = re.compile(r'(\S+) mkdir\w*\(.*/(fleet/photos/\S+)".*\) += 0')
RENAME = re.compile(
    r'(\S+) (?:rename|link)\w*\(.*/(fleet/photos/\S+)",.*/(fleet/photos/\S+)".*\) += 0'
)


def stored_name(event: Event) -> str:
    return f"fleet/photos/{photo_key(event.driver, event.delivery)}"


class Naming(NamedTuple):
    t: float
    source: str


def namings(record: Record) -> dict[str, list[Naming]]:
    """How each file got its name, by a rename or a link, in order."""
    found: dict[str, list[Naming]] = defaultdict(list)
    for match in filter(None, map(RENAME.match, record.syscalls)):
        if match[3].startswith((NAMED, WRITTEN)):
            found[match[3]].append(Naming(float(match[1]), match[2]))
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
    for name, writes in namings(record).items():
        verdict.require(len(writes) == 1, f"{name} was replaced")
    for event in record["refused"]:
        conflict = event.file.endswith("-other") and event.error == CONFLICT
        verdict.require(conflict, f"{event.file} was refused: {event.error}")


def synced_before_receipt(record: Record, verdict: Verdict) -> None:
    """Courier: the photo is synced and renamed, its folders are synced, and the ledger commits, before a receipt"""
    syncs: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for line in record.syscalls:
        if match := SYNC.match(line):
            # A ledger whose lock a paused backend holds goes on in a copy.
            file = re.sub(r"(?<=ledger\.sqlite)-copy-\w+", "", match[2])
            syncs[file].append((float(match[1]), float(match[1]) + float(match[3])))

    def next_sync(file: str, after: float) -> float:
        """When the first sync that began after a time had ended."""
        return min((end for start, end in syncs[file] if start > after), default=inf)

    made = {it[2]: float(it[1]) for it in map(MKDIR.match, record.syscalls) if it}

    def folders_synced(file: str, area: str, after: float) -> float:
        """When its name was durable, and so was its driver's folder."""
        folder = file.rpartition("/")[0]
        is_old = folder not in made
        return max(
            next_sync(folder, after), 0 if is_old else next_sync(area, made[folder])
        )

    named = namings(record)
    for event in record["receipt"]:
        name = stored_name(event)
        link = named.get(name, [Naming(inf, "")])[0]
        write = named.get(link.source, [Naming(inf, "")])[0]
        verdict.require(
            next_sync(write.source, 0) <= write.t, f"{name} was renamed unsynced"
        )
        durable = folders_synced(link.source, WRITTEN, write.t)
        # With IPv6 the ledger is a server, whose syncs are not traced.
        committed = durable if record.layout.ipv6 else next_sync(LEDGER, durable)
        verdict.require(committed <= link.t, f"{name} was named before its commit")
        verdict.require(
            folders_synced(name, NAMED, link.t) < event.t,
            f"{name} got its receipt before its folders were synced",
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
