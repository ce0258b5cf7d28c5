"""A backend that knows its token key to be withdrawn must not come to serve with it."""

import secrets
import time

from faults.kit.token_keys import load_keys, record_keys, stays_out
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, drain
from rig.process import HOMING, Probe


@case()
def undone_replacement_lets_two_stale_backends_in(control: bool) -> None:
    """Two missed a replacement, and the third is paused as the second starts. That one once had another key and was given this one back, but not in the control."""
    fleet = Fleet().start(1, 3, PUBLIC, HOMING)
    witness, first, second = fleet.backends
    old = (fleet.home / "token.key").read_text()
    time.sleep(3)
    if not control:
        load_keys(second, secrets.token_hex(32))
        load_keys(second, old)
    first.kill()
    second.kill()
    withdrawn = fleet.token()
    load_keys(witness, new := secrets.token_hex(32))
    record_keys(fleet, new)
    need(stays_out(first.start(), 20), "the old key is accepted")
    witness.pause()
    time.sleep(1)
    second.start()
    expect(not until(first.is_ready, 21) and not second.is_ready(), "one is ready")
    witness.resume()
    # It would refuse the phone that happened to reach it.
    drain(witness)
    app = Probe("bare-courier", PUBLIC, fleet.ca, withdrawn)
    expect(not until(lambda: app.does("ping", 5), 15), "a withdrawn token is admitted")
