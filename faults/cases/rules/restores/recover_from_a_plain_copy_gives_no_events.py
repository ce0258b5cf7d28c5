"""A folder and its ledger are restored from backups that were taken in the manual's order."""

import shutil
import time
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.postgres import Ledger
from rig.process import run


@case()
def recover_from_a_plain_copy_gives_no_events(control: bool) -> None:
    """The folder is copied by `cp -R`, which keeps symbolic links and not times. The control uses `cp -a`."""
    site = Site(
        dispatch=True, folder=Path("store").absolute(), ledger=(ledger := Ledger())
    )
    site.store("ann", "early", b"photo")
    backup = ledger.back_up()
    site.store("ann", "between", b"photo")
    key = site.listed()[-1]["key"]
    Path("backup").mkdir()
    for area in "v1", "v2":
        run("cp", "-a" if control else "-R", site.folder / area, "backup")
        time.sleep(0.1)
    site.stop()
    ledger.restore(backup)
    shutil.rmtree(site.folder)
    run("cp", "-a", "backup", site.folder)
    site.photos("recover")
    site.start()
    need(site.read("ann", "between") == b"photo", "the photo has no receipt")
    site.store("ann", "late", b"photo")

    def announced() -> list[str]:
        return [it["delivery"] for it in site.events()["events"]]

    need(until(lambda: "late" in announced(), 30), "a new photo gets no event")
    is_at_its_key = (site.folder / key).exists()
    expect(
        "between" in announced() and is_at_its_key,
        f"three photos have receipts, and the events are {announced()}; the key that was announced earlier still works: {is_at_its_key}",
    )
