"""Faults in how long key changes wait."""

from types import SimpleNamespace as Event

from ...record.plan import IDLE_TIMEOUT, KEYS_KEPT
from .. import waits
from ..record import Record
from ..sessions import Session, each
from .tools import caught_by


def retiring(record: Record) -> Event:
    return next(e for e in record["repeated"] if e.words == "keys retire-secret")


def abandoned(record: Record) -> Session:
    """The session whose close was lost. Any that was left in its handshake is taken out."""
    record.unused.clear()
    return next(waits.left_behind(record, retiring(record)))


@caught_by(waits.waits_no_longer, "faults")
def secret_is_held_for_no_session(record: Record) -> None:
    wait = retiring(record)
    record.unused.clear()
    for session in list(waits.left_behind(record, wait)):
        record.sessions.remove(session)
    wait.t = wait.since + wait.patience + 0.1


@caught_by(waits.waits_no_longer, "keys")
def rotation_never_goes_through(record: Record) -> None:
    record["repeated"][-1].code = 1


@caught_by(waits.waits_no_longer, "waits")
def close_that_arrived_is_ignored(record: Record) -> None:
    for packet, _ in each(abandoned(record).up, "CONNECTION_CLOSE"):
        packet.event.kind, packet.event.balancer = "up", record["up"][0].balancer


@caught_by(waits.waits_no_longer, "waits")
def session_under_the_new_secret_holds_the_old(record: Record) -> None:
    for wire, meaning in record.meanings.items():
        record.meanings[wire] = meaning._replace(old_secret=False)


@caught_by(waits.waits_no_longer, "waits")
def session_outlasts_its_idle_timeout(record: Record) -> None:
    retiring(record).t = waits.idles_out(abandoned(record)) + 2.1


@caught_by(waits.idle_session_holds_its_secret)
def idle_timeout_is_short(record: Record) -> None:
    retiring(record).t = waits.last_heard(abandoned(record)) + IDLE_TIMEOUT - 0.1


@caught_by(waits.death_holds_its_key)
def dead_workers_key_is_dropped_early(record: Record) -> None:
    done = [event for event in record.commands("keys rotate") if event.code == 0]
    done[KEYS_KEPT].t = record["fault"][0].since + 199
