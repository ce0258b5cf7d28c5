"""Faults in what sessions deliver, and in how they end."""

from bisect import insort
from dataclasses import replace
from itertools import pairwise
from types import SimpleNamespace as Event

from ...record.forger import flip_a_bit
from .. import delivery, drains, endings
from ..frames import Frame
from ..record import Record
from ..sessions import Packet, each
from .tools import caught_by, delay, healthy_session, whole_stream


@caught_by(delivery.exactly_once)
def bytes_delivered_twice(record: Record) -> None:
    served = whole_stream(record)["served"]
    served.insert(1, served[1])


@caught_by(delivery.exactly_once)
def bytes_out_of_order(record: Record) -> None:
    whole_stream(record)["read"].reverse()


@caught_by(delivery.exactly_once)
def clean_end_cut_short(record: Record) -> None:
    whole_stream(record)["read"].pop()


@caught_by(delivery.acknowledged_is_readable)
def error_ahead_of_unread_bytes(record: Record) -> None:
    for events in record.streams.values():
        if events["broke"] and events["read"]:
            events["read"].pop()


@caught_by(delivery.acknowledged_is_readable)
def backend_loses_acknowledged_bytes(record: Record) -> None:
    record.streams[healthy_session(record).stream]["served"].clear()


@caught_by(delivery.no_false_fin)
def fin_after_a_crash(record: Record) -> None:
    for events in record.streams.values():
        events["service_eof"] += events["service_broke"]


@caught_by(delivery.web_requests)
def request_served_twice(record: Record) -> None:
    record["web_served"].append(record["web_served"][0])


@caught_by(delivery.web_requests)
def spoofed_header_passes(record: Record) -> None:
    record["web_served"][0].headers.append(["x-real-ip", delivery.SPOOFED])


@caught_by(endings.nothing_hangs)
def stream_hangs(record: Record) -> None:
    whole_stream(record)["eof"].clear()


@caught_by(endings.dead_process)
def reset_a_second_late(record: Record) -> None:
    delay(record, "ended", 1.3)
    delay(record, "broke", 1.3)


@caught_by(endings.dead_process)
def timeout_instead_of_reset(record: Record) -> None:
    for event in record["ended"]:
        event.reason = "IdleTimeout"


@caught_by(endings.lost_machine)
def silence_noticed_late(record: Record) -> None:
    delay(record, "ended", 6)
    delay(record, "broke", 6)


@caught_by(endings.lost_machine, "deaths")
def stock_phone_is_told_after_its_bound(record: Record) -> None:
    for session in record.echoes:
        if not record.phones[session.phone].own and (fault := record.death(session)):
            events = record.streams[session.stream]
            for event in events["ended"] + events["broke"]:
                event.t = fault.since + endings.STOCK_BOUND + 0.1


@caught_by(endings.slow_is_not_dead)
def living_owner_is_reset(record: Record) -> None:
    session = healthy_session(record)
    reset = Event(t=session.up[-1].event.t, reason="Reset")
    record.streams[session.stream]["ended"].append(reset)


@caught_by(endings.slow_is_not_dead)
def certificates_are_demanded_before_the_reload(record: Record) -> None:
    record["certificates_demanded"][0].since += 60


@caught_by(endings.survives_darkness)
def session_lost_in_the_dark(record: Record) -> None:
    for events in record.streams.values():
        events["read"] = [e for e in events["read"] if e.t < record["dark"][0].t]


@caught_by(endings.no_live_token)
def live_token_disclosed(record: Record) -> None:
    packet, frame = next(each(healthy_session(record).down, "NEW_CONNECTION_ID"))
    record["down"].insert(
        0, Event(t=packet.event.t, data=frame.data, opened=False, long=[])
    )


@caught_by(endings.dead_process, "deaths")
def listening_phone_is_reset_late(record: Record) -> None:
    for session in record.echoes:
        if record.phones[session.phone].listens:
            for kind in ("ended", "broke"):
                for event in record.streams[session.stream][kind]:
                    event.t += 5


@caught_by(endings.lost_machine, "deaths")
def no_verdict_without_a_majority(record: Record) -> None:
    back = max(fault.t for fault in record["fault"])
    for event in record["ended"] + record["broke"]:
        event.t = max(event.t, back + 1)


@caught_by(endings.slow_is_not_dead, "partitions")
def one_balancer_gives_a_verdict_alone(record: Record) -> None:
    session = healthy_session(record)
    cut = next(fault for fault in record["fault"] if fault.what == "sever")
    record.streams[session.stream]["ended"].append(
        Event(t=cut.since + 10, reason="Reset")
    )


@caught_by(endings.outlasts_partitions)
def link_stays_dead(record: Record) -> None:
    for events in record.streams.values():
        events["read"] = [e for e in events["read"] if e.t < record["fault"][0].since]
        events["eof"].clear()


@caught_by(endings.keeps_alive)
def quiet_phone_stays_quiet(record: Record) -> None:
    for session in record.sessions:
        session.up[-1].event.sent += 21


@caught_by(drains.draining)
def drain_exits_with_an_error(record: Record) -> None:
    for event in record["exited"]:
        event.code = 1


@caught_by(drains.draining)
def drain_breaks_streams(record: Record) -> None:
    for events in record.streams.values():
        events["broke"] += events["eof"]


@caught_by(drains.draining)
def trickle_prolongs_a_drain(record: Record) -> None:
    """A stream to a service brings 15 KiB in every 10 s, and its backend stays for half a minute."""
    fault, session = next(
        (fault, session)
        for fault in drains.backend_drains(record)
        for session in record.echoes
        if fault in record.faults(session)
    )
    for second in range(30):
        for packets in session.up, session.down:
            event = Event(**vars(packets[-1].event) | {"t": fault.since + second + 1})
            frames = [Frame("STREAM", [400, 1536 * second], bytes(1536))]
            packets.append(replace(packets[-1], event=event, frames=frames))
    record.exit(fault).t = fault.since + 30


@caught_by(drains.next_session_first)
def closed_before_the_next_is_open(record: Record) -> None:
    for session in record.sessions:
        if (fault := record.death(session)) and fault.what == "drain":
            close = Frame("CONNECTION_CLOSE", [0])
            session.down.append(Packet(Event(t=fault.since + 0.01), 0, b"", [close]))


def send_again(record: Record, released: bool) -> None:
    """Repeats the photos of a session that its phone closed in a drain."""
    first = next(
        session
        for session, *_ in drains.attempts(record).values()
        if record.phones[session.phone].released == released
        and (fault := record.death(session))
        and fault.what == "drain"
        and session.first("CONNECTION_CLOSE", up=True) < record.exit(fault).t
    )
    record.sessions.append(replace(first))


@caught_by(drains.no_photo_restarts)
def photo_sent_again_after_a_drain(record: Record) -> None:
    send_again(record, released=False)


@caught_by(drains.no_photo_restarts)
def released_client_sends_a_photo_again(record: Record) -> None:
    send_again(record, released=True)


@caught_by(drains.no_session_in_a_drain)
def session_is_taken_in_a_drain(record: Record) -> None:
    fault = drains.backend_drains(record)[0]
    last = max(drains.greetings(record, fault))
    wire = next(wire for wire, t in record.issued.items() if t == last)
    record.issued[wire] = fault.since + 0.06


@caught_by(drains.reports_draining)
def first_idle_worker_speaks_for_all(record: Record) -> None:
    for fault in drains.backend_drains(record):
        stopped = Event(t=fault.since + 0.08, node=fault.node, status="stopped")
        insort(record["status"], stopped, key=lambda event: event.t)


@caught_by(endings.slow_is_not_dead, "recoveries")
def silences_a_second_apart_count_as_one(record: Record) -> None:
    session, first = next(
        (session, first)
        for session in record.echoes
        for first, second in pairwise(record.faults(session))
        if first.what == second.what in ("pause", "cut")
        and 1 < second.since - first.t < 1.5
        and not record.death(session, before=second.t)
        and second.t - first.since > 10
    )
    reset = Event(t=first.since + 12, reason="Reset")
    record.streams[session.stream]["ended"].append(reset)


@caught_by(delivery.exactly_once, "uploads")
def garbled_copy_is_delivered(record: Record) -> None:
    event = max(record["served"], key=lambda event: len(event.data))
    event.data = flip_a_bit(event.data, range(len(event.data)))


@caught_by(endings.back_off_is_capped)
def back_off_goes_on_doubling(record: Record) -> None:
    for session in record.echoes:
        session.down = session.down[::5]
