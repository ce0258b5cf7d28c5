"""A running fleet of the last release is upgraded by the changelog, up to step 4, with the runbook's wait."""

import re

from faults.kit.earlier import EarlierSite
from rig.case import case, expect, need, until
from rig.fleet import drain
from rig.process import HOMING, ROOT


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
    steps = (ROOT / "CHANGELOG.md").read_text()
    step = re.search(r"(?m)^\d+\. \*\*Start new backends.*(\n   .*)*", steps)
    need(step, "the changelog's steps have changed")
    is_stated = step and ("`starting`" in step[0] or "ready" in step[0])
    expect(
        is_ready or is_stated,
        f"after 30 s the new backend says {new.get('/ready')}, and a photo gets {outcome}",
    )
