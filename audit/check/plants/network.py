"""Faults in routing, validation and handovers."""

from types import SimpleNamespace as Event

from .. import addresses, handover, lost_epochs, routing
from ..frames import Frame
from ..record import Record
from ..sessions import Packet, Session, each
from ..verdict import Verdict
from .tools import caught_by, delay, to_forger


def lose(record: Record, chosen: routing.Choice) -> None:
    """Has a chosen packet go unacknowledged: the first that no exemption would cover."""

    def judged(session: Session, packet: Packet) -> bool:
        t = packet.event.t
        search = routing.relay_search(record, session, packet.event)
        retirement = routing.retirements(session).get(packet.destination)
        return (
            t < session.up[-1].event.t - 2
            and (not search or t > search.cause.began + search.bound)
            and not routing.overtaken(packet.event, retirement)
        )

    owed = routing.owed_packets(record, Verdict(record))
    session, lost = next(
        (s, p)
        for s, p, age, arrived in owed
        if arrived and chosen(s, p, age) and judged(s, p)
    )
    for _, frame in each(session.down, "ACK"):
        frame.acknowledged = [
            part
            for span in frame.acknowledged
            for part in (
                range(span.start, min(span.stop, lost.number)),
                range(max(span.start, lost.number + 1), span.stop),
            )
            if part
        ]


@caught_by(routing.any_balancer_routes)
def one_packet_misrouted(record: Record) -> None:
    lose(record, lambda session, packet, age: True)


@caught_by(routing.fresh_balancer_routes)
def ready_before_it_can_route(record: Record) -> None:
    lose(record, lambda session, packet, age: age < 1)


@caught_by(lost_epochs.lost_epoch_is_found)
def search_for_the_epoch_is_slow(record: Record) -> None:
    delay(record, "ended", 1.3)
    delay(record, "broke", 1.3)


@caught_by(lost_epochs.newcomers_are_routed)
def finding_the_epoch_drops_a_packet(record: Record) -> None:
    lose(record, lost_epochs.of_newcomers(record))


@caught_by(lost_epochs.newcomers_are_routed)
def newcomer_keeps_its_stale_key(record: Record) -> None:
    session = lost_epochs.newcomers(record)[0]
    session.up[-1].destination = session.up[0].destination


@caught_by(routing.replies_take_their_way)
def reply_from_the_workers_own_address(record: Record) -> None:
    record["down"][-1].source = f"{record.sessions[0].owner.host}:5000"


@caught_by(routing.replies_take_their_way)
def direct_return_setting_is_ignored(record: Record) -> None:
    record["replies_tunnelled"][0].count = int(record.layout.direct)


@caught_by(routing.isolated_is_unready)
def ready_while_isolated(record: Record) -> None:
    record["status"][:] = [e for e in record["status"] if e.status != "unfit"]


@caught_by(routing.lacking_a_secret_is_unready)
def ready_without_the_secret(record: Record) -> None:
    start = next(event for event in record["started"] if event.old_secret)
    record["status"].insert(
        0, Event(t=start.t + 0.001, node=start.node, status="ready")
    )


@caught_by(routing.any_balancer_routes)
def healthy_balancer_loses_a_packet_beside_a_broken_link(record: Record) -> None:
    cut = next(fault for fault in record["fault"] if fault.what == "sever")
    lose(
        record,
        lambda session, packet, age: (
            0 < packet.event.t - cut.since < routing.RELAY_FOUND["both"]
            and packet.event.balancer != record.public[cut.peer]
        ),
    )


@caught_by(routing.any_balancer_routes)
def session_is_black_holed(record: Record) -> None:
    for session in record.sessions:
        for _, frame in each(session.down[len(session.down) // 2 :], "ACK"):
            frame.acknowledged.clear()


@caught_by(routing.relay_is_found)
def relay_is_found_late(record: Record) -> None:
    lose(record, routing.meets_search(record, *routing.RELAY_FOUND.values()))


@caught_by(routing.failed_relay_is_left)
def failed_relay_is_kept(record: Record) -> None:
    lose(record, routing.meets_search(record, routing.RELAY_LEFT))


@caught_by(routing.waking_loses_nothing)
def backlog_drops_a_new_packet(record: Record) -> None:
    lose(record, routing.meets_waking(record))


@caught_by(routing.retired_id_lingers)
def retired_id_is_forgotten_at_once(record: Record) -> None:
    lose(record, routing.follows_retirement(record))


@caught_by(routing.unready_without_a_backend)
def balancers_trust_their_disks(record: Record) -> None:
    waits = routing.no_backend_answers_until
    start = next(e for e in record["started"] if waits(record, e) > e.t)
    record["status"].insert(0, Event(t=start.t + 0.6, node=start.node, status="ready"))


@caught_by(addresses.no_amplifier)
def one_byte_over_three_times(record: Record) -> None:
    reply = to_forger(record).event
    exchange = [event for event in record.datagrams if event.outer == reply.outer]
    credit = sum(len(e.data) * (-1 if e.kind == "down" else 3) for e in exchange)
    reply.data += bytes(credit + 1)


@caught_by(addresses.challenge_first)
def data_to_a_forger(record: Record) -> None:
    to_forger(record).frames.append(Frame("STREAM", [0, 0], b"x"))


@caught_by(addresses.challenge_first)
def switch_before_the_answer(record: Record) -> None:
    for session in record.sessions:
        for _, frame in each(session.up, "PATH_RESPONSE"):
            frame.data = bytes(8)


@caught_by(addresses.services_see_proven_addresses)
def service_told_of_a_forger(record: Record) -> None:
    record["accepted"][0].peer = record["raced"][0].outer


@caught_by(addresses.old_replays_are_ignored)
def replays_remembered_for_long(record: Record) -> None:
    delay(record, "replayed", 2)


@caught_by(handover.uplink)
def one_move_stalls_the_uplink(record: Record) -> None:
    moves = handover.clear_moves(record)
    move = next(move for move in moves if record.phones[move.session.phone].own)
    for event in record.streams[move.session.stream]["served"]:
        if event.t >= move.served:
            event.t = max(event.t, move.wrote + move.path.round_trip + 0.201)


@caught_by(handover.downlink)
def downstream_never_follows(record: Record) -> None:
    move = next(handover.clear_moves(record))
    move.session.down = [
        p for p in move.session.down if p.event.outer not in move.outers
    ]


def over_a_thousandth(record: Record) -> list[handover.Move]:
    """Of the moves that met loss, and far enough apart that delaying one leaves the others alone."""
    return list(handover.clear_moves(record, lossy=True))[::900]


@caught_by(handover.uplink_tail)
def lost_message_waits_for_a_timeout(record: Record) -> None:
    for move in over_a_thousandth(record):
        for event in record.streams[move.session.stream]["served"]:
            if event.t >= move.served:
                event.t = max(event.t, move.wrote + 1)


@caught_by(handover.downlink_tail)
def lost_challenge_waits_for_a_timeout(record: Record) -> None:
    for move in over_a_thousandth(record):
        for packet in move.session.down:
            packet.event.t += packet.event.outer == move.path.outer


@caught_by(handover.racing_stalls_nothing)
def copies_stall_the_downstream(record: Record) -> None:
    delay(record, "read", 0.25)


@caught_by(handover.downlink)
def move_never_completes_while_the_machine_is_late(record: Record) -> None:
    move = next(handover.clear_moves(record))
    move.session.down = [
        p for p in move.session.down if p.event.outer not in move.outers
    ]
    for kind in ("late", "backlog", "overflow"):
        record[kind].append(Event(t=move.t + 0.2, by=1, who="router", host="0.0.0.0"))


@caught_by(handover.standby_echo)
def standby_path_is_challenged_again(record: Record) -> None:
    delay(record, "read", 0.3)


@caught_by(handover.resumes_after_darkness)
def backend_waits_for_its_timer(record: Record) -> None:
    for event in record["down"]:
        event.t += 2 * (event.t > record["dark"][0].t)
