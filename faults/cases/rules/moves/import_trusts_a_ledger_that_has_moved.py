"""A folder's ledger has moved into PostgreSQL. The folder is later restored, and the damaged one is imported."""

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger
from rig.process import run


@case()
def import_trusts_a_ledger_that_has_moved(control: bool) -> None:
    """A small item from before the move is erased and forgotten after it. In the control that is before the move."""
    site, body = Site(), b"the door code is 4711"
    forget = "delete", "--driver", "ann", "--forget"
    site.store_item("parcel", "note", body)
    site.store("bob", "parcel", b"photo")
    site.stop()
    if control:
        site.photos(*forget)
    site.put("courier.ledger", Ledger().url())
    site.photos("create")
    site.photos(*forget)
    need(site.read("ann", "parcel", "note") is None, "the item is not erased")

    run("cp", "-a", site.folder, "backup")
    site.folder.rename("damaged")
    run("cp", "-a", "backup", site.folder)
    site.photos("recover")
    site.photos("import", "damaged")
    need(site.read("bob", "parcel") == b"photo", "the other photo is gone")
    expect(
        site.read("ann", "parcel", "note") is None,
        "an item that was erased before the backup is served again",
    )
