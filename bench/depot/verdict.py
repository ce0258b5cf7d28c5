"""What all machines have counted, and whether that shows a depot that has come back."""

from collections import defaultdict
from collections.abc import Callable

import cores
from layout import STEP, Layout
from work import Counts

RATES = {"read": "read", "receipts": "photos ended"}
OFFERED = {"read": "updates begun", "photos ended": "photos begun"}
# As in bench/dispatch/src/record.rs.
EVERY_S = {"read": 6, "photos ended": 240}
# `events` are those of photos that have their receipts, and `kept updates` those that no phone has read yet.
BACKLOGS = "updates", "kept updates", "pings", "photos", "events"
BACK_WITHIN_S, CLEAR_WITHIN_S, BACK, IN_A_SURGE = 30, 300, 0.95, 0.9
# The usual load is this part of the capacity.
USUAL = 0.8
# A rate must hold for this many readings, and a run goes on for the second number of them once all is well.
WINDOW, PROOF = 3, 6
# A minute after backends have returned, the others begin to send them phones.
EVENING_S = 100
# Each is one count over another, times a factor.
WORK = {
    "NATS messages for each read": ("NATS messages", "read", 1),
    "ledger statements for each read": ("statements", "read", 1),
    "NATS messages for each receipt": ("NATS messages", "photos ended", 1),
    "ledger statements for each receipt": ("statements", "photos ended", 1),
    "uploads begun for each receipt": ("uploads begun", "photos ended", 1),
    "phones' bytes for each byte stored": ("bytes sent", "bytes stored", 1),
    "lateness of the phones' timers, ms": ("timers late us", "timers", 0.001),
}


class History:
    """Reading 0 has all of the ramp. Reading N ends N steps after that."""

    def __init__(self, layout: Layout, notes: dict[tuple[str, int], Counts]) -> None:
        self.layout, self.steady = layout, layout.seconds // STEP
        heard = {host: number for host, number in sorted(notes)}
        # A machine that lags for long is taken for lost.
        latest = max(heard.values(), default=-1)
        last = min((it for it in heard.values() if it > latest - 5), default=-1)
        self.readings = [defaultdict[str, float](float) for _ in range(last + 1)]
        for (_, number), counts in notes.items():
            for name, count in counts.items() if number <= last else ():
                self.readings[number][name] += count
        for name in BACKLOGS:
            waiting = 0.0
            for it in self.readings:
                waiting += it[f"{name} begun"] - it[f"{name} ended"]
                it[f"{name} waiting"] = waiting

    def rate(self, name: str, first: int, end: int) -> float:
        readings = self.readings[first:end]
        return sum(it[name] for it in readings) / (STEP * len(readings) or 1)

    def usual(self, name: str) -> float:
        """What the steady period made up for the ramp does not count."""
        names = name, OFFERED.get(name, name)
        return min(self.rate(it, 1, 1 + self.steady) for it in names)

    def first(self, fault_end: float, holds: Callable[[int], bool]) -> float | None:
        """Seconds from the fault's end to that of the first window that holds, if enough readings follow."""
        numbers = range(int(fault_end / STEP) + 1, len(self.readings) - PROOF + 1)
        ends = ((it + WINDOW - 1) * STEP - fault_end for it in numbers if holds(it))
        return next(ends, None)

    def back_after(self, name: str, fault_end: float) -> float | None:
        """The rate must also hold on average from then on."""

        def holds(number: int) -> bool:
            ends = number + WINDOW, len(self.readings)
            least = min(self.rate(name, number, it) for it in ends)
            return least >= BACK * self.usual(name)

        return self.first(fault_end, holds)

    def clear_after(self, name: str, fault_end: float) -> float | None:
        """A backlog is clear within one second's traffic of its steady median, and must be so at the end too."""
        waiting = [it[f"{name} waiting"] for it in self.readings]
        traffic = self.usual(f"{name.removeprefix('kept ')} begun")
        spare = traffic / (100 if name == "kept updates" else 1)
        most = sorted(waiting[1 : 1 + self.steady])[self.steady // 2] + spare
        if min(waiting[-WINDOW:]) > most:
            return None
        return self.first(fault_end, lambda it: max(waiting[it : it + WINDOW]) <= most)

    def waits(self, fault_end: float) -> list[tuple[str, float | None, int]]:
        """Each thing that must come back, how long that took, and how long it may."""
        rates = (
            (f"{title} at {BACK:.0%}", self.back_after(it, fault_end), BACK_WITHIN_S)
            for title, it in RATES.items()
        )
        backlogs = (
            (f"waiting {it} cleared", self.clear_after(it, fault_end), CLEAR_WITHIN_S)
            for it in BACKLOGS
        )
        return [*rates, *backlogs]

    def is_back(self, fault_end: float) -> bool:
        least = EVENING_S if self.layout.fault == "backends" else PROOF * STEP
        has_proof = len(self.readings) * STEP > fault_end + least
        return has_proof and all(it[1] is not None for it in self.waits(fault_end))

    def findings(self, fault_end: float) -> list[tuple[bool, str]]:
        watched = (len(self.readings) - 1) * STEP - fault_end
        found = []
        for title, name in RATES.items():
            usual, due = self.usual(name), self.layout.phones / EVERY_S[name]
            text = (
                f"{usual:.0f} {title} a second before the fault, of about {due:.0f} due"
            )
            found.append((usual >= 0.9 * due, text))
        if self.layout.surge():
            span = 1 + self.steady, 1 + self.steady + self.layout.surge() // STEP
            read, receipts = (
                self.rate(it, *span) * USUAL / self.usual(it) for it in RATES.values()
            )
            # An overloaded fleet holds photos back to serve more updates, so only those are judged.
            text = f"read in the surge at {read:.0%} of the capacity, and receipts at {receipts:.0%}"
            found.append((read >= IN_A_SURGE, text))
        for title, took, limit in self.waits(fault_end):
            when = f"not in {watched:.0f}" if took is None else f"after {took:.0f}"
            found.append((took is not None and took <= limit, f"{title} {when} s"))
        return found

    def dips(self, fault_end: float) -> list[str]:
        """The worst ten seconds after the depot should be back."""
        span = 10 // STEP
        firsts = range(
            int(fault_end + BACK_WITHIN_S) // STEP, len(self.readings) - span
        )
        least = (
            (title, min(self.rate(name, it, it + span) for it in firsts), name)
            for title, name in (RATES.items() if firsts else ())
        )
        return [
            f"In the worst ten seconds after that limit: {title} at {rate / self.usual(name):.0%}."
            for title, rate, name in least
        ]

    def line(self, number: int) -> str:
        """Of the timeline."""
        it = self.readings[number]
        failed = sum(it[name] for name in ("unknown", "none", "backed-up", "offline"))
        rates = it["read"], it["kept"], failed, it["pings ended"], it["photos ended"]
        more = it["handshakes"], it["NATS messages"], it["statements"]
        cells = [rate / STEP for rate in (*rates, *more)]
        cells += [it[f"{name} waiting"] for name in BACKLOGS]
        used = sum(it[name] for name in cores.ALL) / STEP
        figures = "".join(f"{cell:>9.0f}" for cell in cells)
        return f"{number * STEP:>6}{figures}{used:>7.1f}"

    def table(self) -> str:
        """Rates, work and cores, in each period."""
        firsts = range(1, len(self.readings), self.steady)

        def rates(*names: str) -> list[float]:
            spans = ((it, it + self.steady) for it in firsts)
            return [sum(self.rate(name, *it) for name in names) for it in spans]

        rows = {f"{title} a second": rates(it) for title, it in RATES.items()}
        for title, (over, under, factor) in WORK.items():
            pairs = zip(rates(over), rates(under), strict=True)
            rows[title] = [factor * a / b if b else float("inf") for a, b in pairs]
        each = self.layout.seconds / self.layout.phones
        rows["handshakes for each phone"] = [it * each for it in rates("handshakes")]
        parts = *cores.ALL, cores.STOLEN, cores.IDLE
        rows |= {f"cores: {it}": rates(it) for it in parts}
        rows["cores: all but the load"] = rates(*cores.FLEET)
        rows["cores: all"] = rates(*cores.ALL)
        titles = self.layout.periods()[: len(firsts)]
        lines = [" " * 50 + "".join(f"{it:>16}" for it in titles)]
        for title, cells in rows.items():
            lines.append(f"{title:<50}" + "".join(f"{it:>16.2f}" for it in cells))
        return "\n".join(lines)


HEAD = (
    f"{'':6}{'a second':-^72}{'waiting':-^45}\nsecond"
    + "".join(
        f"{it:>9}"
        for it in "read kept failed pings receipts dials NATS SQL updates kept pings photos events".split()  # noqa: SIM905
    )
    + "  cores"
)
