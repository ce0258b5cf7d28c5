"""A reload to another login service keeps the old issuer's sessions, for as long as the new one's keys cannot be fetched."""

from pathlib import Path

from faults.kit.fleets import echoes, reload
from faults.kit.gateways import connect
from faults.kit.issuer import Issuer, Key, trust
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def changed_issuer_keeps_its_sessions(control: bool) -> None:
    """The reload changes `issuer` and `jwks`, and the new URL answers 503. In the control it works."""
    old, new, fleet = Issuer(key := Key("old")), Issuer(Key("new")), Fleet()
    # The two share one file.
    old.publish(key)
    trust(fleet.config, old.url)
    settings = [f'services.api="tcp://{gateway.serve(gateway.Echo)}"']
    [backend] = fleet.start(1, 1, PUBLIC, HOMING, settings).backends
    token = Path("token").absolute()
    token.write_text(key.sign())
    connect(fleet, 8000, "--service", "api", "--token-file", token)
    need(echoes(8000), "there is no session")
    new.publish(Key("new"))
    new.is_down = not control
    trust(backend.config, new.url, issuer="another")
    need(reload(backend), "the reload is refused")
    expect(
        until(lambda: not echoes(8000), 20, pause=1),
        "20 s after its issuer was dropped, the session opens new streams to the service",
    )
