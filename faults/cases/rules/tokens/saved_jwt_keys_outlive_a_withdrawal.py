"""A withdrawn key's JWTs must be of no use on a backend that was down at the time."""

from faults.kit.issuer import Issuer, Key, refusal, trust
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.process import HOMING


@case()
def saved_jwt_keys_outlive_a_withdrawal(control: bool) -> None:
    """The backend starts while the keys cannot be fetched. In the control they can."""
    issuer, fleet = Issuer(old := Key("old")), Fleet()
    trust(fleet.config, issuer.url)
    [backend] = fleet.start(1, 1, PUBLIC, HOMING).backends
    need(not refusal(fleet, old.sign()), "a good token is refused")
    need(until(lambda: any(backend.folder.rglob("jwks-*.json")), 10), "none is saved")
    backend.kill()
    issuer.publish(Key("new"))
    issuer.is_down = not control
    wait_ready(backend.start())
    expect(refusal(fleet, old.sign(), 30), "a withdrawn key's token gets a receipt")
