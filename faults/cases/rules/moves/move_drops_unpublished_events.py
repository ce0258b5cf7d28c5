"""`homing photos create` moves a folder's own ledger into PostgreSQL, before the fleet gets dispatch."""

from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.postgres import Ledger


@case()
def move_drops_unpublished_events(control: bool) -> None:
    """The ledger moves while three events wait in it. In the control it stays."""
    site = Site()
    for number in range(3):
        site.store("ann", f"early-{number}", b"photo")
    site.stop()
    if not control:
        site.put("courier.ledger", Ledger().url())
    site.photos("create")
    site.add_dispatch()
    site.start()
    site.store("ann", "late", b"photo")
    need(len(site.listed()) == 4, "some receipts are gone")

    def announced() -> list[str]:
        return [it["delivery"] for it in site.events()["events"]]

    need(until(lambda: "late" in announced(), 20), "a new photo gets no event")
    is_whole = until(lambda: len(announced()) == 4, 3)
    expect(
        is_whole, f"four photos have receipts, and the only events are {announced()}"
    )
