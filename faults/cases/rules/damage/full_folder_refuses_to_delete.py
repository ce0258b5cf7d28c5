"""Phones fill the disk of a folder that has its own ledger, and the operator tries to free some space."""

import random
from pathlib import Path

from faults.kit.small_disks import fleet_on_a_disk_of
from faults.kit.split import start_app
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC
from rig.process import HOMING


@case()
def full_folder_refuses_to_delete(control: bool) -> None:
    """In the control the disk has room for all that is sent."""
    fleet = fleet_on_a_disk_of("100m" if control else "40m").start(1, 1, PUBLIC, HOMING)
    [backend] = fleet.backends
    Path("photo").write_bytes(random.Random(1).randbytes(100_000))
    Path("status").write_bytes(random.Random(2).randbytes(1000))
    apps = [start_app(fleet, f"driver{n}") for n in range(4)]
    for app in apps:
        for delivery in range(110):
            app.tell(f"upload {delivery} - ../photo")
    stored = 'homing_photos_total{outcome="stored"}'
    is_over = until(
        lambda: (
            '"cause":"full"' in backend.process.log() or backend.metric(stored) == 440
        ),
        60,
    )
    need(is_over, "the photos neither fill the disk nor get their receipts")
    # Small items go to the ledger, and take what room no photo fits in.
    apps.append(start_app(fleet, "ann"))
    for delivery in range(2000):
        apps[-1].tell(f"upload {delivery} status ../status")
        if not apps[-1].line(5):
            break
    say(f"{delivery} small items were stored")
    for app in apps:
        app.kill()

    deleted = fleet.homing("photos", "delete", "--driver", "driver0", check=False)
    expect(
        deleted.returncode == 0,
        f"`delete` frees nothing: {deleted.stderr.strip().rpartition('/')[2]}",
    )
    expect(
        start_app(fleet, "bob").does("upload 1 - ../photo", 30),
        "no receipt follows the deletion",
    )
