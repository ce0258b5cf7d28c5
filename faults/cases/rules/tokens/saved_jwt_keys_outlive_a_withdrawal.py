"""A JWT key's withdrawal counts on every backend, from the first fetch that shows it to any."""

import signal
import time

from faults.kit.issuer import Issuer, Key, refusal, trust
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.process import HOMING


def start(backends: int) -> tuple[Issuer, Fleet, Key]:
    issuer, fleet = Issuer(old := Key("old")), Fleet()
    trust(fleet.config, issuer.url)
    fleet.start(1, backends, PUBLIC, HOMING)
    need(not refusal(fleet, old.sign()), "a good token is refused")
    return issuer, fleet, old


@case()
def saved_jwt_keys_outlive_a_withdrawal(control: bool) -> None:
    """One backend fetches the withdrawal and dies. The other was down, and starts while the keys cannot be fetched. In the control they can."""
    issuer, fleet, old = start(2)
    witness, away = fleet.backends
    away.kill()
    issuer.publish(new := Key("new"))
    need(until(lambda: not refusal(fleet, new.sign()), 30, 1), "the key is not taken")
    time.sleep(2)
    witness.kill()
    issuer.is_down = not control
    wait_ready(away.start())
    expect(not refusal(fleet, new.sign()), "the new key's token is refused")
    expect(refusal(fleet, old.sign(), 30), "a withdrawn key's token gets a receipt")


@case()
def one_backends_fetch_withdraws_a_jwt_key_from_all(control: bool) -> None:
    """Only the first backend is told to fetch, and it then dies. In the control both are told."""
    issuer, fleet, old = start(2)
    before = issuer.fetches
    issuer.publish(Key("new"))
    for backend in fleet.backends[: 1 + control]:
        backend.signal(signal.SIGHUP)
    until(lambda: issuer.fetches >= before + 2, 10)
    fleet.backends[0].kill()
    expect("not valid" in refusal(fleet, old.sign()), "a withdrawn key is accepted")


@case()
def withdrawal_counts_from_its_first_fetch(control: bool) -> None:
    """Nobody fetches the withdrawal before the login service fails, and the backend loses its disk. In the control it keeps it."""
    issuer, fleet, old = start(1)
    [backend] = fleet.backends
    time.sleep(2)
    backend.kill()
    if not control:
        backend.lose_state()
    issuer.publish(Key("new"))
    issuer.is_down = True
    wait_ready(backend.start())
    expect(not refusal(fleet, old.sign()), "the last set that was fetched is not used")
    issuer.is_down = False
    is_refused = until(lambda: "not valid" in refusal(fleet, old.sign()), 15, 1)
    expect(is_refused, "the key outlives the first fetch")
