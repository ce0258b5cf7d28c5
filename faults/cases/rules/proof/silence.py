"""Copies and restores that no running backend can speak of."""

import time
from pathlib import Path

import faults.cases.events  # noqa: F401  # The kit cannot be imported before it.
from faults.kit.archives import PHOTO, archived_site
from faults.kit.split import driver_in, start_app
from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.fleet import Fleet
from rig.postgres import Ledger
from rig.process import sh
from rig.service import Answer, Objects, Request, Service

RECORD = "convert_from(label_written, 'UTF8')::json"


class Filling(Request):
    """It fills by a flag, which also reaches the connections that are open."""

    is_full = False

    def act(self, objects: Objects, key: str, body: bytes) -> Answer:
        if self.is_full and self.command == "PUT":
            return 507, b""
        return super().act(objects, key, body)


def lose_memory() -> None:
    [file] = Path().rglob("ledger-commits")
    file.unlink()


def has_receipt(fleet: Fleet, driver: str, body: str) -> bool:
    """The body is a small item's, so the store gets nothing."""
    app = start_app(fleet, driver)
    Path(driver, "item").write_text(body)
    answer = app.does("upload parcel status item", 15)
    app.kill()
    return answer


@case()
def restore_of_a_later_part_goes_unseen(control: bool) -> None:
    """The second part loses a receipt, and the backend its state. In the control it keeps that."""
    site, first, second = Site(), Ledger(), Ledger()
    site.stop()
    site.put("courier.ledger", f"{first.url()} {second.url()}")
    site.photos("create")
    site.start()

    def marks() -> int:
        return int(first.sql(f"SELECT {RECORD}->'mark'->'number' FROM head"))

    backup = second.back_up()
    need(has_receipt(site.fleet, driver_in(2), "porch"), "no receipt")
    before = marks()
    need(until(lambda: marks() > before + 1, 60, 0.3), "no mark follows")
    site.backend.kill()
    if not control:
        lose_memory()
    second.restore(backup)
    site.backend.start()
    is_twice = has_receipt(site.fleet, driver_in(2), "shed")
    expect(not is_twice, "one item has receipts for two bodies")
    site.photos("recover")
    expect(site.send("ann", "next", b"door", 60) == "receipt", "`recover` is no remedy")


@case()
def restore_of_a_folders_ledger_goes_unseen(control: bool) -> None:
    """A folder's own ledger loses a receipt, and the backend its state. In the control it keeps that."""
    site = Site()
    site.stop()
    sh(f"mkdir backup; cp -a {site.folder}/v2/ledger.sqlite* backup")
    site.start()
    need(has_receipt(site.fleet, "ann", "porch"), "no receipt")
    until((site.folder / "v1/commits").exists, 30)
    site.backend.kill()
    if not control:
        lose_memory()
    sh(f"rm {site.folder}/v2/ledger.sqlite*; cp -a backup/* {site.folder}/v2")
    site.backend.start()
    is_twice = has_receipt(site.fleet, "ann", "shed")
    expect(not is_twice, "one item has receipts for two bodies")
    site.photos("recover")
    expect(site.send("ann", "next", b"door", 60) == "receipt", "`recover` is no remedy")


@case()
def recover_guards_a_restore_that_nothing_shows(control: bool) -> None:
    """A ledger loses a receipt that no mark has followed, and the backend its state, so the operator must say so.
    In the control the backend keeps its state, and notices by itself.
    """
    Service().RequestHandlerClass = Filling
    site = Site(on_service=True)
    assert site.fleet.ledger
    Filling.is_full = True
    # The backup must have the record of any mark that was already on its way.
    time.sleep(2)
    backup = site.fleet.ledger.back_up()
    need(has_receipt(site.fleet, "ann", "porch"), "no receipt")
    site.backend.kill()
    if not control:
        lose_memory()
    Filling.is_full = False
    site.fleet.ledger.restore(backup)
    if control:
        site.backend.start()
        is_twice = has_receipt(site.fleet, "ann", "shed")
        expect(not is_twice, "one item has receipts for two bodies")
    else:
        said = site.photos("recover").stdout
        expect("small items" in said, "`recover` is silent about the loss")
        site.start()
        expect(has_receipt(site.fleet, "ann", "porch"), "the repeat has no receipt")
        expect(site.read("ann", "parcel", "status") == b"porch", "it is not back")


@case()
def upgrade_refuses_a_store_that_lost_a_photo_for_good(control: bool) -> None:
    """The newest photo of a895c637 is lost, and the operator follows the log. In the control that release's `recover` has run, which sets only the epoch."""
    site, ledger = archived_site("a895c637-moved")
    sh(f"rm {site.folder}/v?/photos/ann/later*")
    if control:
        ledger.sql("UPDATE head SET epoch = (SELECT max(at_us) FROM photos) / 1000000")
    site.backend.start()
    if not control:
        remedy = "run `homing photos create`"
        is_refused = until(lambda: remedy in site.backend.process.log(), 30)
        expect(is_refused, "a store that lacks a photo is taken unasked")
        site.photos("create")
    expect(site.send("ann", "later", PHOTO, 60) == "receipt", "it stays refused")
    expect(site.read("ann", "later") == PHOTO, "the repeat mends nothing")
