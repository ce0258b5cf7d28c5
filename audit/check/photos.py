"""The courier application's receipts, judged by the store and by the backends' system calls."""

import hashlib
import re
from collections import defaultdict
from types import SimpleNamespace as Event

from ..record.plan import photo_key
from .record import Record
from .verdict import Verdict

STORE = "fleet/photos/v1/photos"
CONFLICT = "code 18"
SYNC = re.compile(r"(\S+) f(?:data)?sync\(\d+<.*/(fleet/photos/.*)>\) += 0 .*<(\S+)>")
RENAME = re.compile(
    r'(\S+) (?:rename|link)\w*\(.*/(fleet/photos/\S+)",.*/(fleet/photos/\S+)".*\) += 0'
)


def stored_name(event: Event) -> str:
    return f"fleet/photos/{photo_key(event.driver, event.delivery)}"


def renames(record: Record) -> list[tuple[float, str, str]]:
    """The time, the source and the target of each, in order."""
    matches = filter(None, map(RENAME.match, record.syscalls))
    return sorted((float(match[1]), match[2], match[3]) for match in matches)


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
    written: dict[str, list[str]] = defaultdict(list)
    for t, source, name in renames(record):
        if name.startswith(STORE):
            # Only a name that may not be on the disk is written again, so never after a receipt.
            verdict.require(
                not written[name]
                or (source not in written[name] and t < receipted.get(name, 0.0)),
                "a stored photo was replaced",
            )
            written[name].append(source)
    for event in record["refused"]:
        conflict = event.file.endswith("-other") and event.error == CONFLICT
        verdict.require(conflict, f"{event.file} was refused: {event.error}")


def synced_before_receipt(record: Record, verdict: Verdict) -> None:
    """Courier: the photo is synced, then renamed, then both its folders are synced, before a receipt"""
    syncs: dict[str, list[tuple[float, float]]] = defaultdict(list)
    last = {name: (t, source) for t, source, name in renames(record)}
    for line in record.syscalls:
        if match := SYNC.match(line):
            syncs[match[2]].append((float(match[1]), float(match[1]) + float(match[3])))
    for event in record["receipt"]:
        name = stored_name(event)
        renamed, source = last.get(name, (0.0, ""))
        verdict.require(
            any(end <= renamed for _, end in syncs[source]),
            f"{name} was renamed unsynced",
        )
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
