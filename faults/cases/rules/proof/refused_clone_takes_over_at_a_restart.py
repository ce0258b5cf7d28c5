"""A backend on a clone of a folder with its own ledger has been refused. Then the good backend is restarted."""

from pathlib import Path

from faults.kit.tools import send
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, setting
from rig.process import HOMING, sh

READY = "homing_photo_store_ready"


@case()
def refused_clone_takes_over_at_a_restart(control: bool) -> None:
    """In the control the good backend runs on."""
    sh("mkdir disk; mount -t tmpfs none disk; cd disk; mkdir store changes work copy")
    fleet = Fleet(folder=Path("disk/store").absolute())
    [first] = fleet.start(1, 1, PUBLIC, HOMING).backends
    # A snapshot on another device: it shares nothing with the store but its label's inode and time.
    first.pause()
    sh("""cd disk; cp -a store frozen; ln -f store/v1/label frozen/v1/label
        mount -t overlay -o lowerdir=frozen,upperdir=changes,workdir=work none copy""")
    first.resume()
    need(send(fleet.ca, fleet.token(), "parcel", b"porch") == "receipt", "no receipt")
    copy = setting(f"courier.photos={Path('disk/copy').absolute()}")
    second = fleet.backend(*copy, program=HOMING).start()
    need(until(lambda: "the photo store" in second.process.log(), 30), "no verdict")
    say("the clone is refused:", "is a copy" in second.process.log())
    if not control:
        first.stop()
        until(lambda: second.metric(READY), 3)
        first.start()
    is_served = until(lambda: first.metric(READY), 15)
    other = "receipt" in (
        send(fleet.ca, fleet.token(), "parcel", b"shed") for _ in range(10)
    )
    expect(
        is_served and not other,
        f"a second photo has the delivery's receipt: {other}; the real store is accepted: {is_served}",
    )
