"""The first backend to be upgraded comes up on a clone, while one of release 0.3.0 serves the store."""

from pathlib import Path

from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, Node, setting, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, Probe, release, sh

# Hard links keep all that a snapshot keeps.
SNAPSHOT = "cp -alT disk/store disk/copy"
SAME = "mount --bind disk/store disk/copy"
OVERLAY = "mount -t overlay -o lowerdir=disk/store,upperdir=disk/changes,workdir=disk/work none disk/copy"
# Later receipts of small items, whose `extras` start with 2.
SMALL_ITEMS = r"""
    INSERT INTO photos (driver, delivery, digest, bytes, object, at_us, extras)
    SELECT driver, ('stop' || n)::bytea, digest, 1, n::text::bytea, at_us + n, '\x02000078'
    FROM photos, generate_series(1, {}) AS n"""


def start_the_release(ledger: Ledger | None) -> Fleet:
    sh("mkdir disk; mount -t tmpfs none disk; cd disk; mkdir store changes work copy")
    fleet = Fleet(ledger=ledger, folder=Path("disk/store").absolute())
    balancer, first = fleet.balancer(listen=PUBLIC), fleet.backend(program=HOMING)
    first.argv[0] = release("a895c637")
    wait_ready(balancer.start(), first.start())
    return fleet


def on_the_copy(fleet: Fleet) -> Node:
    copy = setting(f"courier.photos={Path('disk/copy').absolute()}")
    return fleet.backend(*copy, program=HOMING).start()


def is_ready(backend: Node) -> bool:
    return "photo store is ready" in backend.process.log()


def is_refused(backend: Node) -> bool:
    return "the store is a copy" in backend.process.log()


@case()
def stale_clone_passes_behind_100000_small_items(control: bool) -> None:
    """They follow the photo that it lacks. In the control 100 do."""
    fleet = start_the_release(ledger := Ledger())
    sh(SNAPSHOT)
    Probe("courier", PUBLIC, fleet.ca, fleet.token()).do("upload 1")
    ledger.sql(SMALL_ITEMS.format(100 if control else 100_001))
    second = on_the_copy(fleet)
    need(until(lambda: is_ready(second) or is_refused(second), 90), "no verdict")
    expect(not is_ready(second), "a snapshot that lacks a photo is taken for the store")


@case()
def fresh_clone_serves_on_beside_the_last_release(control: bool) -> None:
    """The store gets a photo after the clone was taken for it. In the control the copy is the store itself."""
    fleet = start_the_release(Ledger())
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    app.do("upload 1")
    sh(SAME if control else SNAPSHOT)
    second = on_the_copy(fleet)
    need(until(lambda: is_ready(second), 60), "it is never taken")
    app.do("upload 2")
    need("2" in sh("ls disk/store/v1/photos/ann"), "the store lacks the photo")
    has_stopped = until(lambda: is_refused(second), 20 if control else 60)
    expect(has_stopped != control, f"the backend on the copy stops: {has_stopped}")


@case()
def clone_with_its_own_ledger_serves_beside_the_last_release(control: bool) -> None:
    """A folder is cloned with its SQLite ledger. In the control the backend that serves has been upgraded."""
    fleet = start_the_release(None)
    if control:
        [first] = fleet.backends
        first.kill()
        first.argv[0] = HOMING
        first.start()
        need(until(lambda: is_ready(first), 60), "the upgraded backend does not serve")
    sh(OVERLAY)
    second = on_the_copy(fleet)
    need(until(lambda: "the photo store" in second.process.log(), 60), "no verdict")
    expect(not is_ready(second), "a clone gives receipts beside the store")
