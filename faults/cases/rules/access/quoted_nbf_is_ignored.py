"""A JWT that is not valid yet is accepted if its `nbf` is a string."""

import time

from faults.kit.issuer import Issuer, Key, refusal, trust
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def quoted_nbf_is_ignored(control: bool) -> None:
    """The token is for tomorrow. In the control its `nbf` is a number."""
    issuer, fleet = Issuer(key := Key("one")), Fleet()
    trust(fleet.config, issuer.file)
    fleet.start(1, 1, PUBLIC, HOMING)
    need(not refusal(fleet, key.sign()), "a good token is refused")
    start = int(time.time()) + 86400
    token = key.sign(nbf=start if control else str(start), exp=start + 3600)
    expect(refusal(fleet, token), "a token that begins tomorrow gets a receipt")
