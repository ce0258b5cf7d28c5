"""examples/photo_events.py runs through a split of the ledger, and is then started again."""

import sys
import time
from pathlib import Path

from faults.cases.events import start_fleet
from faults.kit.split import driver_in, split, start_app
from rig.case import case, expect, need, until
from rig.fleet import wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import ROOT, Process


@case()
def example_follower_misses_a_new_part(control: bool) -> None:
    """In the control the backend only restarts."""
    Nats().start()
    fleet, seen = start_fleet("backend.drain=1s", ledger=Ledger()), Path("seen")

    def follow() -> Process:
        return Process(
            "follower",
            sys.executable,
            ROOT / "examples/photo_events.py",
            "place",
            output=seen,
        )

    def upload(delivery: str) -> list[str]:
        for part in 2, 1:
            app = start_app(fleet, driver_in(part))
            app.do(f"upload {delivery} - ../photo")
            app.kill()
        return [f"{driver_in(part)} {delivery} " for part in (1, 2)]

    def missed(lines: list[str]) -> list[str]:
        until(lambda: all(it in seen.read_text() for it in lines), 12)
        return [it for it in lines if it not in seen.read_text()]

    Path("photo").write_bytes(bytes(50_000))
    follower = follow()
    need(not missed(upload("before")), "the follower does not work")
    if control:
        fleet.backends[0].stop()
        wait_ready(fleet.backends[0].start())
    else:
        split(fleet)
    faults = [f"it silently misses {it}" for it in missed(upload("after"))]
    follower.kill()
    follower = follow()
    time.sleep(4)
    if not follower.is_running():
        faults.append(f"a restart ends with {follower.log().splitlines()[-1]}")
    expect(not faults, ", and ".join(faults))
