"""A backend that serves only a gateway admits a revoked driver's certificate."""

from faults.kit.fleets import NATS, Dispatcher, echoes, open_tunnel
from rig import gateway
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, setting
from rig.nats import Nats
from rig.process import HOMING


@case()
def gateway_only_backend_ignores_revocations(control: bool) -> None:
    """One backend has `[dispatch]` and is cordoned, and the other has only `[forward]`. In the control that has `[courier]` too."""
    Nats().start()
    forward = f'forward.to="{gateway.serve(gateway.Echo)}"'
    fleet = Fleet().start(
        1, 1, PUBLIC, HOMING, [forward, f'dispatch.nats="{NATS}"', "backend.weight=0"]
    )
    backend = fleet.backend(
        *setting(forward, *['courier.photos="photos"'] * control), program=HOMING
    )
    backend.launch()
    if not until(lambda: backend.is_up() and backend.is_ready(), 20):
        need(
            not control and "revo" in backend.process.log(),
            f"it does not start: {backend.process.log()}",
        )
        return say("such settings are refused")
    open_tunnel(fleet, 8000, "van-7")
    need(until(lambda: echoes(8000), 30), "there is no tunnel")
    answer = Dispatcher().revoke("van-7")
    open_tunnel(fleet, 8001, "van-7")
    open_tunnel(fleet, 8002, "van-8")
    need(echoes(8002), "another driver has no tunnel")
    kept = [name for name, port in (("old", 8000), ("new", 8001)) if echoes(port)]
    expect(
        not kept,
        f"after {answer}, these sessions of the driver reach the service: {kept}",
    )
