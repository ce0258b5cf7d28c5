"""`homing keys use-secret` must wait while a balancer that has just started may not know every backend."""

import shutil
import signal
import time

from rig.case import case, expect, need, say, until
from rig.fleet import Fleet, Node, wait_ready
from rig.stock import dial, wait_served


@case()
def use_secret_misses_a_paused_backend(control: bool) -> None:
    """A backend is paused, and so misses the file. The one balancer gets it by a restart, or in the control by SIGHUP."""
    fleet = Fleet()
    (fleet.home / "new-fleet").unlink()
    fleet.start(1, 1)
    [balancer], [missed] = fleet.balancers, fleet.backends
    phones = dial(fleet, 1, 4)
    wait_served(phones)
    other = fleet.backend().start()
    wait_ready(other)

    def install(*nodes: Node) -> None:
        for node in nodes:
            shutil.copy(fleet.home / "fleet.secret", node.folder)
            node.signal(signal.SIGHUP)

    fleet.homing("keys", "new-secret")
    missed.pause()
    paused = time.monotonic()
    install(balancer, other)
    if not control:
        balancer.kill()
        wait_ready(balancer.start())
    time.sleep(1)
    answer = fleet.homing("keys", "use-secret", check=False)
    missed.resume()
    say(f"the pause took {time.monotonic() - paused:.1f} s", answer)
    need(answer.returncode in (0, 1), answer.stderr)
    if answer.returncode == 0:
        install(balancer, other)
        until(lambda: all(it.ended for it in phones), 30)
    ended = sum(bool(it.ended) for it in phones)
    expect(
        answer.returncode == 1,
        f"`use-secret` passed while a paused backend lacked the secret, and {ended} of its 4 sessions then ended",
    )
