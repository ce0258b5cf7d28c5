"""A balancer that has drained is not missing, though another did not hear it say so."""

import time

from rig.case import case, expect, say
from rig.fleet import Fleet, drain, wait_ready
from rig.network import cut


@case()
def missed_goodbye_fails_status(control: bool) -> None:
    """One balancer is paused and cut off while another drains. In the control it hears the drain."""
    fleet = Fleet(seeds=3).start(4, 1)
    first, _, deaf, leaver = fleet.balancers
    time.sleep(2)
    if control:
        drain(leaver)
    else:
        deaf.pause()
        mend = cut([deaf.ip], [leaver.ip])
        drain(leaver)
        mend()
        deaf.resume()
    time.sleep(4)
    told = fleet.homing("status", check=False)
    say(told)
    expect(not told.returncode, f"`status` fails after a drain: {told.stderr}")

    # The first balancer still has the goodbye, which says nothing of a later life.
    cut([first.ip], [leaver.ip])
    wait_ready(leaver.start())
    time.sleep(2)
    leaver.kill()
    time.sleep(4)
    told = fleet.homing("status", check=False)
    expect(
        f"missing balancers: {leaver.ip}" in told.stderr,
        f"an old goodbye hides a crash: {told}",
    )
