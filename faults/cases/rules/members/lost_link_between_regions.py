"""What docs/regions.md says of a link that fails between two regions."""

import time

from faults.cases.regions import regions_and_a_witness, serve, sessions
from faults.cases.rules.members.fleets_are_joined import expect_echoes
from rig.case import case, expect, need, until
from rig.fleet import Fleet, addresses
from rig.network import cut
from rig.stock import public


@case()
def third_site_relays_between_regions(control: bool) -> None:
    """The link is lost for longer than a verdict takes, and the third site reaches both. The control keeps the link."""
    fleet = Fleet(seeds=3)
    east, west = regions_and_a_witness(fleet)
    time.sleep(1)
    phones = serve(fleet, 1, 4) + serve(fleet, 2, 4)
    need(sessions(east, west) == [4, 4], "a session left its region")
    phones[0].address, phones[-1].address = public(2), public(1)
    if not control:
        cut(addresses(east.nodes), addresses(west.nodes))
    time.sleep(15)
    expect_echoes(phones, "with no link")


@case()
def region_without_a_quorum_serves_its_own_phones(control: bool) -> None:
    """The west is cut from the east and the third site, while one of its sessions comes by the east. In the control it is not cut."""
    fleet = Fleet(seeds=3)
    east, west = regions_and_a_witness(fleet)
    time.sleep(1)
    crossing, *rest = serve(fleet, 2, 4) + serve(fleet, 1, 4)
    need(sessions(east, west) == [4, 4], "a session left its region")
    crossing.address = public(1)
    time.sleep(0.5)
    expect_echoes([crossing], "at the other region's address")
    if control:
        return
    others = [it for it in fleet.nodes if it not in west.nodes]
    mend, began = cut(addresses(west.nodes), addresses(others)), time.monotonic()
    expect(until(lambda: crossing.ended, 25), "the crossing session gets no reset")
    expect(time.monotonic() - began > 8, "a cut of under 8 s ends a session")
    rest += serve(fleet, 2, 2)
    expect_echoes(rest, "in the cut")
    mend()
    time.sleep(3)
    expect_echoes(rest, "after the cut")
    expect(not fleet.homing("status", check=False).returncode, "`status` fails")
