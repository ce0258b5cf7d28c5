"""A disk fails during its backup, which is left with half a photo. The operator follows steps 1 to 4 of a restore."""

import os
import shutil
import sqlite3
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, given
from rig.process import run
from rig.service import Service


@case()
def import_sets_aside_what_recover_got_damaged(control: bool) -> None:
    """In the control the backup has none of that photo."""
    site = Site()
    site.store("ann", "early", b"photo")
    source, copy = (
        sqlite3.connect(site.folder / "v2/ledger.sqlite"),
        sqlite3.connect("ledger.backup"),
    )
    source.backup(copy)
    source.close()
    copy.close()
    photo = os.urandom(200_000)
    site.store("ann", "parcel", photo)
    site.stop()
    run("cp", "-a", site.folder, "backup")
    for file in Path("backup").glob("v?/photos/ann/parcel*"):
        if control:
            file.unlink()
        else:
            os.truncate(file, 131_072)

    damaged = site.folder.rename(Path("damaged").absolute())
    run("cp", "-a", "backup", site.folder)
    for file in site.folder.glob("v2/ledger.sqlite*"):
        file.unlink()
    shutil.copy("ledger.backup", site.folder / "v2/ledger.sqlite")
    site.photos("recover")
    site.photos("import", damaged, check=False)
    verified = site.photos("recover", check=False).returncode
    site.start()

    read = site.read("ann", "parcel") or b""
    repeat = site.send("ann", "parcel", photo)
    expect(
        read == photo and repeat == "receipt",
        f"read gives {len(read)} of {len(photo)} bytes, recover exits with {verified}, and the true photo gets: {repeat}",
    )


@case()
def recover_keeps_the_digest_of_half_a_photo(control: bool) -> None:
    """The whole photo is copied into a bucket, over its start. In the control there was none of it."""
    service, site, photo = Service(), Site(True, on_service=True), os.urandom(200_000)
    backup = given(site.fleet.ledger).back_up()
    site.store("ann", "parcel", photo)
    site.stop()
    key = site.listed()[0]["key"]
    whole = service.objects.pop(key)
    if not control:
        service.objects[key] = photo[:131_072], whole[1]
    given(site.fleet.ledger).restore(backup)
    site.photos("recover")
    service.objects[key] = whole
    named = site.photos("recover", check=False).stdout
    if not control:
        # It cannot tell this from a photo that has grown, so the operator chooses.
        [start] = [k for k, it in service.objects.items() if it[0] == photo[:131_072]]
        expect(key in named and start in named, "the two copies are not named")
        expect(site.read("ann", "parcel") is None, "one of them is served meanwhile")
        del service.objects[start]
    site.photos("verify")
    expect(site.read("ann", "parcel") == photo, "the whole photo is called damaged")
    site.start()
    sizes = [it["bytes"] for it in site.events()["events"]]
    expect(sizes == [len(photo)], f"its events give the sizes {sizes}")
