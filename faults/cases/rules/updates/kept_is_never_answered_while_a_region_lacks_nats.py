"""One backend is cut from NATS and keeps its lease, as all of a region's do. An update is to be kept."""

import json
import time

from faults.cases.events import Subscription, start_fleet
from rig.case import case, expect, need, say, until
from rig.fleet import wait_ready
from rig.nats import Nats
from rig.network import drop
from rig.postgres import Ledger
from rig.process import HOMING


@case()
def kept_is_never_answered_while_a_region_lacks_nats(control: bool) -> None:
    """In the control there is no cut."""
    server, ledger = Nats().start(), Ledger()
    fleet, link = start_fleet(ledger=ledger), Subscription(server, "unused")
    far = fleet.backend('--set=dispatch.nats="nats://127.0.2.2:4222"', program=HOMING)
    wait_ready(far.start())
    need(
        until(lambda: far.metric("homing_dispatch_backends ") == 2, 30),
        "they do not meet",
    )
    if not control:
        drop("ip daddr 127.0.2.2 drop; ip saddr 127.0.2.2")
        time.sleep(20)
    results: list[str] = []
    headers = {"Homing-Sequence": "1", "Homing-Keep": "3600"}
    while len(results) < 10 and "kept" not in results:
        answer = link.call(
            link.client.request("homing.update.ann", b"route", 11, headers=headers)
        )
        results.append(json.loads(answer.data)["result"])
        time.sleep(1)
    say(results)
    need(ledger.sql("SELECT count(*) FROM kept") == "1", "the ledger lacks it")
    expect(
        "kept" in results,
        f"the ledger has the update, and all of 10 tries get {set(results)}",
    )
