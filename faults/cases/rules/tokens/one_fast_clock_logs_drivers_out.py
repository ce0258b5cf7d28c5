"""One backend's wrong clock must not make phones give up valid tokens."""

import time

from faults.kit.clocks import Clock
from rig.case import case, expect, say, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, Probe


@case()
def one_fast_clock_logs_drivers_out(control: bool) -> None:
    """Tokens last an hour, and one backend of two is two hours ahead. In the control its clock is right."""
    fleet = Fleet(ledger=Ledger()).start(1, 1, PUBLIC, HOMING)
    odd = fleet.backend(program=HOMING)
    clock = Clock(odd, 0)
    wait_ready(odd.start())
    clock.set(0 if control else 7200)

    tokens = [
        fleet.homing("token", f"driver{n}", "--valid", "1h").stdout.strip()
        for n in range(16)
    ]
    apps = [Probe("bare-courier", PUBLIC, fleet.ca, it) for it in tokens]
    refused = sum(not it.does("ping", 20) for it in apps)
    say(odd.get("/ready"), fleet.homing("status", check=False).stdout)
    clock.set(0)
    odd.kill()
    time.sleep(20)
    stopped = sum(not it.does("ping", 20) for it in apps)
    expect(
        not refused and not stopped,
        f"{refused} of 16 phones were told that a token with an hour left had expired, "
        f"and {stopped} still sent nothing 20 s after that backend had gone",
    )


@case()
def fast_clock_serves_and_warns(control: bool) -> None:
    """The only backend steps two hours ahead. In the control it is only 20 s ahead."""
    fleet = Fleet(ledger=Ledger())
    fleet.balancer(listen=PUBLIC)
    clock = Clock(odd := fleet.backend(program=HOMING), 0)
    wait_ready(*(it.start() for it in fleet.nodes))
    clock.set(20 if control else 7200)
    has_warned = until(lambda: "far from the ledger's" in odd.process.log(), 5)
    expect(bool(has_warned) != control, f"it has warned: {has_warned}")
    token = fleet.homing("token", "ann", "--valid", "1h").stdout.strip()
    expect(Probe("bare-courier", PUBLIC, fleet.ca, token).does("ping", 20), "no ping")
    expect("impaired" not in odd.grade(), f"it says {odd.grade()}")
