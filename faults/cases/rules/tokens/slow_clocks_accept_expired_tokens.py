"""A token must be of no use once it has expired, whatever time the nodes' clocks show."""

import time

from faults.kit.clocks import Clock
from faults.kit.issuer import Issuer, Key, refusal, trust
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.process import HOMING, Probe

BEHIND = -7200


def start(own_clock: int, other_clocks: int) -> tuple[Fleet, Key]:
    """One backend takes every session. The other clocks are the balancer's and a cordoned backend's."""
    issuer, fleet = Issuer(key := Key("only")), Fleet()
    trust(fleet.config, issuer.url)
    Clock(fleet.balancer(listen=PUBLIC), other_clocks)
    Clock(fleet.backend(program=HOMING), own_clock)
    Clock(fleet.backend(*setting("backend.weight=0"), program=HOMING), other_clocks)
    wait_ready(*(it.start() for it in fleet.nodes))
    time.sleep(3)
    need(not refusal(fleet, key.sign()), "a good token is refused")
    return fleet, key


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
    served = outlives_its_token(*start(0 if control else BEHIND, 0))
    expect(not any(served), f"an expired token gets receipts: {served}")


@case()
def one_slow_clock_turns_fresh_jwts_away(control: bool) -> None:
    """The same, for a JWT that says when it begins."""
    fleet, key = start(0 if control else BEHIND, 0)
    why = refusal(fleet, key.sign(nbf=int(time.time())), 30)
    expect(not why, f"beside a sound backend, a good JWT gets {why}")


@case()
def slow_clocks_outvote_a_sound_one(control: bool) -> None:
    """The two other clocks are two hours behind. In the control they are right."""
    served = outlives_its_token(*start(0, 0 if control else BEHIND))
    expect(not any(served), f"a sound backend serves an expired token: {served}")


@case()
def fast_clocks_outvote_a_sound_one(control: bool) -> None:
    """The two other clocks are half an hour ahead. In the control they are right."""
    fleet, key = start(0, 0 if control else 1800)
    why = refusal(fleet, key.sign(exp=int(time.time()) + 600))
    expect(not why, f"a sound backend refuses a good token: {why}")
