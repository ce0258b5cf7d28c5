"""Arrivals, departures and photos' events. Each backend numbers those of a kind, so a loss shows."""

from itertools import pairwise

from recorder.check.photos import name
from recorder.check.pings import ELECTION
from recorder.check.record import NEVER, Record, by, driver_of

KINDS = "arrived", "departed", "photo"
LOST = "D4/D7 events are lost only with a backend or NATS server"
# What may differ between two copies of an event.
OF_A_COPY = {"t": None, "reply": None}


def numbering(r: Record) -> None:
    for kind in KINDS:
        for backend, events in by(r[f"on_{kind}"], "backend").items():
            node = r.node_of[backend]
            start = {"number": 0, "time_ms": events[0]["time_ms"] - 9000}
            for old, new in pairwise(
                [start, *sorted(events, key=lambda e: e["number"])]
            ):
                is_new = new["number"] != old["number"]
                is_copy = new["id"] and new | OF_A_COPY == old | OF_A_COPY
                rule = "D4 each event comes once, or again with its ID"
                r.holds(rule, is_new or is_copy, new["t"], new)
                a, b = r.clock(old["time_ms"]), r.clock(new["time_ms"])
                if not r.may_lose_events(a, b, node):
                    what = (
                        f"{node}'s {kind} went from {old['number']} to {new['number']}"
                    )
                    r.holds(LOST, new["number"] <= old["number"] + 1, new["t"], what)


def sessions(r: Record) -> None:
    for kind in KINDS:
        for id, events in by(r[f"on_{kind}"], "session").items():
            first, session = events[0], r.by_id.get(id)
            # A backend that regains its lease announces its drivers again, and says so.
            numbers = {it["number"] for it in events if not it.get("again")}
            said = first["driver"], r.node_of[first["backend"]]
            is_own = not session or said == (
                driver_of(session["phone"]),
                session["node"],
            )
            is_right = is_own and (kind == "photo" or len(numbers) <= 1)
            rule = "D4 a session arrives and departs once, as its driver"
            r.holds(rule, is_right, first["t"], events)
    for s in r.sessions.values():
        if (
            s["id"] in r.arrived
            and s["id"] in r.ended
            and s["end"] < r.over - 3
            and r.logged(r.ended[s["id"]]) < r.over - 1
            and not r.may_lose_events(s["t"], NEVER, s["node"])
        ):
            what = f"{s['id']} on {s['node']} never departed"
            r.holds(LOST, s["id"] in r.departed, s["end"], what)


def losses(r: Record) -> None:
    """Counts every lost event, whatever the faults, except after a backend's last."""
    for kind in KINDS:
        heard, kept = r[f"on_{kind}"], r[f"kept_{kind}"]
        rules = {f"E1 a subscriber hears each `{kind}`": heard}
        rules[f"J2 the stream keeps each `{kind}`"] = kept
        for rule, events in rules.items():
            got = {(it["backend"], it["number"]) for it in events}
            for backend, known in by(heard + kept, "backend").items():
                times = {it["number"]: r.clock(it["time_ms"]) for it in known}
                t = times[max(times)]
                for number in range(min(max(times), len(times) + 100_000), 0, -1):
                    t, event = times.get(number, t), (backend, number)
                    if t >= r.over - 1:
                        continue
                    is_missing, node = event not in got, r.node_of[backend]
                    if is_missing and kind != "photo" and died_holding(r, backend, t):
                        r.uncovered[
                            "died with a backend that could not reach NATS"
                        ] += 1
                        gone = by(r["on_gone"], "backend")[backend]
                        r.holds(rule, gone, t, f"{node} lost events, and is not gone")
                    else:
                        r.holds(rule, not is_missing, t, f"{node}'s number {number}")


def died_holding(r: Record, backend: str, t: float) -> bool:
    """Whether a backend was killed before the stream could have acknowledged what it announced at `t`."""
    node, died = r.node_of[backend], r.lives[backend][1]
    outages = r.during(t, died, {"cut-nats", "pause"}, node) + r.during(
        t - ELECTION, died, node="nats"
    )
    return died < t + 0.1 or any(
        it.since < t + 0.1 and died < it.until + ELECTION for it in outages
    )


def fetched(r: Record) -> None:
    for seq, it in enumerate(r["fetched"], 1):
        rule = "E2 photos' events are fetched in order, with no gap"
        r.holds(rule, it["seq"] == seq, r.over, f"{it['seq']} came in place of {seq}")
    events = by(r["fetched"], name)
    for photo in {*r["store"][-1]["photos"]} - {*r["store"][-1].get("migrated", [])} | {
        *events
    }:
        is_one = len(events[photo]) == 1 and photo in r["store"][-1]["photos"]
        r.holds("E3 each receipt has one event in the ledger", is_one, r.over, photo)


def deaths(r: Record) -> None:
    """Only a backend that lived for a while is sure to have had a lease."""
    gone = by(r["on_gone"], "backend")
    for backend, (born, died) in r.lives.items():
        had_lease = not r.during(born, born + 2, node="ledger") and born + 2 < died
        if (
            had_lease
            and died < r.over - 30
            and not r.during(born, born + 2, {"cut-ledger"})
        ):
            what = f"{r.node_of[backend]} ({backend})"
            r.holds(
                "E4 a killed backend is announced as gone", gone[backend], died, what
            )
