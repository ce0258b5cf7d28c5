"""P10, judged by what phones were told and by what the fleet's one store holds at the end."""

from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace as Event

from .drains import FIRST_PHOTO_STREAM
from .photos import CONFLICT, stored_name
from .record import Record
from .sessions import each
from .verdict import Verdict

# A refusal as the stock phones, our client and the phone library name it.
CONFLICTS = (CONFLICT, "Refused(Conflict)", "PhotoRefusal.CONFLICT")


def photo(record: Record, event: Event) -> bytes:
    return Path(record.folder, event.file).read_bytes()


def conflicts(record: Record) -> list[Event]:
    return [event for event in record["refused"] if event.error in CONFLICTS]


def one_photo_for_a_delivery(record: Record, verdict: Verdict) -> None:
    """P10: of the rival photos for one delivery, no two different ones get receipts"""
    answers = defaultdict(list)
    for event in record["receipt"] + record["refused"]:
        answers[stored_name(event)].append(event)
    for name, events in answers.items():
        if len({event.file for event in events}) > 1:
            won = {photo(record, e) for e in events if e.kind == "receipt"}
            verdict.require(len(won) < 2, f"{len(won)} photos got receipts as {name}")


def conflicts_are_true(record: Record, verdict: Verdict) -> None:
    """P10: a photo is refused as a conflict only if the store has a different one for its delivery"""
    for event in conflicts(record):
        stored = record.stored.get(stored_name(event))
        verdict.require(
            stored not in (None, photo(record, event)),
            f"{event.file} was refused {record.at(event.t)}, and the store has "
            + ("that very photo" if stored else "nothing for its delivery"),
        )


def only_whole_photos(record: Record, verdict: Verdict) -> None:
    """Store: everything that it holds is a photo that was sent, whole"""
    sent = {file.read_bytes() for file in record.folder.glob("sent/*")}
    for name, stored in record.stored.items():
        verdict.require(stored in sent, f"{name} is no photo that was sent")


def wrong_store_gives_no_receipt(record: Record, verdict: Verdict) -> None:
    """P10: a backend that starts on a missing, empty, cloned or old store sends no receipt"""
    for spell in (event for event in record["misled"] if event.restart):
        receipts = [
            packet.event.t
            for session in record.sessions
            if session.owner.host == spell.node and not session.stream
            for packet, frame in each(session.down, "STREAM")
            if frame.numbers[0] >= FIRST_PHOTO_STREAM
            and spell.since < packet.event.t < spell.t
        ]
        verdict.require(
            not receipts,
            f"{spell.node} sent receipts from a {spell.flaw} store {record.at(spell.since)}",
        )


def photos_flow_again(record: Record, verdict: Verdict) -> None:
    """Courier: once every fault is over, each driver's photos are answered again"""
    healed = max(e.t for e in record["fault"] + record["outage"] + record["misled"])
    end = record["winding_down"][0].t
    answers = record["receipt"] + conflicts(record)
    answered = {event.phone for event in answers if healed < event.t < end}
    for number, phone in record.phones.items():
        if phone.driver and not phone.revoked:
            verdict.require(number in answered, f"phone {number} got no more receipts")


def queue_outlives_the_app(record: Record, verdict: Verdict) -> None:
    """Phone library: each queued photo reaches the store, though the app is killed and moves"""
    kills = [event.since for event in record["app_killed"]]
    answered = {event.file: event.t for event in record["receipt"]}
    waited = False
    for event in record["queued"]:
        stored = record.stored.get(stored_name(event))
        verdict.require(stored == photo(record, event), f"{event.file} was lost")
        waited |= any(event.t < kill < answered.get(event.file, 0) for kill in kills)
    verdict.require(waited, "no photo was in the queue when the app was killed")
