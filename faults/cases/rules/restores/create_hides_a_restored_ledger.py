"""A site is rebuilt from the manual's backup, and the operator does what `homing check` says."""

import os
import shutil
import time
from pathlib import Path

from faults.kit.split import start_app
from faults.kit.tools import Site
from rig.case import case, expect, given, need, say
from rig.postgres import Ledger
from rig.process import run


@case()
def create_hides_a_restored_ledger(control: bool) -> None:
    """In the control the operator runs `recover`, whatever the error says."""
    site = Site(dispatch=True, ledger=Ledger())
    ledger = given(site.fleet.ledger)
    site.store("ann", "early", b"photo")
    backup = ledger.back_up()
    site.store_item("parcel", "door", os.urandom(50_000))
    place = site.events()["next"]
    # Marks follow the receipt, so the store shows that the backup is behind it.
    time.sleep(4)
    site.stop()
    run("cp", "-a", site.folder, "copy")

    shutil.rmtree(site.folder)
    [memory] = site.fleet.home.rglob("ledger-commits")
    shutil.rmtree(memory.parent)
    ledger.restore(backup)
    run("cp", "-a", "copy", site.folder)
    error = site.fleet.homing("check", check=False).stderr
    say(error, sorted(os.listdir(site.folder / "v2/marks")))
    say(ledger.sql("SELECT encode(label_written, 'escape') FROM homing.head"))
    need("homing photos" in error, "check names no remedy")
    if control or "recover" in error or site.photos("create", check=False).returncode:
        site.photos("recover")
    site.photos("verify")
    site.start()

    site.store("bob", "next", b"photo")
    Path("other").write_bytes(os.urandom(50_000))
    other = start_app(site.fleet, "ann").ask("upload parcel door ../other", 30)
    need(not other.startswith("no answer"), "the other photo gets no answer")
    followed = [it["delivery"] for it in site.events(place)["events"]]
    expect(
        not other.startswith("ok") and "next" in followed,
        f"another photo for a confirmed item gets: {other}; a follower gets Bob's new event: {'next' in followed}",
    )
