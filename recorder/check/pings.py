"""Pings, from the phone's call to the subscriber and the stream."""

from collections import defaultdict
from collections.abc import Iterator

from recorder.check.record import (
    NEVER,
    OK,
    ON_PATHS,
    Record,
    by,
    driver_of,
    is_revocable,
    is_steady,
    rtt,
)

SAVED, SENT = "Ok(Saved)", "Ok(Sent)"
# How long a stream may need for a leader after a fault of its servers has ended.
ELECTION = 20
# The last release's client does not say which.
CONFIRMED = SAVED, SENT, OK
# What a failed node may cost a ping, at p99.9.
DETOURS = {"balancer": 0.5, "backend": 2.5}
RESENT = "C9 pings are resent until they are confirmed"
KEEPS_ITS_ID = "D4 a ping keeps its driver and its Nats-Msg-Id"


def phone_of(name: str) -> int:
    """A ping's name is PHONE.RUN.NUMBER."""
    return int(name.split(".")[0])


def confirmed(r: Record) -> Iterator[tuple[str, float, float]]:
    """Each one's name, when it was sent, and when it was confirmed."""
    sent = {it["name"]: it["t"] for it in r["ping"]}
    for it in r["pinged"]:
        if it["outcome"] in CONFIRMED:
            yield it["name"], sent[it["name"]], it["t"]


def outcomes(r: Record) -> None:
    heard, ends = by(r["on_ping"], "name"), {it["name"]: it for it in r["pinged"]}
    for it in r["ping"]:
        name, t, phone = it["name"], it["t"], phone_of(it["name"])
        end = ends.get(name, {"outcome": "nothing", "t": r.over})
        what = f"ping {name} gave {end['outcome']} after {end['t'] - t:.2f} s"
        if end["outcome"] in CONFIRMED:
            r.cases[RESENT] += 1
            rule = "C9/D7 a confirmed ping reaches dispatch"
            r.holds(rule, heard[name], end["t"], what)
            is_true = end["outcome"] != (SENT if r.plan["saves_pings"] else SAVED)
            r.holds("C11 a ping is saved just if it has a stream", is_true, t, what)
        elif "Rejected" in end["outcome"]:
            r.holds(
                RESENT, r.may_be_revoked(driver_of(phone), t - 65, end["t"]), t, what
            )
        elif "PingBacklog" in end["outcome"]:
            run, number = name.rsplit(".", 1)
            earlier = ends.get(f"{run}.{int(number) - 1000}", {"t": NEVER})
            r.holds(RESENT, int(number) >= 1000 and earlier["t"] > t, t, what)
        else:
            is_killed = 2000 <= phone < 3000 and r.during(t, NEVER, {"app-down"})
            r.holds(RESENT, is_killed and name not in ends, t, what)


def is_any_whole(r: Record, role: str, a: float, b: float) -> bool:
    """Whether some node of a role had no fault between two times."""
    struck = {name for it in r.during(a, b) for name in it.nodes}
    return any(it.startswith(role) and it not in struck for it in r.logs)


def has_stand_in(r: Record, role: str, a: float, b: float) -> bool:
    """Whether some node of a role was in reach, and not draining, between two times."""
    struck = {name for it in r.during(a, b, ON_PATHS | {"drain"}) for name in it.nodes}
    return any(it.startswith(role) and it not in struck for it in r.logs)


def waits(r: Record) -> None:
    delays = defaultdict[str, list[tuple[float, float, str]]](list)
    heard = by(r["on_ping"], "name")
    for name, t, end in confirmed(r):
        phone = phone_of(name)
        # While the stream may have no leader, a ping rightly waits. What is timed then is its way to a backend.
        if r.during(t - ELECTION, end, node="nats"):
            taken = (r.clock(it["ms"]) + rtt(phone) / 2 for it in heard[name])
            end = min([end, *taken])
        if (
            not is_revocable(phone)
            and not r.during(t - 14, end, {"dark"})
            and all(is_any_whole(r, it, t - 14, end) for it in ("balancer", "backend"))
        ):
            rule = "L2 a phone finds a working backend within 8 s"
            r.holds(rule, end - t < 8, t, f"ping {name} took {end - t:.1f} s")
        faults = r.during(t - 0.05, t + 0.5, ON_PATHS)
        roles = {(it.kind, min(it.nodes, default="")[:-1]) for it in faults}
        is_plain = is_steady(phone) and phone % 13 and phone < 3000 and rtt(phone) < 0.1
        if len(roles) == 1 == len(r.during(t - 3, end, ON_PATHS)) and is_plain:
            _, role = roles.pop()
            if role in DETOURS and has_stand_in(r, role, t, t + DETOURS[role]):
                delays[role].append((end - t - rtt(phone), t, name))
    for role, limit in DETOURS.items():
        met = delays[role]
        is_rare = sum(delay > limit for delay, *_ in met) <= len(met) / 1000
        for delay, t, name in met:
            rule = f"T8 a failed {role} delays a ping {limit} s at p99.9"
            r.holds(rule, delay <= limit or is_rare, t, f"ping {name}: {delay:.2f} s")


def copies(r: Record) -> None:
    sent = {it["name"] for it in r["ping"]}
    for name, each in by(r["on_ping"], "name").items():
        right = f"homing.ping.{driver_of(phone_of(name))}", each[0]["id"]
        is_same = all((it["subject"], it["id"]) == right for it in each)
        r.holds(KEEPS_ITS_ID, name in sent and is_same, each[0]["t"], each)
    for each in by(r["on_ping"], "id").values():
        r.holds(KEEPS_ITS_ID, len({it["name"] for it in each}) == 1, each[0]["t"], each)


def stream(r: Record) -> None:
    if not r.plan["saves_pings"]:
        return
    kept = by(r["kept_ping"], "name")
    for name, _, t in (it for it in confirmed(r) if it[2] < r.over - 1):
        rule = "J1 the stream keeps each confirmed ping once"
        r.holds(rule, len(kept[name]) == 1, t, f"ping {name}: {len(kept[name])} times")
    times, last = {it["name"]: it["t"] for it in r["ping"]}, defaultdict[str, int](int)
    places = [(it["at"], it["name"]) for it in r["kept_ping"]]
    for _, name in sorted(places):
        run, number = name.rsplit(".", 1)
        rule = "J3 the stream keeps a phone's pings in order"
        r.holds(
            rule, int(number) >= last[run], times[name], f"{name} follows {last[run]}"
        )
        last[run] = max(int(number), last[run])
