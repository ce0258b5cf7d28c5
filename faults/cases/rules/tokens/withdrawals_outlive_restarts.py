"""A withdrawn JWT key stays out, whatever the disk of a backend that starts holds."""

import shutil
import signal
import time
from pathlib import Path

from faults.kit.issuer import Issuer, Key, refusal, trust
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, Probe

LAST_FETCH = "last-jwt-fetch.json"
WITHDRAW = ("keys", "withdraw-jwt-key")


def session(fleet: Fleet, key: Key) -> Probe:
    phone = Probe("bare-courier", PUBLIC, fleet.ca, key.sign())
    phone.do("ping")
    time.sleep(2)
    need("code: " not in phone.log(), "a good token is refused")
    return phone


@case()
def withdrawal_fetched_in_an_outage_outlives_a_restart(control: bool) -> None:
    """The ledger is down as the backend fetches, but not in the control. It returns in an outage of the login service."""
    issuer, fleet = Issuer(old := Key("old")), Fleet(ledger=(ledger := Ledger()))
    trust(fleet.config, issuer.url)
    [backend] = fleet.start(1, 1, PUBLIC, HOMING).backends
    thief = session(fleet, old)
    if not control:
        ledger.primary.stop()
    issuer.publish(new := Key("new"))
    backend.signal(signal.SIGHUP)
    need(until(lambda: "code: " in thief.log(), 10), "its session stays open")
    time.sleep(2)
    backend.kill()
    issuer.is_down = True
    if not control:
        ledger.primary.start()
    wait_ready(backend.start())
    expect(refusal(fleet, old.sign(), 6), "a withdrawn key's token gets a receipt")
    expect(not refusal(fleet, new.sign()), "the new key's token is refused")


@case()
def old_disks_fetch_brings_no_jwt_key_back(control: bool) -> None:
    """The backend returns in an outage of the login service, with its disk from before the withdrawal, or in the control with its own."""
    issuer, fleet = Issuer(old := Key("old")), Fleet()
    trust(fleet.config, issuer.url)
    [backend] = fleet.start(1, 1, PUBLIC, HOMING).backends
    thief = session(fleet, old)
    backend.signal(signal.SIGHUP)
    need(until(lambda: any(Path().rglob(LAST_FETCH)), 15), "none is saved")
    [saved] = Path().rglob(LAST_FETCH)
    shutil.copy(saved, "backup")
    issuer.publish(new := Key("new"))
    backend.signal(signal.SIGHUP)
    need(until(lambda: "code: " in thief.log(), 10), "its session stays open")
    time.sleep(2)
    backend.kill()
    if not control:
        shutil.copy("backup", saved)
    issuer.is_down = True
    wait_ready(backend.start())
    expect(refusal(fleet, old.sign(), 6), "a withdrawn key's token gets a receipt")
    expect(not refusal(fleet, new.sign()), "the new key's token is refused")


@case()
def damaged_fetch_replaces_the_ledgers_jwt_keys(control: bool) -> None:
    """A fetch misses the ledger, and one letter of its saved key changes, but not in the control. The login service is then down."""
    issuer, fleet = Issuer(key := Key("key")), Fleet(ledger=(ledger := Ledger()))
    trust(fleet.config, issuer.url)
    [backend] = fleet.start(1, 1, PUBLIC, HOMING).backends
    session(fleet, key)
    ledger.primary.stop()
    issuer.publish(key, Key("next"))
    backend.signal(signal.SIGHUP)
    saved, x = backend.folder.rglob, key.public["x"]
    need(
        until(lambda: any("next" in it.read_text() for it in saved(LAST_FETCH)), 15),
        "none is saved",
    )
    backend.kill()
    [file] = saved(LAST_FETCH)
    if not control:
        file.write_text(file.read_text().replace(x, "AB"[x[0] == "A"] + x[1:]))
    issuer.is_down = True
    ledger.primary.start()
    wait_ready(backend.start())
    expect(not refusal(fleet, key.sign()), "a sound token is refused")


@case()
def old_file_brings_no_jwt_key_back(control: bool) -> None:
    """A key is withdrawn by the command, and a backend then starts with a file that still has it, but not in the control."""
    issuer, fleet = Issuer(leaked := Key("leaked"), sound := Key("sound")), Fleet()
    trust(fleet.config, issuer.file)
    [backend] = fleet.start(1, 1, PUBLIC, HOMING).backends
    thief, driver = session(fleet, leaked), session(fleet, sound)
    mistyped = fleet.homing(*WITHDRAW, "leaky", check=False)
    expect('"leaked"' in mistyped.stderr, f"a wrong kid gives: {mistyped.stderr}")
    fleet.homing(*WITHDRAW, "leaked")
    expect(until(lambda: "code: " in thief.log(), 10), "its session stays open")
    expect("code: " not in driver.log(), "another key's session is closed")
    backend.kill()
    backend.lose_state()
    if control:
        issuer.publish(sound)
    wait_ready(backend.start())
    expect("not valid" in refusal(fleet, leaked.sign()), "a withdrawn key is accepted")
    expect(not refusal(fleet, sound.sign()), "the other key is refused")
    if not control:
        fleet.homing(*WITHDRAW, "leaked", "--undo")
        is_back = until(lambda: not refusal(fleet, leaked.sign()), 15, 1)
        expect(is_back, "the key stays out after `--undo`")
