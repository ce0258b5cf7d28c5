"""A recorded run, read into memory, and the questions that several checks ask of it."""

import json
import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator
from datetime import datetime
from functools import cached_property
from pathlib import Path
from types import SimpleNamespace as Event

from ..record import plan
from ..record.layout import Layout
from . import frames, ids, sessions
from .sessions import Session, each

FROM_PHONES = ("up", "swallowed")
FORGED = ("raced", "replayed", "altered", "doubled", "garbled")
# P3's 8 s, and the time that it takes to begin and end a fault.
SLOW_LIMIT = 8.3
# P3 counts silences as one if they are closer than this.
SILENCES_APART = 1.0
# Our client's probe timeout backs off to 2 s, so a fault is felt for this long afterwards.
RECOVERY = 2.5
UNASKED_ROTATIONS = 84
NO_CERTIFICATE = 47
NEVER = float("inf")


class Record:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.phones = plan.load(folder)
        events = [
            Event(**json.loads(line))
            for file in folder.glob("*.jsonl")
            for line in file.read_text().splitlines()
        ]
        events.sort(key=lambda event: event.t)
        self.start = events[0].t
        self.events: dict[str, list[Event]] = defaultdict(list)
        self.streams: dict[str, dict[str, list[Event]]] = defaultdict(
            lambda: defaultdict(list)
        )
        for event in events:
            self.events[event.kind].append(event)
            if hasattr(event, "data"):
                event.data = bytes.fromhex(event.data)
            if hasattr(event, "stream"):
                self.streams[event.stream][event.kind].append(event)
        self.paths_by_phone: dict[int, list[Event]] = defaultdict(list)
        for event in self["path"]:
            self.paths_by_phone[event.phone].append(event)
        title: str = self["story"][0].name
        self.story, self.layout = title.partition("+")[0], Layout.parse(title)
        self.datagrams = [
            e for e in events if e.kind in (*FROM_PHONES, *FORGED, "down")
        ]
        phone_at = {e.outer: e.phone for e in self.datagrams if e.kind != "down"}
        for event in self.datagrams:
            event.phone, event.opened = phone_at.get(event.outer), False
            event.long, event.short = frames.long_headers(event.data)
        secrets = "".join(event.file for event in self["secrets"])
        epochs = UNASKED_ROTATIONS + len(self.commands("keys rotate"))
        self.opener = ids.Opener(secrets, "127.0.2.", epochs)
        key_log = "".join(
            file.read_text() for file in folder.glob("*.keys") if file.stem != "throng"
        )
        own = {number for number, phone in self.phones.items() if phone.own}
        rebuilt = sessions.rebuild(self.datagrams, key_log, own, self.opener)
        self.sessions = [session for session in rebuilt if session.up]
        self.unused = [session for session in rebuilt if not session.up]
        self.echoes = [session for session in self.sessions if session.stream]
        # A store that does not outlive the story was read back before it ended.
        store = next(folder.glob("read-back"), folder / "fleet/photos")
        self.stored = {
            f"fleet/photos/{file.relative_to(store)}": file.read_bytes()
            for file in store.glob("v1/photos/*/*")
        }
        self.incoming = {
            file.name: file.stat().st_mtime
            for file in (folder / "fleet/photos/v2/incoming").rglob("*")
            if file.is_file()
        }
        # A name that is relative to an open directory is written as a whole path.
        self.syscalls = [
            re.sub(r'\d+<([^>]*)>, "(?!/)', r'"\1/', line)
            for file in folder.glob("syscalls/*")
            for line in file.read_text().splitlines()
        ]
        self.logs = {file.name: file.read_text() for file in folder.glob("logs/*")}

    def __getitem__(self, kind: str) -> list[Event]:
        return self.events[kind]

    def at(self, t: float) -> str:
        return f"at {t - self.start:.3f} s"

    def commands(self, words: str) -> list[Event]:
        return [event for event in self["command"] if event.words == words]

    def messages(self, node: str) -> Iterator[tuple[float, str]]:
        """A node's log, by the true clock. A stale one jumps back at each start."""
        starts = (e.t for e in self["started"] if e.node == node and e.stale_clock)
        lines = (line for line in self.logs[node].splitlines() if line[:1] == "{")
        last, behind = NEVER, 0.0
        for entry in map(json.loads, lines):
            t = datetime.fromisoformat(entry["timestamp"]).timestamp()
            if t < self.start - 1 and t < last - 0.02:
                behind = next(starts) - t
            last = t
            yield t + behind, entry["message"]

    def logged(
        self, pattern: str, nodes: Iterable[str]
    ) -> list[tuple[float, str, re.Match[str]]]:
        """These nodes' messages of one form, in order, each with its time and its writer."""
        found = [
            (t, node, match)
            for node in nodes
            for t, message in self.messages(node)
            if (match := re.fullmatch(pattern, message))
        ]
        return sorted(found, key=lambda it: it[0])

    @cached_property
    def issued(self) -> dict[bytes, float]:
        """When each ID was first seen leaving the fleet."""
        sightings = [(e.t, source) for e in self["down"] for _, source in e.long]
        for session in self.sessions + self.unused:
            for packet, frame in each(session.down, "NEW_CONNECTION_ID"):
                sightings.append((packet.event.t, frame.data[:-16]))
        return {wire: t for t, wire in sorted(sightings, reverse=True)}

    @cached_property
    def meanings(self) -> dict[bytes, ids.Meaning]:
        opened = ((wire, self.opener.open(wire)) for wire in self.issued)
        return {wire: meaning for wire, meaning in opened if meaning}

    @cached_property
    def births(self) -> dict[int, float]:
        """When each incarnation was first seen."""
        sightings = ((self.issued[w], m.incarnation) for w, m in self.meanings.items())
        return {incarnation: t for t, incarnation in sorted(sightings, reverse=True)}

    def faults(self, session: Session) -> list[Event]:
        """What was done to the process that owns a session, up to its death."""
        born, found = self.births[session.owner.incarnation], []
        for fault in self["fault"]:
            if fault.node == session.owner.host and (fault.since + fault.t) / 2 > born:
                found.append(fault)
                if fault.what in ("kill", "vanish", "drain"):
                    break
        return found

    def death(self, session: Session, before: float = NEVER) -> Event | None:
        """The last fault that entitles a session to end."""
        found, silent_since, silent_until = None, 0.0, 0.0
        for fault in self.faults(session):
            if fault.what == "sever" or fault.since >= before:
                continue
            if fault.since - silent_until >= SILENCES_APART:
                silent_since = fault.since
            silent_until = fault.t
            too_slow = silent_until - silent_since > SLOW_LIMIT
            if too_slow or fault.what in ("kill", "vanish", "drain", "impair"):
                found = fault
        return found

    def unwelcome(self, session: Session) -> bool:
        """Whether a forwarded session may have been opened after certificates were demanded."""
        opened: float = session.up[0].event.t
        forwarded = self.phones[session.phone].app == "echo"
        return forwarded and any(
            opened > e.since for e in self["certificates_demanded"]
        )

    def shut_out(self, session: Session) -> float:
        """When a forwarded session was closed for lack of the certificate that a reload had demanded."""
        demands = (event.since for event in self["certificates_demanded"])
        since = min(demands, default=NEVER)
        closes = (
            packet.event.t
            for packet, frame in each(session.down, "CONNECTION_CLOSE")
            if frame.numbers == [NO_CERTIFICATE] and packet.event.t > since
        )
        is_forwarded = self.phones[session.phone].app in ("echo", "hoard")
        return next(closes, NEVER) if is_forwarded else NEVER

    def next_status(self, node: str, after: float, ready: bool) -> float:
        changes = (e for e in self["status"] if e.node == node and e.t > after)
        return next((e.t for e in changes if (e.status == "ready") == ready), NEVER)

    @cached_property
    def public(self) -> dict[str, str]:
        return {event.node: event.public for event in self["started"] if event.public}

    def outages(self, session: Session) -> list[tuple[float, float]]:
        """When a failed or stalled node, or darkness, could delay a session."""
        spans = [(fault.since, fault.t) for fault in self.faults(session)]
        if self.phones[session.phone].dark:
            spans += [(event.since, event.t) for event in self["dark"]]
        for fault in self["fault"]:
            if fault.node in self.public and fault.what != "drain":
                withdrawn = self.next_status(fault.node, fault.since, ready=False)
                if self["router_never_fails_over"]:
                    withdrawn = NEVER
                until = min(withdrawn, fault.t + 1)
                if any(
                    p.event.kind == "up"
                    and p.event.balancer == self.public[fault.node]
                    and fault.since - 1 < p.event.t < until + 1
                    for p in session.up
                ):
                    spans.append((fault.since, until))
        # A stock client's back-off has no cap, so it may wait as long again as the outage.
        stock = not self.phones[session.phone].own
        on_its_way = (session.owner.host, *self.public)
        stalls = [(e.since, e.t) for e in self["stall"] if e.node in on_its_way]
        return stalls + [(a, b + RECOVERY + stock * (b - a)) for a, b in spans]

    def paths(self, phone: int) -> list[Event]:
        return self.paths_by_phone[phone]

    def round_trip(self, outer: str) -> float:
        return float(next(p.round_trip for p in self["path"] if p.outer == outer))

    def exit(self, fault: Event) -> Event:
        return next(
            e for e in self["exited"] if e.node == fault.node and e.t > fault.since
        )

    def lateness(self, start: float, end: float) -> float:
        """How much of a span the recorders, and the worst-off node, lost waiting for a core."""
        lost: dict[str, float] = defaultdict(float)
        late = self["late"]
        for event in late[bisect_left(late, start, key=lambda e: e.t) :]:
            # Nodes are sampled every 0.2 s.
            if event.t - event.by < end + 0.2:
                lost[event.who] += event.by
        nodes = [by for who, by in lost.items() if who.startswith("127.")]
        return (
            sum(lost.values()) - sum(nodes) + max(nodes, default=0.0) - lost["director"]
        )

    def backlog(self, start: float, end: float) -> float:
        """The longest wait in the router's own sockets during a span."""
        waits = (e.by for e in self["backlog"] if start < e.t and e.t - e.by < end)
        return float(max(waits, default=0))

    def overflowed(self, start: float, end: float, hosts: Container[str] = ()) -> bool:
        """Whether a running program's socket dropped datagrams, at one of `hosts` if any are given."""
        pauses = [fault for fault in self["fault"] if fault.what == "pause"]
        return any(
            start < event.t < end + 0.5
            and (not hosts or event.host in hosts)
            and not any(
                event.host in (fault.node, self.public.get(fault.node))
                and fault.since < event.t < fault.t + 0.5
                for fault in pauses
            )
            for event in self["overflow"]
        )


def joined(events: list[Event]) -> bytes:
    return b"".join(event.data for event in events)


def overlaps(spans: list[tuple[float, float]], start: float, end: float) -> bool:
    return any(a < end and start < b for a, b in spans)
