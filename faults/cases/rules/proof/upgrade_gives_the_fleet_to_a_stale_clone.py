"""The first backend to be upgraded comes up on an old snapshot, while another serves on the store."""

import os
import time
from pathlib import Path

from faults.kit.earlier import migrated_fleet
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, Probe, release, sh

EARLIER = release("cf46680e")


def upload(fleet: Fleet, deliveries: range) -> None:
    for delivery in deliveries:
        app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
        app.do(f"upload {delivery}", seconds=90)
        app.kill()


@case()
def upgrade_gives_the_fleet_to_a_stale_clone(control: bool) -> None:
    """In the control the backend that serves is of the new release already."""
    sh("mkdir disk; mount -t tmpfs none disk; cd disk; mkdir store copy")
    fleet = migrated_fleet(
        "cf46680e", ledger=Ledger(), folder=Path("disk/store").absolute()
    )
    balancer, first = fleet.balancer(listen=PUBLIC), fleet.backend(program=HOMING)
    first.argv[0] = HOMING if control else EARLIER
    wait_ready(balancer.start(), first.start())
    # Hard links keep all that a snapshot keeps.
    sh("cp -alT disk/store disk/copy")
    upload(fleet, range(3))
    time.sleep(5)
    copy = setting(f"courier.photos={Path('disk/copy').absolute()}")
    second = fleet.backend(*copy, program=HOMING).start()
    until(lambda: second.metric("homing_photo_store_ready"), 15)
    upload(fleet, range(3, 23))
    need(first.metric("homing_photo_store_ready"), "the first backend does not serve")
    strays = (
        set(os.listdir("disk/copy/v1/photos/ann"))
        if sh("find disk/copy -name ann")
        else set()
    )
    # The operator notices, retires that machine, and goes on with the upgrade.
    second.stop()
    first.stop()
    first.argv[0] = HOMING
    first.start()
    is_served = until(lambda: first.metric("homing_photo_store_ready"), 20)
    say(fleet.homing("photos", "verify", check=False).stderr)
    expect(
        is_served and not strays,
        f"{len(strays)} of 20 receipts are for photos on the snapshot; the real store is accepted afterwards: {is_served}",
    )
