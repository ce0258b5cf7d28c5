"""An outage of the ledger must stop no service within the term, whatever else has failed."""

import time
from signal import SIGSTOP

from faults.kit.fleets import NATS, echo_service, echoes, open_service
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING


def expect_served(fleet: Fleet) -> None:
    time.sleep(20)
    say(fleet.backends[0].get("/ready"))
    expect(echoes(8000), "nobody is revoked, but a session does not reach its service")


def lose_two_regions_servers(control: bool, has_dispatch: bool) -> None:
    server, ledger = Nats().start(), Ledger()
    fleet, dispatch = Fleet(ledger=ledger), f'dispatch.nats="{NATS}"'
    east = echo_service(), 'node.zone="east"', *[dispatch] * has_dispatch
    fleet.start(1, 1, PUBLIC, HOMING, east)
    open_service(fleet, 8000)
    need(echoes(8000), "the service is not reached")
    west = setting(dispatch, 'node.zone="west"')
    wait_ready(fleet.backend(*west, program=HOMING).start())
    time.sleep(3)
    ledger.kill()
    if not control:
        server.kill()
    expect_served(fleet)


@case()
def two_regions_stop_without_ledger_and_nats(control: bool) -> None:
    """Both servers die. In the control only the ledger does."""
    lose_two_regions_servers(control, has_dispatch=True)


@case()
def region_without_dispatch_serves_through_an_outage(control: bool) -> None:
    """The same, where the east has no `[dispatch]`. It sees what it would in a cut from the ledger."""
    lose_two_regions_servers(control, has_dispatch=False)


def lose_quorum_and_ledger() -> Fleet:
    """One of two balancers dies with the ledger. The first of two backends has a session."""
    Nats().start()
    fleet = Fleet(seeds=2, ledger=(ledger := Ledger()))
    settings = setting(echo_service(), f'dispatch.nats="{NATS}"')
    fleet.balancer(listen=PUBLIC)
    second = fleet.balancer()
    fleet.backend(*settings, program=HOMING)
    wait_ready(*(it.start() for it in fleet.nodes))
    open_service(fleet, 8000)
    need(echoes(8000), "the service is not reached")
    wait_ready(fleet.backend(*settings, program=HOMING).start())
    time.sleep(2)
    ledger.kill()
    second.kill()
    return fleet


@case()
def half_a_fleet_stops_without_the_ledger(control: bool) -> None:
    """The second backend falls silent too. In the control it runs on."""
    fleet = lose_quorum_and_ledger()
    if not control:
        fleet.backends[1].signal(SIGSTOP)
    expect_served(fleet)


@case()
def crash_holds_a_fleet_with_no_quorum(control: bool) -> None:
    """The second backend hangs and is killed, so its ports are closed. In the control it runs on."""
    fleet = lose_quorum_and_ledger()
    time.sleep(12)
    if not control:
        fleet.backends[1].signal(SIGSTOP)
        time.sleep(5)
        fleet.backends[1].kill()
    expect_served(fleet)
