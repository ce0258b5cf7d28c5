"""Nothing that an operator does about a leaked JWT key closes the sessions that rest on it."""

import time
from pathlib import Path

from faults.kit.fleets import echoes, reload
from faults.kit.issuer import Issuer, Key, refusal, trust
from faults.kit.token_keys import record_keys
from rig import config, gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process


@case()
def withdrawn_jwt_key_keeps_its_sessions(control: bool) -> None:
    """Both kinds of key are replaced, and then `[courier.jwt]` is removed. In the control the session rests on `token.key`."""
    issuer, fleet = Issuer(leaked := Key("leaked")), Fleet()
    trust(fleet.config, issuer.url)
    [backend] = fleet.start(
        1, 1, PUBLIC, HOMING, [f'services.api="tcp://{gateway.serve(gateway.Echo)}"']
    ).backends
    token = Path("token").absolute()
    token.write_text(
        fleet.token() if control else leaked.sign(exp=int(time.time()) + 3650 * 86400)
    )
    place = "--name", "localhost", "--listen", "127.0.0.1:8000", "--ca", fleet.ca
    connect = Process(
        "connect",
        HOMING,
        "connect",
        PUBLIC,
        *place,
        "--service",
        "api",
        "--token-file",
        token,
    )
    need(connect.line(60) and echoes(8000), "there is no session")

    issuer.publish(sound := Key("sound"))
    (backend.folder / "token.key").write_text("11" * 32)
    record_keys(fleet, "11" * 32)
    need(
        reload(backend) and not refusal(fleet, sound.sign(sub="bob")),
        "the new keys are not taken",
    )
    need(refusal(fleet, token.read_text()), "the old token opens new sessions")
    if not until(lambda: not echoes(8000), 45, pause=1):
        config.put(backend.config, "courier.jwt", None)
        need(reload(backend), "the reload is refused")
        expect(
            False,
            f"the session reaches the service 45 s after its key was dropped; and with no `[courier.jwt]`: {echoes(8000)}",
        )
