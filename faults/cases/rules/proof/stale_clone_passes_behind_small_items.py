"""The first backend to be upgraded comes up on an old snapshot. The last 600 receipts were for small items."""

import time
from pathlib import Path

from faults.kit.app import TOKEN, App
from rig.case import case, expect, until
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, release, sh


@case()
def stale_clone_passes_behind_small_items(control: bool) -> None:
    """In the control 100 small items follow the photo that the snapshot lacks."""
    sh("mkdir disk; mount -t tmpfs none disk; cd disk; mkdir store copy")
    fleet = Fleet(ledger=Ledger(), folder=Path("disk/store").absolute())
    balancer, first = fleet.balancer(listen=PUBLIC), fleet.backend(program=HOMING)
    first.argv[0] = release("a895c637")
    wait_ready(balancer.start(), first.start())
    # Hard links keep all that a snapshot keeps.
    sh("cp -alT disk/store disk/copy")
    TOKEN.write_text(fleet.token())
    app = App(fleet)
    app.do("open ann phone")
    app.do("upload parcel normal 50000 1")
    for n in range(100 if control else 600):
        app.do(f"upload stop-{n}:status normal 10 1")
    time.sleep(1)
    copy = setting(f"courier.photos={Path('disk/copy').absolute()}")
    second = fleet.backend(*copy, program=HOMING).start()
    expect(
        not until(lambda: second.metric("homing_photo_store_ready"), 15),
        "a snapshot that lacks a photo is taken for the store, while another backend serves the real one",
    )
