"""A rebuilt receipt meets a longer copy of its key, and no ledger knows which of the two is whole."""

import json
import os
import time
from pathlib import Path

from faults.kit import archives
from faults.kit.tools import Site
from rig.case import case, expect, given, need
from rig.postgres import Ledger
from rig.process import sh
from rig.service import Service

PHOTO, GARBAGE = os.urandom(50_000), b"another file's block" * 100


def undecided(site: Site) -> list[str]:
    """The keys that `recover` names. Meanwhile no other bytes may be served."""
    done = site.photos("recover", check=False)
    expect(site.read("ann", "parcel") in (None, PHOTO), "a damaged copy is served")
    lines = [json.loads(it) for it in done.stdout.splitlines() if it.startswith("{")]
    keys = [it["key"] for it in lines if it.get("finding") == "undecided"]
    expect(done.returncode == bool(keys), f"`recover` exits with {done.returncode}")
    return keys


def expect_the_photo(site: Site) -> None:
    site.photos("verify")
    expect(site.read("ann", "parcel") == PHOTO, "the photo is lost")
    site.start()
    expect(site.send("ann", "parcel", PHOTO) == "receipt", "its repeat is refused")
    sizes = [it["bytes"] for it in site.events()["events"][1:]]
    expect(sizes == [len(PHOTO)], f"its events give the sizes {sizes}")


def import_beside(restored: bytes, damaged: bytes, again: bool = False) -> None:
    site = Site(dispatch=True, ledger=(ledger := Ledger()))
    site.store("ann", "early", b"photo")
    backup = ledger.back_up()
    site.store("ann", "parcel", PHOTO)
    site.stop()
    key = site.listed()[1]["key"]
    sh(f"cp -a {site.folder} damaged")
    (site.folder / key).write_bytes(restored)
    Path("damaged", key).write_bytes(damaged)
    ledger.restore(backup)
    site.photos("recover")
    for _ in range(2):
        site.photos("import", "damaged", check=False)
    for key in undecided(site):
        if (site.folder / key).read_bytes() != PHOTO:
            (site.folder / key).unlink()
    if again:
        site.photos("verify")
        site.photos("import", "damaged", check=False)
        expect(site.read("ann", "parcel") == PHOTO, "the choice is undone")
    expect_the_photo(site)


@case()
def import_takes_a_grown_copy(control: bool) -> None:
    """The damaged folder's file has gained other bytes. In the control it has not."""
    import_beside(PHOTO, PHOTO if control else PHOTO + GARBAGE)


@case()
def import_leaves_the_receipt_with_half_a_photo(control: bool) -> None:
    """The backup's file is cut short. In the control it is whole."""
    import_beside(PHOTO if control else PHOTO[:32_768], PHOTO)


@case()
def repeated_import_undoes_the_operators_choice(control: bool) -> None:
    """The operator has kept the shorter copy. In the control it was the longer."""
    copies = (PHOTO[:32_768], PHOTO) if control else (PHOTO, PHOTO + GARBAGE)
    import_beside(*copies, again=True)


@case()
def recover_takes_a_grown_copy(control: bool) -> None:
    """What is left of a bucket is copied over the photo, and has gained other bytes. In the control it has not."""
    service, site = Service(), Site(True, on_service=True)
    site.store("ann", "early", b"photo")
    backup = given(site.fleet.ledger).back_up()
    site.store("ann", "parcel", PHOTO)
    site.stop()
    key = site.listed()[1]["key"]
    given(site.fleet.ledger).restore(backup)
    site.photos("recover")
    need(site.read("ann", "parcel") == PHOTO, "no receipt is rebuilt")
    if not control:
        service.objects[key] = PHOTO + GARBAGE, service.objects[key][1]
    for key in undecided(site):
        if service.objects[key][0] != PHOTO:
            del service.objects[key]
    expect_the_photo(site)


@case()
def undecided_copy_of_an_erased_photo_is_named(control: bool) -> None:
    """The photo's key has no time, as a895c637 wrote it, and a restore has lost its receipt. In the control no copy has grown."""
    site, ledger = archives.archived_site("a895c637-moved")
    sh(f"cp -a {site.folder} damaged")
    grown = archives.PHOTO + GARBAGE * (not control)
    Path("damaged", site.listed()[-1]["key"]).write_bytes(grown)
    ledger.sql("DELETE FROM photos WHERE delivery = 'later'")
    site.photos("recover")
    due = time.strftime("%FT%TZ", time.gmtime(time.time() + 2))
    time.sleep(3)
    site.photos("import", "damaged", check=False)
    site.photos("delete", "--before", due)
    expect(site.read("ann", "later") is None, "the erased photo is served")
    find = f"cd {site.folder}; find v? -type f -path '*/ann/*'"
    lines = map(json.loads, site.photos("verify").stdout.splitlines())
    named = {it["key"] for it in lines if it["finding"] == "unclaimed"}
    expect({*sh(find).split()} == named, f"{sh(find)} is left, and {named} is named")
    site.photos("verify", "--clear-unclaimed")
    expect(not sh(find), f"a copy of the erased photo is left: {sh(find)}")
