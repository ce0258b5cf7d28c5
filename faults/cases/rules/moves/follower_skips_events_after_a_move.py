"""The manual's program follows photos' events while a folder's own ledger moves into PostgreSQL."""

import sys

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger
from rig.process import ROOT, Process


@case()
def follower_skips_events_after_a_move(control: bool) -> None:
    """Three photos come before the move, and five after it. In the control the ledger stays."""
    site, seen = Site(dispatch=True), []
    example = ROOT / "examples/photo_events.py"
    follower = Process("follower", sys.executable, example, "place", site.nats.url)

    def send_and_follow(deliveries: list[str]) -> None:
        for delivery in deliveries:
            site.store("ann", delivery, b"photo")
        while deliveries[-1] not in seen:
            line = follower.line(30)
            need(line, "the last photo's event does not come")
            seen.append(str(line).split()[1])

    send_and_follow([f"early-{it}" for it in range(3)])
    site.stop()
    if not control:
        site.put("courier.ledger", Ledger().url())
    site.photos("create")
    site.start()
    send_and_follow(late := [f"late-{it}" for it in range(5)])
    missed = [it for it in late if it not in seen]
    expect(not missed, f"`homing.photos` never gives the follower {missed}")
