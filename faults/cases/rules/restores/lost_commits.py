"""What a ledger's lost commits had, and no store can give back."""

import re
import shutil
import time
from datetime import UTC, datetime

from faults.kit.tools import Site
from rig.case import case, expect, given, need
from rig.postgres import Ledger


@case()
def recover_dates_the_loss_of_a_small_item(control: bool) -> None:
    """One comes before the ledger's backup, and one after it. In the control both come before."""
    site = Site(ledger=(ledger := Ledger()))
    began = datetime.now(UTC).replace(microsecond=0)
    site.store_item("early", "note", b"shed")
    time.sleep(1)
    between = datetime.now(UTC)
    early = ledger.back_up()
    site.store_item("parcel", "note", b"porch")
    backup = ledger.back_up() if control else early
    site.stop()
    ledger.restore(backup)
    said = site.photos("recover").stdout
    expect(
        site.read("ann", "early", "note") == b"shed", "an item of the backup is gone"
    )
    if site.read("ann", "parcel", "note") is None:
        dated = given(re.search(r"last receipt was at (\S+Z)", said), said)[1]
        is_true = began <= datetime.fromisoformat(dated) < between
        expect(is_true, f"the backup's last receipt is dated {dated}")
        site.start()
        site.store_item("parcel", "note", b"porch")
    expect(site.read("ann", "parcel", "note") == b"porch", "a repeat mends nothing")


@case()
def recover_takes_a_deliverys_only_photo(control: bool) -> None:
    """The store has a write that a dead backend never claimed, and a lost receipt would leave the same.
    In the control `verify` has cleared it.
    """
    site = Site(ledger=Ledger())
    site.store("ann", "parcel", b"porch")
    site.stop()
    key = site.listed()[0]["key"]
    shutil.copy(site.folder / key, site.folder / key.replace("parcel", "other"))
    need(site.read("ann", "other") is None, "it has a receipt already")
    if control:
        site.photos("verify", "--clear-unclaimed")
    site.photos("recover")
    found = site.read("ann", "other")
    expect(found == (None if control else b"porch"), f"the delivery has {found!r}")
    site.start()
    answer = site.send("ann", "other", b"shed")
    expect((answer == "receipt") == control, f"another photo gets: {answer}")
