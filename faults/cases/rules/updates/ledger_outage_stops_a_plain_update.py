"""An outage of the ledger stops no update."""

import time

from faults.kit.dispatch import App, Dispatcher, start
from rig.case import case, expect, need, until
from rig.fleet import wait_ready
from rig.postgres import Ledger


def route_and_cut(has_keys: bool, last: int = 20, restarts: bool = False) -> Dispatcher:
    """Ann reads the routes 10, and 20 to `last`, and then the ledger is cut off."""
    ledger = Ledger()
    fleet, dispatcher = start(1, 'backend.drain="1s"', ledger=ledger)
    app, key = App(fleet), {"Key": "route"} if has_keys else {}
    app.do("listen", "ping")
    for it in map(str, [10, *range(20, last + 1)]):
        dispatcher.settle(
            "update.ann", it, Sequence=it, Sender="routes", Keep=3600, **key
        )
    need(until(lambda: str(last) in app.seen, 20), f"the app shows {app.seen}")
    if restarts:
        fleet.backends[0].stop()
        wait_ready(fleet.backends[0].start())
        app = App(fleet, phone="next")
        app.do("listen", "ping")
        # It passes the mailbox, which has therefore been read.
        dispatcher.settle("update.ann", "hello", Sequence=1, Sender="greeter", Keep=60)
        need(until(lambda: "hello" in app.seen, 20), f"the app shows {app.seen}")
    ledger.cut_off()
    time.sleep(5)
    return dispatcher


def expect_news(dispatcher: Dispatcher) -> None:
    def is_read() -> bool:
        answer = dispatcher.ask("update.ann", "news", Sequence=15, Sender="routes")
        return bool(answer["result"] == "read")

    expect(until(is_read, 15, 1), "a new plain update stays `unknown`")


@case()
def ledger_outage_stops_an_update_between_keys(control: bool) -> None:
    """Routes 10 and 20 have a key, and the same sender's update 15 never had one. In the control none has."""
    expect_news(route_and_cut(has_keys=not control))


@case()
def ledger_outage_stops_an_update_between_earlier_keys(control: bool) -> None:
    """The same on her next phone, where only the ledger has told of the routes."""
    expect_news(route_and_cut(has_keys=not control, restarts=True))


@case()
def ledger_outage_stops_an_update_below_many_keys(control: bool) -> None:
    """Update 15 lies below 41 routes that have a key. In the control, below 11."""
    expect_news(route_and_cut(has_keys=True, last=30 if control else 60))
