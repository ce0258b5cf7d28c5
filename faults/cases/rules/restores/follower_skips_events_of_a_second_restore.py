"""A ledger is restored from an old backup, and then from a later one that has turned up."""

from faults.kit.tools import Site
from rig.case import case, expect, given
from rig.postgres import Ledger


@case()
def follower_skips_events_of_a_second_restore(control: bool) -> None:
    """In the control only the later backup is restored."""
    site = Site(dispatch=True, ledger=Ledger())
    ledger = given(site.fleet.ledger)
    site.store("ann", "first", b"photo")
    place, older = site.events()["next"], ledger.back_up()
    site.store_item("signed", "note", b"signature")
    site.store("ann", "last", b"photo")
    site.events()
    later, followed = ledger.back_up(), []
    for backup in [later] if control else [older, later]:
        site.stop()
        ledger.restore(backup)
        site.photos("recover")
        site.start()
        answer = site.events(place)
        followed += [it["delivery"] for it in answer["events"]]
        place = answer["next"]
    expect(
        "signed" in followed,
        f"the follower has caught up with {followed}, and never gets the note's event",
    )
