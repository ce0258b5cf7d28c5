"""Who is let in."""

from .frames import HANDSHAKE, RETRY
from .record import Record
from .verdict import Verdict

CLOSE_CODES = {"version": 2, "key": 3, "expiry": 4}


def bad_tokens(record: Record, verdict: Verdict) -> None:
    """Courier: a bad hello is closed with its code, and the photo behind it is not stored"""
    deaths = [f for f in record["fault"] if f.node not in record.public]
    for event in record["turned_away"]:
        folder = f"/driver-{event.phone}/"
        stored = any(folder in name for name in record.stored)
        verdict.require(event.reason and not stored, f"a wrong {event.flaw} was let in")
        if not any(fault.since < event.t < fault.t + 10 for fault in deaths):
            expected = f"Application {{ code: {CLOSE_CODES[event.flaw]},"
            # A close that a failing balancer loses is followed by a reset.
            typed = str(event.reason).startswith((expected, "Reset"))
            verdict.require(typed, f"a wrong {event.flaw} got {event.reason}")


def certificates_demanded(record: Record, verdict: Verdict) -> None:
    """Forwarding: once a reload demands certificates, no new session gets in without, resumed or not"""
    for reload in record["certificates_demanded"]:
        for session in record.sessions:
            if record.unwelcome(session):
                opened = record.issued[record.first_id(session)]
                admitted = record.streams[session.stream]["accepted"]
                verdict.in_time(
                    reload.t,
                    opened if admitted else reload.t,
                    0.7,
                    f"shutting out {session}",
                )


def retry_comes_first(record: Record, verdict: Verdict) -> None:
    """Retry: with `backend.always_retry`, no address is sent a handshake before it has had a Retry"""
    retried = set()
    for event in record["down"]:
        kinds = {kind for kind, _ in event.long}
        if RETRY in kinds:
            retried.add(event.outer.partition(":")[0])
        elif HANDSHAKE in kinds:
            verdict.require(
                event.outer.partition(":")[0] in retried,
                f"{event.outer} got no Retry {record.at(event.t)}",
            )
