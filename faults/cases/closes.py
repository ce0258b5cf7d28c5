"""A phone whose session is lost must be told so."""

import time

from faults.rig.case import case, expect, need, say, until
from faults.rig.fleet import Fleet, Node, addresses, drain, setting, wait_ready
from faults.rig.network import cut
from faults.rig.stock import Stock, dial, wait_served


def phones_of_two_balancers(fleet: Fleet) -> list[Stock]:
    phones = dial(fleet, 1, 6, idle=180) + dial(fleet, 2, 6, idle=180)
    wait_served(phones)
    return phones


def expect_closes(lost: list[Node], rest: list[Node], phones: list[Stock]) -> None:
    """Nodes are lost in silence, and their phones must be closed within 25 s."""
    cut(addresses(lost), addresses(rest))
    began = time.monotonic()
    time.sleep(35)
    orphans = [it for it in phones if it.last_echo < began + 1]
    need(orphans, "no phone was on a lost backend")
    left = sum(not it.ended or it.ended > began + 25 for it in orphans)
    expect(not left, f"{left} of {len(orphans)} phones have no close within 25 s")


@case()
def drained_balancers_still_vote(control: bool) -> None:
    """Four of six balancers are drained and switched off, and the other two restart in turn.

    The control deletes their state at that restart.
    """
    fleet = Fleet(seeds=2).start(6, 2, settings=["fleet.rotate_every=20s"])
    time.sleep(2)
    kept, spare = fleet.balancers[:2], fleet.balancers[2:]
    drain(*spare)
    cut(addresses(spare), addresses(kept + fleet.backends))
    time.sleep(2)
    for balancer in kept:
        drain(balancer)
        if control:
            balancer.lose_state()
        wait_ready(balancer.start())
    phones = phones_of_two_balancers(fleet)
    time.sleep(25)
    rotation = fleet.homing("keys", "rotate", check=False)
    expect(not rotation.returncode, f"the key cannot rotate: {rotation.stderr.strip()}")
    expect_closes(fleet.backends[:1], kept, phones)


@case()
def drained_balancer_blocks_verdict(control: bool) -> None:
    """A balancer is drained and switched off, and later three of four backends are lost.

    The control leaves its machine on, so that it reports the closed port.
    """
    fleet = Fleet(seeds=2).start(3, 4)
    time.sleep(2)
    *kept, old = fleet.balancers
    drain(old)
    if not control:
        cut([old.ip], addresses(kept + fleet.backends))
    phones = phones_of_two_balancers(fleet)
    time.sleep(15)
    expect_closes(fleet.backends[:3], kept, phones)


@case()
def late_balancer_skips_epoch_search(control: bool) -> None:
    """Every node loses its disk, and one balancer returns 2 s after the rest. In the control it is not late."""
    fleet = Fleet(seeds=2)
    first, late = (
        fleet.balancer().start(*setting("fleet.rotate_every=1s")) for _ in "12"
    )
    fleet.start(0, 2)
    need(until(lambda: first.metric("homing_key_epoch") >= 10, 60), "no rotations")
    old = dial(fleet, 2, 4, idle=180)
    wait_served(old, echoes=1)
    for node in fleet.nodes:
        node.process.kill()
        node.lose_state()
    wait_ready(*[it.start() for it in fleet.nodes if control or it is not late])
    wait_served(dial(fleet, 1, 1), echoes=1)
    time.sleep(2)
    if not control:
        wait_ready(late.start())
    until(lambda: all(it.ended for it in old), 25)
    say("the late balancer's epoch is", late.metric("homing_key_epoch"))
    left = sum(not it.ended for it in old)
    expect(not left, f"{left} of 4 phones have no close within 25 s")
