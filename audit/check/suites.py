"""Which checks judge which story. Each must find something to judge there.

No story covers:

- scale, speed, XDP, or overload of a processor or a balancer;
- power cuts, since the audit sees the order of a folder's syncs and not the disk;
- any S3 service but Garage, a bucket restored from a backup, or a disk cloned block by block;
- faults of the ledger, JetStream and `Homing-Sender`, which the recorder covers;
- NATS's TLS, or the order of arrivals and departures;
- that moves wait last in an overload, or that a phone syncs its record of an update before it answers;
- Kotlin, Swift, real phones, or the library's plain streams and server;
- forged heartbeats.
"""

from . import (
    addresses,
    admission,
    brownouts,
    delivery,
    detours,
    dispatch,
    drains,
    endings,
    handover,
    identity,
    keys,
    lost_epochs,
    operations,
    overload,
    photos,
    routing,
    stalls,
    store,
    trials,
    uploads,
    waits,
)
from .verdict import Check

TRANSPORT = [
    operations.record_is_whole,
    operations.nodes_stay_up,
    delivery.exactly_once,
    delivery.acknowledged_is_readable,
    delivery.no_false_fin,
    endings.nothing_hangs,
    endings.slow_is_not_dead,
    identity.never_issued_twice,
    identity.unforgeable,
    identity.one_id_one_path,
    routing.replies_take_their_way,
    addresses.no_amplifier,
    addresses.challenge_first,
    addresses.services_see_proven_addresses,
    addresses.old_replays_are_ignored,
    endings.no_live_token,
    photos.receipts,
]
# For the stories in which no backend dies, so that no reset is sent.
NO_DEATHS = [check for check in TRANSPORT if check is not endings.no_live_token]
# For the stories whose store is a sound folder, and whose backends are traced.
ALWAYS = [
    *TRANSPORT,
    operations.bounded_memory,
    photos.stored_once,
    photos.synced_before_receipt,
]
RIVALS = [
    store.one_photo_for_a_delivery,
    store.conflicts_are_true,
    store.only_whole_photos,
    store.photos_flow_again,
]
DISPATCHED = [
    dispatch.updates_once_and_in_order,
    dispatch.results_are_true,
    dispatch.offline_is_true,
    dispatch.calm_updates_are_read,
    dispatch.events_are_true,
    dispatch.calm_events_arrive,
]
FLOWING = [
    routing.any_balancer_routes,
    handover.uplink,
    handover.downlink,
    handover.racing_stalls_nothing,
]
SUITES: dict[str, list[Check]] = {
    "faults": [
        *ALWAYS,
        *FLOWING,
        admission.bad_tokens,
        admission.certificates_demanded,
        admission.reload_closes_what_it_refuses,
        delivery.web_requests,
        endings.dead_process,
        endings.lost_machine,
        endings.survives_darkness,
        drains.draining,
        routing.lacking_a_secret_is_unready,
        routing.fresh_balancer_routes,
        routing.isolated_is_unready,
        identity.unlinkable,
        identity.dead_paths,
        keys.rotation,
        keys.secret_replacement,
        waits.waits_no_longer,
        operations.bad_settings,
    ],
    "partitions": [
        *ALWAYS,
        endings.outlasts_partitions,
        endings.survives_darkness,
        handover.resumes_after_darkness,
        endings.keeps_alive,
        endings.back_off_is_capped,
        keys.rotates_by_itself,
    ],
    "recoveries": [
        *ALWAYS,
        routing.any_balancer_routes,
        routing.fresh_balancer_routes,
        routing.relay_is_found,
        routing.failed_relay_is_left,
        routing.waking_loses_nothing,
        routing.retired_id_lingers,
        routing.unready_without_a_backend,
        keys.rotation,
        waits.waits_no_longer,
        drains.draining,
        drains.no_session_in_a_drain,
        drains.reports_draining,
    ],
    "uploads": [*ALWAYS, uploads.bulk_is_exact, delivery.web_requests],
    "deaths": [
        *ALWAYS,
        endings.dead_process,
        endings.lost_machine,
        delivery.web_requests,
        keys.rotation,
        photos.nothing_left_over,
    ],
    "amnesia": [
        *ALWAYS,
        routing.any_balancer_routes,
        lost_epochs.lost_epoch_is_found,
        lost_epochs.newcomers_are_routed,
        waits.waits_no_longer,
    ],
    "keys": [
        *ALWAYS,
        *FLOWING,
        handover.standby_echo,
        admission.retry_comes_first,
        keys.rotation,
        keys.labels_wrap,
        keys.secret_replacement,
        keys.dropped_keys_route_nothing,
        keys.state_is_kept,
        waits.waits_no_longer,
        operations.closes_are_logged,
    ],
    "races": [*ALWAYS, *FLOWING, handover.downlink_when_outrun],
    "crowd": [
        *ALWAYS,
        *FLOWING,
        handover.uplink_tail,
        handover.downlink_tail,
        admission.retry_under_load,
        admission.phones_pass_a_flood,
    ],
    "waits": [
        *ALWAYS,
        *FLOWING,
        endings.dead_process,
        keys.rotation,
        keys.secret_replacement,
        waits.waits_no_longer,
        waits.idle_session_holds_its_secret,
        waits.death_holds_its_key,
    ],
    "upgrade": [
        *ALWAYS,
        *FLOWING,
        routing.fresh_balancer_routes,
        drains.draining,
        drains.no_session_in_a_drain,
        drains.reports_draining,
        drains.next_session_first,
        drains.no_photo_restarts,
        delivery.web_requests,
        keys.state_is_kept,
        photos.earlier_photos_are_known,
        operations.upgraded_fleet_is_whole,
    ],
    "rolling": [
        *ALWAYS,
        *FLOWING,
        drains.draining,
        drains.next_session_first,
        photos.earlier_photos_are_known,
        operations.upgraded_fleet_is_whole,
    ],
    "depot": [
        *TRANSPORT,
        *RIVALS,
        operations.bounded_memory,
        store.wrong_store_gives_no_receipt,
        store.queue_outlives_the_app,
        *DISPATCHED,
        dispatch.revocation_holds,
        dispatch.sessions_end_with_their_tokens,
    ],
    "stores": [*TRANSPORT, *RIVALS, store.wrong_store_gives_no_receipt],
    "detours": [
        *TRANSPORT,
        endings.lost_machine,
        detours.round_a_balancer,
        detours.round_a_backend,
    ],
    "overload": [
        *NO_DEATHS,
        store.only_whole_photos,
        overload.work_stays_near_its_peak,
        overload.photos_wait_first,
        overload.sessions_pass_photos,
        overload.overload_ends,
        overload.memory_is_budgeted,
    ],
    "brownouts": [
        *NO_DEATHS,
        *RIVALS,
        *DISPATCHED,
        operations.bounded_memory,
        dispatch.roll_call_is_whole,
        brownouts.sessions_outlive_shared_outages,
        brownouts.pings_outlive_shared_outages,
        brownouts.lone_outage_hands_phones_over,
    ],
    "stalls": [
        *NO_DEATHS,
        handover.uplink,
        handover.downlink,
        handover.uplink_tail,
        handover.downlink_tail,
        detours.round_a_balancer,
        stalls.stalls_leave_no_load,
        stalls.starved_is_not_loaded,
    ],
    "trials": [
        trials.web_gateway,
        trials.tcp_gateway,
        trials.courier_refusals,
        trials.files_and_limits,
        trials.other_layouts,
    ],
}
# These hold however late any process runs, so CI can judge by them.
UNTIMED = [
    operations.record_is_whole,
    delivery.exactly_once,
    delivery.no_false_fin,
    delivery.web_requests,
    identity.never_issued_twice,
    identity.unlinkable,
    identity.unforgeable,
    identity.one_id_one_path,
    routing.replies_take_their_way,
    addresses.no_amplifier,
    addresses.challenge_first,
    addresses.services_see_proven_addresses,
    photos.receipts,
    photos.synced_before_receipt,
]


def home(check: Check) -> str:
    """The story in which a check's faults are planted, unless a plant names another."""
    return next(story for story, checks in SUITES.items() if check in checks)
