"""The ledger is split while some events wait for their stream, and their driver moves to the new part."""

import base64
import json
import time
from pathlib import Path

from faults.cases.events import Subscription, start_fleet
from faults.kit.split import driver_in, fetch, split, start_app
from rig.case import case, expect, need, until
from rig.nats import Nats
from rig.postgres import Ledger


@case(tries=3)
def split_saves_a_drivers_events_out_of_order(control: bool) -> None:
    """In the control the driver stays in the first part."""
    server = Nats(jetstream=True).start()
    stream = {"name": "E", "subjects": ["homing.photo.*"], "discard": "new"}
    server.add_stream("E", "homing.photo.*", discard="new", max_msgs=1)
    fleet = start_fleet("backend.drain=1s", ledger=Ledger(), photo="E")
    events = Subscription(server, "unused")
    Path("photo").write_bytes(bytes(5000))
    app = start_app(fleet, driver_in(1 if control else 2))
    app.do(*(f"upload {n} - ../photo" for n in range(5)))
    need(until(lambda: len(fetch(events)) == 5, 30), "the events have no numbers")
    split(fleet)
    app.do(*(f"upload {n} - ../photo" for n in range(5, 10)), seconds=60)
    time.sleep(1)
    server.api("STREAM.UPDATE.E", **stream, max_msgs=100)
    has_all = until(lambda: server.api("STREAM.INFO.E")["state"]["messages"] == 10, 60)
    expect(has_all, "the stream lacks some events")
    saved = (
        server.api("STREAM.MSG.GET.E", seq=n)["message"]["data"] for n in range(1, 11)
    )
    order = [int(json.loads(base64.b64decode(it))["delivery"]) for it in saved]
    expect(order == sorted(order), f"the stream has one driver's photos as {order}")
