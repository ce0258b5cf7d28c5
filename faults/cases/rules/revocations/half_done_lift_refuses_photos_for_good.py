"""A lift comes while its driver's part of a split ledger is away for a moment."""

import json
import time

from faults.cases.events import Subscription, start_fleet
from faults.kit.split import driver_in, split
from faults.kit.tools import ask
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import Probe


@case()
def half_done_lift_refuses_photos_for_good(control: bool) -> None:
    """In the control the part restarts just before the lift."""
    server = Nats().start()
    fleet, driver = start_fleet("backend.drain=1s", ledger=Ledger()), driver_in(2)
    second, link = split(fleet), Subscription(server, "unused")
    need(
        ask(server.url, f"revoke.{driver}", sequence=1)["result"] == "revoked",
        "she is not revoked",
    )
    second.stop()
    if control:
        second.start()
        time.sleep(1)
    lift = link.client.request(
        f"homing.revoke.{driver}", b"0", 15, headers={"Homing-Sequence": "2"}
    )
    say("the lift:", json.loads(link.call(lift).data))
    if not control:
        second.start()
    time.sleep(5)
    need(
        until(lambda: fleet.backends[0].metric("homing_photo_store_ready"), 30),
        "the store is not ready",
    )
    app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token(driver))
    is_admitted = app.does("ping", 10)
    answer = app.ask("upload 1", 20)
    expect(
        is_admitted == answer.startswith("ok"),
        f"her pings pass, and her photo gets: {answer}",
    )
