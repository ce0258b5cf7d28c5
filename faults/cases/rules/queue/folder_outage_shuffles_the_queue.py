import time
from pathlib import Path

from faults.kit.app import TOKEN, App
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING, sh

PHOTOS = 24


@case()
def folder_outage_shuffles_the_queue(control: bool) -> None:
    """The store's file system is read-only for 3 s, while photos are queued. In the control it stays well."""
    store = Path("store").absolute()
    sh("mkdir store; mount --bind store store")
    fleet = Fleet(folder=store / "photos", ledger=Ledger()).start(1, 1, PUBLIC, HOMING)
    TOKEN.write_text(fleet.token())
    app = App(fleet)
    app.do("open ann phone")
    app.do("upload first normal 100 1")
    time.sleep(2)
    if not control:
        sh("mount -o remount,bind,ro store")
    for n in range(PHOTOS):
        app.do(f"enqueue parcel-{n} normal 5000 1")
    time.sleep(3)
    sh("mount -o remount,bind,rw store")
    order = [app.do("next-outcome", 90) for _ in range(PHOTOS)]
    expect(
        order == [f"parcel-{n} Ok(())" for n in range(PHOTOS)],
        f"the receipts came as {[it.split()[0][7:] for it in order]}",
    )
