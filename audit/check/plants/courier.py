"""Faults in the photo store, dispatch, tokens, detours and overload."""

from copy import copy
from types import SimpleNamespace as Event

from .. import detours, dispatch, overload, photos, store
from ..frames import Frame
from ..record import Record, overlaps
from ..sessions import Packet
from .tools import caught_by


@caught_by(photos.receipts, "depot")
def lost_disk_takes_a_photo(record: Record) -> None:
    del record.stored[photos.stored_name(record["receipt"][0])]


@caught_by(store.one_photo_for_a_delivery)
def both_rivals_get_receipts(record: Record) -> None:
    for event in store.conflicts(record):
        event.kind = "receipt"


@caught_by(store.conflicts_are_true)
def every_rival_is_refused(record: Record) -> None:
    del record.stored[photos.stored_name(store.conflicts(record)[0])]


@caught_by(store.only_whole_photos)
def half_a_photo_is_in_the_bucket(record: Record) -> None:
    name = next(iter(record.stored))
    record.stored[name] = record.stored[name][:-1]


@caught_by(store.wrong_store_gives_no_receipt, "stores")
def receipt_comes_from_a_clone(record: Record) -> None:
    spell = next(e for e in record["misled"] if e.restart and e.flaw == "cloned")
    sessions = (s for s in record.sessions if s.owner.host == spell.node)
    receipt = Packet(Event(t=spell.t - 1), 0, b"", [Frame("STREAM", [8, 0])])
    next(s for s in sessions if not s.stream).down.append(receipt)


@caught_by(store.photos_flow_again)
def backends_stay_impaired(record: Record) -> None:
    record["receipt"][:] = [e for e in record["receipt"] if e.t < record["fault"][0].t]


@caught_by(store.queue_outlives_the_app)
def queue_is_lost_with_the_app(record: Record) -> None:
    waiting = [e for e in record["queued"] if e.t < record["app_killed"][-1].since]
    names = map(photos.stored_name, reversed(waiting))
    del record.stored[next(name for name in names if name in record.stored)]


@caught_by(dispatch.updates_once_and_in_order)
def retry_is_shown_again(record: Record) -> None:
    record["update_read"].append(copy(record["update_read"][-1]))


@caught_by(dispatch.updates_once_and_in_order)
def wildcard_driver_reads_anothers_update(record: Record) -> None:
    record["update_read"][0].phone += 1


@caught_by(dispatch.results_are_true)
def unread_update_is_called_read(record: Record) -> None:
    del record["update_read"][0]


@caught_by(dispatch.results_are_true)
def shown_update_is_called_superseded(record: Record) -> None:
    next(e for e in record["pushed"] if e.result == "read").result = "superseded"


@caught_by(dispatch.results_are_true)
def more_updates_stay_unknown_than_apps_died(record: Record) -> None:
    lost = Event(text="0/0", since=0.0, t=record["pushed"][-1].t)
    record["given_up"].extend([lost] * (len(record["app_killed"]) + 1))


@caught_by(dispatch.offline_is_true)
def lost_note_means_offline(record: Record) -> None:
    for event in record["pushed"]:
        event.result = "offline"


@caught_by(dispatch.calm_updates_are_read)
def backends_never_rejoin_nats(record: Record) -> None:
    for event in record["pushed"]:
        if event.t > record["outage"][-1].t:
            event.result = "unknown"


@caught_by(dispatch.events_are_true)
def dot_splits_a_subject(record: Record) -> None:
    next(event for event in record["heard"] if event.name == "a%2Eb").name = "a.b"


@caught_by(dispatch.calm_events_arrive)
def one_ping_is_dropped(record: Record) -> None:
    trouble = dispatch.troubled(record)
    calm = (e for e in record["pinged"] if not overlaps(trouble, e.since, e.t))
    text = next(event.text for event in calm if event.phone == 1)
    record["heard"][:] = [event for event in record["heard"] if event.text != text]


@caught_by(dispatch.revocation_holds)
def empty_backend_forgets_a_revocation(record: Record) -> None:
    t, phone = record["fault"][0].t, record["revoked"][0].phone
    record["pinged"].append(Event(phone=phone, since=t, t=t + 0.1, error=None))


@caught_by(dispatch.sessions_end_with_their_tokens)
def session_outlives_its_token(record: Record) -> None:
    record["lapsed"][0].reason = None


@caught_by(detours.round_a_balancer)
def phones_wait_for_the_router(record: Record) -> None:
    for ping in detours.pings_that_meet(record, balancers=True):
        ping.t = max(ping.t, ping.since + 0.51)


@caught_by(detours.round_a_backend)
def phones_wait_for_the_verdict(record: Record) -> None:
    for ping in detours.pings_that_meet(record, balancers=False):
        ping.t = max(ping.t, ping.since + 2.51)


@caught_by(overload.work_stays_near_its_peak)
def work_collapses(record: Record) -> None:
    for event in overload.during(
        record["receipt"], overload.phase(record, "throng"), 0
    ):
        event.size //= 2


@caught_by(overload.photos_wait_first)
def pings_queue_behind_photos(record: Record) -> None:
    for event in record["pinged"]:
        event.t += 0.5


@caught_by(overload.sessions_pass_photos)
def handshakes_starve(record: Record) -> None:
    record["eof"].clear()


def photos_wait_only_afterwards(record: Record) -> None:
    end = overload.phase(record, "throng").t
    for event in record["receipt"]:
        event.since, event.t = end - 0.01, end + 100


caught_by(overload.photos_wait_first)(photos_wait_only_afterwards)
caught_by(overload.sessions_pass_photos)(photos_wait_only_afterwards)


@caught_by(overload.overload_ends)
def queue_outlasts_its_cause(record: Record) -> None:
    record["pinged"][-1].t += 0.25


@caught_by(overload.memory_is_budgeted)
def backend_keeps_all_it_is_offered(record: Record) -> None:
    last = next(e for e in reversed(record["memory"]) if e.node not in record.public)
    last.size += overload.MOST_GROWTH
