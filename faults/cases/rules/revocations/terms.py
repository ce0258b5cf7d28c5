"""What a backend does before its first lease, within its term and after it."""

import time

from faults.kit import fleets
from faults.kit.dispatch import App, add_backend, start
from faults.kit.fleets import echo_service, echoes, open_service
from faults.kit.terms import SHORT_TERM, TERM_S, wait_out
from faults.kit.visitors import Credential, Ticker, Visitor, secret
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.network import cut_tcp
from rig.postgres import Ledger
from rig.process import HOMING


@case()
def outage_past_the_term_stops_only_services(control: bool) -> None:
    """The ledger is away for longer than the term. In the control it stays."""
    root, service = Credential("root", time.time() + 3600), gateway.serve(Ticker)
    ways = [
        f'forward.to="{service}"',
        f'forward.client_ca="{secret("root", root.pem)}"',
        f'http3.to="{service}"',
        "http3.identity=plain",
        f'services.api="tcp://{service}"',
    ]
    fleet, dispatcher = start(1, SHORT_TERM, *ways, ledger=(ledger := Ledger()))
    proofs = fleet.token(), Credential("ann", time.time() + 3600, root)
    visitors = [Visitor(fleet, it, *proofs) for it in ("service", "forward", "http3")]
    need(all(it.keeps_its_stream(30) for it in visitors), "there is no stream")
    (app := App(fleet, "bob")).do("listen", "ping")
    departures = dispatcher.follow("departed.*")

    if not control:
        ledger.primary.stop()
    time.sleep(TERM_S + 0.5)
    for it in visitors:
        served = it.keeps_its_stream(1), it.opens_a_stream(1)
        expect(served == (control, control), f"by {it.way}, streams flow: {served}")
    expect(app.does("ping", 5), "a ping waits for the ledger")
    answer = dispatcher.ask("update.bob", "route", Sequence=1)
    expect(answer["result"] == "read", f"an update gets {answer}")
    expect(App(fleet, "cy").does("ping", 10), "a new phone is not admitted")
    expect(not departures, "a session ends")

    if not control:
        ledger.primary.start()
    wait_ready(*fleet.backends)
    expect(all(it.opens_a_stream(15) for it in visitors), "services stay stopped")


@case()
def revoked_says_when_the_longest_term_ends(control: bool) -> None:
    """Ann's backend has a longer term than the one that answers, and is cut off. In the control it keeps NATS."""
    term, ledger = 20, Ledger()
    fleet, _ = start(1, f'backend.lease_term="{term}s"', echo_service(), ledger=ledger)
    open_service(fleet, 8000)
    need(echoes(8000), "the service is not reached")
    # No balancer hears this one, so Ann's phone has nowhere else to go.
    add_backend(fleet, SHORT_TERM, 'fleet.balancers=["127.0.0.9:4434"]').start()
    need(
        until(lambda: fleet.backends[0].metric("homing_dispatch_roll ") == 2, 30),
        "no roll",
    )
    began = time.monotonic()
    ledger.cut_off(1)
    if not control:
        cut_tcp([4222], "127.0.2.1")
    revoked = fleets.Dispatcher().revoke("ann")
    if not control:
        need(echoes(8000), f"its term is over after {time.monotonic() - began:.0f} s")
    wait_out(revoked, term)
    expect(not echoes(8000), f"the service is reached later than {revoked} allows")


@case()
def backend_without_a_lease_admits_nobody(control: bool) -> None:
    """A new backend hears another through NATS, and has no ledger. The other then dies. In the control it has one."""
    fleet, dispatcher = start(ledger=(ledger := Ledger()))
    arrivals = dispatcher.follow("arrived.*")
    mend = None if control else ledger.cut_off(2)
    newcomer = add_backend(fleet).start()
    heard = "homing_dispatch_backends "
    need(until(lambda: newcomer.metric(heard) == 2, 30), "they do not meet")
    time.sleep(2)
    fleet.backends[0].kill()
    app = App(fleet)
    served = app.does("ping", 8), bool(arrivals), newcomer.is_ready()
    expect(control or not any(served), f"a ping, an arrival and readiness: {served}")
    if mend:
        mend()
    expect(until(lambda: arrivals, 30), "with a lease it still admits nobody")


@case()
def backend_without_the_ledger_sends_its_phones_away(control: bool) -> None:
    """Ann's backend loses the ledger, with most of its term left. In the control it keeps it."""
    fleet = Fleet(ledger=(ledger := Ledger())).start(1, 1, PUBLIC, HOMING)
    (app := App(fleet)).do("ping")
    wait_ready(other := fleet.backend(program=HOMING).start())
    if not control:
        ledger.cut_off(1)
    has_moved = until(
        lambda: app.does("ping", 5) and other.metric("homing_sessions "), 25, 0.5
    )
    expect(bool(has_moved) != control, "the phone is on the wrong backend")
