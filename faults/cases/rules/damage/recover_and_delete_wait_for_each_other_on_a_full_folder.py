"""A folder is full when its ledger in PostgreSQL goes back, and the operator follows the errors' remedies."""

import os
import time
from pathlib import Path

from faults.kit.split import start_app
from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.postgres import Ledger
from rig.process import run, sh


@case()
def recover_and_delete_wait_for_each_other_on_a_full_folder(control: bool) -> None:
    """In the control the ledger does not go back."""
    sh("mkdir -p fleet/photos; mount -t tmpfs -o size=128m,mode=700 none fleet/photos")
    ledger = Ledger()
    site = Site(ledger=ledger)
    # `init` gives a folder its own ledger, which needs the larger disk.
    sh("mount -o remount,size=20m none fleet/photos")
    site.store("ann", "early", os.urandom(100_000))
    until((site.folder / "v2/ballast").exists, 10)
    backup = ledger.back_up()
    for who, size in ("bob", 100_000), ("cat", 100_000), ("dan", 100_000), ("eve", 9):
        app = start_app(site.fleet, who)
        Path(who, "photo").write_bytes(os.urandom(size))
        for delivery in range(80):
            app.tell(f"upload {delivery} - photo")
            if not app.line(3):
                break
        app.kill()
    if not control:
        ledger.restore(backup)
        closed = "SELECT state FROM homing.head"
        need(until(lambda: ledger.sql(closed) == "2", 30, 0.5), "the loss goes unseen")
    site.stop()
    time.sleep(1)
    # The last few blocks, which a mark or a small photo would take.
    run("dd", "if=/dev/zero", f"of={site.folder}/rest", "bs=4k", check=False)

    recovered = site.photos("recover", check=False)
    deleted = site.photos("delete", "--driver", "ann", check=False)
    expect(
        recovered.returncode == deleted.returncode == 0,
        f"`recover` has no room, and `delete` says: {deleted.stderr.strip().rpartition('photos: ')[2]}",
    )
