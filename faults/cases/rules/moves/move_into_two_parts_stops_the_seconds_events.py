"""A folder's own ledger moves into PostgreSQL, and `courier.ledger` names two empty databases."""

import faults.cases.events  # noqa: F401  # The kit cannot be imported before it.
from faults.kit.split import driver_in
from faults.kit.tools import Site
from rig.case import case, expect, until
from rig.postgres import Ledger


@case()
def move_into_two_parts_stops_the_seconds_events(control: bool) -> None:
    """In the control it names one."""
    site, parts = Site(dispatch=True), 1 if control else 2
    site.store(driver_in(2), "early", b"photo")
    site.stop()
    site.put("courier.ledger", " ".join(Ledger().url() for _ in range(parts)))
    site.photos("create")
    site.start()
    site.store(driver_in(2), "late", b"photo")

    def has_event() -> bool:
        events = site.events({"part": parts - 1}).get("events", [])
        return any(it["delivery"] == "late" for it in events)

    expect(
        until(has_event, 15),
        f"a photo of the second part has a receipt and no event; the backend has panicked: {'panicked' in site.backend.process.log()}; it is ready: {site.backend.is_ready()}",
    )
