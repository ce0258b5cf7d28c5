"""The one machine of a folder and its ledger starts with a clock that is some days fast."""

from faults.cases.rules.clocks.deletions_by_age import (
    DAY,
    command,
    restart_with_a_clock,
    store,
)
from faults.kit.tools import Site
from rig.case import case, expect


@case()
def short_jump_of_a_clock_erases_a_photo_early(control: bool) -> None:
    """The clock is 8 days fast, or in the control right."""
    clock = restart_with_a_clock(site := Site(), -84)
    for ago in range(84, -1, -4):
        clock.set(-ago * DAY)
        store(site, f"{ago}-days-old")
    site.stop()
    command(site, 0 if control else 8, "delete", "--before", "90d")
    expect(site.read("ann", "84-days-old"), "a photo of 84 days is erased")
