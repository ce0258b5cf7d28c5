"""A wrong clock must not come to count because the sound backend has left."""

import time

from faults.kit.clocks import Clock
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet, drain, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, Probe


@case()
def restart_lets_a_fast_clock_log_drivers_out(control: bool) -> None:
    """One backend of two is two hours ahead, and the other is restarted. In the control it runs on."""
    fleet = Fleet(ledger=Ledger())
    fleet.balancer(listen=PUBLIC)
    clock = Clock(fleet.backend(program=HOMING), 0)
    wait_ready(*(it.start() for it in fleet.nodes))
    token = fleet.homing("token", "ann", "--valid", "1h").stdout.strip()
    app = Probe("bare-courier", PUBLIC, fleet.ca, token)
    app.do("ping")
    wait_ready(sound := fleet.backend(program=HOMING).start())
    time.sleep(3)
    clock.set(7200)
    time.sleep(3)
    app.do("ping")
    if not control:
        drain(sound)
        time.sleep(4)
        wait_ready(sound.start())
    answer = app.ask("upload parcel", 20)
    expect(answer.startswith("ok"), f"a token with an hour left gets `{answer}`")
