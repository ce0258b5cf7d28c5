"""One small item's event is over its stream's `max_msg_size`, and its driver goes on sending."""

import time

from faults.kit.raw_phones import RECEIPT, Phone, heading, pump
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet, setting
from rig.nats import Nats
from rig.process import HOMING


@case()
def oversized_event_stops_every_drivers_events(control: bool) -> None:
    """In the control the first item is no larger than the others."""
    server = Nats(jetstream=True).start()
    server.add_stream("E", "homing.photo.*", max_msg_size=4096)
    settings = [f"dispatch.nats={server.url}", "dispatch.streams.photo=E"]
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    ann, size = Phone(fleet, fleet.token()), 2400 if control else 4096
    need(ann.ask(heading("first", size, "note") + bytes(size)) == RECEIPT, "no receipt")
    for first in range(0, 9000, 90):
        some = [
            ann.open(heading(str(first + it), 2400, "note") + bytes(2400))
            for it in range(90)
        ]
        need(
            pump([ann], lambda: all(ann.ends.get(it) == RECEIPT for it in some), 30),  # noqa: B023
            "no receipts",
        )
    need(
        Phone(fleet, fleet.token("bob")).ask(heading("1", 0, "note")) == RECEIPT,
        "no receipt",
    )
    end, saved = time.monotonic() + 45, {}
    while time.monotonic() < end and "homing.photo.bob" not in saved:
        time.sleep(1)
        saved = server.api("STREAM.INFO.E", subjects_filter=">")["state"].get(
            "subjects", {}
        )
    check = fleet.homing("check", *setting(*settings), check=False).returncode
    warnings = sum(
        '"INFO"' not in it for it in fleet.backends[0].process.log().splitlines()
    )
    say(
        got
        := f"the stream has {saved}, `check` exits with {check}, and {warnings} warnings are logged"
    )
    expect("homing.photo.bob" in saved, got)
