"""While the keys cannot be fetched, an expired token under a retired key is told to come again, so it is never replaced."""

import time
from pathlib import Path

from faults.kit.fleets import echoes
from faults.kit.issuer import Issuer, Key, refusal, trust
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process


@case()
def expired_jwt_waits_out_a_key_outage(control: bool) -> None:
    """A client starts with yesterday's token, and its source has today's. In the control the old one's key is not retired."""
    issuer, fleet = Issuer(current := Key("current")), Fleet()
    trust(fleet.config, issuer.url)
    fleet.start(
        1, 1, PUBLIC, HOMING, [f'services.api="tcp://{gateway.serve(gateway.Echo)}"']
    )
    issuer.is_down = True
    token = Path("token").absolute()
    token.write_text(
        (current if control else Key("retired")).sign(exp=int(time.time()) - 86400)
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
    need(connect.line(60), "homing connect did not start")
    token.write_text(fresh := current.sign())
    need(not refusal(fleet, fresh), "the fresh token is refused")
    expect(
        until(lambda: echoes(8000), 60),
        "the client has no session after 60 s, though its source has a token that works",
    )
