"""`homing up` starts with no state directory, while its store's volume is not mounted."""

import shutil

from faults.kit.tools import send
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC
from rig.process import sh
from rig.up import Up


@case()
def up_replaces_a_missing_store(control: bool) -> None:
    """The state directory is lost. In the control it is kept."""
    sh("mkdir -p volume fleet/photos; mount --bind volume fleet/photos")
    options = "--listen", PUBLIC, "--threads=1"
    fleet = Up(*options)
    need(send(fleet.ca, fleet.token(), "parcel", b"first") == "receipt", "no receipt")
    stated = (fleet.home / "ledger.id").read_text()
    need(fleet.stop() == 0, "the fleet does not stop")
    sh("umount fleet/photos")
    if not control:
        shutil.rmtree(fleet.home / "state")
    fleet.launch(*options)
    need(
        until(lambda: fleet.is_up() or not fleet.process.is_running(), 60),
        "it neither starts nor ends",
    )
    second = (
        send(fleet.ca, fleet.token(), "parcel", b"second", 10)
        if fleet.is_up()
        else "refused"
    )
    is_kept = (fleet.home / "ledger.id").read_text() == stated
    expect(
        second != "receipt",
        f"one delivery has receipts for two photos; ledger.id is kept: {is_kept}",
    )
