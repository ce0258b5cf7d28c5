"""Faults in what nodes store and report."""

from .. import frames, operations, photos, uploads
from ..record import Record
from .tools import caught_by, delay


@caught_by(photos.receipts)
def receipt_without_a_photo(record: Record) -> None:
    del record.stored[photos.stored_name(record["receipt"][0])]


@caught_by(photos.stored_once)
def half_a_photo_is_stored(record: Record) -> None:
    name, photo = next(iter(record.stored.items()))
    record.stored[f"{name}-2"] = photo[:-1]


@caught_by(photos.stored_once)
def second_upload_replaces_the_first(record: Record) -> None:
    record.syscalls *= 2


@caught_by(photos.synced_before_receipt)
def photo_is_not_synced(record: Record) -> None:
    record.syscalls = [
        line for line in record.syscalls if "rename" in line or "incoming" not in line
    ]


@caught_by(photos.synced_before_receipt, "keys")
def ledger_is_not_synced(record: Record) -> None:
    record.syscalls = [line for line in record.syscalls if photos.LEDGER not in line]


@caught_by(photos.synced_before_receipt)
def receipt_overtakes_the_last_sync(record: Record) -> None:
    delay(record, "receipt", -0.16)


@caught_by(photos.receipts, "deaths")
def kill_loses_the_end_of_a_photo(record: Record) -> None:
    last = [e for e in record["receipt"] if e.t < record["fault"][0].since][-1]
    record.stored[photos.stored_name(last)] = record.stored[photos.stored_name(last)][
        :-1
    ]


@caught_by(uploads.bulk_is_exact)
def two_packets_change_places(record: Record) -> None:
    name = photos.stored_name(next(uploads.hard_uploads(record)))
    photo = record.stored[name]
    record.stored[name] = photo[1000:2000] + photo[:1000] + photo[2000:]


@caught_by(photos.nothing_left_over)
def cut_off_upload_stays(record: Record) -> None:
    record.incoming["upload"] = record["fault"][0].since


@caught_by(photos.earlier_photos_are_known)
def released_store_is_not_read(record: Record) -> None:
    for event in record["refused"]:
        event.kind = "receipt"


@caught_by(operations.record_is_whole)
def recorder_crashes(record: Record) -> None:
    record["recorder_ended"][0].code = 1


@caught_by(operations.record_is_whole)
def watch_takes_another_path(record: Record) -> None:
    next(e for e in record["up"] if frames.is_watch(e.data)).inner = "127.0.0.1:9"


@caught_by(operations.nodes_stay_up)
def node_crashes(record: Record) -> None:
    record["survivor"][0].code = 101


@caught_by(operations.nodes_stay_up)
def node_never_catches_up(record: Record) -> None:
    record["status"][:] = [e for e in record["status"] if e.t < record["started"][-1].t]


@caught_by(operations.nodes_stay_up, "partitions")
def backend_idles_after_finding_its_store(record: Record) -> None:
    start = next(event for event in record["started"] if not event.public)
    found, *_ = record.logged("the photo store is ready", [start.node])[0]
    changes = (e for e in record["status"] if e.node == start.node)
    next(e for e in changes if e.status == "ready").t = max(start.t + 3, found) + 0.6


@caught_by(operations.nodes_stay_up, "stalls")
def backend_is_slow_to_find_a_sound_store(record: Record) -> None:
    start = next(event for event in record["started"] if not event.public)
    log = record.logs[start.node]
    record.logs[start.node] = log.replace("the photo store is ready", "")
    changes = (e for e in record["status"] if e.node == start.node)
    next(e for e in changes if e.status == "ready").t = start.t + 5


@caught_by(operations.bad_settings)
def bad_key_passes_in_silence(record: Record) -> None:
    record.logs[record["survivor"][0].node] = ""


@caught_by(operations.bounded_memory)
def balancer_keeps_state(record: Record) -> None:
    for event in record["memory"]:
        event.size += int((event.t - record.start) * 200_000)


@caught_by(operations.bounded_memory)
def window_is_doubled(record: Record) -> None:
    record["hoarded"][0].total += operations.HOARDED_STREAMS * 256 << 10


@caught_by(operations.closes_are_logged)
def close_is_logged_twice(record: Record) -> None:
    for node in record.logs:
        record.logs[node] *= 2


@caught_by(operations.upgraded_fleet_is_whole)
def upgraded_node_is_a_stranger(record: Record) -> None:
    status = record.commands("status")[0]
    status.output = status.output.replace(record["fault"][0].node, "")
