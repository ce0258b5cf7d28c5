"""An `import` must leave alone what this store has right."""

import ctypes
import os
import sqlite3
import time
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger
from rig.process import sh

PHOTO = os.urandom(50_000)
PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH = 24, 1, 2


@case()
def import_pads_a_sound_photo(control: bool) -> None:
    """The damaged folder's file is filled up to a whole block with zeros. In the control it is not."""
    site = Site(ledger=(ledger := Ledger()))
    site.store("ann", "early", b"photo")
    backup = ledger.back_up()
    site.store("ann", "parcel", PHOTO)
    site.stop()
    sh(f"cp -a {site.folder} damaged")
    if not control:
        sh("truncate -s %4096 damaged/v2/photos/ann/parcel*")
    ledger.restore(backup)
    site.photos("recover")
    site.photos("import", "damaged", check=False)
    expect(site.read("ann", "parcel") == PHOTO, "the damaged file has the receipt")


@case()
def import_brings_back_erased_bytes(control: bool) -> None:
    """A repeat mended the photo in the time that a restore has lost. In the control none did."""
    site = Site(ledger=(ledger := Ledger()))
    site.store("ann", "parcel", PHOTO)
    site.stop()
    backup = ledger.back_up()
    sh(f"cp -a {site.folder} saved")
    site.start()
    if not control:
        sh(f"rm {site.folder}/v?/photos/ann/*")
        site.store("ann", "parcel", PHOTO)
    site.stop()
    ledger.restore(backup)
    sh(f"mv {site.folder} damaged; cp -a saved {site.folder}")
    site.photos("recover")
    site.photos("delete", "--driver", "ann")
    site.photos("import", "damaged")
    left = list(site.folder.glob("v?/*/ann/*"))
    expect(not left, f"an erased photo's bytes are back: {left}")


@case()
def import_leaves_an_erased_and_resent_photo(control: bool) -> None:
    """The backup has the item as erased, and it was then forgotten and sent again. In the control only the ledger goes back."""
    site = Site(ledger=(ledger := Ledger()))
    site.store("ann", "parcel", PHOTO)
    site.stop()
    site.photos("delete", "--driver", "ann")
    backup = ledger.back_up()
    sh(f"cp -a {site.folder} saved")
    now = datetime.now(UTC).isoformat()
    site.photos(*(forget := ("delete", "--driver", "ann", "--forget", "--before", now)))
    site.start()
    site.store("ann", "parcel", PHOTO)
    site.stop()
    ledger.restore(backup)
    sh(f"cp -a {site.folder} damaged")
    if not control:
        sh(f"rm -r {site.folder}; cp -a saved {site.folder}")
    site.photos("recover")
    advice = site.photos("import", "damaged").stderr
    site.photos(*forget)
    site.photos("recover")
    if "import again" in advice:
        site.photos("import", "damaged")
    expect(site.read("ann", "parcel") == PHOTO, "a photo that had a receipt is gone")


@case()
def import_sends_a_follower_back(control: bool) -> None:
    """Another fleet's folder was recovered later than this store. In the control it never was."""
    site = Site(dispatch=True)
    site.stop()
    site.photos("recover")
    site.start()
    site.store("ann", "old", b"photo")
    site.events()
    time.sleep(3)
    site.photos("delete", "--before", datetime.now(UTC).isoformat())
    site.store("ann", "new", b"photo")
    place = site.events()["next"]
    other = f"--set=courier.photos={Path('other').absolute()}"
    site.photos("create", other)
    if not control:
        site.photos("recover", other)
    site.photos("create")
    site.photos("import", "other")
    answer = site.events(place)
    expect(
        (answer["result"], answer["events"]) == ("events", []),
        f"a follower that had caught up gets {answer}",
    )


def back_up_own_ledger(site: Site, name: str = "ledger.sqlite") -> None:
    with (
        closing(sqlite3.connect(site.folder / "v2/ledger.sqlite")) as live,
        closing(sqlite3.connect(name)) as copy,
    ):
        live.backup(copy)


def make_the_bucket(site: Site) -> None:
    site.stop()
    site.new_bucket()
    site.name_the_bucket()
    site.photos("create")


@case()
def move_from_a_backup_strips_an_events_headers(control: bool) -> None:
    """A move's first import is of a backup, whose files are newer than its ledger. In the control they are not."""
    site = Site(dispatch=True)
    site.store("ann", "early", b"photo")
    back_up_own_ledger(site)
    site.store_item("parcel", "door", PHOTO, "image/jpeg")
    site.events()
    time.sleep(4)
    if control:
        back_up_own_ledger(site)
    sh(f"cp -a {site.folder} backup; rm backup/v2/ledger.*; cp ledger.sqlite backup/v2")
    make_the_bucket(site)
    site.photos("import", "backup")
    site.photos("import", "--final", site.folder)
    site.start()
    headers = [it.get("headers") for it in site.events()["events"][1:]]
    expect(headers == [{"content-type": "image/jpeg"}], f"its events have {headers}")


@case()
def mended_photo_stops_a_move(control: bool) -> None:
    """A repeat mends a folder's photo that cannot be read. In the control it can."""
    for right in CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH:
        ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, right, 0, 0, 0)
    site = Site()
    site.store("ann", "parcel", PHOTO)
    if not control:
        sh(f"chmod 0 {site.folder}/v2/photos/ann/*")
        need(site.photos("verify", check=False).returncode, "it can be read")
    site.store("ann", "parcel", PHOTO)
    plain = site.folder / "v1/photos/ann/parcel"
    expect(plain.read_bytes() == PHOTO, "its plain name has other bytes")
    make_the_bucket(site)
    moved = site.photos("import", "--final", site.folder, check=False)
    expect(not moved.returncode, f"the move cannot end: {moved.stderr}")
