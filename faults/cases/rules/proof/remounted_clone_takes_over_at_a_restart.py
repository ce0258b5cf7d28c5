"""A running backend's folder is replaced by a clone, which it refuses. Then the good backend is restarted."""

from pathlib import Path

from faults.kit.tools import send
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, setting
from rig.process import HOMING, sh

READY = "homing_photo_store_ready"


def remount(control: bool, second_gives_it: bool) -> None:
    """In the control the second backend has the clone from its start."""
    sh("mkdir disk; mount -t tmpfs none disk; cd disk; mkdir store changes work copy")
    fleet = Fleet(folder=Path("disk/store").absolute())
    [first] = fleet.start(1, 1, PUBLIC, HOMING).backends
    sh("ln -s disk/store way")
    way = setting(f"courier.photos={Path('way').absolute()}")
    second = fleet.backend(*way, program=HOMING).start()
    need(until(lambda: second.metric(READY), 30), "the second does not serve")
    if control:
        second.stop()
    # A snapshot on another device: it shares nothing with the store but its label's inode and time.
    running = [first] if control else [first, second]
    for backend in running:
        backend.pause()
    sh("""cd disk; cp -a store frozen; ln -f store/v1/label frozen/v1/label
        mount -t overlay -o lowerdir=frozen,upperdir=changes,workdir=work none copy""")
    giver = running.pop(-1 if second_gives_it else 0)
    giver.resume()
    need(send(fleet.ca, fleet.token(), "parcel", b"porch") == "receipt", "no receipt")
    for backend in running:
        backend.resume()
    sh("ln -s disk/copy next; mv -T next way")
    if control:
        second.start()
    if giver is second:
        # It refuses the clone for lacking its own commit.
        need(until(lambda: not second.metric(READY), 30), "it is not refused")
    else:
        need(
            until(lambda: "is a copy" in second.process.log(), 30), "it is not refused"
        )
    first.stop()
    until(lambda: second.metric(READY), 5)
    first.start()
    is_served = until(lambda: first.metric(READY), 15)
    other = "receipt" in (
        send(fleet.ca, fleet.token(), "parcel", b"shed", 5) for _ in range(5)
    )
    expect(
        is_served and not other,
        f"a second photo has the delivery's receipt: {other}; the real store is accepted: {is_served}",
    )


@case()
def remounted_clone_takes_over_at_a_restart(control: bool) -> None:
    remount(control, second_gives_it=False)


@case()
def remounted_clone_takes_over_from_its_own_receipt(control: bool) -> None:
    remount(control, second_gives_it=True)
