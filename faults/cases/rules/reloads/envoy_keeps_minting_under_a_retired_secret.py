"""The fleet secret is replaced by the runbook, while an Envoy behind a sidecar has no client."""

import shutil
from functools import partial

from faults.cases.sidecars import WEB, rotate
from faults.kit.fleets import reload
from rig.case import case, expect, need, until
from rig.fleet import wait_ready
from rig.guests import Site


@case()
def envoy_keeps_minting_under_a_retired_secret(control: bool) -> None:
    """In the control the operator also rotates the key before the last step."""
    site = Site(WEB)
    envoy = site.envoy(WEB, "sidecar.idle_timeout=2s")
    nodes = [*site.balancers, envoy.sidecar]
    wait_ready(*nodes)

    def serves(seconds: int) -> bool:
        clients = site.roamers(WEB, "h3", 2)
        outcome = clients.do(f"dial {seconds}")
        clients.kill()
        return outcome.live == 2

    def replace(stage: str) -> None:
        need(until(lambda: not site.homing("keys", stage)[0], 60, 1), f"{stage} waits")
        for node in nodes:
            shutil.copy(site.home / "fleet.secret", node.folder)
            need(until(partial(reload, node), 30), f"{node.name} refuses the file")

    need(until(lambda: serves(30), 60), "Envoy does not serve")
    replace("new-secret")
    replace("use-secret")
    if control:
        need(until(lambda: rotate(site), 60, 1), "the rotation waits")
    replace("retire-secret")
    expect(serves(15), "Envoy serves no new client once the old secret is retired")
