"""Receipts, judged by what the ledger and the store hold at the end."""

import json
from collections import Counter, defaultdict

from recorder.check.record import OK, ON_PATHS, Event, Record, by, is_revocable
from rig.photos import name_in, name_of

ANSWERED = "C3/C4 an upload ends in a receipt or a true refusal"
ANNOUNCED = "D4 an announced photo is stored"


def name(event: Event) -> str:
    return name_of(event["driver"], event["delivery"], event.get("name", ""))


def receipts(r: Record) -> None:
    stored, sent = r["store"][-1]["photos"], by(r["upload"] + r["enqueue"], name)
    given = defaultdict[str, list[tuple[str, float]]](list)
    outcomes = {it["ticket"]: it for it in r["uploaded"]}
    for it in r["upload"]:
        end = outcomes.get(it["ticket"], {"outcome": "nothing", "t": r.over})
        outcome, t = end["outcome"], end["t"]
        what = f"{name(it)} ({it['size']} bytes) of phone {it['phone']}, begun at {it['t'] - r.t0:.1f}, gave {outcome}"
        if outcome == OK:
            given[name(it)].append((it["sha"], t))
        if "Conflict" in outcome:
            is_true = stored.get(name(it)) not in (None, it["sha"])
            r.holds(
                "C2 a conflict means that another photo is stored", is_true, t, what
            )
        elif "InvalidToken" in outcome:
            r.holds(ANSWERED, r.may_be_revoked(it["driver"], it["t"] - 65, t), t, what)
        elif outcome != "Cancelled":
            r.holds(ANSWERED, outcome == OK, t, what)
    taken, queued = by(r["outcome"], name), {name(it): it for it in r["enqueued"]}
    for it in r["enqueue"]:
        key, t = name(it), it["t"]
        given[key] += [(it["sha"], o["t"]) for o in taken[key] if o["outcome"] == OK]
        if key in queued:
            is_stored = queued[key]["outcome"] == OK and stored.get(key) == it["sha"]
            r.holds("C5 a queued photo is stored", is_stored, t, f"{key} is not")
            is_one = [o["outcome"] for o in taken[key]] == [OK]
            r.holds("C6 a queued photo has one outcome", is_one, t, (key, taken[key]))
    announced = by(r["on_photo"] + r["kept_photo"], name)
    for key, each in ((key, each) for key, each in given.items() if each):
        for sha, t in each:
            what = f"{key} had a receipt for {sha}, and holds {stored.get(key)}"
            rule = "C1 a photo with a receipt is in the store"
            r.holds(rule, stored.get(key) == sha, t, what)
        if len({it["sha"] for it in sent[key]}) > 1:
            is_one = len({sha for sha, _ in each}) == 1
            r.holds("C2 rival photos never both get receipts", is_one, t, (key, each))
        r.holds("D4/D7 a photo with a receipt is announced", announced[key], t, key)


def store(r: Record) -> None:
    end, sent = r["store"][-1], by(r["upload"] + r["enqueue"], name)
    stored, objects = end["photos"], end["objects"].items()
    for key, sha in [*stored.items(), *((name_in(key), sha) for key, sha in objects)]:
        is_whole = sha in {it["sha"] for it in sent[key]}
        what = f"{key} holds {sha}, which nobody sent"
        r.holds("S1 a stored photo is whole", is_whole, r.over, what)
    left = end["incoming"]
    r.holds("S1 half-written files are removed", not left, r.over, left[:3])
    for key, sha in stored.items() if r.plan["store"] == "folder" else []:
        is_linked = ".items/" in key or end["objects"].get(f"v1/photos/{key}") == sha
        r.holds("S2 a folder has each photo under its name", is_linked, r.over, key)
    [listing] = [it for it in r["command"] if it["words"] == ["photos", "list"]]
    lines = (it for it in listing["said"].splitlines() if it.startswith("{"))
    listed = Counter(name(json.loads(it)) for it in lines)
    for key in {*listed, *stored}:
        is_right = listed[key] == 1 and key in stored
        what = f"{key} is listed {listed[key]} times"
        r.holds("S5 photos list prints every photo", is_right, r.over, what)
    for it in r["on_photo"]:
        photos = {(each["size"], each["sha"]) for each in sent[name(it)]}
        r.holds(ANNOUNCED, (it["bytes"], stored.get(name(it))) in photos, it["t"], it)
    for it in r["looked"]:
        r.holds(ANNOUNCED, it["found"] == it["bytes"], it["t"], f"not at once: {it}")


def drains(r: Record) -> None:
    outcomes = {it["ticket"]: it for it in r["uploaded"]}
    announced = by(r["on_photo"], name)
    for phone, uploads in by(r["upload"], "phone").items():
        if phone >= 3000 or is_revocable(phone):
            continue
        for before, it in zip([None, *uploads], uploads):
            end, t = outcomes.get(it["ticket"], {}), it["t"]
            earlier = [s for s in r.of_phone[phone] if s["t"] < t]
            if end.get("outcome") != OK or not announced[name(it)] or not earlier:
                continue
            session, is_next = earlier[-1], True
            if before:
                is_next = outcomes.get(before["ticket"], end)["t"] <= t
            met = r.during(t, end["t"], {"drain"}, session["node"])
            if (
                is_next
                and any(drain.since > t + 0.01 for drain in met)
                and session["end"] > t + 0.5
                and not r.during(t - 3, end["t"], ON_PATHS)
            ):
                r.holds(
                    "C3 a drain lets the photo in flight finish",
                    announced[name(it)][0]["session"] == session["id"],
                    end["t"],
                    f"{name(it)} ({it['size']} bytes) began on {session['node']} and was sent again",
                )
