"""A phone whose JWT's key is gone must be refused, or it never asks its source for the token that works."""

import threading
import time
from pathlib import Path

from faults.kit.app import App
from faults.kit.fleets import echoes
from faults.kit.issuer import Issuer, Key, refusal, trust
from rig import config, gateway
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Probe, Process, release


def start(key: Key, backends: int) -> tuple[Issuer, Fleet]:
    issuer, fleet = Issuer(key), Fleet()
    trust(fleet.config, issuer.url if backends == 1 else issuer.file)
    return issuer, fleet.start(1, backends, PUBLIC, HOMING)


def expect_answers(fleet: Fleet, old: Key, new: Key, phones: int) -> None:
    """Each phone starts with a token under `old`. From then on its source has one under `new`."""
    apps = {it: App(fleet, token=Path(it)) for it in map(str, range(phones))}
    for driver, app in apps.items():
        Path(driver).write_text(old.sign(sub=driver))
        app.do(f"open {driver} phone-{driver}")
    time.sleep(1)
    for driver in apps:
        Path(driver).write_text(new.sign(sub=driver))
    began = time.monotonic()
    for app in apps.values():
        app.tell("20 upload parcel normal 100 1")
    # One that was refused twice before its source changed gives an error.
    late = sum((it.line(40) or "timeout").startswith("timeout") for it in apps.values())
    say(f"the last answer took {time.monotonic() - began:.1f} s")
    expect(not late, f"{late} of {phones} phones keep a dead token for 20 s")


@case()
def replaced_keys_jwt_waits_out_a_key_outage(control: bool) -> None:
    """The backend has seen a key replaced under its `kid`. Then the keys cannot be fetched, but in the control they can."""
    issuer, fleet = start(old := Key("main"), 1)
    issuer.publish(new := Key("main"))
    need(until(lambda: not refusal(fleet, new.sign()), 30, 1), "the key is not taken")
    issuer.is_down = not control
    expect_answers(fleet, old, new, 1)


@case(tries=2)
def large_fleet_is_slow_to_refuse_a_dead_jwt(control: bool) -> None:
    """The key was withdrawn before the 40 backends started. The control has one backend."""
    _, fleet = start(new := Key("new"), 1 if control else 40)
    expect_answers(fleet, Key("old"), new, 40)


@case()
def unseen_keys_jwt_waits_out_a_key_outage(control: bool) -> None:
    """The key was replaced under its `kid` before the backend started. Then the keys cannot be fetched, but in the control they can."""
    issuer, fleet = start(new := Key("main"), 1)
    issuer.is_down = not control
    expect_answers(fleet, Key("main"), new, 1)


@case()
def app_with_no_source_is_refused_after_a_key_outage(control: bool) -> None:
    """The same, for an app that would call `set_token` after a refusal. The outage then ends."""
    issuer, fleet = start(Key("main"), 1)
    issuer.is_down = not control
    app = Probe("bare-courier", PUBLIC, fleet.ca, Key("main").sign())
    app.tell("upload parcel")
    early = app.line(6)
    expect(control or not early, f"a token that nobody can judge gets `{early}`")
    issuer.is_down = False
    answer = early or app.line(30) or "no answer"
    expect("not valid" in answer, f"a dead token is not refused: {answer}")


@case()
def released_client_waits_out_a_key_outage(control: bool) -> None:
    """The same, for `homing connect` of the last release, whose source is a file."""
    issuer, fleet = Issuer(new := Key("main")), Fleet()
    trust(fleet.config, issuer.url)
    config.put(fleet.config, "services.api", f"tcp://{gateway.serve(gateway.Echo)}")
    fleet.start(1, 1, PUBLIC, HOMING)
    issuer.is_down = not control
    (token := Path("token").absolute()).write_text(Key("main").sign())
    place = "--name", "localhost", "--listen", "127.0.0.1:8000", "--ca", fleet.ca
    words = "connect", PUBLIC, *place, "--service", "api", "--token-file", token
    need(Process("connect", release("cf46680e"), *words).line(60), "it did not start")
    time.sleep(1)
    token.write_text(new.sign())
    expect(until(lambda: echoes(8000), 30), "the client keeps its dead token")


@case()
def slow_fetches_outlast_a_dead_jwts_visit(control: bool) -> None:
    """A fetch takes 3 s, and a phone with a dead token comes as one begins. In the control it takes no time."""
    issuer, fleet = start(Key("main"), 1)
    began = threading.Event()

    def linger() -> None:
        began.set()
        time.sleep(0 if control else 3)

    issuer.on_fetch = linger
    Probe("bare-courier", PUBLIC, fleet.ca, Key("old").sign(sub="bob")).tell("ping")
    need(began.wait(20), "no fetch begins")
    app = Probe("bare-courier", PUBLIC, fleet.ca, Key("old").sign())
    expect("not valid" in app.ask("upload parcel", 40), "a dead token is not refused")
    expect("code: 7" not in app.log(), "it is not refused on its first visit")
