"""An item is forgotten so that it can be sent with the right headers, and the ledger is then restored."""

import os
import time
from datetime import UTC, datetime

from faults.kit.tools import Site
from rig.case import case, expect, given, need
from rig.postgres import Ledger


@case()
def recover_revives_a_forgotten_items_headers(control: bool) -> None:
    """In the control the second item has other bytes too."""
    site = Site(dispatch=True, ledger=Ledger())
    ledger = given(site.fleet.ledger)
    body = os.urandom(50_000)
    site.store_item("parcel", "scan", body, "text/wrong")
    backup = ledger.back_up()
    time.sleep(1)
    deletion = "delete", "--driver", "ann", "--delivery", "parcel", "--forget"
    ran = datetime.now(UTC).isoformat()
    site.photos(*deletion)
    time.sleep(1)
    body = os.urandom(50_000) if control else body
    site.store_item("parcel", "scan", body, "image/png")
    place = site.events()["next"]

    site.stop()
    ledger.restore(backup)
    site.photos("recover", check=False)
    site.photos(*deletion, "--before", ran)
    site.photos("recover")
    site.start()

    need(site.read("ann", "parcel", "scan") == body, "the item is gone")
    lines = site.listed() + site.events(place)["events"]
    headers = [it.get("headers") for it in lines]
    expect(
        "text/wrong" not in str(headers),
        f"the item was confirmed as image/png, and its listing and new event have the erased one's headers: {headers}",
    )
