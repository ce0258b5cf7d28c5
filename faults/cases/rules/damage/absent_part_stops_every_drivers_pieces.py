"""The second part of a split ledger is killed, and a driver of the first uploads slowly."""

from pathlib import Path

from faults.cases.uploads import PUBLIC, Site
from faults.kit.split import driver_in, split
from rig.case import case, expect, need, until
from rig.process import Probe


@case()
def absent_part_stops_every_drivers_pieces(control: bool) -> None:
    """In the control it is not killed."""
    site = Site("backend.drain=1s")
    site.app.kill()
    fleet, second = site.fleet, split(site.fleet)

    def is_noticed() -> bool:
        return not any(it.metric("homing_photo_store_ready") for it in fleet.backends)

    if not control:
        second.kill()
        need(until(is_noticed, 30), "the part's absence goes unnoticed")
    token = fleet.token(driver_in(1))
    Path("app").mkdir()
    enter = [*site.device.enter, "env", "-C", "app"]
    Probe("items", PUBLIC, fleet.ca, token, enter=enter).tell("upload 1 - ../photo")
    expect(until(site.pieces, 40), "no piece of a slow upload is saved")
