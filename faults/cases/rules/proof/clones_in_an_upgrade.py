"""The first backend to be upgraded comes up on a clone."""

from pathlib import Path

from faults.kit.archives import archived_site
from faults.kit.earlier import migrated_fleet
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Node, setting, wait_ready
from rig.process import HOMING, release, sh

OVERLAY = "mount -t overlay -o lowerdir=disk/store,upperdir=disk/changes,workdir=disk/work none disk/copy"
# Later receipts of small items, whose `extras` start with 2.
SMALL_ITEMS = r"""
    INSERT INTO photos (driver, delivery, digest, bytes, object, at_us, extras)
    SELECT driver, ('stop' || n)::bytea, digest, 1, n::text::bytea, at_us + n, '\x02000078'
    FROM photos, generate_series(1, {}) AS n WHERE delivery = 'later'"""


def is_ready(backend: Node) -> bool:
    return "photo store is ready" in backend.process.log()


def is_refused(backend: Node) -> bool:
    return "the store is a copy" in backend.process.log()


@case()
def stale_clone_passes_behind_100000_small_items(control: bool) -> None:
    """They follow the photo that it lacks, in a ledger that has no mark yet. In the control 100 do."""
    site, ledger = archived_site("a895c637-moved")
    # Hard links keep all that a snapshot keeps.
    sh("cp -al photos copy; rm copy/v?/photos/ann/later*")
    ledger.sql(SMALL_ITEMS.format(100 if control else 100_001))
    site.put("courier.photos", Path("copy").absolute())
    backend = site.backend.start()
    need(until(lambda: is_ready(backend) or is_refused(backend), 90), "no verdict")
    expect(
        not is_ready(backend), "a snapshot that lacks a photo is taken for the store"
    )


@case()
def clone_with_its_own_ledger_serves_beside_the_last_release(control: bool) -> None:
    """A folder is cloned with its SQLite ledger. In the control the backend that serves has been upgraded."""
    sh("mkdir disk; mount -t tmpfs none disk; cd disk; mkdir store changes work copy")
    fleet = migrated_fleet("cf46680e", folder=Path("disk/store").absolute())
    first = fleet.backend(program=HOMING if control else release("cf46680e"))
    wait_ready(fleet.balancer(listen=PUBLIC).start(), first.start())
    need(until(lambda: is_ready(first), 60), "the first backend does not serve")
    sh(OVERLAY)
    copy = setting(f"courier.photos={Path('disk/copy').absolute()}")
    second = fleet.backend(*copy, program=HOMING).start()
    need(until(lambda: "the photo store" in second.process.log(), 60), "no verdict")
    expect(not is_ready(second), "a clone gives receipts beside the store")
