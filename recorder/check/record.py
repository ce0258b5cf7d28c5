"""A record in memory, the questions that several checks ask of it, and their verdicts."""

import bisect
import json
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Iterator
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

from audit.check.ids import Opener

Event = dict[str, Any]
# By kind, in order of time. A node's log is of the kind `log NODE`.
Events = defaultdict[str, list[Event]]

NEVER, OK = float("inf"), "Ok(())"
# The faults that can hold up a packet.
ON_PATHS = {"down", "pause", "cut-fleet", "link", "lossy", "reject", "dark", "no-udp"}


class Span(NamedTuple):
    since: float
    until: float
    kind: str
    nodes: list[str]
    # The far ends of a cut link.
    others: list[str]


def rtt(phone: int) -> float:
    return 0.3 if phone % 31 == 30 else 0.06


def driver_of(phone: int) -> str:
    """Three racers share each driver, and a twin is an uploader's second phone."""
    if phone >= 3000:
        return f"d{phone // 3 * 3}"
    return f"d{phone - 1500 if phone >= 2500 else phone}"


def is_revocable(phone: int) -> bool:
    return phone % 16 == 5


def is_steady(phone: int) -> bool:
    """It does not roam, loses no packets, and is never revoked."""
    return phone % 2 == 0 and phone % 7 != 3


def load(folder: Path) -> Events:
    events: Events = defaultdict(list)
    for path in folder.glob("*.jsonl"):
        for line in path.read_text().splitlines():
            # An app may be killed in the middle of a line.
            if line.endswith("}"):
                event = json.loads(line)
                events[event["e"]].append(event)
    for kind in events.values():
        kind.sort(key=lambda it: it["t"])
    for path in folder.glob("ba*.log"):
        events[f"log {path.stem}"] = [
            json.loads(it) if it[:1] + it[-1:] == "{}" else {"message": it}
            for it in path.read_text(errors="replace").splitlines()
        ]
    return events


def by(
    events: Iterable[Event], field: str | Callable[[Event], Any]
) -> defaultdict[Any, list[Event]]:
    groups = defaultdict(list)
    for event in events:
        groups[event[field] if isinstance(field, str) else field(event)].append(event)
    return groups


class Record:
    def __init__(self, events: Events) -> None:
        self.events, self.plan = events, events["scenario"][0]
        self.t0: float = self.plan["t"]
        self.over: float = events["over"][0]["t"]
        self.cases = Counter[str]()
        # Losses that no promise covers, by cause.
        self.uncovered = Counter[str]()
        self.violations = defaultdict[str, list[tuple[float, str]]](list)
        ends = {it["number"]: it["t"] for it in events["end"]}
        self.spans = [
            Span(it["t"], until, it["kind"], it["nodes"], it.get("others", []))
            for it in events["begin"]
            for until in [ends.get(it["number"], NEVER)]
        ]
        self.logs = {it[4:]: events[it] for it in events if it.startswith("log ")}
        self.kills = by(events["kill"], "node")
        self.read_sessions()

    def __getitem__(self, kind: str) -> list[Event]:
        return self.events[kind]

    def holds(self, rule: str, is_kept: object, t: float, what: object) -> None:
        self.cases[rule] += 1
        if not is_kept:
            self.violations[rule].append((t, str(what)))

    def clock(self, unix_ms: float) -> float:
        return float(unix_ms / 1000 - self.plan["unix"] + self.t0)

    def logged(self, line: Event) -> float:
        return self.clock(datetime.fromisoformat(line["timestamp"]).timestamp() * 1000)

    def during(
        self, a: float, b: float, kinds: Container[str] = (), node: str = ""
    ) -> list[Span]:
        """The faults of these kinds, at nodes whose names start so, that were in force between two times."""
        return [
            it
            for it in self.spans
            if it.since <= b
            and it.until >= a
            and (not kinds or it.kind in kinds)
            and (not node or any(name.startswith(node) for name in it.nodes))
        ]

    def killed(self, node: str, a: float, b: float) -> list[float]:
        return [it["t"] for it in self.kills.get(node, []) if a <= it["t"] <= b]

    def read_sessions(self) -> None:
        """Names each session's backend, from its ID and the fleet's secret."""
        epochs = max(it["values"].get("key_epoch", 0) for it in self["metrics"])
        secrets = "".join(it["file"] for it in self["secrets"])
        opener = Opener(secrets, "10.0.", int(epochs) + 9)

        def owner(id: str) -> str | None:
            meaning = opener.open(bytes.fromhex(id))
            return meaning and f"backend{int(meaning.host.split('.')[3]) - 1}"

        self.junk = [it["t"] for it in self["stock_id"] if not owner(it["id"])]
        self.arrived, self.departed = (
            {it["session"]: it for it in reversed(self[kind])}
            for kind in ("on_arrived", "on_departed")
        )
        lines = [(node, it) for node, log in self.logs.items() for it in log]
        last_words = "a session ended", "refused a session"
        self.ended = {
            it["session"]: it for _, it in lines if it["message"] in last_words
        }
        self.node_of = {
            it["backend"]: node
            for node, it in lines
            if it["message"] == "connected to NATS"
        }
        arrivals = by(self["on_arrived"], "driver")
        closes = {it["session"]: it for it in self["close"]}
        self.sessions: dict[str, Event] = {}
        for it in self["open"]:
            name = id = it["session"]
            # A stock client does not know its session's ID, so its arrival names it.
            if is_stock := "-" in name:
                ids = (
                    arrival["session"]
                    for arrival in arrivals[f"d{it['phone']}"]
                    if 0 < self.clock(arrival["time_ms"]) - it["t"] + 0.002 < 0.5
                )
                id = next(ids, None)
            deaths = [
                span.since
                for span in self.during(it["t"], NEVER, {"app-down"})
                if span.since > it["t"] and 2000 <= it["phone"] < 3000
            ]
            close = closes.get(name, {"t": min(deaths, default=NEVER), "why": ""})
            facts = {"id": id, "node": id and owner(id), "stock": is_stock}
            self.sessions[name] = it | facts | {"end": close["t"], "why": close["why"]}
        self.by_id = {it["id"]: it for it in self.sessions.values()}
        self.of_phone = by(self.sessions.values(), "phone")

    @cached_property
    def lives(self) -> dict[str, tuple[float, float]]:
        """By a backend's identifier, when its process started, and when it was killed."""
        found = {}
        for node, log in self.logs.items():
            starts = [it["t"] for it in self["start"] if it["node"] == node]
            for line in (it for it in log if it["message"] == "connected to NATS"):
                born = max(it for it in starts if it < self.logged(line))
                reborn = min([NEVER, *(it for it in starts if it > born)])
                died = min([NEVER, *self.killed(node, born, reborn)])
                found[line["backend"]] = born, died
        return found

    def cause(self, session: Event) -> str:
        """Why it ended, as its backend logged."""
        return str(self.ended.get(session["id"], {}).get("cause", ""))

    def silence(self, node: str, a: float, b: float) -> float:
        """The longest that a backend was paused or cut off, in a silence that touches two times.

        Gaps under 1 s do not count. By P3, one that no balancer hears counts as cut off after 20 s.
        """
        balancers = {it for it in self.logs if it.startswith("balancer")}
        edges = sorted({t for it in self.spans for t in it[:2] if t < NEVER})
        kinds = ON_PATHS - {"dark", "lossy", "no-udp"}
        own: list[list[float]] = []
        unheard: list[list[float]] = []
        for since, until in zip(edges, [*edges[1:], NEVER]):
            now = [it for it in self.during(since, since, kinds) if since < it.until]
            gone = {name for it in now if it.kind != "link" for name in it.nodes}
            parted = {name for it in now if node in it.nodes for name in it.others}
            is_cut = node in gone or bool(parted and balancers <= gone | parted)
            for runs in [own] * is_cut + [unheard] * (is_cut or balancers <= gone):
                if runs and since - runs[-1][1] < 1:
                    runs[-1][1] = until
                else:
                    runs.append([since, until])
        by_itself, by_others = (
            max([0.0, *(min(y, b) - x for x, y in runs if x <= b and y >= a)])
            for runs in (own, unheard)
        )
        return max(by_itself, by_others * (by_others > 20))

    def held(self, driver: str, a: float, b: float) -> Iterator[Event]:
        """The sessions of a driver that a living backend held, and the phone too, from before one time until after another."""
        for it in self.of_phone[int(driver[1:])]:
            came, went = self.arrived.get(it["id"]), self.departed.get(it["id"])
            gone = self.clock(went["time_ms"]) if went else NEVER
            if (
                came
                and came["t"] < a
                and min(gone - 0.05, it["end"] - 1, self.over) > b
                and not self.killed(it["node"], it["t"] - 1, b)
                and (went or it["end"] == NEVER)
                and self.silence(it["node"], it["t"], b) < 11.3
            ):
                yield it

    def may_lose_events(self, a: float, b: float, node: str = "backend") -> bool:
        """Whether a backend or a NATS server died with events that were taken between two times."""
        stops = [it.until for it in self.during(a, NEVER, {"down", "drain"}, node)]
        outages = self.during(a, NEVER, {"cut-nats"}, node)
        outages += self.during(a, NEVER, {"down", "pause"}, "nats")
        victims = (it for it in [*self.kills] if it.startswith((node, "nats")))
        return bool(
            any(x < b + 3 and x < t < y + 20 for x, y, *_ in outages for t in stops)
            or self.during(a - 1, b + 3, {"cut-cluster", "stop"}, "nats")
            or any(self.killed(it, a - 1, b + 3) for it in victims)
        )

    def may_be_revoked(self, driver: str, a: float, b: float) -> bool:
        asked = [
            it["t"]
            for it in self["revoke"]
            if it["driver"] == driver and it["body"] != "0" and it["t"] <= b
        ]
        return bool(asked) and not any(
            asked[-1] < it["t"] < a
            for it in self["revoked"]
            if (it["driver"], it["body"], it["result"]) == (driver, "0", "revoked")
        )

    def context(self, t: float) -> str:
        """The faults in force, and any of the recorder's own processes that stalled."""
        faults = [
            f"{it.kind} {'+'.join(it.nodes)} {it.since - self.t0:.1f}-{it.until - self.t0:.1f}"
            for it in self.during(t - 3, t + 0.5)
        ]
        first, last = (
            bisect.bisect(self["lag"], at, key=lambda it: it["t"])
            for at in (t - 0.3, t + 1)
        )
        if stalls := sorted({it["who"] for it in self["lag"][first:last]}):
            faults.append(f"{'/'.join(stalls)} stalled")
        return "; ".join(faults) or "no fault"
