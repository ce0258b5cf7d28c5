"""What items add to the promises of photos. `photos.py` judges their receipts too."""

import base64
import hashlib
from itertools import combinations, pairwise

from recorder.check.photos import name
from recorder.check.record import Event, Record, by

# Three seconds of these phones' uplink: two before the first piece, and one for its word to come.
MOST_RESENT = 300_000


def is_small(item: Event) -> bool:
    return bool(item.get("name")) and item["size"] <= 4096


def contents(r: Record) -> None:
    sent = {name(it): it for it in r["enqueue"] if "headers" in it}
    for event in r["on_photo"] + r["fetched"]:
        if item := sent.get(name(event)):
            is_kept = event.get("headers") == item["headers"]
            r.holds("I1 an item's event has its headers", is_kept, item["t"], event)
            body = event.get("body_base64")
            sha = (
                None
                if body is None
                else hashlib.sha256(base64.b64decode(body)).hexdigest()[:16]
            )
            is_inside = sha == (item["sha"] if is_small(item) else None)
            r.holds(
                "I2 a small item comes inside its event", is_inside, item["t"], event
            )


def order(r: Record) -> None:
    place = {name(it): it["seq"] for it in r["fetched"]}
    queued = {name(it): it["t"] for it in r["enqueued"]}
    # When each photo was last seen to be less than half sent.
    early = {
        name(it): it["t"]
        for it in r["progress"]
        if not it["name"] and it["sent"] < 450_000
    }
    items = (it for it in r["enqueue"] if "headers" in it and name(it) in place)
    for each in by(items, "phone").values():
        for old, new in combinations(each, 2):
            has_passed, what = (
                place[name(new)] < place[name(old)],
                (name(old), name(new)),
            )
            if not is_small(new) or is_small(old):
                if not store_failed(r, old["t"], new["t"] + 60):
                    r.holds(
                        "I3 other items keep their order",
                        not has_passed,
                        new["t"],
                        what,
                    )
            elif queued.get(name(new), r.over) < early.get(name(old), 0):
                is_excused = store_failed(r, new["t"], new["t"] + 60)
                r.holds(
                    "I3 a small item passes a photo",
                    has_passed or is_excused,
                    new["t"],
                    what,
                )


def store_failed(r: Record, a: float, b: float) -> bool:
    return bool(
        r.during(a - 10, b, {"cut-store", "cut-ledger"})
        or any(r.during(a - 10, b, node=it) for it in ("store", "ledger"))
    )


def resumption(r: Record) -> None:
    for key, samples in by(r["progress"], name).items():
        for old, new in pairwise(samples):
            if new["sent"] < old["sent"] and not store_failed(
                r, samples[0]["t"], new["t"]
            ):
                what = f"{key} fell back from {old['sent']} to {new['sent']}"
                r.holds(
                    "I4 a slow upload resumes",
                    old["sent"] - new["sent"] <= MOST_RESENT,
                    new["t"],
                    what,
                )
    strays = r["store"][-1]["pieces"]
    r.holds("I5 the ledger knows every piece", not strays, r.over, strays[:3])
