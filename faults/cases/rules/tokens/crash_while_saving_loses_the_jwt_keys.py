"""The state directory's copy of the JWKS is emptied before it is written."""

from faults.kit.issuer import Issuer, Key, refusal, trust
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING, Probe, run


@case(tries=2)
def crash_while_saving_loses_the_jwt_keys(control: bool) -> None:
    """A backend dies at its first write after it fetches an added key, and returns in an outage of the login service.

    In the control it is killed two seconds later.
    """
    issuer, fleet = Issuer(old := Key("old")), Fleet(ledger=Ledger())
    trust(fleet.config, issuer.url)
    [backend] = fleet.start(1, 1, PUBLIC, HOMING).backends
    need(not refusal(fleet, old.sign()), "a good token is refused")
    if not control:
        # The kernel then ends the process at its next write to any file.
        issuer.on_fetch = lambda: run(
            "prlimit", "--pid", backend.process.child.pid, "--fsize=0", "--core=0"
        )
    before = issuer.fetches
    issuer.publish(old, new := Key("new"))
    app = Probe("bare-courier", PUBLIC, fleet.ca, new.sign())
    until(lambda: issuer.fetches > before, 2)
    app.kill()
    need(until(lambda: issuer.fetches > before, 15), "a new `kid` draws no fetch")
    need(
        until(lambda: not backend.process.is_running(), 2) or control,
        "the backend did not die",
    )
    backend.kill()
    issuer.is_down, issuer.on_fetch = True, lambda: None
    backend.start()
    why, sizes = (
        refusal(fleet, old.sign(), 20),
        [it.stat().st_size for it in backend.state.rglob("jwks*")],
    )
    expect(
        not why,
        f"the saved keys have {sizes} bytes, the backend says {backend.get('/ready')}, and the old key gets: {why}",
    )
