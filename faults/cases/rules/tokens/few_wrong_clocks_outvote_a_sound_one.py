"""Tokens must be judged by the ledger's time, whichever nodes' clocks are wrong."""

import time

from faults.kit.clocks import Clock
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, Probe


def app_with_an_hour(fleet: Fleet) -> Probe:
    token = fleet.homing("token", "ann", "--valid", "1h").stdout.strip()
    return Probe("bare-courier", PUBLIC, fleet.ca, token)


def expect_receipt(app: Probe) -> None:
    answer = app.ask("upload parcel", 20)
    expect(answer.startswith("ok"), f"a token with an hour left gets `{answer}`")


@case(tries=3)
def one_fast_machine_logs_anothers_drivers_out(control: bool) -> None:
    """One balancer of three and one backend of two step two hours ahead, as on one machine. In the control only the backend does."""
    fleet = Fleet(3, ledger=Ledger())
    fleet.balancer(listen=PUBLIC)
    fleet.balancer()
    fleet.backend(program=HOMING)
    cordoned = fleet.backend("--set=backend.weight=0", program=HOMING)
    clocks = [Clock(cordoned, 0), Clock(fleet.balancer(), 0)]
    wait_ready(*(it.start() for it in fleet.nodes))
    app = app_with_an_hour(fleet)
    app.do("ping")
    for clock in clocks[: 1 if control else 2]:
        clock.set(7200)
    time.sleep(15)
    expect_receipt(app)


@case(tries=3)
def lone_backend_takes_its_balancers_fast_clock(control: bool) -> None:
    """The balancer is two hours ahead as the only backend starts. In the control it is right."""
    fleet = Fleet(ledger=Ledger())
    Clock(fleet.balancer(listen=PUBLIC), 0 if control else 7200)
    fleet.backend(program=HOMING)
    wait_ready(*(it.start() for it in fleet.nodes))
    time.sleep(3)
    expect_receipt(app_with_an_hour(fleet))


@case(tries=3)
def lone_backend_takes_its_balancers_slow_clock(control: bool) -> None:
    """The same, two hours behind."""
    fleet = Fleet(ledger=Ledger())
    Clock(fleet.balancer(listen=PUBLIC), 0 if control else -7200)
    fleet.backend(program=HOMING)
    wait_ready(*(it.start() for it in fleet.nodes))
    token = fleet.homing("token", "ann", "--valid", "2s").stdout.strip()
    time.sleep(12)
    app = Probe("bare-courier", PUBLIC, fleet.ca, token)
    expect(not app.does("upload parcel", 20), "an expired token gets a receipt")


@case()
def lone_backend_goes_by_its_wrong_clock(control: bool) -> None:
    """The only backend starts two hours ahead of the only balancer. In the control its clock is right."""
    fleet = Fleet(ledger=Ledger())
    fleet.balancer(listen=PUBLIC)
    Clock(fleet.backend(program=HOMING), 0 if control else 7200)
    wait_ready(*(it.start() for it in fleet.nodes))
    time.sleep(3)
    expect_receipt(app_with_an_hour(fleet))
