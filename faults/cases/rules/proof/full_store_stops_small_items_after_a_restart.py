"""A backend restarts while the folder is full. Small items need only the ledger."""

from pathlib import Path

from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING, Probe, sh


@case()
def full_store_stops_small_items_after_a_restart(control: bool) -> None:
    """In the control the folder is as full, and the backend runs on."""
    sh("mkdir disk; mount -t tmpfs -o size=16m none disk; mkdir disk/store")
    fleet = Fleet(ledger=Ledger(), folder=Path("disk/store").absolute())
    [backend] = fleet.start(1, 1, PUBLIC, HOMING).backends
    sh("cat /dev/zero >disk/filler 2>/dev/null || true")
    Path("status").write_bytes(b'{"left": "porch"}')

    def has_receipt(delivery: int) -> bool:
        app = Probe("items", PUBLIC, fleet.ca, fleet.token())
        answer = app.does(f"upload {delivery} status status", 40)
        app.kill()
        return answer

    need(has_receipt(1), "a full store takes no small item")
    if not control:
        backend.kill()
        backend.start()
    answer = has_receipt(2)
    say(backend.get("/ready"))
    expect(answer, "a small item gets no receipt in 40 s, though the ledger is sound")
