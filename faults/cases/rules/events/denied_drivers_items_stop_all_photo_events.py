from pathlib import Path

from faults.cases.events import deny
from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until
from rig.nats import Nats


@case()
def denied_drivers_items_stop_all_photo_events(control: bool) -> None:
    """NATS denies Ann's photos' subject while she sends 9,000 small items, and Bob then sends one. In the control she sends 300."""
    server = Nats(more=deny("publish", "homing.photo.ann")).start()
    fleet, dispatcher = start(2, server=server, login="admin:any@")
    events = dispatcher.follow("photo.bob")
    body = Path("body").absolute()
    body.write_bytes(b"x" * 4096)
    ann, bob = App(fleet, kind="items"), App(fleet, "bob", kind="items")
    count = 300 if control else 9000
    for number in range(count):
        ann.tell(f"upload parcel{number} status {body}")
        need((ann.line(30) or "").startswith("ok"), "an item gets no receipt")
    bob.do(f"upload parcel status {body}")
    expect(until(lambda: events, 45), "Bob's event is not published in 45 s")
