"""A backend that knows its token key to be withdrawn must not come to serve with it."""

import secrets
import time

from faults.kit.token_keys import load_keys, stays_out
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, drain
from rig.process import HOMING, Probe


def play(control: bool, seconds: float) -> None:
    fleet = Fleet().start(1, 3, PUBLIC, HOMING)
    witness, first, second = fleet.backends
    time.sleep(3)
    first.kill()
    second.kill()
    load_keys(witness, secrets.token_hex(32))
    need(stays_out(first.start(), 20), "the old key is accepted")
    if not control:
        witness.pause()
        time.sleep(1)
    second.start()
    time.sleep(seconds)
    witness.resume()

    def is_admitted() -> bool:
        return Probe("bare-courier", PUBLIC, fleet.ca, fleet.token()).does("ping", 3)

    time.sleep(15)
    expect(
        not until(is_admitted, 15, 1),
        f"a withdrawn token is admitted, and the two are {first.grade()} and {second.grade()}",
    )


@case(tries=3)
def two_stale_backends_let_each_other_in(control: bool) -> None:
    """Two missed a replacement. One is back and stays out. The one that withdrew the key is paused for 4 s as the second starts, but not in the control."""
    play(control, 3)


@case(tries=2)
def long_pause_lets_two_stale_backends_in(control: bool) -> None:
    """The same, with a pause of 21 s."""
    play(control, 20)


@case()
def undone_replacement_lets_two_stale_backends_in(control: bool) -> None:
    """As with the long pause, but the second once had another key and was given this one back. In the control it never had."""
    fleet = Fleet().start(1, 3, PUBLIC, HOMING)
    witness, first, second = fleet.backends
    old = (fleet.home / "token.key").read_text()
    time.sleep(3)
    if not control:
        load_keys(second, secrets.token_hex(32))
        load_keys(second, old)
    first.kill()
    second.kill()
    load_keys(witness, secrets.token_hex(32))
    need(stays_out(first.start(), 20), "the old key is accepted")
    witness.pause()
    time.sleep(1)
    second.start()
    until(first.is_ready, 45)
    witness.resume()
    time.sleep(8)
    # It has had its say, and would refuse the phone that happened to reach it.
    drain(witness)
    app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    expect(not until(lambda: app.does("ping", 5), 15), "a withdrawn token is admitted")
