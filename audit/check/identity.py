"""P5 and P9: what shows in connection IDs."""

from collections import defaultdict
from itertools import pairwise

from .record import Record
from .sessions import each
from .verdict import Verdict


def never_issued_twice(record: Record, verdict: Verdict) -> None:
    """P5: no ID or nonce is issued twice, and each names its session's owner"""
    holders: dict[object, object] = {}
    for session in record.sessions:
        given = {
            (f.numbers[0], f.data[:-16])
            for _, f in each(session.down, "NEW_CONNECTION_ID")
        }
        for sequence, wire in given | {(0, session.first_id)}:
            meaning = record.opener.open(wire)
            named = meaning and meaning[:2] == session.owner[:2]
            verdict.require(named, f"{wire.hex()} does not name the owner of {session}")
            holder = holders.setdefault(meaning and meaning[:4], (session, sequence))
            verdict.require(
                holder == (session, sequence), f"{wire.hex()} was issued twice"
            )


def unlinkable(record: Record, verdict: Verdict) -> None:
    """P5: past the first byte, the bits of a session's successive IDs are unrelated"""
    differences = []
    for session in record.sessions:
        wires = dict.fromkeys(
            f.data[1:-16] for _, f in each(session.down, "NEW_CONNECTION_ID")
        )
        differences += [
            int.from_bytes(a) ^ int.from_bytes(b) for a, b in pairwise(wires)
        ]
    count = len(differences)
    for bit in range(128 if count >= 500 else 0):
        changes = sum(difference >> bit & 1 for difference in differences)
        # Seven standard deviations of a fair coin.
        fair = abs(changes - count / 2) < 3.5 * count**0.5
        verdict.require(fair, f"bit {bit} changes in {changes} of {count} pairs of IDs")


def unforgeable(record: Record, verdict: Verdict) -> None:
    """P5: a packet whose ID has one bit flipped draws no reply"""
    answered = {event.outer for event in record["down"]}
    for event in record["altered"]:
        verdict.require(
            event.outer not in answered,
            f"an altered ID was answered {record.at(event.t)}",
        )


def one_id_one_path(record: Record, verdict: Verdict) -> None:
    """P9: our client never sends an ID from two sockets"""
    for session in record.sessions:
        if record.phones[session.phone].own:
            sockets = defaultdict(set)
            for packet in session.up:
                sockets[packet.destination].add(packet.event.inner)
            for wire, used in sockets.items():
                verdict.require(
                    len(used) == 1, f"{session} sent {wire.hex()} from {used}"
                )


def dead_paths(record: Record, verdict: Verdict) -> None:
    """P9: our client outlasts 16 dead paths, and ends with a typed error when its IDs run out"""
    for burst in record["dead_paths"]:
        for session in (s for s in record.echoes if s.phone == burst.phone):
            events = record.streams[session.stream]
            began = burst.since
            over = [event.t for event in events["eof"] + events["broke"]]
            if events["wrote"][0].t > began or min(over, default=began) < began:
                continue
            due = burst.t + 3
            if record.death(session, before=due) or record.shut_out(session) < due:
                continue
            reasons = [event.reason for event in events["ended"]]
            # A session that has long had no answer keeps its last ID, and lives.
            lived = any(event.t > burst.t for event in events["read"] + events["eof"])
            if burst.count > 16 and not lived:
                verdict.require(
                    reasons == ["OutOfIds"], f"{session} ran dry as {reasons}"
                )
            elif not record.death(session, before=burst.t + 12):
                verdict.require(lived, f"{session} did not outlast 16 dead paths")
