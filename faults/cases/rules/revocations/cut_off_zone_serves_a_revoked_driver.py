"""A backend that is cut off together with one balancer of three must stop its services when its term ends."""

import time

from faults.kit.dispatch import add_backend
from faults.kit.fleets import Dispatcher, echo_service, echoes, open_service
from faults.kit.terms import SHORT_TERM, wait_out
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet, addresses, wait_ready
from rig.nats import Nats
from rig.network import cut, cut_tcp, drop
from rig.postgres import Ledger


def play(control: bool, restarts: bool, rejects: bool = False) -> None:
    """The backend loses the ledger and NATS. In the control its balancer still hears the rest of the fleet."""
    Nats().start()
    fleet = Fleet(seeds=3, ledger=(ledger := Ledger()))
    service = echo_service()
    zone = [fleet.balancer(listen=PUBLIC).start()]
    rest = [fleet.balancer().start(), fleet.balancer().start()]
    zone.append(add_backend(fleet, service, SHORT_TERM).start())
    wait_ready(*fleet.nodes)
    open_service(fleet, 8000)
    need(echoes(8000), "the service is not reached")
    rest.append(add_backend(fleet, service, SHORT_TERM).start())
    wait_ready(*rest)
    time.sleep(2)

    if not control:
        if restarts:
            zone[0].kill()
        if rejects:
            near, far = (", ".join(addresses(it)) for it in (zone, rest))
            match = f"meta l4proto udp ip saddr {{ {near} }} ip daddr {{ {far} }}"
            drop(match, "reject")
            cut(addresses(rest), addresses(zone), both_ways=False)
        else:
            cut(addresses(zone), addresses(rest))
        if restarts:
            zone[0].start()
    ledger.cut_off(1)
    cut_tcp([4222], "127.0.2.1")
    wait_out(Dispatcher().revoke("ann"))
    say([it.get("/ready") for it in fleet.nodes])
    need(rest[-1].is_ready(), "the other backend is not well")
    open_service(fleet, 8001)
    served = echoes(8000), echoes(8001)
    expect(
        not any(served),
        f"after its term, the old and a new session reach the service: {served}",
    )


@case()
def cut_off_zone_serves_a_revoked_driver(control: bool) -> None:
    play(control, restarts=False)


@case()
def restarted_balancer_speaks_for_a_cut_off_zone(control: bool) -> None:
    """The zone's balancer restarts as the cut begins, so it never hears of the other backend."""
    play(control, restarts=True)


@case()
def rejected_zone_serves_a_revoked_driver(control: bool) -> None:
    """A firewall answers the zone's packets as a closed port would."""
    play(control, restarts=False, rejects=True)
