"""A region that is cut from the shared ledger and NATS must not take that for an outage of the ledger."""

import shutil
import time
from pathlib import Path

from faults.kit.fleets import NATS, Dispatcher, echo_service, echoes, open_service
from rig import config
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import Nats
from rig.network import cut_tcp
from rig.postgres import Ledger
from rig.process import HOMING


def play(
    control: bool, keeps_nats: bool, has_dispatch: bool = True, had_nats: bool = True
) -> None:
    """The east loses the ledger and NATS, which are in the west. In the control it loses only the ledger."""
    Nats().start()
    ledger, folder = Ledger(), Path("store").absolute()
    east = Fleet(ledger=ledger, folder=folder)
    west = Fleet(name="west", ledger=ledger, folder=folder)
    shutil.copy(east.home / "token.key", west.home)
    service = echo_service()
    servers = ["nats://127.0.2.1:4222", *["nats://127.0.0.1:4223"] * keeps_nats]
    dispatch = [f"dispatch.nats={servers}"] * has_dispatch
    if not had_nats and not control:
        cut_tcp([4222], "127.0.2.1")
    east.balancer(listen=PUBLIC).start()
    east.backend(*setting(service, *dispatch), program=HOMING).start()
    if had_nats or control:
        wait_ready(*east.nodes)
    west.balancer().start()
    other = west.backend(*setting(f'dispatch.nats="{NATS}"'), program=HOMING)
    config.put(other.config, "courier.ledger", ledger.url(2))
    wait_ready(other.start())
    open_service(east, 8000)
    need(until(lambda: echoes(8000), 20), "the service is not reached")
    if has_dispatch or not control:
        ledger.cut_off(1)
    if not control:
        cut_tcp([4222], "127.0.2.1")
        if keeps_nats:
            Nats(1).start()
    Dispatcher().revoke("ann")
    time.sleep(20)
    if keeps_nats and not control:
        log = east.backends[0].process.log
        need(until(lambda: log().count("connected to NATS") > 1, 30), "it has no NATS")
        time.sleep(5)
    say([it.get("/ready") for it in east.nodes + west.nodes])
    need(other.is_ready(), "the west is not well")
    open_service(east, 8001)
    served = echoes(8000), echoes(8001)
    expect(
        not any(served),
        f"20 s after `revoked`, the old and a new session reach the service: {served}",
    )


@case()
def cut_off_region_serves_a_revoked_driver(control: bool) -> None:
    play(control, keeps_nats=False)


@case()
def cut_off_region_with_its_own_nats_serves_on(control: bool) -> None:
    """After the cut, the east has a server of NATS that reaches no other."""
    play(control, keeps_nats=True)


@case()
def cut_off_region_without_dispatch_serves_on(control: bool) -> None:
    """The east has no `[dispatch]`. In the control it keeps the ledger."""
    play(control, keeps_nats=False, has_dispatch=False)


@case()
def cut_off_region_that_never_had_nats_serves_on(control: bool) -> None:
    """The east's backend has had no NATS since it started."""
    play(control, keeps_nats=False, had_nats=False)
