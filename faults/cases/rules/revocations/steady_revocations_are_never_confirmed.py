"""A backend that has lost only the ledger still gets revocations, so it must hold up no answer."""

import asyncio

from faults.kit.dispatch import add_backend
from faults.kit.fleets import Dispatcher
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING


@case()
def steady_revocations_are_never_confirmed(control: bool) -> None:
    """One backend has lapsed and keeps NATS, and five drivers are revoked each second. A third backend is a gateway
    with no `[dispatch]`, which the control lacks."""
    Nats().start()
    fleet, dispatcher = Fleet(ledger=(ledger := Ledger())), Dispatcher()
    fleet.balancer(listen=PUBLIC)
    add_backend(fleet)
    add_backend(fleet)
    if not control:
        forward = f'forward.to="{gateway.serve(gateway.Echo)}"'
        fleet.backend(*setting(forward), program=HOMING)
    wait_ready(*(it.start() for it in fleet.nodes))
    dispatcher.revoke("bob")
    ends = dispatcher.follow("gone.*")
    ledger.cut_off(1)
    need(until(lambda: ends, 30), "its lease does not lapse")
    dispatcher.revoke("ann")

    async def is_confirmed(number: int) -> bool:
        await asyncio.sleep(number / 5)
        answer = await dispatcher.client.request(f"homing.revoke.d{number}", b"", 12)
        return b'"revoked"' in answer.data

    async def count() -> int:
        return sum(await asyncio.gather(*map(is_confirmed, range(100))))

    confirmed = dispatcher.call(count())
    # The lapsed one takes about half of the requests, and cannot commit them.
    expect(confirmed >= 30, f"only {confirmed} of 100 revocations are confirmed")
