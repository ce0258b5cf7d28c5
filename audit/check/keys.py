"""Key rotation, the replacement of the secret, and what nodes remember of them."""

import json
from itertools import pairwise

from ..record.plan import KEYS_KEPT, ROTATE_SECONDS, ROTATIONS
from . import ids
from .record import NEVER, Record, overlaps
from .sessions import Session, each
from .verdict import Verdict

NEWS_SPREADS = 2.0


def rotations(record: Record) -> list[float]:
    return [event.t for event in record.commands("keys rotate") if event.code == 0]


def replies_held(record: Record, session: Session) -> list[tuple[float, float]]:
    """From the failure of a quiet session's balancer to its next packet. No other balancer of the
    audit has that public address, so an ID that is minted meanwhile is not seen until later."""
    arrived = [packet.event for packet in session.up if packet.event.kind == "up"]
    nexts = [event.t for event in arrived[1:]] + [NEVER]
    return [
        (fault.since, min(after, fault.t) + 1)
        for before, after in zip(arrived, nexts, strict=False)
        for fault in record["fault"]
        if record.public.get(fault.node) == before.balancer
        and before.t < fault.since < after
    ]


def rotation(record: Record, verdict: Verdict) -> None:
    """Rotation: new IDs use the new key, whatever disk a backend has, and no key in use is dropped"""
    first = min(meaning.epoch for meaning in record.meanings.values())
    times = rotations(record)
    verdict.require(times, "no rotation succeeded")
    for event in record.commands("keys rotate"):
        verdict.require(
            event.code in (0, 1) and event.output, f"keys rotate: {event.output}"
        )
    for session in record.sessions:
        outages = record.outages(session) + replies_held(record, session)
        for _, frame in each(session.down, "NEW_CONNECTION_ID"):
            wire = frame.data[:-16]
            t, epoch = record.issued[wire], record.meanings[wire].epoch
            missed = times[epoch - first :]
            if missed and not overlaps(outages, missed[0], t):
                verdict.in_time(
                    missed[0],
                    t,
                    NEWS_SPREADS,
                    f"ceasing to mint epoch {epoch} for {session}",
                )
        for wire, t in {p.destination: p.event.sent for p in session.up}.items():
            if not record.death(session, before=t):
                epoch = first + sum(when < t for when in times)
                verdict.require(
                    epoch - record.meanings[wire].epoch <= KEYS_KEPT,
                    f"{session} held a dropped key {record.at(t)}",
                )


def secret_replacement(record: Record, verdict: Verdict) -> None:
    """Secret: retiring waits until no phone uses the old one, which is then worthless"""
    early, *_, last = record.commands("keys retire-secret")
    verdict.require(
        early.code == 1, "the old secret was retired before the new was installed"
    )
    too_soon = record.commands("keys use-secret")[0]
    verdict.require(too_soon.code == 1, "the new secret was used before nodes had it")
    verdict.require(last.code == 0, f"the old secret was never retired: {last.output}")
    for session in record.sessions:
        old = (
            p.event.sent
            for p in session.up
            if record.meanings[p.destination].old_secret
        )
        used = max(old, default=0.0)
        verdict.require(
            used < last.t, f"{session} used the old secret {record.at(used)}"
        )
    for event in record.commands("status"):
        admitted = event.code == 0
        verdict.require(
            admitted != event.config.startswith("old"),
            f"status with {event.config}: {event.output}",
        )


def labels_wrap(record: Record, verdict: Verdict) -> None:
    """Rotation: sessions live through 20 rotations, and follow them"""
    count = len(rotations(record))
    verdict.require(count >= ROTATIONS, f"only {count} rotations succeeded")
    for session in record.echoes:
        if record.phones[session.phone].lifetime > 100 and session.owner.epoch == 0:
            reached = max(record.meanings[p.destination].epoch for p in session.up)
            verdict.require(
                reached >= count - KEYS_KEPT, f"{session} got only to epoch {reached}"
            )


def dropped_keys_route_nothing(record: Record, verdict: Verdict) -> None:
    """Rotation: a replay under a key or a secret that was dropped draws nothing, not even a reset"""
    answered, times = {event.outer for event in record["down"]}, rotations(record)
    dropped = min((event.t for event in record["secret_dropped"]), default=NEVER)
    for event in record["replayed"]:
        if meaning := record.meanings.get(event.data[1 : 1 + ids.LENGTH]):
            expiries = times[meaning.epoch + KEYS_KEPT :][:1]
            expiries += [dropped] * meaning.old_secret
            if min(expiries, default=NEVER) < event.t - NEWS_SPREADS:
                verdict.require(
                    event.outer not in answered,
                    f"an ID of epoch {meaning.epoch} was routed {record.at(event.t)}",
                )


def epoch_starts(record: Record) -> dict[int, float]:
    starts = {0: record["started"][0].t}
    for t, _, match in record.logged(r"now in key epoch (\d+)", record.public):
        starts.setdefault(int(match[1]), t)
    return starts


def rotates_by_itself(record: Record, verdict: Verdict) -> None:
    """Rotation: the epoch rises at `fleet.rotate_every`, and never sooner"""
    starts, period = epoch_starts(record), ROTATE_SECONDS * 0.95
    for (_, before), (epoch, t) in pairwise(starts.items()):
        verdict.require(
            t - before + record.lateness(before - 1, before + 1) >= period,
            f"epoch {epoch} began {record.at(t)}, {t - before:.1f} s after the last",
        )
    first_seen = {m.epoch: record.issued[wire] for wire, m in record.meanings.items()}
    for epoch, t in first_seen.items():
        verdict.require(
            t - starts[0] > epoch * period, f"epoch {epoch} came {record.at(t)}"
        )
    # Later ones may have to wait for a phone that is out of reach.
    verdict.require(max(first_seen) >= 3, f"the epoch got only to {max(first_seen)}")


def state_complaints(record: Record, node: str) -> list[str]:
    lines = (
        json.loads(line) for line in record.logs[node].splitlines() if line[0] == "{"
    )
    return [str(e) for e in lines if e["level"] != "INFO" and "state" in e["message"]]


def state_is_kept(record: Record, verdict: Verdict) -> None:
    """State: a fleet that restarts all at once keeps its epoch, and only a damaged file is reported"""
    cold, epoch = record["cold_start"][0].t, len(rotations(record))
    for wire, meaning in record.meanings.items():
        if record.births[meaning.incarnation] > cold:
            verdict.require(
                meaning.epoch == epoch,
                f"{wire.hex()} is of epoch {meaning.epoch}, not {epoch}",
            )
    damaged = {event.node for event in record["started"] if event.disk == "damaged"}
    for node in (event.node for event in record["survivor"]):
        complaints = state_complaints(record, node)
        verdict.require(
            bool(complaints) == (node in damaged), f"{node} said {complaints}"
        )
