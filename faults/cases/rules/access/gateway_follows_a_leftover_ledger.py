"""A backend with only `[forward]` follows whatever ledger lies in `photos`, though `ledger.id` names another."""

from pathlib import Path

from faults.kit.fleets import NATS, Dispatcher, echoes, open_tunnel
from rig import config, gateway
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, setting
from rig.nats import Nats
from rig.process import HOMING


@case()
def gateway_follows_a_leftover_ledger(control: bool) -> None:
    """The fleet's store is elsewhere, and `photos` is as `homing init` left it. In the control that is the store."""
    Nats().start()
    fleet = Fleet(folder=None if control else Path("store").absolute())
    forward = f'forward.to="{gateway.serve(gateway.Echo)}"'
    settings = forward, f'dispatch.nats="{NATS}"', "backend.weight=0"
    fleet.start(1, 1, PUBLIC, HOMING, settings)
    backend = fleet.backend(*setting(forward), program=HOMING)
    config.put(backend.config, "courier.photos", None)
    backend.config.write_text(backend.config.read_text().replace("\n[courier]\n", "\n"))
    need((backend.folder / "ledger.id").exists(), "it has no ledger.id")
    backend.launch()
    if not until(lambda: backend.is_up() and backend.is_ready(), 20):
        need(not control, f"it does not start: {backend.process.log()}")
        return say("that ledger is refused")
    open_tunnel(fleet, 8000, "van-7")
    need(until(lambda: echoes(8000), 30), "there is no tunnel")
    answer = Dispatcher().revoke("van-7")
    open_tunnel(fleet, 8001, "van-7")
    kept = [name for name, port in (("old", 8000), ("new", 8001)) if echoes(port)]
    expect(not kept, f"after {answer}, these sessions reach the service: {kept}")
