"""The answers to updates, revocations and `homing.online`, judged by what the phones saw."""

from collections import Counter

from recorder.check.record import NEVER, Event, Record, by, is_steady, rtt

# Time to give up one renewal and to make the next.
CATCH_UP = 5
# After these, answers are exact again within 15 s.
STOP_LEASES = {"down", "pause", "cut-ledger"}


def identity(event: Event) -> tuple[str, str, int]:
    """An update's driver, sender and sequence. Its head also says which try it is."""
    driver, sender, sequence, _ = event["head"].split()
    return driver, sender, int(sequence)


def showings(r: Record) -> None:
    pushes, last = {it["head"]: it for it in r["push"]}, dict[tuple[int, str], int]()
    to_keep, in_hand = {it["head"] for it in r["asked_to_keep"]}, dict[int, Event]()
    confirmed = {(it["phone"], it["run"], it["head"]) for it in r["confirmed"]}
    for it in r["shown"]:
        driver, sender, sequence = identity(it)
        is_intact = pushes[it["head"]]["sha"] == it["sha"] and driver == it["driver"]
        r.holds("B1/D1 an update is intact and its driver's", is_intact, it["t"], it)
        # A run of the app may have ended before it confirmed its last update.
        previous, in_hand[it["phone"]] = in_hand.get(it["phone"], it), it
        is_carried_over = (
            previous["head"] == it["head"]
            and previous["run"] != it["run"]
            and (it["phone"], previous["run"], it["head"]) not in confirmed
        )
        if is_carried_over and it["head"] in to_keep:
            continue
        before = last.get((it["phone"], sender), -1)
        rule = "C10/D2 updates show once and in rising order"
        r.holds(rule, sequence > before, it["t"], f"{it['head']} came after {before}")
        last[it["phone"], sender] = max(sequence, before)


def is_announced_later(r: Record, session: Event, t: float) -> bool:
    """Whether its backend had been unable to renew its lease for 8 s, and the session then arrived again, or did not last."""
    node = session["node"]
    return any(
        it.since + 8 < t
        and (
            session["end"] < it.until + 15
            or r.killed(node, t, it.until + 15)
            or any(
                a["session"] == session["id"] and a["t"] > t for a in r["on_arrived"]
            )
        )
        for it in r.during(t - 3, t, STOP_LEASES, node)
    )


def answers(r: Record) -> None:
    pushes, tries = {it["head"]: it for it in r["push"]}, by(r["shown"], "head")
    shown = by(r["shown"], identity)
    of_sender = by(r["shown"], lambda it: identity(it)[:2])
    for it in r["pushed"]:
        result, update, push = it["result"], identity(it), pushes[it["head"]]
        since, t, via, driver = push["t"], it["t"], push["via"], update[0]
        what = f"{it['head']} gave {result} after {t - since:.2f} s"
        is_answered, is_calm = not result.startswith("no-"), not r.during(since - 8, t)
        if result == "read":
            is_true = shown[update] and shown[update][0]["t"] < t + 0.1
            r.holds("D1 read means that the app took it", is_true, t, what)
        elif result in ("offline", "backed-up"):
            rule = "D1 offline and backed-up sent nothing"
            r.holds(rule, it["head"] not in tries, t, what)
        elif result == "superseded":
            later = (each for each in of_sender[update[:2]] if identity(each) > update)
            is_true = by(later, "phone").keys() - by(shown[update], "phone")
            r.holds("D1 superseded is never shown", is_true, t, what)
        if result == "offline":
            held = r.held(driver, since, t)
            holders = [s["node"] for s in held if not is_announced_later(r, s, t)]
            rule = "D1 offline means that no backend has the driver"
            r.holds(rule, not holders, t, f"{what}, but {holders} had it")
        if is_calm:
            is_good = result != "invalid" and t - since < 5.5 and (is_answered or via)
            r.holds("D1 a healthy fleet answers in time", is_good, t, what)
        phone = int(driver[1:])
        if (
            is_answered
            and phone % 9
            and is_steady(phone)
            and not r.during(since - 15, t)
            and any(r.held(driver, since, t))
        ):
            rule = "D1 a reading phone in a healthy fleet gets its update"
            r.holds(rule, result in ("read", "superseded"), t, what)
        if via and is_calm and not r.during(0, t, {"down", "drain"}, r.node_of[via]):
            r.holds("D3 a via subject works", is_answered, t, what)
    for it in r["malformed"]:
        if not it["result"].startswith("no-"):
            rule = "D1 a malformed request is invalid"
            r.holds(rule, it["result"] == "invalid", it["t"], it)


def ways(r: Record) -> None:
    """A phone's active network dies with no word, while it has a standby."""
    fades, shown = by(r["fade"], "phone"), by(r["shown"], identity)
    for push in r["push"]:
        (driver, sender, _), t = identity(push), push["t"]
        phone = int(driver[1:])
        met = [it for it in fades[phone] if it["t"] - rtt(phone) < t < it["t"] + 3]
        is_plain = sender in ("-", "routes") and push.get("size", NEVER) <= 4000
        if met and is_plain and is_steady(phone) and phone % 9:
            is_warm, trip = met[0]["warm"], rtt(phone)
            took = min([NEVER, *(it["t"] for it in shown[identity(push)])]) - t
            limit = 3 * trip + 0.2 + (0 if is_warm else 2 + 2 * trip)
            rule = f"P12 an update finds a {'warm' if is_warm else 'cold'} standby"
            r.holds(rule, took <= limit, t, f"{push['head']} took {took:.2f} s")


def kept(r: Record) -> None:
    shown = by(r["shown"], lambda it: identity(it)[:2])
    for it in r["asked_to_keep"]:
        (driver, sender, sequence), result, t = identity(it), it["result"], it["t"]
        read = {identity(each)[2] for each in shown[driver, sender]}
        if not r.during(it["since"] - 15, t):
            rule = "K1 a healthy fleet keeps what is not read"
            r.holds(rule, result in ("read", "kept"), t, it)
        # One phone in nine may still be in a pause from reading.
        is_back = int(driver[1:]) % 9 and any(r.held(driver, r.over - 5, r.over - 2))
        if result == "read" or (result == "kept" and t < r.over - 5 and is_back):
            is_replaced = it["has_key"] and max(read, default=0) > sequence
            rule = "K2 an update that is read or kept is shown, unless it is replaced"
            r.holds(rule, sequence in read or is_replaced, t, it)


def online(r: Record) -> None:
    backends, started = r.plan["backends"], r["start"][0]["t"]
    for it in r["online"]:
        since, t = it["since"], it["t"]
        counts = [page["backends"] for page in it["pages"]]
        if (
            started + 12.5 < since < r.over
            and not r.during(since - 8, t)
            and not r.during(since - 15, t, STOP_LEASES)
        ):
            is_whole = counts == [backends] * backends
            r.holds("D5 every backend answers online", is_whole, t, counts)
        if set(counts) == {len(counts)}:
            listed = {s["session"] for page in it["pages"] for s in page["sessions"]}
            held = (s for n in range(1000, 2100) for s in r.held(f"d{n}", since, t))
            missing = Counter(s["node"] for s in held if s["id"] not in listed)
            rule = "D5 a complete answer to online has every session"
            r.holds(rule, not missing, t, f"{len(counts)} answered, without {missing}")


def catches_up(r: Record, backend: str, t: float) -> float:
    """By when a backend that a `revoked` of time `t` names as lapsed must have learnt of it."""
    if backend not in r.node_of or r.lives[backend][1] <= t:
        return t
    faults = r.during(t - CATCH_UP, t, node=r.node_of[backend])
    return max([t, *(fault.until + CATCH_UP for fault in faults)])


def revocations(r: Record) -> None:
    for it in r["saved"]:
        # The ledger moves an unsigned number into the signed range.
        row = int(it["body"] or 2**64 - 1) - 2**63
        r.holds("D6 a revocation is saved", it["row"] == str(row), it["t"], it)
    heard = r["on_ping"] + r["on_photo"] + r["on_arrived"]
    acts = by(heard, lambda it: it["subject"].split(".")[2])
    shown, pushed = by(r["shown"], "driver"), {it["head"]: it["t"] for it in r["push"]}
    requests = by(r["revoke"], "driver")
    for it in (it for it in r["revoked"] if it["result"] == "revoked"):
        driver, t = it["driver"], it["t"]
        end = next((each["t"] for each in requests[driver] if each["t"] > t), r.over)
        if it["body"] == "0":
            refusals = [
                f"{s['node']} after {s['end'] - t:.2f} s"
                for s in r.of_phone[int(driver[1:])]
                if t < s["t"]
                and s["end"] < end
                and "code: 3" in s["why"]
                # A refusal that its backend made before the answer may reach the phone after it.
                and not (s["id"] in r.ended and r.logged(r.ended[s["id"]]) < t)
            ]
            rule = "D6 a lifted revocation lets the driver in"
            r.holds(rule, not refusals, t, f"{driver} was refused by {refusals}")
            continue
        ends = {each: catches_up(r, each, t) for each in it.get("lapsed", [])}
        # A ping or an update does not say which backend had it. A receipt has no excuse.
        anywhere = max([t, *ends.values()])
        excused = {("on_arrived", backend): at for backend, at in ends.items()}
        excused["on_ping", None] = anywhere
        later = [
            (at, act["e"])
            for act in acts[driver]
            for since in [excused.get((act["e"], act.get("backend")), float(t))]
            if since + 0.02 < (at := r.clock(act.get("ms") or act["time_ms"])) < end
        ]
        later += [
            (act["t"], "shown")
            for act in shown[driver]
            if anywhere < pushed[act["head"]] and act["t"] < end
        ]
        last = max([t, *(at for at, _ in later)])
        what = f"{driver}: {dict(Counter(kind for _, kind in later))}, up to {last - t:.2f} s after {it}"
        r.holds("D6/Z3 a revoked driver is shut out", not later, t, what)
