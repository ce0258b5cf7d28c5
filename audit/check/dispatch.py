"""What docs/dispatch.md promises, and the lifetime of tokens."""

import json
from collections import defaultdict
from itertools import pairwise
from types import SimpleNamespace as Event

from rig.photos import escape

from .photos import stored_name
from .record import NEVER, Record, overlaps
from .verdict import Verdict

SENT_NOTHING = ("offline", "backed-up")
# NATS drops a hung peer in 6 s, and keepers learn of their drivers "within seconds".
SETTLES = 8
# Balancers that have all just started cannot tell how many backends there are.
COUNTED_AFTER = 12
EXPIRED = "Application { code: 4,"


def troubled(record: Record) -> list[tuple[float, float]]:
    """When a failure may cost an event or an answer. A request lasts 5 s."""
    faults = record["fault"] + record["app_killed"]
    faults += [event for event in record["outage"] if event.service == "nats"]
    first, last = record["pushed"][0].t, record["winding_down"][0].t
    edges = [(0, first + 2), (last - 1, NEVER)]
    return [(fault.since - 1, fault.t + SETTLES) for fault in faults] + edges


def updates_once_and_in_order(record: Record, verdict: Verdict) -> None:
    """Dispatch: a phone shows only its own updates, each at most once and in rising order"""
    pushed = {(event.phone, event.text) for event in record["pushing"]}
    shown = defaultdict(list)
    for event in record["update_read"]:
        ours = (event.phone, event.text) in pushed
        verdict.require(ours, f"phone {event.phone} was shown {event.text!r}")
        if ours:
            shown[event.phone].append(event)
    for events in shown.values():
        for a, b in pairwise(events):
            verdict.require(
                int(a.text.partition("/")[2]) < int(b.text.partition("/")[2]),
                f"{b.text} was shown after {a.text}, {record.at(b.t)}",
            )


def results_are_true(record: Record, verdict: Verdict) -> None:
    """Dispatch: `read` means shown; `superseded`, `offline` and `backed-up` mean not shown"""
    shown = {event.text for event in record["update_read"]}
    tries = defaultdict(list)
    for event in record["pushed"]:
        tries[event.text].append(event)
    for text, events in tries.items():
        results, when = [event.result for event in events], record.at(events[0].since)
        read, seen = "read" in results, text in shown
        unshown = results[-1] == "superseded" or set(results) <= set(SENT_NOTHING)
        if read or unshown:
            verdict.require(seen == read, f"{text} {when} got {results}, shown={seen}")
    # An app takes one update at a time, so each death leaves at most one in doubt.
    kills = list(record["app_killed"])
    for event in record["given_up"]:
        kill = next((k for k in kills if event.since < k.t < event.t), None)
        verdict.require(kill, f"{event.text} stayed unknown, and no death explains it")
        kills = [other for other in kills if other is not kill]


def offline_is_true(record: Record, verdict: Verdict) -> None:
    """Dispatch: a driver whose session answered before and after a request is not called `offline`"""
    spans = defaultdict(list)
    for session in record.sessions:
        # The first data from a backend is its welcome.
        spans[session.phone].append(
            (session.first("STREAM"), session.down[-1].event.t if session.down else 0)
        )
    for event in record["pushed"]:
        if any(a + 1 < event.since and event.t + 1 < b for a, b in spans[event.phone]):
            verdict.require(
                event.result != "offline",
                f"phone {event.phone} was called offline {record.at(event.since)}",
            )


def calm_updates_are_read(record: Record, verdict: Verdict) -> None:
    """Dispatch: before any failure and after the last, each update is read, or superseded by one that is"""
    trouble = troubled(record)
    for event in record["pushed"]:
        if not overlaps(trouble, event.since, event.t):
            verdict.require(
                event.result in ("read", "superseded"),
                f"{event.text} {record.at(event.since)} got {event.result}",
            )


def events_are_true(record: Record, verdict: Verdict) -> None:
    """Dispatch: each event is under its driver's name, and an announced photo is in the store"""
    for event in record["heard"]:
        if event.topic == "ping":
            driver = record.phones[int(event.text.partition("/")[0])].driver
        else:
            body = Event(**json.loads(event.text))
            driver = body.driver
        verdict.require(event.name == escape(driver), f"{driver} came as {event.name}")
        if event.topic == "photo":
            stored = record.stored.get(stored_name(body), b"")
            verdict.require(len(stored) == body.bytes, f"{event.text} is not stored")


def calm_events_arrive(record: Record, verdict: Verdict) -> None:
    """Dispatch: while no backend or NATS server fails, it hears every confirmed ping and stored photo"""
    trouble, heard = troubled(record), record["heard"]
    pings = {event.text for event in heard if event.topic == "ping"}
    bodies = (Event(**json.loads(e.text)) for e in heard if e.topic == "photo")
    photos = {stored_name(body) for body in bodies}
    for event in record["pinged"] + record["receipt"]:
        if not overlaps(trouble, getattr(event, "since", event.t), event.t):
            if event.kind == "receipt":
                verdict.require(stored_name(event) in photos, f"{event.file} unheard")
            elif not event.error and not record.phones[event.phone].revoked:
                verdict.require(event.text in pings, f"ping {event.text} unheard")


def roll_call_is_whole(record: Record, verdict: Verdict) -> None:
    """Dispatch: while nothing fails, every backend answers `homing.online`, and every driver is listed"""
    trouble = troubled(record)
    backends = len(record["survivor"]) - len(record.public)
    drivers = {p.driver for p in record.phones.values() if p.driver and not p.revoked}
    started = min(record.next_status(node, 0, ready=True) for node in record.public)
    for call in record["roll_call"]:
        if not overlaps(trouble, call.since, call.t):
            counts = [page["backends"] for page in call.pages]
            if call.since < started + COUNTED_AFTER + 1:
                counts = [backends if count is None else count for count in counts]
            listed = {s["driver"] for page in call.pages for s in page["sessions"]}
            verdict.require(
                counts == [backends] * backends and drivers <= listed,
                f"the roll {record.at(call.since)} counted {counts}, and lacked {drivers - listed}",
            )


def revocation_holds(record: Record, verdict: Verdict) -> None:
    """Dispatch: a revoked driver gets nothing through, whatever restarts, until that is lifted"""
    for revoked, lifted in zip(record["revoked"], record["reinstated"], strict=True):
        tries = record["pinged"] + record["receipt"] + record["refused"]
        for event in (event for event in tries if event.phone == revoked.phone):
            if revoked.t < event.since and event.t < lifted.since:
                verdict.require(
                    getattr(event, "error", None),
                    f"the revoked driver was served {record.at(event.t)}",
                )


def sessions_end_with_their_tokens(record: Record, verdict: Verdict) -> None:
    """Tokens: a session is closed with code 4 when its token expires, and not before"""
    faults = [(fault.since - 1, fault.t + 2) for fault in record["fault"]]
    for event in record["lapsed"]:
        if not overlaps(faults, event.since, event.t):
            closed = str(event.reason).startswith(EXPIRED) and event.t >= event.expiry
            what = f"a session whose token expired {record.at(event.expiry)}"
            verdict.require(closed, f"{what} had {event.reason} {record.at(event.t)}")
            # A token counts whole seconds.
            verdict.in_time(event.expiry, event.t, 1.5, f"closing {what}")
