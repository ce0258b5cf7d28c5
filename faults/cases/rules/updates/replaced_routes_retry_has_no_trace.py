"""A retry may drop or change its headers, and a replaced route is never shown after its replacement."""

import time

from faults.kit.dispatch import App, Dispatcher, start
from rig.case import case, expect, need, until
from rig.fleet import Fleet, wait_ready
from rig.postgres import Ledger

KEYED = {"Keep": 3600, "Key": "route"}


def push(dispatcher: Dispatcher, number: int, headers: dict[str, object]) -> str:
    body = f"route-{number}"
    return dispatcher.settle("update.ann", body, Sequence=number, **headers)


def listen(fleet: Fleet, phone: str = "") -> App:
    app = App(fleet, phone=phone)
    app.do("listen", "ping")
    return app


def retry(dispatcher: Dispatcher, app: App, headers: dict[str, object]) -> None:
    need(until(lambda: app.seen == ["route-2"], 20), f"the app shows {app.seen}")
    result = push(dispatcher, 1, headers)
    until(lambda: len(app.seen) > 1, 3)
    expect(
        app.seen == ["route-2"],
        f"route 1 is shown after its replacement, and answered `{result}`",
    )


def replace_and_retry(headers: dict[str, object]) -> None:
    fleet, dispatcher = start()
    results = [push(dispatcher, it, KEYED) for it in (1, 2, 1)]
    need(results == ["kept", "kept", "superseded"], f"the routes are {results}")
    retry(dispatcher, listen(fleet), headers)


@case()
def replaced_route_is_shown_without_its_key(control: bool) -> None:
    """The retry drops `Homing-Key` alone. In the control it drops `Homing-Keep` too."""
    replace_and_retry({} if control else {"Keep": 3600})


@case()
def replaced_route_is_shown_under_another_key(control: bool) -> None:
    """The retry changes `Homing-Key`. In the control it does not."""
    replace_and_retry(KEYED if control else KEYED | {"Key": "tour"})


@case()
def replaced_route_is_shown_once_it_has_expired(control: bool) -> None:
    """The plain retry comes after route 1's 3 s. In the control that is kept for an hour."""
    fleet, dispatcher = start()
    first = KEYED if control else KEYED | {"Keep": 3}
    need(push(dispatcher, 1, first) == push(dispatcher, 2, KEYED) == "kept", "unkept")
    time.sleep(3)
    retry(dispatcher, listen(fleet), {})


@case()
def replaced_route_is_shown_on_the_next_phone(control: bool) -> None:
    """One phone reads route 1 at once, and the next reads route 2. In the control the retry has its headers."""
    fleet, dispatcher = start()
    former = listen(fleet, "former")

    def is_caught_up() -> bool:
        note = {"Sequence": 1, "Sender": "notes", "Keep": 1}
        return dispatcher.settle("update.ann", "note", **note) == "read"

    need(until(is_caught_up, 30, 1), "no update is read at once")
    time.sleep(2)
    need(push(dispatcher, 1, KEYED) == "read", "route 1 is not read at once")
    former.kill()
    app = listen(fleet)
    push(dispatcher, 2, KEYED)
    retry(dispatcher, app, KEYED if control else {})


@case()
def replaced_route_is_shown_to_an_arrival_in_an_outage(control: bool) -> None:
    """The backend restarts, and the ledger is cut off before Ann returns. In the control it is not."""
    ledger = Ledger()
    fleet, dispatcher = start(1, 'backend.drain="1s"', ledger=ledger)
    need(push(dispatcher, 1, KEYED) == push(dispatcher, 2, KEYED) == "kept", "unkept")
    app = listen(fleet)
    need(until(lambda: app.seen == ["route-2"], 20), f"the app shows {app.seen}")
    app.do("ping")
    app.kill()
    fleet.backends[0].stop()
    wait_ready(fleet.backends[0].start())
    if not control:
        ledger.cut_off()
    app = listen(fleet)
    result = push(dispatcher, 1, {})
    is_shown = until(lambda: "route-1" in app.seen, 3)
    expect(not is_shown, f"route 1 is shown after its replacement: `{result}`")
