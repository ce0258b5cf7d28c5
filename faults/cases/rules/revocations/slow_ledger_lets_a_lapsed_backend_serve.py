"""A backend that has lost the ledger and NATS must stop its services by the time that `revoked` gives."""

import time
from typing import Any

from faults.cases.rules.revocations.slow_ledger_holds_sessions import Slow
from faults.kit.dispatch import add_backend
from faults.kit.fleets import Dispatcher, echo_service, echoes, open_service
from faults.kit.terms import SHORT_TERM, wait_out
from rig import config
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, drain, wait_ready
from rig.nats import Nats
from rig.network import drop
from rig.postgres import Ledger
from rig.process import sh


def lapse() -> tuple[Fleet, Slow, Dispatcher]:
    """The first of two backends has a session, and loses the ledger until its lease has lapsed."""
    Nats().start()
    fleet, dispatcher = Fleet(ledger=(ledger := Slow())), Dispatcher()
    fleet.balancer(listen=PUBLIC)
    first = add_backend(fleet, echo_service(), SHORT_TERM)
    config.put(first.config, "courier.ledger", Ledger.url(ledger, 1))
    wait_ready(*(it.start() for it in fleet.nodes))
    open_service(fleet, 8000)
    need(echoes(8000), "the service is not reached")
    wait_ready(add_backend(fleet, echo_service()).start())
    dispatcher.revoke("bob")
    ends = dispatcher.follow("gone.*")
    ledger.cut_off(1)
    need(until(lambda: ends, 30), "its lease does not lapse")
    return fleet, ledger, dispatcher


def cut_from_nats() -> None:
    """The server hears of it at once, and so gives that backend no more requests."""
    drop("ip daddr 127.0.2.1 tcp dport 4222 tcp flags syn")
    sh("ss --kill dst 127.0.2.1:4222")
    drop("ip saddr 127.0.2.1 tcp sport 4222", "reject with tcp reset")


def expect_shut_out(revoked: dict[str, Any]) -> None:
    wait_out(revoked)
    expect(not echoes(8000), "after its term, a session reaches the service")


@case()
def slow_ledger_lets_a_lapsed_backend_serve(control: bool) -> None:
    """The other's answers come to take 1.6 s, and then it loses NATS. In the control they stay quick."""
    _, ledger, dispatcher = lapse()
    ledger.lag.round_trip = 0 if control else 1.6
    time.sleep(5)
    cut_from_nats()
    expect_shut_out(dispatcher.revoke("ann"))


@case(tries=2)
def outage_just_after_a_revocation_lets_a_backend_serve(control: bool) -> None:
    """It loses NATS, Ann is revoked, and the ledger dies at once. In the control that runs on."""
    _, ledger, dispatcher = lapse()
    cut_from_nats()
    revoked = dispatcher.revoke("ann")
    if not control:
        ledger.kill()
    expect_shut_out(revoked)


@case()
def newcomer_revokes_between_two_outages(control: bool) -> None:
    """It loses NATS in an outage. A backend that has never heard it revokes Ann as the ledger returns, and that fails again at once. In the control it runs on."""
    fleet, ledger, dispatcher = lapse()
    drain(fleet.backends[1])
    mend = ledger.cut_off()
    cut_from_nats()
    add_backend(fleet, echo_service()).start()
    time.sleep(3)
    mend()
    revoked = dispatcher.revoke("ann")
    if not control:
        ledger.kill()
    expect_shut_out(revoked)
