"""Echoes, the ends of sessions, and what the relay saw on the wire."""

import re
from bisect import bisect
from itertools import pairwise

from recorder.check.record import (
    NEVER,
    ON_PATHS,
    Event,
    Record,
    by,
    driver_of,
    is_revocable,
    rtt,
)

EXACT = "B1 echoes are exact and in order"
AMPLIFIED = "B4 at most 3 times to an unvalidated address"
FORGED = "B5/T4 a forged address gets only probes"
REUSED = "B7/B8 no ID is on two paths"
DROPS = "invalid_id", "public_queue_full", "tunnel_queue_full", "stale", "wrong_mac"


def echoes(r: Record) -> None:
    echoed = by(r["echo"], "session")
    moves, duds = by(r["move"], "phone"), by(r["dud"], "phone")
    for name, probes in by(r["probe"], "session").items():
        session, got = r.sessions[name], echoed[name]
        phone, trip = session["phone"], rtt(session["phone"])
        r.holds(EXACT, len(got) <= len(probes), session["t"], f"{name} had too many")
        for probe, echo in zip(probes, got):
            r.holds(EXACT, probe["sha"] == echo["sha"], echo["t"], f"{name}'s is wrong")
        moved, tried = ([it["t"] for it in each[phone]] for each in (moves, duds))
        for index, probe in enumerate(probes):
            t, back = probe["t"], got[index]["t"] if index < len(got) else NEVER
            if not is_timed(r, session, t, back):
                continue
            if probe["moved"]:
                how = moves[phone][bisect(moved, t) - 1]["how"]
                if how == "standby" and not r.during(t - 5, t, ON_PATHS):
                    rule = "B6/T6 echo within 1 RTT + 200 ms onto a standby path"
                    limit = trip + 0.2
                elif session["stock"]:
                    rule, limit = "T12 quinn survives its moves", r.over
                else:
                    rule = "B6/T6 echo within 2 RTT + 200 ms of a move"
                    limit = 2 * trip + 0.2
            elif (
                bisect(moved, t + 0.9) == bisect(moved, t - 0.9)
                and 0 < index <= len(got)
                and got[index - 1]["t"] < t + trip + 0.02
            ):
                rule, limit = "B3 no packet is lost in a healthy fleet", trip + 0.14
                if bisect(tried, t) > bisect(tried, t - 1.1):
                    rule = "B5/L1 the old path works while a new one fails"
            else:
                continue
            what = f"phone {phone} on {session['node']} waited {back - t:.3f} s"
            r.holds(rule, back - t <= limit, t, what)


def is_timed(r: Record, session: Event, t: float, back: float) -> bool:
    """Whether a probe that was sent at `t` met no fault, and its session lasted."""
    node, trip = session["node"], rtt(session["phone"])
    if back == NEVER and (
        min(session["end"], r.over) < t + 2 * trip + 0.2
        or r.killed(node, session["t"] - trip, t)
        or "expired" in r.cause(session)
    ):
        return False
    return not (
        r.during(t - 3, min(back, t + 1), ON_PATHS)
        or r.during(t - 3, t + 1, {"drain"}, node or "backend")
    )


def bridges(r: Record) -> None:
    """Where UDP has worked, a phone dials a bridge after 25 s of silence at most."""
    echoed = by(r["echo"], "session")
    for block in r.during(0, NEVER, {"no-udp"}):
        for name in by(r["probe"], "session"):
            s, t = r.sessions[name], block.since
            if not s["stock"] and s["t"] < t < s["end"] and s["phone"] % 25 != 24:
                is_back = any(t + 1 < it["t"] < t + 27 for it in echoed[name])
                r.holds("G1 a session goes on by TCP", is_back, t, story(r, s))


def story(r: Record, s: Event) -> str:
    return (
        f"phone {s['phone']}'s session {s['session']} on {s['node']}, opened at {s['t'] - r.t0:.1f},"
        f" ended with {s['why'] or None}; the backend says {r.cause(s) or None}"
    )


def kills_of(r: Record, session: Event) -> list[float]:
    opened = session["t"] - rtt(session["phone"])
    return r.killed(session["node"], opened, min(session["end"], r.over))


def has_quorum(r: Record, a: float, b: float) -> bool:
    """Whether over half of the balancers were free of faults at every instant between two times."""

    def struck(t: float) -> set[str]:
        return {n for it in r.during(t, t) for n in it.nodes if "balancer" in n}

    starts = (max(a, it.since) for it in r.during(a, b))
    return all(2 * len(struck(t)) < r.plan["balancers"] for t in starts)


def deaths(r: Record) -> None:
    moves = by(r["move"], "phone")
    for name, probes in by(r["probe"], "session").items():
        s = r.sessions[name]
        if not (kills := kills_of(r, s)) or r.during(kills[0], kills[0] + 25, {"dark"}):
            continue
        died = kills[0]
        is_silent = r.during(died, died + 1.5, {"cut-fleet"}, s["node"])
        if s["stock"] and is_silent and not has_quorum(r, died, died + 25):
            continue
        is_closed = s["end"] < NEVER and not re.match("TimedOut|IdleTimeout", s["why"])
        r.holds("B2 a dead backend's session is closed", is_closed, died, story(r, s))
        asked = next((it["t"] for it in probes if it["t"] > died + 0.05), died)
        if is_silent:
            limit = died + (25 if s["stock"] else 15)
        else:
            limit = asked + rtt(s["phone"]) + 1
        routes = [it["mask"] for it in r["route"] if it["t"] < died - 1][-1:]
        routes += [it["mask"] for it in r["route"] if died - 1 <= it["t"] <= limit]
        faults = r.during(died - 1, limit, ON_PATHS)
        failed = {int(n[-1]) for it in faults for n in it.nodes if "balancer" in n}
        may_be_lost = (
            any(abs(it["t"] - asked) < 1.3 for it in moves[s["phone"]])
            or any(mask >> index & 1 for index in failed for mask in routes)
            or r.during(died, limit, {"link", "lossy"})
        )
        if all(routes) and (not may_be_lost or limit > died + 14):
            what = f"{s['end'] - limit:.2f} s late: {story(r, s)}"
            r.holds("T2 a death is reported in time", s["end"] <= limit, died, what)


def may_end(r: Record, s: Event, end: float) -> bool:
    node, why = s["node"], s["why"]
    cut_off = {"cut-nats", "cut-store", "cut-ledger"}
    return bool(
        r.during(s["t"] - 1, end, {"drain"}, node)
        or re.search("Local|code: 4", why)
        or (
            "code: 3" in why
            and s["phone"] >= 1000
            and is_revocable(int(driver_of(s["phone"])[1:]))
        )
        or ("code: 0" in why and r.during(end - 45, end, cut_off, node))
        or (why == "Reset" and re.search("revoked|expired", r.cause(s)))
        or r.silence(node, s["t"], end) > 8
        or (s["stock"] and r.during(end - 1, end, {"dark", "no-udp"}))
    )


def endings(r: Record) -> None:
    tokens = by(r["token"], "phone")
    for s in (it for it in r.sessions.values() if it["node"]):
        phone, end, what = s["phone"], min(s["end"], r.over), story(r, s)
        if not kills_of(r, s) and not may_end(r, s, end):
            r.holds("T3/F9/S3 no session ends without cause", not s["why"], end, what)
        has_expired = "code: 4" in s["why"]
        is_due = phone < 500 and phone % 25 == 24 and end > s["t"] + 27
        if has_expired or (is_due and not r.during(s["t"] + 20, end, ON_PATHS)):
            expiries = (r.clock(it["expiry"] * 1000) for it in tokens[phone])
            is_right = has_expired and any(it <= end for it in expiries)
            r.holds("D9 a session ends when its token expires", is_right, end, what)
        renews = phone >= 1000 and phone % 5 == 1 and not is_revocable(phone)
        if renews and end > s["t"] + 30 and not r.during(end - 20, end, ON_PATHS):
            rule = "D11 a token source keeps a session going"
            r.holds(rule, not has_expired, end, what)
    for it in r["on_departed"]:
        is_logged = r.ended.get(it["session"], {}).get("driver") == it["driver"]
        is_excused = r.killed(r.node_of[it["backend"]], it["t"] - 1, it["t"] + 1)
        what = f"{it['session']} is in no log"
        r.holds(
            "X8 each session's end is logged", is_logged or is_excused, it["t"], what
        )


def wire(r: Record) -> None:
    [relay] = r["relay"]
    r.cases[AMPLIFIED] += relay["addresses"] - len(r["amplified"])
    r.cases[REUSED] += relay["ids"] - len(r["id_reused"])
    r.cases[FORGED] += relay["probes_to_forged"]
    for it in r["amplified"]:
        r.holds(AMPLIFIED, False, it["at"], it)
    for it in r["id_reused"]:
        # quinn keeps its ID when it is given a new socket.
        r.holds(REUSED, 500 <= it["phone"] == it["other"] < 1000, it["t"], it)
    if relay["data_to_forged"] or r["stray"]:
        r.holds(FORGED, False, r.over, f"{relay} {r['stray'][:3]}")


def drops(r: Record) -> None:
    for node, samples in by(r["metrics"], "node").items():
        for old, new in pairwise(samples if node.startswith("balancer") else []):
            a, b = old["t"], new["t"]
            if r.during(a - 1, b, {"storm"}) or r.during(a - 1, b, {"pause"}, node):
                continue
            for reason in DROPS:
                name = f'dropped_packets_total{{reason="{reason}"}}'
                more = new["values"].get(name, 0) - old["values"].get(name, 0)
                if reason == "invalid_id":
                    more -= sum(a - 0.3 < t < b for t in r.junk)
                rule = "B3 balancers count no drop of a valid packet"
                r.holds(rule, more <= 0, b, f"{node} dropped {more:.0f} as {reason}")
