"""A crash as a new set of JWT keys comes must leave a whole set for the next start."""

import time

from faults.kit.issuer import Issuer, Key, refusal, trust
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING, Probe


@case(tries=2)
def crash_at_a_fetch_loses_the_jwt_keys(control: bool) -> None:
    """A backend dies as it fetches an added key, and returns in an outage of the login service.

    In the control it is killed two seconds later.
    """
    issuer, fleet = Issuer(old := Key("old")), Fleet(ledger=Ledger())
    trust(fleet.config, issuer.url)
    [backend] = fleet.start(1, 1, PUBLIC, HOMING).backends
    need(not refusal(fleet, old.sign()), "a good token is refused")
    time.sleep(2)
    if not control:
        issuer.on_fetch = backend.kill
    before = issuer.fetches
    issuer.publish(old, new := Key("new"))
    app = Probe("bare-courier", PUBLIC, fleet.ca, new.sign())
    until(lambda: issuer.fetches > before, 2)
    app.kill()
    has_asked = lambda: issuer.fetches > before or not backend.process.is_running()
    need(until(has_asked, 15), "a new `kid` draws no fetch")
    need(
        until(lambda: not backend.process.is_running(), 2) or control,
        "the backend did not die",
    )
    backend.kill()
    issuer.is_down, issuer.on_fetch = True, lambda: None
    backend.start()
    why = refusal(fleet, old.sign(), 20)
    expect(
        not why,
        f"the backend says {backend.get('/ready')}, and the old key gets: {why}",
    )
