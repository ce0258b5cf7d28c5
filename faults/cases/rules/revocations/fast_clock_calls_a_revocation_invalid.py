"""Dispatch revokes the tokens that expire within the hour, at a backend whose clock is a day fast."""

import time

from faults.kit.clocks import Clock
from faults.kit.dispatch import Dispatcher, add_backend
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.nats import Nats
from rig.postgres import Ledger


@case()
def fast_clock_calls_a_revocation_invalid(control: bool) -> None:
    """The ledger's clock is right. In the control the backend's is too."""
    server, fleet = Nats().start(), Fleet(ledger=Ledger())
    fleet.balancer(listen=PUBLIC).start()
    backend = add_backend(fleet)
    Clock(backend, 0 if control else 86_400)
    backend.start()
    dispatcher = Dispatcher(server.url)
    absent = dispatcher.settle("update.nobody", Sequence=1)
    need(absent == "offline", "there is no roll")

    in_an_hour = str(int(time.time()) + 3600)
    result = dispatcher.settle("revoke.eve", in_an_hour, Sequence=1)
    expect(result == "revoked", f"a sound revocation is answered {result}")
