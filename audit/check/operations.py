"""What an operator is promised, and whether the record itself is sound."""

import time
from collections import defaultdict
from types import SimpleNamespace as Event

from . import frames, ids
from .record import FROM_PHONES, NEVER, Record, overlaps
from .routing import no_backend_answers_until
from .sessions import each
from .verdict import Verdict

MIB = 1 << 20
HOARDED_STREAMS = 8
# A gateway's window, the phone's unsent bytes, TCP's two buffers, and the service's own.
UNREAD_PER_STREAM = (256 + 64 + 2 * 64 + 192) << 10
# A backend needs the revocations before it is ready, and without NATS it polls the store for them.
STORE_IS_READ_EVERY = 5
# A backend without dispatch is unready until it has tried its store, for this long at most.
FIRST_TRY = 5
BAD_KEY = "no_such_key"


def record_is_whole(record: Record, verdict: Verdict) -> None:
    """The record: every recorder ran to its end, and every packet from a phone can be read, or is a watch under an ID that its socket has used"""
    for event in record["recorder_ended"]:
        verdict.require(event.code == 0, f"{event.name} ended with {event.code}")
        verdict.require(
            "Traceback" not in record.logs[event.name], f"see logs/{event.name}"
        )
    for event in record["started"]:
        if event.stale_clock:
            year = time.gmtime(event.t - 365 * 86_400).tm_year
            stale = f'"timestamp":"{year}-' in record.logs[event.node]
            verdict.require(stale, f"{event.node}'s clock was not set back")
    used = {
        (packet.event.inner, packet.destination)
        for session in record.sessions
        if record.phones[session.phone].own
        for packet in session.up
    }
    for event in record.datagrams:
        if event.kind in FROM_PHONES and frames.is_watch(event.data):
            verdict.require(
                (event.inner, event.data[1 : 1 + ids.LENGTH]) in used,
                f"phone {event.phone} watches under another path's ID {record.at(event.t)}",
            )
        elif event.kind in FROM_PHONES and event.short:
            verdict.require(
                event.opened, f"no key for phone {event.phone} {record.at(event.t)}"
            )


def store_tried(record: Record, start: Event) -> float | None:
    """When a backend with slowed syncs and no dispatch had its store, if it lacked only that 3 s after its start."""

    def first(message: str) -> float:
        times = (t for t, _, _ in record.logged(message, [start.node]))
        return next((t for t in times if t >= start.t - 0.001), NEVER)

    if not start.slow_syncs or "NATS" in record.logs[start.node]:
        return None
    if first("now ready") > start.t + 3:
        return None
    return min(first("the photo store is ready"), float(start.t) + FIRST_TRY)


def nodes_stay_up(record: Record, verdict: Verdict) -> None:
    """Nodes: none panics or exits unasked, and each is ready soon after a start, whatever its disk"""
    for event in record["survivor"]:
        verdict.require(event.code is None, f"{event.node} exited with {event.code}")
        verdict.require(
            "panicked" not in record.logs[event.node], f"{event.node} panicked"
        )
    for event in (
        event for event in record["started"] if not (event.old_secret or event.misled)
    ):
        ready = record.next_status(event.node, event.t, ready=True)
        since = no_backend_answers_until(record, event)
        outages = {e.service: e for e in record["outage"] if e.since < event.t < e.t}
        if "store" in outages:
            since = outages["store"].t
        bound = 3.0 + STORE_IS_READ_EVERY * ("nats" in outages)
        if tried := store_tried(record, event):
            bound = max(bound, tried + 0.5 - since)
        verdict.in_time(
            since, ready, bound, f"starting {event.node} ({event.disk} disk)"
        )


def bad_settings(record: Record, verdict: Verdict) -> None:
    """Reloads: `homing check` names a bad key's file and line, and every node refuses it aloud"""
    for event in record.commands("check"):
        words = BAD_KEY, "homing.toml", str(record["bad_key"][0].line)
        named = all(word in event.output for word in words)
        verdict.require(event.code == 2 and named, f"homing check said: {event.output}")
    for event in record["survivor"]:
        lines = record.logs[event.node].splitlines()
        refused = any("reload refused" in line and BAD_KEY in line for line in lines)
        verdict.require(refused, f"{event.node} did not report the bad reload")


def bounded_memory(record: Record, verdict: Verdict) -> None:
    """Memory: forged addresses and an unread service make no node grow, nor a window overflow"""
    sizes = defaultdict(list)
    for event in record["memory"]:
        if event.size:
            sizes[event.node, event.pid].append(event.size)
    for (node, _), samples in sizes.items():
        if settled := samples[3:]:
            growth = (max(settled) - settled[0]) / MIB
            limit = 4 if node in record.public else 32
            verdict.require(growth < limit, f"{node} grew by {growth:.1f} MiB")
    for event in record["hoarded"]:
        verdict.require(
            event.total < HOARDED_STREAMS * UNREAD_PER_STREAM,
            f"the fleet took {event.total} unread bytes",
        )


def closes_are_logged(record: Record, verdict: Verdict) -> None:
    """Runbook: a session that ends leaves one line, with its identifier, in its backend's log"""
    for session in record.sessions:
        packets = (p.event for p, _ in each(session.up, "CONNECTION_CLOSE"))
        closed = next((event.t for event in packets if event.kind == "up"), NEVER)
        confirmed = session.first("HANDSHAKE_DONE") < closed
        if (
            confirmed
            and closed + 3 < record["survivor"][0].t
            and not overlaps(record.outages(session), closed, closed + 3)
        ):
            line = f'"session closed","session":"{session.first_id.hex()}"'
            count = record.logs[session.owner.host].count(line)
            verdict.require(count == 1, f"{session} has {count} lines in the log")


def upgraded_fleet_is_whole(record: Record, verdict: Verdict) -> None:
    """Upgrade: `homing status` then lists every node"""
    for event in record.commands("status"):
        for node in (survivor.node for survivor in record["survivor"]):
            listed = event.code == 0 and f"{node}:" in event.output
            verdict.require(listed, f"{node} is missing from: {event.output}")
