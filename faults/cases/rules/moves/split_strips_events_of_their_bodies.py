"""The ledger is split, and earlier events of a driver who moves to the new part are read."""

import base64
import json
from pathlib import Path

from faults.cases.events import Subscription, start_fleet
from faults.kit.split import driver_in, fetch, split, start_app
from rig.case import case, expect, need, say, until
from rig.fleet import wait_ready
from rig.nats import Nats
from rig.postgres import Ledger

STATUS = b'{"left": "porch"}'


@case()
def split_strips_events_of_their_bodies(control: bool) -> None:
    """The second item gets its receipt while the stream is full. In the control the backend only restarts."""
    server = Nats(jetstream=True).start()
    stream = {"name": "E", "subjects": ["homing.photo.*"], "discard": "new"}
    server.add_stream("E", "homing.photo.*", discard="new", max_msgs=1)
    fleet = start_fleet("backend.drain=1s", ledger=Ledger(), photo="E")
    events, [backend] = Subscription(server, "unused"), fleet.backends
    Path("status").write_bytes(STATUS)
    app = start_app(fleet, driver_in(2))
    app.do(*(f"upload {n} status ../status application/json" for n in (1, 2)))
    app.kill()
    need(until(lambda: len(fetch(events)) == 2, 30), "the events have no numbers")
    before = fetch(events)
    need(
        all(base64.b64decode(it["body_base64"]) == STATUS for it in before), f"{before}"
    )

    if control:
        backend.stop()
        wait_ready(backend.start())
    else:
        split(fleet)
    need(until(lambda: events.is_answered("homing.photos"), 30), "nobody answers")
    server.api("STREAM.UPDATE.E", **stream, max_msgs=100)
    need(
        until(lambda: server.api("STREAM.INFO.E")["state"]["messages"] == 2, 60),
        "no second event",
    )
    saved = json.loads(
        base64.b64decode(server.api("STREAM.MSG.GET.E", seq=2)["message"]["data"])
    )
    after = fetch(events)
    say("before", before, "\nafter", after, "\nsaved", saved)
    faults = ["homing.photos gives other events"] * (after != before)
    faults += ["the stream saved another event"] * (saved != before[1])
    shown = {name: saved.get(name) for name in ("body_base64", "headers", "key")}
    expect(not faults, f"{', and '.join(faults)}: {shown}")
