"""SIGHUP does not read the file of `courier.jwt.jwks` again."""

import time

from faults.kit.fleets import reload
from faults.kit.issuer import Issuer, Key, refusal, trust
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def reload_keeps_a_withdrawn_jwt_key(control: bool) -> None:
    """An operator takes a leaked key out of the file, and reloads. In the control the file gets a new name too."""
    issuer, fleet = Issuer(leaked := Key("leaked"), sound := Key("sound")), Fleet()
    trust(fleet.config, issuer.file)
    [backend] = fleet.start(1, 1, PUBLIC, HOMING).backends
    need(not refusal(fleet, leaked.sign()), "a good token is refused")
    issuer.publish(sound)
    if control:
        trust(backend.config, issuer.file.rename(issuer.file.with_name("renamed.json")))
    need(reload(backend), "the reload is refused")
    time.sleep(20)
    need(not refusal(fleet, sound.sign()), "the other key is refused")
    expect(
        refusal(fleet, leaked.sign(sub="bob")),
        "20 s after `reloaded`, a new token under the removed key gets a receipt",
    )
