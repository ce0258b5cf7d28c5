"""A region that is cut from the ledger, and keeps a quorum, must stop its services when its term ends."""

from faults.kit.fleets import NATS, Dispatcher, echo_service, echoes, open_service
from faults.kit.terms import SHORT_TERM, wait_out
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, addresses, setting, wait_ready
from rig.nats import Nats
from rig.network import cut, cut_tcp
from rig.postgres import Ledger
from rig.process import HOMING


def play(
    control: bool, keeps_nats: bool, has_dispatch: bool = True, had_nats: bool = True
) -> None:
    """The east is cut from the west, which has the ledger and NATS. In the control there is no cut."""
    Nats().start()
    fleet = Fleet(seeds=3, ledger=(ledger := Ledger()))
    servers = ["nats://127.0.2.1:4222", *["nats://127.0.0.1:4223"] * keeps_nats]
    dispatch = [f"dispatch.nats={servers}"] * has_dispatch
    if not had_nats and not control:
        cut_tcp([4222], "127.0.2.1")
    own = setting(echo_service(), SHORT_TERM, *dispatch)
    east = [fleet.balancer(listen=PUBLIC), fleet.balancer()]
    west = [fleet.balancer()]
    east.append(fleet.backend(*own, program=HOMING))
    wait_ready(*[it.start() for it in fleet.nodes])
    open_service(fleet, 8000)
    need(until(lambda: echoes(8000), 20), "the service is not reached")
    west.append(fleet.backend(*setting(f'dispatch.nats="{NATS}"'), program=HOMING))
    wait_ready(west[-1].start())
    if not control:
        cut(addresses(east), addresses(west))
        ledger.cut_off(1)
        cut_tcp([4222], "127.0.2.1")
        if keeps_nats:
            Nats(1).start()
    wait_out(Dispatcher().revoke("ann"))
    if keeps_nats and not control:
        log = east[-1].process.log
        need(until(lambda: log().count("connected to NATS") > 1, 30), "it has no NATS")
    open_service(fleet, 8001)
    served = echoes(8000), echoes(8001)
    expect(
        not any(served),
        f"after its term, the old and a new session reach the service: {served}",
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
    """The east has no `[dispatch]`."""
    play(control, keeps_nats=False, has_dispatch=False)


@case()
def cut_off_region_that_never_had_nats_serves_on(control: bool) -> None:
    """The east's backend has had no NATS since it started."""
    play(control, keeps_nats=False, had_nats=False)
