"""P1, and what the gateways promise their services."""

from collections import Counter

from .record import Record, joined
from .sessions import Packet, acknowledgements, each
from .verdict import Verdict

SPOOFED = "spoofed"


def exactly_once(record: Record, verdict: Verdict) -> None:
    """P1: each end reads a prefix of what the other wrote, and all of it before a clean end"""
    for stream, events in record.streams.items():
        wrote, served, read = (
            joined(events[kind]) for kind in ("wrote", "served", "read")
        )
        verdict.require(
            wrote.startswith(served), f"{stream}: the service read wrong bytes"
        )
        verdict.require(
            served.startswith(read), f"{stream}: the phone read wrong bytes"
        )
        verdict.require(
            len(events["accepted"]) <= 1, f"{stream} reached the service twice"
        )
        if events["eof"]:
            whole = events["finished"] and read == wrote
            verdict.require(whole, f"{stream} ended cleanly with bytes missing")


def acknowledged_prefix(sent: list[Packet], replies: list[Packet]) -> int:
    acknowledged, reach = acknowledgements(replies), 0
    pieces = (
        (frame.numbers[1], len(frame.data))
        for packet, frame in each(sent, "STREAM")
        if packet.number in acknowledged
    )
    for offset, length in sorted(pieces):
        if offset <= reach:
            reach = max(reach, offset + length)
    return reach


def acknowledged_is_readable(record: Record, verdict: Verdict) -> None:
    """P1: in-order bytes that were acknowledged are read, even after a reset or a close"""
    for session in record.echoes:
        events = record.streams[session.stream]
        owed, read = (
            acknowledged_prefix(session.down, session.up),
            len(joined(events["read"])),
        )
        verdict.require(
            read >= owed, f"{session} acknowledged {owed} bytes and read {read}"
        )
        if not record.death(session, before=session.up[-1].event.t + 1):
            owed = acknowledged_prefix(session.up, session.down)
            served = len(joined(events["served"]))
            verdict.require(
                served >= owed, f"{session}: {served} of {owed} bytes were served"
            )


def no_false_fin(record: Record, verdict: Verdict) -> None:
    """Forwarding: a transfer that was cut off never ends in a FIN"""
    for stream, events in record.streams.items():
        if events["accepted"]:
            whole = events["finished"] and joined(events["served"]) == joined(
                events["wrote"]
            )
            verdict.require(
                whole or not events["service_eof"], f"{stream} was cut off by a FIN"
            )


def web_requests(record: Record, verdict: Verdict) -> None:
    """HTTP/3: a request is served at most once, intact, and without the headers it spoofed"""
    asked = {event.path: event.digest for event in record["asked"]}
    times = Counter(event.path for event in record["web_served"])
    for event in record["web_served"]:
        verdict.require(times[event.path] == 1, f"{event.path} was served twice")
        verdict.require(
            asked.get(event.path) == event.digest, f"{event.path}: wrong body"
        )
        spoofed = [name for name, value in event.headers if SPOOFED in value]
        verdict.require(not spoofed, f"{event.path}: the client set {spoofed}")
    for event in record["answered"]:
        right = event.status == "200" and event.digest == asked[event.path]
        verdict.require(right, f"{event.path}: wrong response, status {event.status}")
