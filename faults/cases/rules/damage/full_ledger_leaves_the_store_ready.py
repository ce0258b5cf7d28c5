"""The disk of PostgreSQL's tables is full. Its log has a disk of its own."""

import time

from faults.kit.tools import Site
from rig.case import case, expect, say
from rig.postgres import Ledger
from rig.process import sh


def fill(control: bool) -> Site:
    """In the control, the disk has room."""
    ledger = Ledger()
    ledger.primary.stop()
    base = ledger.primary.data / "base"
    sh(f"cp -a {base} base; mount -t tmpfs -o size=64m none {base}; cp -aT base {base}")
    ledger.primary.start()
    site = Site(ledger=ledger)
    time.sleep(3)
    if not control:
        sh(f"cat /dev/zero >{base}/filler 2>/dev/null || true")
    return site


@case()
def check_passes_a_full_ledger(control: bool) -> None:
    checked = fill(control).fleet.homing("check", check=False)
    is_named = checked.returncode != 0 and "disk is full" in checked.stderr
    expect(
        checked.returncode == 0 if control else is_named,
        f"`check` exits with {checked.returncode}: {checked.stderr}",
    )


@case()
def full_ledger_leaves_the_store_ready(control: bool) -> None:
    site = fill(control)
    outcome = site.send("ann", "1", bytes(50_000), 20)
    gauges = []
    for _ in range(30):
        gauges.append(site.backend.metric("homing_photo_store_ready"))
        time.sleep(0.1)
    say(
        gauges,
        sh("find fleet/photos/v2/photos -type f | wc -l"),
        site.backend.process.log().count("cannot be used"),
    )
    status = site.fleet.homing("check", check=False).returncode
    expect(
        outcome == "receipt" or not all(gauges),
        f"no photo gets a receipt, but photo_store_ready is 1, and `check` exits with {status}",
    )
