"""The token key is replaced as the runbook says, while disks, the ledger and the login service go back or away."""

import itertools
import secrets
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.kit.issuer import Issuer, Key, refusal, trust
from faults.kit.token_keys import load_keys, record_keys, stays_out
from rig import config
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, Probe

REMEDY = "homing keys record-token-keys"


def keys_of(fleet: Fleet) -> tuple[str, str]:
    """The key in force, and a new one."""
    return (fleet.home / "token.key").read_text().strip(), secrets.token_hex(32)


@case()
def token_key_is_replaced_through_a_failover(control: bool) -> None:
    """Drivers upload throughout. One backend misses it all, one loses its state, and the ledger fails over, but not in the control."""
    fleet = Fleet(ledger=(ledger := Ledger(standby=True))).start(1, 3, PUBLIC, HOMING)
    (*running, away), (old, new) = fleet.backends, keys_of(fleet)
    stolen, tokens, is_over = fleet.token("thief"), [fleet.token()], False

    def drive() -> list[str]:
        answers = []
        while not is_over:
            token = tokens[-1]
            why = refusal(fleet, token, 3)
            if token == tokens[-1]:
                answers.append(why)
        return answers

    with ThreadPoolExecutor() as pool:
        drivers = [pool.submit(drive) for _ in range(2)]
        try:
            away.kill()
            for backend in running:
                load_keys(backend, f"{old}\n{new}")
            record_keys(fleet, f"{old}\n{new}")
            (fleet.home / "token.key").write_text(f"{new}\n{old}")
            tokens.append(good := fleet.token())
            running[0].kill()
            running[0].lose_state()
            wait_ready(running[0].start())
            record_keys(fleet, new)
            # A running backend follows at its next renewal, in about a second.
            followed = time.monotonic() + 2
            if not control:
                ledger.fail_over()
            need(stays_out(away.start(), 20), "the old disk's key counts")
            time.sleep(max(0, followed - time.monotonic()))
            expect(refusal(fleet, stolen, 3), "a withdrawn key gets a receipt")
            for backend in running:
                load_keys(backend, new)
            expect(not refusal(fleet, good, 30), "the new key gets no receipt")
        finally:
            is_over = True
    answers = {why for it in drivers for why in it.result()}
    expect(answers <= {"", "no answer"}, f"a good token is refused: {answers}")
    for backend in running:
        backend.kill()
    expect(refusal(fleet, stolen, 3), "alone, the old disk admits a withdrawn key")


@case()
def leaked_token_key_is_removed_in_an_outage_of_the_ledger(control: bool) -> None:
    """Only the backends' files change, which makes them all impaired. In the control the ledger lists the change too."""
    fleet = Fleet(ledger=(ledger := Ledger()))
    (old, new), stolen = keys_of(fleet), fleet.token("thief")
    record_keys(fleet, f"{new}\n{old}")
    fleet.start(1, 2, PUBLIC, HOMING)
    thief = Probe("bare-courier", PUBLIC, fleet.ca, stolen)
    thief.do("ping")
    if control:
        record_keys(fleet, new)
    else:
        ledger.kill()
    for backend in fleet.backends:
        load_keys(backend, new)
    expect(until(lambda: "code: " in thief.log(), 4), "its session stays open")
    time.sleep(2)
    for token, is_good in (fleet.token(), True), (stolen, False):
        app = Probe("bare-courier", PUBLIC, fleet.ca, token)
        is_served = app.does("ping", 15 if is_good else 4)
        expect(is_served == is_good, f"good: {is_good}, and served: {is_served}")


@case()
def folders_key_cannot_be_replaced_behind_its_ledger(control: bool) -> None:
    """Two backends share a folder's own ledger, and the key is swapped on one while the other is down. The operator runs the command only if that one stays out, or in the control at once."""
    fleet = Fleet().start(1, 2, PUBLIC, HOMING)
    (running, away), (_, new), stolen = fleet.backends, keys_of(fleet), fleet.token()
    away.kill()
    load_keys(running, new)
    if control or stays_out(running, 3):
        record_keys(fleet, new)
    wait_ready(running)
    until(away.start().is_ready, 4)
    running.kill()
    expect(refusal(fleet, stolen, 8), "a withdrawn key gets a receipt")


@case()
def restore_brings_back_a_withdrawn_token_key_unseen(control: bool) -> None:
    """The ledger goes back to before a replacement, or in the control to after it."""
    fleet = Fleet(ledger=(ledger := Ledger())).start(1, 1, PUBLIC, HOMING)
    [backend], (_, new), stolen = fleet.backends, keys_of(fleet), fleet.token()
    need(not refusal(fleet, stolen), "a good token is refused")
    before = ledger.back_up()
    record_keys(fleet, new)
    load_keys(backend, new)
    ledger.restore(ledger.back_up() if control else before)
    for command in ("photos", "recover"), ("check",):
        done = fleet.homing(*command, check=False)
        is_told = done.returncode == 1 and REMEDY in done.stderr
        expect(is_told != control, f"`{command[-1]}` says: {done.stdout}{done.stderr}")
    fleet.homing("keys", "record-token-keys")
    fleet.homing("check")
    expect(not refusal(fleet, fleet.token(), 30), "the new key gets no receipt")
    expect("not valid" in refusal(fleet, stolen), "the old key is not refused")


@case()
def shuffled_jwt_keys_are_fetched_without_end(control: bool) -> None:
    """The login service lists the same keys in another order at each fetch. In the control it does not."""
    keys = [Key(str(n)) for n in range(4)]
    issuer, fleet, orders = Issuer(*keys), Fleet(), itertools.permutations(keys)
    if not control:
        issuer.on_fetch = lambda: issuer.publish(*next(orders))
    trust(fleet.config, issuer.url)
    fleet.start(1, 2, PUBLIC, HOMING)
    time.sleep(13)
    expect(issuer.fetches == 2, f"two backends have fetched {issuer.fetches} times")


@case()
def restart_forgets_a_fetched_withdrawal(control: bool) -> None:
    """The backend crashes as soon as it has closed a withdrawn key's session, or in the control 2 s later. It returns in an outage of the login service."""
    issuer, fleet = Issuer(old := Key("old")), Fleet()
    trust(fleet.config, issuer.url)
    [backend] = fleet.start(1, 1, PUBLIC, HOMING).backends
    thief = Probe("bare-courier", PUBLIC, fleet.ca, old.sign())
    thief.do("ping")
    time.sleep(2)
    issuer.publish(Key("new"))
    backend.signal(signal.SIGHUP)
    need(until(lambda: "code: " in thief.log(), 10), "its session stays open")
    time.sleep(2 if control else 0.2)
    backend.kill()
    issuer.is_down = True
    wait_ready(backend.start())
    expect(refusal(fleet, old.sign(), 6), "a withdrawn key's token gets a receipt")


@case()
def leaked_token_key_waits_for_the_photo_store(control: bool) -> None:
    """The store's folder is away as the key is withdrawn. In the control it is there."""
    store = Path("store").absolute()
    fleet = Fleet(ledger=Ledger(), folder=store).start(1, 1, PUBLIC, HOMING)
    thief = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token("thief"))
    thief.do("ping")
    if not control:
        store.rename("unmounted")
    (fleet.home / "token.key").write_text(keys_of(fleet)[1])
    done = fleet.homing("keys", "record-token-keys", check=False)
    expect(done.returncode == 0, f"the command says: {done.stderr}")
    expect(until(lambda: "code: " in thief.log(), 4), "its session stays open")


@case()
def another_fleets_keys_are_withdrawn_while_the_store_is_away(control: bool) -> None:
    """The settings name another fleet's ledger by mistake. In the control the store is there."""
    store = Path("store").absolute()
    fleet = Fleet(ledger=Ledger(), folder=store)
    listed = "SELECT fingerprints FROM signers WHERE source = ''"
    theirs = Ledger()
    Fleet(name="other", ledger=theirs, folder=Path("theirs").absolute())
    before = theirs.sql(listed)
    need(before, "the other ledger lists no key")
    if not control:
        store.rename("unmounted")
    config.put(fleet.config, "courier.ledger", theirs.url())
    done = fleet.homing("keys", "record-token-keys", check=False)
    expect(done.returncode != 0, f"the command says: {done.stdout}")
    expect(theirs.sql(listed) == before, "the other fleet's keys were withdrawn")
