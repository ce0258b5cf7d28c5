"""A balancer that has drained is not missing, though another did not hear it say so."""

import time

from rig.case import case, expect, say
from rig.fleet import Fleet, drain, wait_ready
from rig.network import cut


def miss_a_goodbye(control: bool, seconds_before_the_cut: float) -> None:
    fleet = Fleet(seeds=3).start(4, 1)
    first, _, deaf, leaver = fleet.balancers
    time.sleep(2)
    if control:
        drain(leaver)
    else:
        deaf.pause()
        time.sleep(seconds_before_the_cut)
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


@case()
def missed_goodbye_fails_status(control: bool) -> None:
    """One balancer is paused and cut off while another drains. In the control it hears the drain."""
    miss_a_goodbye(control, 0)


@case()
def queued_heartbeat_passes_a_goodbye(control: bool) -> None:
    """The same, but a heartbeat waits in the paused one's socket, and is read after the goodbye."""
    miss_a_goodbye(control, 0.25)


@case()
def goodbye_hides_the_next_lifes_crash(control: bool) -> None:
    """A balancer drains, restarts and crashes at once, and another misses that life. In the control it stays drained."""
    fleet = Fleet(seeds=3).start(4, 1)
    first, *_, leaver = fleet.balancers
    time.sleep(2)
    drain(leaver)
    cut([first.ip], [leaver.ip])
    if not control:
        wait_ready(leaver.start())
        leaver.kill()
    time.sleep(3)
    told = fleet.homing("status", check=False)
    is_missed = f"missing balancers: {leaver.ip}" in told.stderr
    expect(is_missed != control, f"`status` mistakes the balancer's end: {told}")
