"""P1 for bulk data: that the record holds hard cases, and that they came through."""

from collections.abc import Iterator
from itertools import pairwise
from types import SimpleNamespace as Event

from .photos import stored_name
from .record import Record
from .sessions import each
from .verdict import Verdict

FULL_FRAME = 1000


def hard_uploads(record: Record) -> Iterator[Event]:
    """The receipts for photos that met a move, a loss, reordering, and true and garbled copies."""
    for number in record.phones:
        sent = (p for s in record.sessions if s.phone == number for p in s.up)
        bulk = [p for p, f in each(sent, "STREAM") if len(f.data) > FULL_FRAME]
        copies = [e for e in record["doubled"] + record["garbled"] if e.phone == number]
        receipts = [event for event in record["receipt"] if event.phone == number]
        for previous, receipt in pairwise([record["story"][0], *receipts]):
            packets = [p for p in bulk if previous.t < p.event.t < receipt.t]
            arrived = [packet for packet in packets if packet.event.kind == "up"]
            if (
                len({packet.event.outer for packet in arrived}) > 1
                and len(arrived) < len(packets)
                and any(a.number > b.number for a, b in pairwise(arrived))
                and len({e.kind for e in copies if previous.t < e.t < receipt.t}) == 2
            ):
                yield receipt


def bulk_is_exact(record: Record, verdict: Verdict) -> None:
    """P1: a photo that met a move, loss, reordering, duplicates and garbled copies is stored byte for byte"""
    for event in hard_uploads(record):
        photo = (record.folder / event.file).read_bytes()
        verdict.require(
            record.stored.get(stored_name(event)) == photo,
            f"{event.file} was stored wrongly",
        )
