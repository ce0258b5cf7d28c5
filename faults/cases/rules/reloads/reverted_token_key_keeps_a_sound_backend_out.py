"""A backend that is out of service for its token key must not put out one that has the fleet's key."""

import secrets
import time

from faults.kit.token_keys import load_keys, record_keys, stays_out
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, Node, drain
from rig.process import HOMING, Probe


def after_a_replacement(backends: int) -> tuple[Fleet, str, str]:
    """Also gives the old key and the new one."""
    fleet = Fleet().start(1, backends, PUBLIC, HOMING)
    old, new = (fleet.home / "token.key").read_text(), secrets.token_hex(32)
    time.sleep(3)
    for backend in fleet.backends:
        load_keys(backend, new)
    record_keys(fleet, new)
    return fleet, old, new


def expect_service(fleet: Fleet, backend: Node) -> None:
    expect(until(backend.is_ready, 30), f"no backend serves: {backend.grade()}")
    app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    expect(app.does("ping", 20), "no backend serves a good token")


@case()
def reverted_token_key_keeps_a_sound_backend_out(control: bool) -> None:
    """One of two restarts with the old file. The other then restarts with an empty disk, or in the control with its own."""
    fleet, old, new = after_a_replacement(2)
    sound, reverted = fleet.backends
    reverted.kill()
    (reverted.folder / "token.key").write_text(old)
    need(stays_out(reverted.start(), 15), "the old key is accepted")
    sound.kill()
    if not control:
        sound.lose_state()
    sound.start()
    time.sleep(3)
    (fleet.home / "token.key").write_text(new)
    expect_service(fleet, sound)


@case()
def token_key_brought_back_on_new_backends_has_no_remedy(control: bool) -> None:
    """Two new backends bring the old key back, and the one that withdrew it is drained. The ledger lists the key afterwards, or in the control first."""
    fleet, old, _ = after_a_replacement(1)
    [former] = fleet.backends
    if control:
        record_keys(fleet, old)
    (fleet.home / "token.key").write_text(old)
    fresh = [fleet.backend(program=HOMING).start() for _ in range(2)]
    need(control or all(stays_out(it, 15) for it in fresh), "the old key is accepted")
    drain(former)
    record_keys(fleet, old)
    expect_service(fleet, fresh[1])


def undo_a_wrong_key(second_restarts: bool) -> Fleet:
    """The first of two restarts with a wrong file, and then with the right one. The second may restart in between."""
    fleet = Fleet().start(1, 2, PUBLIC, HOMING)
    (first, second), right = fleet.backends, (fleet.home / "token.key").read_text()
    record_keys(fleet, right)

    def restart_first(keys: str) -> None:
        first.kill()
        (first.folder / "token.key").write_text(keys)
        first.start()

    restart_first(secrets.token_hex(32))
    expect(stays_out(first, 15), "the wrong key is accepted")
    if second_restarts:
        second.kill()
        expect_service(fleet, second.start())
    restart_first(right)
    return fleet


@case()
def wrong_token_key_is_undone_by_a_restart(control: bool) -> None:
    """In the control the second runs on."""
    fleet = undo_a_wrong_key(second_restarts=not control)
    expect_service(fleet, fleet.backends[1])


@case()
def second_restart_forgets_a_restored_token_key(control: bool) -> None:
    """The first is then killed and started once more, but not in the control."""
    first, second = (fleet := undo_a_wrong_key(second_restarts=True)).backends
    if not control:
        time.sleep(2)
        first.kill()
        first.start()
    expect_service(fleet, second)


@case()
def empty_disk_forgets_a_restored_token_key(control: bool) -> None:
    """The first is then killed, and comes back with an empty disk. In the control it runs on."""
    first, second = (fleet := undo_a_wrong_key(second_restarts=True)).backends
    if not control:
        first.kill()
        first.lose_state()
        first.start()
    expect_service(fleet, second)
