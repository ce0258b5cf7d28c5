"""One backend's wrong clock must not make phones give up valid tokens."""

import time

from faults.kit.clocks import Clock
from rig.case import case, expect, say, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.process import HOMING, Probe


@case()
def one_fast_clock_logs_drivers_out(control: bool) -> None:
    """Tokens last an hour, and one backend of two is two hours ahead. In the control its clock is right."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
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
def fast_clock_keeps_drawing_phones(control: bool) -> None:
    """One backend of two steps two hours ahead, and is later set. In the control it is only two minutes ahead."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    clock = Clock(odd := fleet.backend(program=HOMING), 0)
    wait_ready(odd.start())
    time.sleep(3)
    clock.set(120 if control else 7200)
    token = fleet.homing("token", "ann", "--valid", "1h").stdout.strip()
    for _ in range(40):
        expect(
            Probe("bare-courier", PUBLIC, fleet.ca, token).does("ping", 20), "no ping"
        )
        if is_impaired := "impaired" in odd.grade():
            break
    expect(is_impaired != control, f"it says {odd.grade()}")
    clock.set(0)
    expect(until(lambda: "impaired" not in odd.grade(), 15), "it stays impaired")
