"""A token must be of no use once it has expired, whatever time the nodes' clocks show."""

import time
from pathlib import Path

from faults.kit.app import App
from faults.kit.clocks import Clock
from faults.kit.issuer import Issuer, Key, refusal, trust
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, Probe

BEHIND = -7200


def start(own_clock: int, other_clocks: int) -> tuple[Fleet, Key, list[Clock]]:
    """One backend takes every session. The other clocks are the balancer's and a cordoned backend's, which it gives too."""
    issuer, fleet = Issuer(key := Key("only")), Fleet(ledger=Ledger())
    trust(fleet.config, issuer.url)
    balancer = fleet.balancer(listen=PUBLIC)
    Clock(fleet.backend(program=HOMING), own_clock)
    cordoned = fleet.backend(*setting("backend.weight=0"), program=HOMING)
    others = [Clock(it, other_clocks) for it in (balancer, cordoned)]
    wait_ready(*(it.start() for it in fleet.nodes))
    time.sleep(3)
    need(not refusal(fleet, key.sign()), "a good token is refused")
    return fleet, key, others


def outlives_its_token(fleet: Fleet, key: Key) -> tuple[bool, bool]:
    """Whether an open session and a new one get receipts 10 s after their token expired."""
    expiry = int(time.time()) + 15
    app = Probe("bare-courier", PUBLIC, fleet.ca, token := key.sign(exp=expiry))
    app.do("ping")
    time.sleep(max(0, expiry + 10 - time.time()))
    return app.does("upload parcel", 15), not refusal(fleet, token)


@case()
def one_slow_clock_accepts_expired_tokens(control: bool) -> None:
    """The backend's clock alone is two hours behind. In the control it is right."""
    served = outlives_its_token(*start(0 if control else BEHIND, 0)[:2])
    expect(not any(served), f"an expired token gets receipts: {served}")


@case()
def one_slow_clock_turns_fresh_jwts_away(control: bool) -> None:
    """The same, for a JWT that says when it begins."""
    fleet, key, _ = start(0 if control else BEHIND, 0)
    why = refusal(fleet, key.sign(nbf=int(time.time())), 30)
    expect(not why, f"beside a sound backend, a good JWT gets {why}")


@case()
def slow_clocks_outvote_a_sound_one(control: bool) -> None:
    """The two other clocks are two hours behind. In the control they are right."""
    served = outlives_its_token(*start(0, 0 if control else BEHIND)[:2])
    expect(not any(served), f"a sound backend serves an expired token: {served}")


@case()
def fast_clocks_outvote_a_sound_one(control: bool) -> None:
    """The two other clocks are half an hour ahead, and are then set. In the control they are right."""
    fleet, key, others = start(0, 0 if control else 1800)
    app = Probe("bare-courier", PUBLIC, fleet.ca, key.sign(exp=int(time.time()) + 600))
    app.tell("upload parcel")
    early = app.line(8)
    for clock in others:
        clock.set(0)
    answer = early or app.line(25) or "no answer"
    expect(answer.startswith("ok"), f"a sound backend refuses a good token: {answer}")


@case()
def fast_clocks_end_a_sound_backends_sessions(control: bool) -> None:
    """The two other clocks step two hours ahead under an open session. In the control they do not."""
    fleet, key, others = start(0, 0)
    app = Probe("bare-courier", PUBLIC, fleet.ca, key.sign())
    app.do("ping")
    for clock in others:
        clock.set(0 if control else 7200)
    time.sleep(8)
    expect(app.does("upload parcel", 15), "an open session gets no receipt")


@case()
def one_slow_clock_keeps_a_phone_from_its_source(control: bool) -> None:
    """The backend's clock alone is two hours behind, and a phone starts with an expired token. In the control it is right."""
    fleet, key, _ = start(0 if control else BEHIND, 0)
    app = App(fleet, token=(source := Path("token")))
    source.write_text(key.sign(exp=int(time.time()) - 60))
    app.do("open ann phone")
    time.sleep(1)
    source.write_text(key.sign())
    # One that was refused twice before its source changed gives an error.
    answer = app.ask("20 upload parcel normal 100 1", 30)
    expect(not answer.startswith("timeout"), "the phone keeps its expired token")


@case()
def session_from_a_tie_of_clocks_outlives_its_token(control: bool) -> None:
    """The first backend is two hours behind its balancer, and admits a phone before a second starts. In the control it is right."""
    issuer, fleet = Issuer(key := Key("only")), Fleet(ledger=Ledger())
    trust(fleet.config, issuer.url)
    fleet.balancer(listen=PUBLIC)
    Clock(fleet.backend(program=HOMING), 0 if control else BEHIND)
    wait_ready(*(it.start() for it in fleet.nodes))
    time.sleep(3)
    app = Probe("bare-courier", PUBLIC, fleet.ca, key.sign(exp=int(time.time()) + 8))
    app.do("ping")
    wait_ready(fleet.backend(*setting("backend.weight=0"), program=HOMING).start())
    time.sleep(12)
    expect(not app.does("upload parcel", 8), "an expired token gets a receipt")


@case()
def clock_that_alone_stays_slow_keeps_its_sessions(control: bool) -> None:
    """All three clocks are two hours behind, and the other two are set under an open session. In the control all are right."""
    behind = 0 if control else BEHIND
    fleet, key, others = start(behind, behind)
    app = Probe("bare-courier", PUBLIC, fleet.ca, key.sign(exp=int(time.time()) + 8))
    app.do("ping")
    for clock in others:
        clock.set(0)
    time.sleep(12)
    expect(not app.does("upload parcel", 15), "an expired token gets a receipt")


@case()
def one_fast_clock_admits_a_jwt_early(control: bool) -> None:
    """The backend's clock alone is half an hour ahead, and a JWT begins in 20 minutes. In the control it is right."""
    fleet, key, _ = start(0 if control else 1800, 0)
    why = refusal(fleet, key.sign(nbf=int(time.time()) + 1200))
    expect(why, "a JWT that has not begun gets a receipt")


@case()
def fast_clocks_end_the_sessions_of_a_tie(control: bool) -> None:
    """A sound backend admits a phone beside a balancer that is two hours ahead, and a backend that is as far ahead joins. In the control all are right."""
    fleet, ahead = Fleet(ledger=Ledger()), 0 if control else 7200
    Clock(fleet.balancer(listen=PUBLIC), ahead)
    fleet.backend(program=HOMING)
    wait_ready(*(it.start() for it in fleet.nodes))
    time.sleep(3)
    token = fleet.homing("token", "ann", "--valid", "1h").stdout.strip()
    app = Probe("bare-courier", PUBLIC, fleet.ca, token)
    app.do("ping")
    Clock(fast := fleet.backend(*setting("backend.weight=0"), program=HOMING), ahead)
    wait_ready(fast.start())
    until(lambda: control or "clock is far from" in fast.process.log(), 30)
    time.sleep(2)
    expect(app.does("upload parcel", 8), "a sound backend serves no good token")
