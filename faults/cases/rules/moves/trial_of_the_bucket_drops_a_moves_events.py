"""A backend is tried on the new bucket before a folder moves into it. A follower of its events is away."""

import time

from faults.kit.tools import Site
from rig.case import case, expect, need, until


@case()
def trial_of_the_bucket_drops_a_moves_events(control: bool) -> None:
    """In the control there is no trial."""
    site = Site(dispatch=True)
    site.store("ann", "1", b"photo")
    need(until(lambda: site.events()["events"], 30), "there is no event")
    place = site.events()["next"]
    site.store("ann", "2", b"photo")
    need(until(lambda: site.events()["last"] == 2, 30), "there is no second event")
    time.sleep(1)
    site.stop()

    site.new_bucket()
    site.name_the_bucket()
    site.photos("create")
    if not control:
        site.start()
        site.store("tester", "trial", b"photo")
        need(until(lambda: site.events()["events"], 30), "the trial has no event")
        site.stop()
    site.photos("import", site.folder)
    site.photos("import", "--final", site.folder, check=False)
    site.start()
    need(site.read("ann", "2") == b"photo", "the photo has not moved")
    site.store("ann", "3", b"photo")

    def fetched() -> list[str]:
        return [it["delivery"] for it in site.events(place)["events"]]

    need(until(lambda: "3" in fetched(), 30), "there is no third event")
    expect(
        "2" in fetched() or site.events(place)["result"] == "trimmed",
        f"after photo 1 the follower gets {fetched()}, and no word of a gap",
    )
