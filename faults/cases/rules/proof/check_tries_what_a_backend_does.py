"""`homing check` fails for whatever would keep a backend from storing photos."""

import os
from contextlib import suppress
from pathlib import Path

from minio.commonconfig import ENABLED, Filter
from minio.lifecycleconfig import Expiration, LifecycleConfig, Rule

from faults.kit.small_disks import fleet_on_a_disk_of
from faults.kit.tools import send
from rig import photos
from rig.case import case, expect, expect_soon, given, need
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING


def expect_failure(fleet: Fleet, control: bool, words: str) -> None:
    done = fleet.homing("check", check=False)
    is_told = done.returncode != 0 and words in done.stderr
    expect(done.returncode == 0 if control else is_told, f"the check says: {done}")


@case()
def check_passes_a_rule_that_expires_the_label(control: bool) -> None:
    """Every object of a bucket expires after 90 days. In the control only old photos of another prefix do."""
    fleet = Fleet(on_minio=True)
    rule = Rule(
        status=ENABLED,
        rule_filter=Filter(prefix="other/" if control else ""),
        rule_id="retention",
        expiration=Expiration(days=90),
    )
    bucket = photos.Bucket(fleet.minio.endpoint).s3
    bucket.set_bucket_lifecycle("photos", LifecycleConfig([rule]))
    expect_failure(fleet, control, 'rule-id="retention"')
    [backend] = fleet.start(1, 1, PUBLIC, HOMING).backends
    expect_soon(lambda: control or "retention" in backend.process.log(), "a warning")


@case()
def check_passes_a_full_folder(control: bool) -> None:
    """Another program leaves 100 kB of the folder's disk free. In the control it leaves 10 MB."""
    fleet = fleet_on_a_disk_of("128m")
    filler = Path("fleet/photos/filler")
    with suppress(OSError), filler.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))
    os.truncate(filler, filler.stat().st_size - (10_000_000 if control else 100_000))
    expect_failure(fleet, control, "space")


@case()
def check_passes_a_folder_without_its_newest_photo(control: bool) -> None:
    """The backend is killed before a mark follows a photo, whose file is then lost. In the control it stays."""
    fleet = Fleet(ledger=Ledger()).start(1, 1, PUBLIC, HOMING)
    ledger = given(fleet.ledger)
    [record] = ledger.sql(
        "SELECT encode(label_written, 'hex') FROM homing.head"
    ).split()
    marks = fleet.home / "photos/v2/marks"
    earlier = {*marks.iterdir()}
    need(send(fleet.ca, fleet.token(), "a", b"a" * 9000, 60) == "receipt", "no receipt")
    fleet.backends[0].kill()
    ledger.sql(f"UPDATE homing.head SET label_written = decode('{record}', 'hex')")
    for mark in {*marks.iterdir()} - earlier:
        mark.unlink()
    [key] = photos.receipts(ledger).values()
    if not control:
        (fleet.home / "photos" / key).unlink()
    expect_failure(fleet, control, key)
