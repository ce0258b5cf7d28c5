"""An outage of the ledger stops no update."""

import time

from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until
from rig.postgres import Ledger


def push_in_an_outage(sender: str, has_keys: bool) -> None:
    ledger = Ledger()
    fleet, dispatcher = start(ledger=ledger)
    app, key = App(fleet), {"Key": "route"} if has_keys else {}
    app.do("listen", "ping")
    for it in "10", "20":
        dispatcher.settle(
            "update.ann", it, Sequence=it, Sender="routes", Keep=3600, **key
        )
    need(until(lambda: "20" in app.seen, 20), f"the app shows {app.seen}")
    ledger.cut_off()
    time.sleep(5)

    def is_read() -> bool:
        answer = dispatcher.ask("update.ann", "news", Sequence=15, Sender=sender)
        return bool(answer["result"] == "read")

    expect(until(is_read, 15, 1), "a new plain update stays `unknown`")


@case()
def ledger_outage_stops_an_update_between_keys(control: bool) -> None:
    """Routes 10 and 20 have a key, and the same sender's update 15 never had one. In the control none has."""
    push_in_an_outage("routes", has_keys=not control)


@case()
def ledger_outage_stops_another_senders_update(control: bool) -> None:
    """Update 15 is from a sender that uses no keys, and whose name's hash ends in the same byte. In the control it does not."""
    push_in_an_outage("chat" if control else "chat163", has_keys=True)
