"""A reload with a wrong `courier.jwt.jwks` is taken, and shuts out every JWT."""

from faults.kit.fleets import reload
from faults.kit.issuer import Issuer, Key, refusal, trust
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def reload_accepts_a_missing_key_file(control: bool) -> None:
    """The settings name a file that does not exist. In the control it is a copy of the old one."""
    issuer, fleet = Issuer(key := Key("one")), Fleet()
    trust(fleet.config, issuer.file)
    [backend] = fleet.start(1, 1, PUBLIC, HOMING).backends
    need(not refusal(fleet, key.sign()), "a good token is refused")
    trust(backend.config, other := issuer.file.with_name("jkws.json"))
    if control:
        other.write_bytes(issuer.file.read_bytes())
    is_taken, why = reload(backend), refusal(fleet, key.sign(), 20)
    expect(
        not why,
        f"the reload is taken: {is_taken}; the backend says {backend.get('/ready')}; a good JWT gets: {why}",
    )
