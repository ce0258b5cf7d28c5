"""A folder whose ledger is PostgreSQL is restored, and what is left of the damaged one is imported."""

import os
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger
from rig.process import run


@case()
def import_skips_a_shared_folders_items(control: bool) -> None:
    """A signature of 20 kB comes after the backup. In the control the same bytes are a delivery's photo."""
    store, signature = Path("store").absolute(), os.urandom(20_000)
    site = Site(folder=store, ledger=Ledger())
    run("cp", "-a", store, "backup")
    site.store("ann", "parcel", b"photo")
    site.store_item("letter", "-" if control else "signature", signature)
    names = ["ann", "letter", *["signature"] * (not control)]
    need(site.read(*names) == signature, "the signature is not stored")
    site.stop()
    store.rename("damaged")
    run("cp", "-a", "backup", store)
    recovered = site.photos("recover", check=False)
    need(recovered.stdout.count('"missing"') == 2, "the two are not named as missing")
    imported = site.photos("import", "damaged", check=False)
    need(site.read("ann", "parcel") == b"photo", "the photo is not mended")
    expect(
        site.read(*names) == signature,
        f"the signature is still missing, after import exited with {imported.returncode}: {imported.stdout.strip()}",
    )
