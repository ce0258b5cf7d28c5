"""Faults in IDs, keys and admission."""

import json
from datetime import UTC, datetime
from itertools import islice

from .. import admission, identity, keys, photos
from ..frames import INITIAL, RETRY, Frame
from ..ids import Meaning
from ..record import Record
from ..sessions import each
from .tools import caught_by, delay, healthy_session


@caught_by(identity.never_issued_twice)
def id_issued_again(record: Record) -> None:
    packet, frame = next(each(healthy_session(record).down, "NEW_CONNECTION_ID"))
    packet.frames.append(Frame(frame.name, [10_000, 0], frame.data))


@caught_by(identity.unlinkable)
def owner_in_the_clear(record: Record) -> None:
    for session in record.sessions:
        for _, frame in each(session.down, "NEW_CONNECTION_ID"):
            frame.data = (
                frame.data[:1] + session.owner.host[-1].encode() + frame.data[2:]
            )


@caught_by(identity.unforgeable)
def altered_id_is_answered(record: Record) -> None:
    record["down"].append(record["altered"][0])


@caught_by(identity.one_id_one_path)
def id_kept_across_a_move(record: Record) -> None:
    for session in record.sessions:
        session.up[-1].destination = session.up[0].destination


@caught_by(identity.dead_paths)
def out_of_ids_untyped(record: Record) -> None:
    end_at_dead_paths(record, "exhaust")
    for event in record["ended"]:
        event.reason = event.reason.replace("OutOfIds", "IdleTimeout")


@caught_by(identity.dead_paths)
def sixteen_dead_paths_are_fatal(record: Record) -> None:
    end_at_dead_paths(record, "dead")


def end_at_dead_paths(record: Record, moves: str) -> None:
    for session in record.echoes:
        if record.phones[session.phone].moves == moves:
            record.streams[session.stream]["read"].clear()
            record.streams[session.stream]["eof"].clear()


@caught_by(keys.rotation)
def old_disk_brings_back_an_old_key(record: Record) -> None:
    first = min(meaning.epoch for meaning in record.meanings.values())
    for wire, meaning in record.meanings.items():
        if record.issued[wire] > record["started"][-1].t:
            record.meanings[wire] = meaning._replace(epoch=first)


@caught_by(keys.secret_replacement)
def secret_retired_while_in_use(record: Record) -> None:
    record.commands("keys retire-secret")[-1].t = record["secret_installing"][0].t - 1


@caught_by(keys.secret_replacement)
def old_secret_still_admits(record: Record) -> None:
    for event in record.commands("status"):
        event.code = 0


@caught_by(keys.labels_wrap)
def session_keeps_its_first_key(record: Record) -> None:
    session = next(s for s in record.echoes if s.owner.epoch == 0 and len(s.up) > 200)
    for packet in session.up:
        packet.destination = session.up[0].destination


@caught_by(keys.dropped_keys_route_nothing)
def dropped_key_still_routes(record: Record) -> None:
    record["down"].extend(record["replayed"][-1000:])


@caught_by(keys.rotates_by_itself)
def epoch_runs_ahead(record: Record) -> None:
    for wire, meaning in record.meanings.items():
        record.meanings[wire] = meaning._replace(epoch=meaning.epoch * 2)


@caught_by(keys.rotates_by_itself)
def rotation_comes_early(record: Record) -> None:
    starts = keys.epoch_starts(record)
    timestamp = datetime.fromtimestamp(starts[max(starts)] + 0.5, UTC).isoformat()
    message = f"now in key epoch {max(starts) + 1}"
    line = json.dumps({"timestamp": timestamp, "message": message})
    record.logs[min(record.public)] += f"{line}\n"


@caught_by(keys.state_is_kept, "upgrade")
def released_state_does_not_open(record: Record) -> None:
    for wire, meaning in record.meanings.items():
        record.meanings[wire] = meaning._replace(epoch=0)


@caught_by(keys.state_is_kept)
def damage_passes_in_silence(record: Record) -> None:
    record.logs[record["started"][-1].node] = ""


@caught_by(admission.bad_tokens)
def photo_stored_before_the_hello_is_checked(record: Record) -> None:
    record.stored[f"{photos.NAMED}/driver-{record['turned_away'][0].phone}/p"] = b"x"


@caught_by(admission.certificates_demanded)
def old_ticket_lets_in(record: Record) -> None:
    for session in filter(record.unwelcome, record.sessions):
        record.streams[session.stream]["accepted"] = record["accepted"]


@caught_by(admission.reload_closes_what_it_refuses)
def open_session_outlasts_the_reload(record: Record) -> None:
    record["served"][-1].t = record["certificates_demanded"][0].t + 0.8


@caught_by(admission.retry_comes_first)
def no_retry_is_sent(record: Record) -> None:
    record["down"][:] = [e for e in record["down"] if RETRY not in dict(e.long)]


@caught_by(admission.retry_under_load)
def one_handshake_past_the_limit(record: Record) -> None:
    """Retries become handshakes, until a worker's first 9.5 s have 257."""
    worker, times = next(iter(admission.forged_handshakes(record).items()))
    begun = sum(t - times[0] <= admission.HALF_OPEN_FOR for t in times)
    retries = (e for e in admission.to_forgers(record) if RETRY in dict(e.long))
    for retry in islice(retries, max(1, admission.UNPROVEN_HANDSHAKES + 1 - begun)):
        wire = dict(retry.long)[RETRY]
        retry.long, record.issued[wire] = [(INITIAL, wire)], times[0]
        record.meanings[wire] = Meaning(*worker, 0, 0, 0, False)


@caught_by(admission.phones_pass_a_flood)
def flood_crowds_out_a_first_packet(record: Record) -> None:
    delay(record, "accepted", 0.4)
