"""A ledger is split, and its new part is away while a follower fetches the first part's events."""

import faults.cases.events  # noqa: F401  # The kit cannot be imported before it.
from faults.kit.split import driver_in, split
from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.postgres import Ledger


@case()
def absent_new_part_stops_the_first_parts_events(control: bool) -> None:
    """In the control the new part stays."""
    site = Site(dispatch=True, ledger=Ledger())
    site.store(driver_in(2), "early", b"photo")
    need(until(lambda: site.events()["events"], 30), "there is no event")
    second = split(site.fleet)
    site.store(driver_in(1), "late", b"photo")
    need(until(lambda: site.events()["last"] == 2, 30), "there is no second event")
    if not control:
        second.kill()
    answer = site.events({"part": 0})
    expect(answer["result"] == "events", f"for 30 s the first part gives {answer}")
