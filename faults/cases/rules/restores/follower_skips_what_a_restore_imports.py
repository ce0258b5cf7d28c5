"""A folder is restored, and the damaged one is imported, while a follower of its events is away."""

import time
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.process import run


@case()
def follower_skips_what_a_restore_imports(control: bool) -> None:
    """In the control the damaged folder has lost its ledger too."""
    store = Path("store").absolute()
    site = Site(dispatch=True, folder=store)
    site.store("ann", "1", b"photo")
    need(until(lambda: site.events()["events"], 30), "there is no event")
    place = site.events()["next"]
    site.stop()
    run("cp", "-a", store, "backup")
    site.start()
    site.store("ann", "2", b"photo")
    need(until(lambda: site.events()["last"] == 2, 30), "there is no second event")
    time.sleep(1)
    site.stop()

    store.rename("damaged")
    for file in Path("damaged/v2").glob("ledger.sqlite*") if control else []:
        file.unlink()
    run("cp", "-a", "backup", store)
    site.photos("recover")
    site.photos("import", "damaged")
    site.photos("recover")
    site.start()
    need(site.read("ann", "2") == b"photo", "the photo is not back")
    site.store("ann", "3", b"photo")

    def fetched() -> list[str]:
        return [it["delivery"] for it in site.events(place)["events"]]

    need(until(lambda: "3" in fetched(), 30), "there is no third event")
    expect(
        "2" in fetched() or site.events(place)["result"] == "trimmed",
        f"after photo 1 the follower gets {fetched()}, and no word of a gap",
    )
