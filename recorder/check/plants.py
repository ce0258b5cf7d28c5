"""Faults to plant in a record. Each edits it to show what a broken Homing would have done."""

import multiprocessing
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from recorder.check import UNTIMED, judge
from recorder.check.photos import name
from recorder.check.record import NEVER, OK, ON_PATHS, Event, Record, load
from recorder.check.updates import identity

# The start of the name of the rule that must catch it, and the edit.
Plant = tuple[str, Callable[[], object]]
PLANTED: list[tuple[Record, Plant]] = []


def change(events: Iterable[Event], **fields: object) -> None:
    for event in events:
        event.update(fields)


def delay(events: Iterable[Event], seconds: float) -> None:
    for event in events:
        event["t"] += seconds


def remove(events: list[Event], test: Callable[[Event], object]) -> None:
    events[:] = [it for it in events if not test(it)]


def pick(
    r: Record, kind: str, test: Callable[[Event], object] = bool, **fields: object
) -> Event:
    """The first that fits, once the run is under way."""
    events = r[kind][len(r[kind]) // 8 :] + r[kind]
    return next(it for it in events if fields.items() <= it.items() and test(it))


def of_the_transport(r: Record) -> Iterator[Plant]:
    def is_undisturbed(echo: Event) -> bool:
        session, a, b = r.sessions[echo["session"]], echo["t"] - 4, echo["t"] + 2
        is_still = session["phone"] < 500 and session["phone"] % 2 == 0
        met = r.during(a, b, ON_PATHS) or r.during(a, b, {"drain"}, session["node"])
        return is_still and not met

    def lasting() -> Event:
        return next(
            s
            for s in r.sessions.values()
            if s["end"] == NEVER
            and s["phone"] < 500
            and s["session"] in r.arrived
            and not r.during(s["t"] - 1, NEVER, {"drain"}, s["node"])
        )

    def close(why: str) -> None:
        r["close"].append(
            {"t": r.over - 1, "session": lasting()["session"], "why": why}
        )

    def sample() -> Event:
        return pick(r, "metrics", lambda it: it["t"] > r.over - 3, node="balancer0")

    kills = [{"t": r.over - 5, "node": it} for it in r.logs if "backend" in it]
    drops = {'dropped_packets_total{reason="invalid_id"}': 1e6}
    yield "B1 echoes", lambda: pick(r, "echo").update(sha="0")
    yield "B1 echoes", lambda: r["echo"].pop(0)
    yield "B2", lambda: r["kill"].append(lasting() | {"t": lasting()["t"] + 3})
    yield "T2", lambda: r["kill"].extend(kills)
    yield "B3 no packet", lambda: delay([pick(r, "echo", is_undisturbed)], 0.5)
    yield "B3 balancers", lambda: sample()["values"].update(drops)
    yield "B4", lambda: r["amplified"].append({"at": r.over})
    yield "B5/T4", lambda: r["relay"][0].update(data_to_forged=1)
    yield "B6", lambda: delay(r["echo"], 0.3)
    yield "B7", lambda: r["id_reused"].append({"t": r.over, "phone": 1, "other": 1})
    yield "T3", lambda: close("Reset")
    yield "T3", lambda: close("Application { code: 3")
    yield "D9", lambda: close("Application { code: 4")
    yield "F10/F11", lambda: pick(r, "drained").update(code=2)
    log = r.logs["backend0"]
    yield "X8", lambda: remove(log, lambda it: it["message"] == "a session ended")
    yield "No node", lambda: log.append({"message": "thread 'main' panicked"})


def of_photos(r: Record) -> Iterator[Plant]:
    store, receipt = r["store"][-1], pick(r, "uploaded", outcome=OK)
    photos, stored = store["photos"], name(pick(r, "upload", ticket=receipt["ticket"]))
    conflicts = [it for it in r["uploaded"] if "Conflict" in it["outcome"]]
    yield "C1 ", lambda: photos.pop(stored)
    yield "C1 ", lambda: photos.update({stored: "0"})
    yield "C2 rival", lambda: change(conflicts, outcome=OK)
    yield "C2 a conflict", lambda: receipt.update(outcome="Conflict")
    yield "C3/C4", lambda: r["uploaded"].remove(receipt)
    yield "C3 a drain", lambda: change(r["on_photo"], session="0")
    yield "C5", lambda: photos.pop(name(pick(r, "enqueued")))
    yield "C6", lambda: r["outcome"].remove(pick(r, "outcome"))
    yield "S1 a stored", lambda: photos.update({"d1/x": "0"})
    yield "S1 half", lambda: store.update(incoming=["x"])
    yield "S2", lambda: store["objects"].pop(f"v1/photos/{stored}")
    yield "S5", lambda: photos.update({"d1/x": "0"})
    yield "D4 an announced", lambda: pick(r, "looked").update(found=None)


def of_items(r: Record) -> Iterator[Plant]:
    note, notes = (
        pick(r, "fetched", name="note"),
        [it for it in r["fetched"] if it.get("name") == "note"],
    )
    statuses = [it for it in r["fetched"] if it.get("name") == "status"]
    yield "C1 ", lambda: r["store"][-1]["photos"].pop(name(note))
    yield "I1", lambda: note.pop("headers")
    yield "I2", lambda: note.update(body_base64="")
    yield "I3 other", lambda: change(notes, seq=0)
    yield "I3 a small", lambda: change(statuses, seq=1 << 30)
    yield (
        "I4",
        lambda: change((it for it in r["progress"] if it["sent"] > 800_000), sent=0),
    )
    yield "I5", lambda: r["store"][-1].update(pieces=["x"])


def of_requests(r: Record) -> Iterator[Plant]:
    reads = [it for it in r["pushed"][-900:] if it["result"] == "read"]
    answers = [it["pages"] for it in r["online"] if it["pages"]]
    pages = [page for it in answers for page in it]
    revoked = pick(r, "revoked", lambda it: it["body"] != "0", result="revoked")
    trespass = pick(r, "on_photo") | {
        "subject": f"homing.photo.{revoked['driver']}",
        "time_ms": (revoked["t"] + 0.5 - r.t0 + r.plan["unix"]) * 1000,
    }
    read = pick(r, "pushed", result="read")
    note = pick(r, "asked_to_keep", result="read", has_key=False)
    confirmed = pick(r, "confirmed", lambda it: " notes " in it["head"])
    again = pick(r, "shown", head=confirmed["head"])
    yield "K1", lambda: change(r["asked_to_keep"], result="offline")
    yield "K2", lambda: remove(r["shown"], lambda it: it["head"] == note["head"])
    yield "B1/D1", lambda: pick(r, "shown").update(sha="0")
    yield "C10", lambda: r["shown"].append(pick(r, "shown"))
    yield (
        "C10",
        lambda: r["shown"].insert(r["shown"].index(again) + 1, again | {"run": 0}),
    )
    yield (
        "D1 read",
        lambda: remove(r["shown"], lambda it: identity(it) == identity(read)),
    )
    yield "D1 offline and", lambda: change(r["pushed"], result="backed-up")
    yield "D1 offline means", lambda: change(reads, result="offline")
    yield "D1 superseded", lambda: read.update(result="superseded")
    yield "D1 a malformed", lambda: pick(r, "malformed").update(result="read")
    yield "D3", lambda: change(r["pushed"], result="no-answer")
    yield "D5 every", lambda: [it.pop() for it in answers]
    yield "D5 a complete", lambda: change(pages, sessions=[])
    yield "D6 a revocation", lambda: pick(r, "saved").update(row="")
    yield "D6/Z3", lambda: r["on_photo"].append(trespass)


def of_topics(r: Record) -> Iterator[Plant]:
    if r.plan.get("has_doors"):
        yield "W1", lambda: r["shown_topic"].append(pick(r, "shown_topic"))
        yield "W1", lambda: pick(r, "shown_topic").update(driver="d1002")
        yield "W2", r["shown_topic"].clear
        yield "W3", lambda: change(r["pushed_topic"], drivers={})
        yield "W5", lambda: change(r["pushed_topic"], is_whole=False)


def of_events(r: Record) -> Iterator[Plant]:
    def is_first_phones(ping: Event) -> bool:
        return bool(ping["name"].startswith("1000."))

    def lose(kind: str) -> None:
        lost = pick(r, kind)
        remove(r[kind], lambda it: it["id"] == lost["id"])

    def reverse_stream() -> None:
        for it in r["kept_ping"]:
            it["at"] *= -1

    def lose_kept(kind: str, test: Callable[[Event], object]) -> None:
        lost = pick(r, kind, test)
        r[kind].remove(lost)

    arrival, ping = pick(r, "on_arrived"), pick(r, "pinged", is_first_phones)
    yield "C9/D7", lambda: remove(r["on_ping"], is_first_phones)
    yield "C9 pings", lambda: r["pinged"].remove(ping)
    yield "C11", lambda: ping.update(outcome="Ok(Sent)")
    yield "D4 each event", lambda: r["on_arrived"].append(arrival | {"id": "x"})
    yield "D4/D7", lambda: lose("on_photo")
    yield "D4 a session", lambda: r["on_arrived"].append(arrival | {"number": 1 << 30})
    yield "D4 a ping", lambda: r["on_ping"].append(pick(r, "on_ping") | {"id": "x"})
    yield "E1", lambda: lose("on_arrived")
    yield "E2", lambda: r["fetched"].remove(pick(r, "fetched"))
    yield "E3", lambda: r["fetched"].pop()
    yield (
        "E4",
        lambda: r["kill"].append({"t": r["start"][0]["t"] + 5, "node": "backend0"}),
    )
    yield "J1", lambda: lose_kept("kept_ping", is_first_phones)
    yield (
        "J1",
        lambda: r["kept_ping"].append(
            pick(r, "kept_ping", is_first_phones) | {"id": "x"}
        ),
    )
    yield "J2", lambda: lose_kept("kept_departed", bool)
    yield "J3", reverse_stream


def violations(r: Record, rule: str) -> int:
    return sum(len(it) for name, it in r.violations.items() if name.startswith(rule))


def is_caught(index: int) -> bool:
    """Runs in a forked process, so the edit is seen by no other."""
    clean, (rule, edit) = PLANTED[index]
    edit()
    return violations(judge(clean.events), rule) > violations(clean, rule)


def are_caught(folder: Path) -> bool:
    record = judge(load(folder))
    groups = of_the_transport, of_photos, of_items, of_requests, of_topics, of_events
    PLANTED[:] = [(record, plant) for group in groups for plant in group(record)]
    unplanted = []
    if record.plan.get("is_untimed"):
        PLANTED[:] = [it for it in PLANTED if it[1][0].startswith(UNTIMED)]
        names = tuple(rule for _, (rule, _) in PLANTED)
        unplanted = [
            f"none for {it}" for it in record.cases if not it.startswith(names)
        ]
    with multiprocessing.get_context("fork").Pool(5, maxtasksperchild=1) as pool:
        caught = pool.map(is_caught, range(len(PLANTED)), chunksize=1)
    missed = [rule for (_, (rule, _)), was in zip(PLANTED, caught) if not was]
    missed += unplanted
    print(f"caught {sum(caught)} of {len(caught)} planted faults; missed: {missed}")
    return not missed
