"""A step of one backend's clock must close no session whose token is good by the ledger's clock."""

import time

from faults.kit.clocks import Clock
from rig.case import case, expect, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, Probe


@case()
def stepped_clock_ends_open_sessions(control: bool) -> None:
    """One of two backends steps two hours ahead, under tokens of an hour and of 30 s. In the control it does not."""
    fleet = Fleet(ledger=Ledger())
    fleet.balancer(listen=PUBLIC).start()
    clock = Clock(odd := fleet.backend(program=HOMING), 0)
    odd.start()
    wait_ready(*fleet.nodes)
    words = ("ann", "--valid", "1h"), ("bob", "--valid", "30s")
    tokens = [fleet.homing("token", *it).stdout.strip() for it in words]
    ann, bob = (Probe("bare-courier", PUBLIC, fleet.ca, it) for it in tokens)
    ann.do("ping")
    bob.do("ping")
    wait_ready(fleet.backend(program=HOMING).start())
    time.sleep(3)
    clock.set(0 if control else 7200)
    expect(until(lambda: "code: 4" in bob.log(), 40), "a session outlives its token")
    expect(
        ann.does("ping", 20) and "code: 4" not in ann.log(),
        "a token with an hour left is called expired",
    )


@case()
def clock_that_is_set_back_ends_a_session_early(control: bool) -> None:
    """The backend's clock is 50 s ahead for a moment, under a token of 62 s. In the control it does not step."""
    fleet = Fleet(ledger=Ledger())
    fleet.balancer(listen=PUBLIC)
    clock = Clock(fleet.backend(program=HOMING), 0)
    wait_ready(*(it.start() for it in fleet.nodes))
    token = fleet.homing("token", "ann", "--valid", "62s").stdout.strip()
    app = Probe("bare-courier", PUBLIC, fleet.ca, token)
    app.do("ping")
    clock.set(0 if control else 50)
    app.do("ping")
    clock.set(0)
    time.sleep(16)
    answer = app.ask("upload parcel", 20)
    expect(answer.startswith("ok"), f"a token with 45 s left gets `{answer}`")
