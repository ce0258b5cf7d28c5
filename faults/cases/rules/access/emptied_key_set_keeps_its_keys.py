"""A key that is withdrawn by emptying the JWKS opens new sessions for ever."""

import time

from faults.kit.issuer import Issuer, Key, refusal, trust
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def emptied_key_set_keeps_its_keys(control: bool) -> None:
    """The login service withdraws its only key. In the control it publishes another in its place."""
    issuer, fleet = Issuer(leaked := Key("leaked")), Fleet()
    trust(fleet.config, issuer.url)
    [backend] = fleet.start(1, 1, PUBLIC, HOMING).backends
    need(not refusal(fleet, leaked.sign()), "a good token is refused")
    issuer.publish(*[Key("next")] * control)
    before = issuer.fetches
    need(refusal(fleet, Key("unknown").sign(), 2), "an unknown key is accepted")
    need(until(lambda: issuer.fetches > before, 15), "a new `kid` draws no fetch")
    time.sleep(0.5)
    admitted = ["after the fetch"] * (not refusal(fleet, leaked.sign(sub="bob"), 10))
    backend.kill()
    backend.start()
    admitted += ["after a restart"] * (not refusal(fleet, leaked.sign(sub="cy"), 10))
    expect(not admitted, f"new tokens under the withdrawn key get receipts {admitted}")
