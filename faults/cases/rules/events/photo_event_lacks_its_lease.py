import json

from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until


@case()
def photo_event_lacks_its_lease(control: bool) -> None:
    """A photo's event must have an arrival's fields. The control looks at the arrival."""
    fleet, dispatcher = start()
    events = dispatcher.follow("arrived.ann" if control else "photo.ann")
    arrivals = dispatcher.follow("arrived.ann")
    App(fleet).do("upload parcel")
    need(until(lambda: events and arrivals, 20), "no event comes")
    fields = {"driver", "session", "backend", "lease", "time_ms", "number"}
    lacking = fields - set(json.loads(events[0].data))
    expect(not lacking, f"the event lacks {lacking}")
    leases = [json.loads(it[0].data)["lease"] for it in (events, arrivals)]
    expect(leases[0] == leases[1] > 0, f"its lease and the arrival's are {leases}")
