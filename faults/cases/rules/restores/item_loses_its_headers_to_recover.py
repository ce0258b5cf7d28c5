"""An item is written just as the ledger is lost, and its phone gets the receipt after `recover`."""

import os
import threading
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, given, need, until
from rig.fleet import PUBLIC
from rig.process import Probe
from rig.service import Service


@case()
def item_loses_its_headers_to_recover(control: bool) -> None:
    """The ledger dies between the item's write and its commit. In the control the item is sent after the recovery."""
    service, site = Service(), Site(dispatch=True, on_service=True)
    ledger, has_died = given(site.fleet.ledger), threading.Event()
    site.store("ann", "early", b"photo")
    backup = ledger.back_up()

    def hold(method: str, key: str) -> None:
        if method == "PUT" and "parcel" in key and not has_died.is_set():
            ledger.kill()
            has_died.set()

    Path("signature").write_bytes(os.urandom(20_000))
    app = Probe("items", PUBLIC, site.fleet.ca, site.fleet.token())
    queue = "queue parcel signature signature image/png"
    if not control:
        service.hold = hold
        app.do(queue)
        need(has_died.wait(30), "the item is not written")
    site.backend.kill()
    ledger.restore(backup)
    site.photos("recover")
    site.start()
    if control:
        app.do(queue)
    app.do("receipt", seconds=60)

    def events() -> list[dict[str, object]]:
        return [it for it in site.events()["events"] if it["delivery"] == "parcel"]

    need(until(events, 30), "the item has no event")
    has_headers = until(lambda: any("headers" in it for it in events()), 3)
    [row] = [it for it in site.listed() if it["delivery"] == "parcel"]
    expect(
        has_headers and row.get("headers") == {"content-type": "image/png"},
        f"the item has a receipt, and its headers are in neither its row nor its event, whose sha256 is {events()[-1]['sha256']}",
    )
