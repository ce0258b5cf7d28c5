"""A gateway session that opens while a backend's settings lack `[courier]` can never be revoked."""

from faults.kit.fleets import NATS, Dispatcher, echoes, open_tunnel, reload
from rig import config, gateway
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import Nats
from rig.process import HOMING


@case()
def reload_puts_tunnels_beyond_revocation(control: bool) -> None:
    """One reload removes `[courier]`, and the next puts it back. In the control neither changes anything."""
    Nats().start()
    forward = f'forward.to="{gateway.serve(gateway.Echo)}"'
    fleet = Fleet().start(
        1, 1, PUBLIC, HOMING, [forward, f'dispatch.nats="{NATS}"', "backend.weight=0"]
    )
    backend, dispatcher = fleet.backend(*setting(forward), program=HOMING), Dispatcher()
    without = backend.config.read_text()
    config.put(backend.config, "courier.photos", "photos")
    whole = backend.config.read_text()
    wait_ready(backend.start())
    dispatcher.revoke("van-6")

    backend.config.write_text(whole if control else without)
    say("the first reload is taken:", reload(backend))
    for port, driver in enumerate(["van-6", "van-7", "van-8"], 8000):
        open_tunnel(fleet, port, driver)
        need(echoes(port) or driver == "van-6", f"{driver} has no tunnel")
    backend.config.write_text(whole)
    need(reload(backend), "the courier cannot be put back")

    answers = [dispatcher.revoke(it) for it in ("van-6", "van-7")]
    need(not any(it.get("lapsed") for it in answers), "a backend has lapsed")
    need(echoes(8002), "another driver has lost its tunnel")
    kept = [
        driver for driver, port in (("van-6", 8000), ("van-7", 8001)) if echoes(port)
    ]
    expect(
        not kept,
        f"a courier backend has confirmed their revocations, and still serves {kept}",
    )
