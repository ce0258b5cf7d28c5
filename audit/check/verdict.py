"""What one check found."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from .record import Record

# What one lost datagram can cost on the slowest path.
RESEND = 1.0


@dataclass
class Verdict:
    record: Record
    cases: int = 0
    faults: list[str] = field(default_factory=list)
    excused: list[str] = field(default_factory=list)
    outside: Counter[str] = field(default_factory=Counter)  # the promise, and why
    least_margin: float | None = None

    def require(self, holds: object, fault: str) -> None:
        self.cases += 1
        if not holds:
            self.faults.append(fault)

    def in_time(self, start: float, end: float, bound: float, what: str) -> None:
        """A miss is excused, and reported, only as far as the machine is known to have run late."""
        self.cases += 1
        margin = bound - (end - start)
        if margin >= 0:
            self.least_margin = min(margin, self.least_margin or margin)
            return
        # Most of a long bound is spent waiting on timers, which earlier lateness does not delay.
        due = start + bound
        span = max(start, due - 1.5), min(end, due + 5)
        # A datagram waits in the router once each way.
        late = self.record.lateness(*span) + 2 * self.record.backlog(*span)
        text = (
            f"{what} {self.record.at(start)} took {end - start:.3f} s of {bound:.3f} s"
        )
        if late >= -margin:
            self.excused.append(f"{text}, while the machine ran {late:.3f} s late")
        elif -margin <= RESEND and self.record.overflowed(*span):
            self.excused.append(f"{text}, while the kernel dropped datagrams")
        else:
            self.faults.append(f"{text} (the machine ran {late:.3f} s late)")

    def too_many_excused(self) -> bool:
        """Such a run shows nothing either way, and must not pass."""
        return len(self.excused) > max(1, self.cases / 100)


Check = Callable[[Record, Verdict], None]


def judge(check: Check, record: Record) -> Verdict:
    verdict = Verdict(record)
    check(record, verdict)
    if not verdict.cases:
        verdict.faults.append("the record holds nothing to judge")
    return verdict
