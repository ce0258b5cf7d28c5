"""A folder moves into a bucket whose ledger has two parts. Its first import meets an event that is not yet published."""

import time

from faults.kit.split import driver_in
from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger


@case()
def move_into_two_parts_doubles_events(control: bool) -> None:
    """In the control the new ledger has one part. NATS is stopped only so that the case needs no load or luck."""
    site = Site(dispatch=True)
    there = site.new_bucket()
    urls = [site.ledger.url(), *([] if control else [Ledger().url()])]
    there[-1] = f"--set=courier.ledger={' '.join(urls)}"
    site.photos("create", *there)
    site.nats.kill()
    site.store(driver_in(2), "parcel", b"photo")
    site.photos("import", site.folder, *there)
    site.nats.start()
    need(len(site.events()["events"]) == 1, "the photo has no event")
    time.sleep(5)

    site.stop()
    site.photos("import", "--final", site.folder, *there)
    site.backend.argv += there
    site.start()
    pages = [site.events({"part": it})["events"] for it in range(len(urls))]
    places = [(it["part"], it["seq"]) for page in pages for it in page]
    expect(len(places) == 1, f"one photo has events at these parts and seqs: {places}")
