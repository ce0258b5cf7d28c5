"""A backend starts on a fresh clone while the only backend that serves is paused."""

from pathlib import Path

from rig.case import case, expect, until
from rig.fleet import PUBLIC, Fleet, setting
from rig.postgres import Ledger
from rig.process import HOMING, sh


@case()
def clone_takes_over_from_a_paused_fleet(control: bool) -> None:
    """In the control the pause ends once the clone is made."""
    fleet = Fleet(ledger=Ledger(), folder=Path("store").absolute())
    [first] = fleet.start(1, 1, PUBLIC, HOMING).backends
    first.pause()
    # Hard links keep all that a snapshot keeps.
    sh("cp -al store copy")
    if control:
        first.resume()
    copy = setting(f"courier.photos={Path('copy').absolute()}")
    second = fleet.backend(*copy, program=HOMING).start()
    is_taken = until(lambda: "photo store is ready" in second.process.log(), 40)
    expect(not is_taken, "the clone is taken for the store")
