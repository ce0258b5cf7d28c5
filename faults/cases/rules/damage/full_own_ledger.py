"""Phones fill a folder that has its own ledger."""

import os
from pathlib import Path

from faults.kit.dispatch import App
from faults.kit.small_disks import fleet_on_a_disk_of
from faults.kit.split import start_app
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, drain
from rig.process import HOMING, run, sh

DISK_MIB = 40


def start_on_a_small_disk() -> Fleet:
    settings = "courier.quota_mib=100", "backend.drain=1s"
    return fleet_on_a_disk_of(f"{DISK_MIB}m").start(1, 1, PUBLIC, HOMING, settings)


def fill(fleet: Fleet, driver: str) -> None:
    """Sends photos until one waits, and then small items until one does."""
    for who, name, size in (driver, "-", 100_000), (f"{driver}s", "status", 1000):
        app = start_app(fleet, who)
        Path(who, "body").write_bytes(os.urandom(size))
        for delivery in range(3000):
            app.tell(f"upload {delivery} {name} body")
            if not app.line(5):
                break
        say(f"{who} stored {delivery}")
        app.kill()
    disk = os.statvfs("fleet/photos")
    # The ballast's room, a 32nd, may be free.
    need(disk.f_bavail < disk.f_blocks / 24, "the disk is not full")


@case()
def restart_on_a_full_folder_admits_nobody(control: bool) -> None:
    """Its backend is then restarted. In the control it runs on."""
    fleet = start_on_a_small_disk()
    fill(fleet, "ann")
    if not control:
        drain(fleet.backends[0])
        fleet.backends[0].start()
    need(fleet.homing("photos", "list").stdout, "the ledger cannot be read")
    expect(
        App(fleet, "cat").does("ping", 30),
        "the ledger can be read, but a driver is not admitted in 30 s",
    )


@case()
def spent_ballast_leaves_a_folder_full_for_good(control: bool) -> None:
    """The nightly deletion by age finds nothing, and the operator then deletes more. In the control only the latter runs."""
    fleet = start_on_a_small_disk()
    fill(fleet, "ann")
    need(Path("fleet/photos/v2/ballast").exists(), "there is no ballast")
    if not control:
        say(fleet.homing("photos", "delete", "--before", "90d").stdout)
    fill(fleet, "bob")
    deleted = fleet.homing("photos", "delete", "--driver", "ann", check=False)
    expect(
        deleted.returncode == 0,
        f"`delete` frees nothing: {deleted.stderr.strip().rpartition('/')[2]}",
    )
    app = start_app(fleet, "cat")
    expect(app.does("upload 1 - ../ann/body", 60), "no receipt follows the deletion")


def stores_small_items(fleet: Fleet, driver: str, count: int) -> bool:
    app = start_app(fleet, driver)
    Path(driver, "body").write_bytes(os.urandom(4000))
    for first in range(0, count, 20):
        for delivery in range(first, first + 20):
            app.tell(f"upload {delivery} status body")
        if not all((app.line(60) or "").startswith("ok") for _ in range(20)):
            return False
    return True


@case()
def emptied_ledger_takes_no_small_items(control: bool) -> None:
    """Two backends share a full folder, whose small items are all erased. In the control it is not full."""
    sh("mkdir -p fleet/photos; mount -t tmpfs -o size=128m,mode=700 none fleet/photos")
    fleet = Fleet().start(1, 2, PUBLIC, HOMING)
    need(until(Path("fleet/photos/v2/ballast").exists, 30), "there is no ballast")
    need(stores_small_items(fleet, "ann", 1000), "a sound store gives no receipt")
    if not control:
        run("dd", "if=/dev/zero", "of=fleet/photos/rest", "bs=4k", check=False)
    fleet.homing("photos", "delete", "--driver", "ann", "--forget")
    if not control:
        # A megabyte of what the log has given up, as a photo would take it.
        sh("head -c 1M /dev/zero > fleet/photos/more")
    need(
        until(lambda: Path("fleet/photos/v2/ballast").stat().st_size, 30),
        "the ballast stays empty",
    )
    expect(
        stores_small_items(fleet, "bob", 400),
        "the ledger is empty, and small items wait",
    )


@case()
def own_ledger_is_refused_on_a_tiny_disk(control: bool) -> None:
    """One that is there already still opens. In the control the disk is just large enough."""
    fleet = fleet_on_a_disk_of("128m" if control else "127m")
    fleet.homing("photos", "create")
    other = f"--set=courier.photos={fleet.home}/photos/other"
    run(HOMING, "init", "--dir", "second")
    made = run(
        HOMING, "photos", "create", "--config", "second/homing.toml", other, check=False
    )
    for done in made, fleet.homing("check", check=False):
        is_refused = done.returncode != 0 and "128 MiB" in done.stderr
        expect(is_refused != control, f"it says {done}")
