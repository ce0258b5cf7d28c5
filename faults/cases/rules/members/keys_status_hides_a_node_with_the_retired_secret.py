"""`homing keys status` must show that the last stage of a replacement has not reached a node."""

import shutil
import signal
import time

from rig.case import case, expect, need, say, until
from rig.fleet import Fleet


@case()
def keys_status_hides_a_node_with_the_retired_secret(control: bool) -> None:
    """One backend misses the last SIGHUP. In the control it gets it."""
    fleet = Fleet(seeds=3).start(3, 2)
    missed, file = fleet.backends[0], fleet.home / "fleet.secret"
    for stage in ("new-secret", "use-secret", "retire-secret"):
        passes = lambda: not fleet.homing("keys", stage, check=False).returncode  # noqa: B023
        need(until(passes, 30, pause=0.5), f"{stage} waits")
        for node in fleet.nodes:
            shutil.copy(file, node.folder)
            if control or node is not missed or stage != "retire-secret":
                node.signal(signal.SIGHUP)
        time.sleep(2)

    told = fleet.homing("keys", "status", check=False)
    say(told, fleet.homing("keys", "status", "--json"), fleet.homing("status"))
    is_finished = missed.metric("homing_secrets_held") == 1
    need(is_finished == control, "the backend holds other secrets than it was given")
    expect(
        is_finished or told.returncode or missed.ip in told.stdout,
        "`keys status` shows a finished replacement, while a backend still accepts the retired secret",
    )
