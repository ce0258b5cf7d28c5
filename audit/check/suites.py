"""Which checks judge which story. Each must find something to judge there."""

from . import (
    addresses,
    admission,
    delivery,
    drains,
    endings,
    handover,
    identity,
    keys,
    operations,
    photos,
    routing,
    trials,
)
from .verdict import Check

ALWAYS = [
    operations.record_is_whole,
    operations.nodes_stay_up,
    operations.bounded_memory,
    delivery.exactly_once,
    delivery.acknowledged_is_readable,
    delivery.no_false_fin,
    endings.nothing_hangs,
    endings.slow_is_not_dead,
    identity.never_issued_twice,
    identity.unforgeable,
    identity.one_id_one_path,
    addresses.no_amplifier,
    addresses.challenge_first,
    addresses.services_see_proven_addresses,
    addresses.old_replays_are_ignored,
    endings.no_live_token,
    photos.receipts,
    photos.stored_once,
    photos.synced_before_receipt,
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
    "deaths": [
        *ALWAYS,
        endings.dead_process,
        endings.lost_machine,
        delivery.web_requests,
        keys.rotation,
        photos.nothing_left_over,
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
        operations.closes_are_logged,
    ],
    "upgrade": [
        *ALWAYS,
        *FLOWING,
        routing.fresh_balancer_routes,
        drains.draining,
        drains.next_session_first,
        drains.no_photo_restarts,
        delivery.web_requests,
        keys.state_is_kept,
        photos.earlier_photos_are_known,
        operations.mixed_fleet_is_whole,
    ],
    "trials": [
        trials.web_gateway,
        trials.tcp_gateway,
        trials.courier_refusals,
        trials.files_and_limits,
        trials.other_layouts,
    ],
}


def home(check: Check) -> str:
    """The story in which a check's faults are planted, unless a plant names another."""
    return next(story for story, checks in SUITES.items() if check in checks)
