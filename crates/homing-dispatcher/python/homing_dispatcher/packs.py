"""Drops the repeats among packs of pings, by the rules in `docs/events.md`."""

from typing import NamedTuple

from .packs_pb2 import Pack, Ping

# A driver's runs that a reader remembers. Each phone that uses the name has one.
MAX_RUNS = 32
# A run is forgotten once its driver has begun another, this long after its last ping.
RUN_LASTS_MS = 24 * 3_600_000


class Run(NamedTuple):
    number: int
    time_ms: int
    session_ms: int


class PackReader:
    """Give it the pings of one stream's packs, in that stream's order."""

    def __init__(self, memory: bytes = b"") -> None:
        """With another's `memory`, it goes on as that one would."""
        # The run that was heard last comes last.
        self._drivers: dict[str, dict[int, Run]] = {}
        for ping in Pack.FromString(memory).pings:
            self.take(ping)

    def memory(self) -> bytes:
        """Save it with the last event's position, or some pings come again after a restart."""
        pings = (
            Ping(driver=driver, run=name, **run._asdict())
            for driver, runs in self._drivers.items()
            for name, run in runs.items()
        )
        return Pack(pings=pings).SerializeToString()

    def take(self, ping: Ping) -> bool | None:
        """Gives `None` for a repeat, and otherwise whether the ping is outdated."""
        runs = self._drivers.setdefault(ping.driver, {})
        own = runs.get(ping.run, Run(-1, 0, 0))
        if own.number >= ping.number:
            return None
        runs.pop(ping.run, None)
        for name, run in [*runs.items()]:
            if len(runs) >= MAX_RUNS or ping.time_ms - run.time_ms >= RUN_LASTS_MS:
                del runs[name]
        session_ms = max(own.session_ms, ping.session_ms)
        runs[ping.run] = Run(ping.number, ping.time_ms, session_ms)
        return any(it.session_ms > session_ms for it in runs.values())
