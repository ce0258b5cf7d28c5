"""An update is kept for a driver who is away, and the fleet's ledger is then replaced."""

from collections.abc import Callable

from faults.kit.tools import Site
from rig.case import expect, need


def keep_through(move: Callable[[Site], None]) -> None:
    site = Site(dispatch=True)
    site.store("ann", "parcel", b"photo")
    answer = site.ask("update.ann", b"new route", sequence=1, keep=86400)
    need(answer["result"] == "kept", f"the update is not kept: {answer}")
    site.stop()
    move(site)
    site.start()
    need(site.read("ann", "parcel") == b"photo", "the photo has not moved")
    phone = site.listen("ann")
    shown = phone.line(15)
    answer = site.ask("presence.ann")
    need(answer["result"] == "online", f"the phone has not arrived: {answer}")
    expect(
        shown == "0 new route",
        "an update that was answered `kept` never reaches the phone",
    )
