"""A backend that serves no courier knows nothing of token keys, so its answer must not end another's asking."""

import secrets
import time

from faults.kit.token_keys import load_keys, stays_out
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.process import HOMING


@case()
def gateways_answer_ends_the_asking_for_token_keys(control: bool) -> None:
    """The backend that withdrew the key is paused for 3 s as the stale one starts. The control has no gateway."""
    fleet = Fleet().start(1, 2, PUBLIC, HOMING)
    witness, away = fleet.backends
    away.kill()
    load_keys(witness, secrets.token_hex(32))
    if not control:
        gateway = fleet.backend("--set", "forward.to=127.0.0.1:7007", program=HOMING)
        wait_ready(gateway.start())
    witness.pause()
    away.start()
    time.sleep(3)
    witness.resume()
    expect(
        stays_out(away, 25),
        f"25 s after the pause, the backend with the withdrawn key is {away.grade()}",
    )
