"""One cut link must not keep an old key, or an old secret, in use for ever."""

import shutil
import signal
import time

from rig.case import case, expect, need, say, until
from rig.fleet import Fleet
from rig.network import cut
from rig.stock import dial, need_served, wait_served


@case()
def cut_link_stops_key_rotation(control: bool) -> None:
    """One balancer of three loses its link to one backend of two. The control's link is mended at the end.

    It takes four minutes, since a key may be kept for 200 s.
    """
    fleet = Fleet(seeds=2, balancers=3).start(3, 2)
    phones = dial(fleet, 3, 4)
    wait_served(phones)

    def keys(command: str) -> bool:
        done = fleet.homing("keys", command, check=False)
        need(done.returncode in (0, 1), done.stderr)
        return done.returncode == 0

    def soon(command: str) -> bool:
        return until(lambda: keys(command), 10, pause=1)

    def install() -> None:
        for node in fleet.nodes:
            shutil.copy(fleet.home / "fleet.secret", node.folder)
            node.signal(signal.SIGHUP)

    need(keys("new-secret"), "there is no new secret")
    install()
    need(soon("use-secret"), "the new secret has not spread")
    mend = cut([fleet.balancers[2].ip], [fleet.backends[0].ip])
    began = time.monotonic()
    install()
    for _ in range(6):
        need(soon("rotate"), "one of the first six rotations was refused")
    time.sleep(began + 215 - time.monotonic())
    need_served(phones)
    if control:
        mend()
    refused = [it for it in ("rotate", "retire-secret") if not soon(it)]
    say(fleet.homing("status", check=False).stdout)
    say(fleet.homing("keys", "status").stdout)
    expect(
        not refused,
        f"225 s after one link was cut, with every backend on the new keys, `homing keys` refuses {refused}",
    )
