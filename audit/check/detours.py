"""The wait when something fails: a ping's time to its acknowledgement."""

from collections.abc import Iterator
from types import SimpleNamespace as Event

from .handover import allow_a_thousandth
from .record import NEVER, Record
from .verdict import Verdict

BEHIND_A_BALANCER, BEHIND_A_BACKEND = 0.5, 2.5


def pings_that_meet(record: Record, balancers: bool) -> Iterator[Event]:
    for fault in record["fault"]:
        if (fault.node in record.public) == balancers:
            yield from (e for e in record["pinged"] if fault.since < e.since < fault.t)


def waits(record: Record, verdict: Verdict, balancers: bool, bound: float) -> None:
    for ping in pings_that_meet(record, balancers):
        end = NEVER if ping.error else ping.t
        verdict.in_time(ping.since, end, bound, f"ping {ping.text}")
    allow_a_thousandth(verdict)


def round_a_balancer(record: Record, verdict: Verdict) -> None:
    """Failures: 99.9% of pings take 500 ms at most while a failed balancer stays in the router"""
    waits(record, verdict, True, BEHIND_A_BALANCER)


def round_a_backend(record: Record, verdict: Verdict) -> None:
    """Failures: 99.9% of pings take 2.5 s at most while a backend is silent"""
    waits(record, verdict, False, BEHIND_A_BACKEND)
