"""The answers for a topic, judged by what its members' phones saw."""

from recorder.check.record import Record, by
from recorder.check.updates import is_announced_later


def is_member(driver: str) -> bool:
    return int(driver[1:]) % 4 < 2


def showings(r: Record) -> None:
    sent, last = {it["head"]: it for it in r["push_topic"]}, dict[int, int]()
    for it in r["shown_topic"]:
        push = sent[it["head"]]
        is_right = push["sha"] == it["sha"] and is_member(it["driver"])
        is_right &= push["sequence"] > last.get(it["phone"], 0)
        last[it["phone"]] = push["sequence"]
        rule = "W1 a topic's update shows only to members, once and in order"
        r.holds(rule, is_right, it["t"], it)


def answers(r: Record) -> None:
    shown = by(r["shown_topic"], lambda it: (it["driver"], it["head"]))
    members = {f"d{n}" for n in range(1000, 2100) if is_member(f"d{n}")}
    for it in r["pushed_topic"]:
        since, t, results = it["since"], it["t"], it["drivers"]
        for driver, result in results.items():
            seen = shown[driver, it["head"]]
            what = f"{it['head']} gave {result} for {driver}"
            if result == "read":
                rule = "W2 a member who is called read has read it"
                r.holds(rule, seen and seen[0]["t"] < t + 0.1, t, what)
            elif result == "backed-up" and it["is_whole"] and not r.during(since, t):
                rule = "W4 a member who is called backed-up was sent nothing"
                r.holds(rule, not seen, t, what)
        if it["is_whole"]:
            missed = [
                driver
                for driver in members - results.keys()
                for session in r.held(driver, since, t)
                if not is_announced_later(r, session, t)
            ]
            rule = "W3 a whole answer names each connected member"
            r.holds(rule, not missed, t, f"{it['head']} lacks {missed}")
        if not r.during(since - 15, t):
            rule = "W5 a healthy fleet's answer for a topic is whole"
            r.holds(rule, it["is_whole"], t, it["head"])
