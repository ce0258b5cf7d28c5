"""Drains, readiness and crashes."""

from recorder.check.record import NEVER, ON_PATHS, Record, by

SERVICE_CUTS = {"cut-nats", "cut-store", "cut-ledger"}


def last_receipt(r: Record, node: str, before: float) -> float:
    """An upload that advances prolongs a drain."""
    own = (it for it in r["on_photo"] if r.node_of[it["backend"]] == node)
    return max((t for it in own if (t := r.clock(it["time_ms"])) < before), default=0)


def drains(r: Record) -> None:
    grace = float(r.plan["settings"].get("backend.drain", "30s")[:-1])
    ends, states = by(r["drained"], "node"), by(r["state"], "node")
    for it in r["drain"]:
        node, t, is_backend = it["node"], it["t"], "backend" in it["node"]
        end = next(each for each in ends[node] if each["t"] > t)
        took = end["t"] - t
        limit = min(120, max(grace, last_receipt(r, node, end["t"]) - t))
        is_good = end["code"] == 0 and took < (limit if is_backend else 90) + 2
        what = f"{node} exited with {end['code']} after {took:.1f} s"
        r.holds("F10/F11/X5 a drain ends well and in time", is_good, t, what)
        said = [each["said"] for each in states[node] if each["t"] < end["t"]][-1]
        is_unready = said not in ("ready", "degraded") or took < 0.5
        r.holds("X7 a draining node is unready", is_unready, t, f"{node} said {said}")
        if is_backend and not r.during(t, end["t"], ON_PATHS):
            own = (s for s in r.sessions.values() if s["node"] == node)
            late = [s for s in own if t + 1.5 < s["t"] < end["t"]]
            r.holds("F10 a draining backend takes no new session", not late, t, late)
    for cut in r.during(0, NEVER, SERVICE_CUTS, "ba"):
        due = cut.since + 37
        if cut.until > due + 1 and len(r.during(cut.since, cut.until)) == 1:
            own = (s for s in r.sessions.values() if s["node"] == cut.nodes[0])
            stayed = [s for s in own if s["t"] < due < s["end"] and s["phone"] % 8 != 6]
            rule = "S3/D8/F12 a backend that alone loses a service is emptied"
            r.holds(
                rule, not stayed, due, f"{len(stayed)} stayed, such as {stayed[:1]}"
            )


def recovery(r: Record) -> None:
    for it in r["ready"] + r["never_ready"]:
        if not r.during(it["since"] + 0.5, it["t"], ON_PATHS | SERVICE_CUTS):
            what = f"{it['node']} stayed {it['said']}"
            r.holds("F2 a node starts with any disk", it["e"] == "ready", it["t"], what)
    for node, states in by(r["state"], "node").items():
        last = [it for it in states if it["t"] < r.over][-1]
        rule = "F2/S3/D8 every node recovers by itself"
        r.holds(rule, last["said"] == "ready", last["t"], f"{node} is {last['said']}")
    [end] = r["finished"]
    for node, log in r.logs.items():
        has_panicked = any("panicked" in it["message"] for it in log)
        is_whole = node not in end["exited"] and not has_panicked
        r.holds("No node crashes", is_whole, r.over, node)
    r.holds("No phone crashes", not set(end["died"]) - {"stock"}, r.over, end["died"])
