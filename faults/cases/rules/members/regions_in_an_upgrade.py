"""Nodes that name a region run beside those of the last release, which cannot."""

import time

from faults.cases.rules.members.fleets_are_joined import OLD, QUICK, expect_status
from faults.kit.long_link import LongLink
from faults.kit.region_names import APART
from rig import config
from rig.case import case, expect
from rig.fleet import Fleet, addresses, drain, setting, wait_ready
from rig.process import HOMING, UPLOAD, release, run


@case()
def regions_are_named_in_the_midst_of_an_upgrade(control: bool) -> None:
    """Each of two places has an old and a new balancer and backend, and old and new apps dial them all. In the control no region is named."""
    fleet = Fleet(seeds=4, program=OLD)
    run(HOMING, "photos", "migrate", "--config", fleet.config)
    config.put(fleet.config, "fleet.quorum", 3)
    places = []
    for name in "east", "west":
        own = [] if control else setting(f"node.region={name}")
        old = fleet.balancer(*QUICK), fleet.backend(*QUICK, program=OLD)
        old[0].argv[0] = OLD
        new = fleet.balancer(*own), fleet.backend(*own, program=HOMING)
        places.append(addresses([*old, *new]))
    LongLink(places[0], places[1], APART)
    wait_ready(*[it.start() for it in fleet.nodes])
    time.sleep(1)
    expect_status(fleet, "in a mixed fleet", OLD, HOMING)

    token, deliveries = fleet.token(), 0
    for upload in release("cf46680e", "examples/upload"), UPLOAD:
        for n in range(1, 5):
            deliveries += 1
            argv = (
                f"127.0.9.{n}:4433",
                "localhost",
                fleet.ca,
                token,
                deliveries,
                fleet.ca,
            )
            done = run("timeout", 20, upload, *argv, check=False)
            expect(not done.returncode, f"{upload} at balancer {n} says {done}")
    listed = fleet.homing("photos", "list").stdout.splitlines()
    expect(len(listed) == deliveries, f"the store has {len(listed)} photos")

    for node in fleet.balancers[2], fleet.backends[2]:
        drain(node)
        node.argv[0] = HOMING
        wait_ready(node.start())
        expect_status(fleet, f"after the upgrade of {node.name}", OLD, HOMING)
