"""The commands must count a balancer that the fleet hears, though the one that they ask first has never heard it."""

import shutil
import signal
import time

from rig.case import case, expect, need, say, until
from rig.fleet import Fleet, wait_ready
from rig.network import cut
from rig.stock import dial, need_served, served_since, wait_served


@case()
def use_secret_misses_a_cut_off_balancer(control: bool) -> None:
    """The link between balancers 1 and 3 is cut, and 1 restarts. In the control it does not restart.

    The settings name only balancer 1, so that it is the first to answer.
    """
    fleet = Fleet(seeds=1, balancers=3).start(3, 2)
    witness, other, missed = fleet.balancers
    phones = dial(fleet, 3, 4)
    wait_served(phones)
    cut([witness.ip], [missed.ip])
    if not control:
        witness.kill()
        witness.start()
    need(until(lambda: witness.grade() == "ready", 30), "balancer 1 is not ready")
    wait_ready(missed)
    need(other.metric("homing_balancers_heard") == 3, "balancer 2 misses one")

    def install_on_the_others() -> None:
        for node in fleet.nodes:
            if node is not missed:
                shutil.copy(fleet.home / "fleet.secret", node.folder)
                node.signal(signal.SIGHUP)
        time.sleep(2)

    fleet.homing("keys", "new-secret")
    install_on_the_others()
    need_served(phones)
    status = fleet.homing("status", check=False)
    answer = fleet.homing("keys", "use-secret", check=False)
    say(status, answer)
    need(answer.returncode in (0, 1), answer.stderr)
    if answer.returncode == 0:
        install_on_the_others()
        time.sleep(5)
    served = served_since(time.monotonic() - 3, phones)
    is_listed = f"{missed.ip}:" in status.stdout
    expect(
        answer.returncode == 1,
        f"`use-secret` passed while a serving balancer lacked the secret, which is now {missed.grade()} "
        f"and serves {served} of 4 sessions; `status` exited with {status.returncode}, and {is_listed=}",
    )
    expect(is_listed, "`homing status` leaves out a serving balancer")
