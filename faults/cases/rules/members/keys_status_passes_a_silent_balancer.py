"""`homing keys status` must exit with 1 if a balancer that the fleet hears does not answer it."""

from rig.case import case, expect, need, say
from rig.fleet import Fleet
from rig.network import drop


@case()
def keys_status_passes_a_silent_balancer(control: bool) -> None:
    """A firewall keeps the operator from one balancer. The control has none."""
    fleet = Fleet(seeds=3).start(3, 1)
    if not control:
        drop("ip daddr 127.0.0.3 udp dport 4434 udp sport > 10000")
    status = fleet.homing("status", check=False)
    told = fleet.homing("keys", "status", check=False)
    say(status, told)
    need(control or "may know more nodes" in status.stderr, "the firewall is not seen")
    expect(
        told.returncode == (0 if control else 1),
        f"`keys status` exits with {told.returncode}, and does not name the balancer",
    )
