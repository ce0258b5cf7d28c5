"""A running fleet of the last release is upgraded by the changelog, up to step 4, with the runbook's wait."""

from faults.kit.earlier import EarlierSite, upgrade_step
from rig.case import case, expect, until
from rig.fleet import drain
from rig.process import HOMING


@case()
def upgraded_backend_is_never_ready_in_its_step(control: bool) -> None:
    """The balancer is still old, as the steps have it. In the control it is new."""
    site = EarlierSite()
    site.store("ann", "early", b"photo")
    site.fleet.program = HOMING
    site.put("fleet.quorum", 1)
    site.photos("create")
    if control:
        drain(site.balancer)
        site.balancer.argv[0] = HOMING
        site.balancer.start()
    new = site.fleet.backend(program=HOMING).start()
    is_ready = until(new.is_ready, 30)
    outcome = site.send("ann", "late", b"photo", 15)
    is_stated = "`starting`" in upgrade_step("Start new backends")
    expect(
        is_ready or is_stated,
        f"after 30 s the new backend says {new.get('/ready')}, and a photo gets {outcome}",
    )
    drain(site.balancer)
    site.balancer.argv[0] = HOMING
    site.balancer.start()
    expect(until(new.is_ready, 30), "it is not ready beside a new balancer")
