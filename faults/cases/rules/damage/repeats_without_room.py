"""Stored photos are sent again while the store is full. In each control it has room."""

import random
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect
from rig.postgres import Ledger
from rig.process import sh
from rig.service import Answer, Objects, Request, Service

# The larger is spooled on its way.
PHOTOS = {f"of{it}": random.Random(it).randbytes(it) for it in (50_000, 3_000_000)}


class Full(Request):
    def act(self, objects: Objects, key: str, body: bytes) -> Answer:
        is_refused = self.command == "PUT" and Path("full").exists()
        return (507, b"") if is_refused else super().act(objects, key, body)


def expect_receipts(site: Site) -> None:
    for delivery, photo in PHOTOS.items():
        outcome = site.send("ann", delivery, photo)
        expect(outcome == "receipt", f"a repeat {delivery} bytes gets: {outcome}")
        outcome = site.send("ann", delivery, photo[::-1])
        expect("different" in outcome, f"another photo gets: {outcome}")


@case()
def full_folder_gives_a_repeat_no_receipt(control: bool) -> None:
    sh("mkdir disk; mount -t tmpfs -o size=16m none disk; mkdir disk/store")
    site = Site(ledger=Ledger(), folder=Path("disk/store").absolute())
    for delivery, photo in {"lost": b"porch", **PHOTOS}.items():
        site.store("ann", delivery, photo)
    sh("rm disk/store/v?/photos/ann/lost*")
    fill = "true" if control else "cat /dev/zero >>disk/filler 2>/dev/null || true"
    # At first there is room for the start of a spool.
    sh(f"{fill}; truncate -s -1500K disk/filler")
    expect_receipts(site)
    sh(fill)
    expect_receipts(site)
    site.backend.kill()
    sh(fill)
    site.backend.start()
    expect_receipts(site)
    for delivery in "lost", "new":
        has_receipt = site.send("ann", delivery, b"porch", 3) == "receipt"
        is_stored = site.read("ann", delivery) == b"porch"
        expect(is_stored or not has_receipt, "an unwritten photo gets a receipt")


@case()
def full_bucket_gives_a_repeat_no_receipt(control: bool) -> None:
    Service().RequestHandlerClass = Full
    site = Site(on_service=True)
    for delivery, photo in PHOTOS.items():
        site.store("ann", delivery, photo)
    if not control:
        Path("full").touch()
    expect_receipts(site)
