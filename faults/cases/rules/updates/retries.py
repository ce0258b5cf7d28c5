"""A retry repeats its first try's headers, and a replaced route is then never shown after its replacement."""

import time

from faults.kit.dispatch import App, Dispatcher, start
from rig.case import case, expect, need, until
from rig.fleet import Fleet, wait_ready
from rig.postgres import Ledger

KEYED = {"Keep": 3600, "Key": "route"}


def push(dispatcher: Dispatcher, number: int, **headers: object) -> str:
    body = f"route-{number}"
    return dispatcher.settle("update.ann", body, Sequence=number, **KEYED | headers)


def listen(fleet: Fleet, phone: str = "") -> App:
    app = App(fleet, phone=phone)
    app.do("listen", "ping")
    return app


def wait_shown(app: App, *updates: str) -> None:
    need(until(lambda: app.seen == [*updates], 20), f"the app shows {app.seen}")


def expect_replaced(dispatcher: Dispatcher, app: App, **headers: object) -> None:
    shown = [*app.seen]
    result = push(dispatcher, 1, **headers)
    until(lambda: app.seen != shown, 3)
    expect(
        app.seen == shown and result == "superseded",
        f"the retry of route 1 is `{result}`, and the app shows {app.seen}",
    )


@case()
def replaced_route_stays_replaced_once_both_have_expired(control: bool) -> None:
    """Ann's phone has seen neither when the retry comes. In the control both are kept for an hour."""
    fleet, dispatcher = start()
    keep = 3600 if control else 3
    need(all(push(dispatcher, it, Keep=keep) == "kept" for it in (1, 2)), "unkept")
    time.sleep(3)
    app = listen(fleet)
    wait_shown(app, *["route-2"] * control)
    expect_replaced(dispatcher, app, Keep=keep)


@case()
def replaced_route_stays_replaced_on_the_next_phone(control: bool) -> None:
    """One phone reads route 1 at once, and the next reads route 2. In the control the retry comes to that one, and not to a third."""
    fleet, dispatcher = start()
    former = listen(fleet, "former")

    def is_caught_up() -> bool:
        note = {"Sequence": 1, "Sender": "notes", "Keep": 1}
        return dispatcher.settle("update.ann", "note", **note) == "read"

    need(until(is_caught_up, 30, 1), "no update is read at once")
    time.sleep(2)
    need(push(dispatcher, 1) == "read", "route 1 is not read at once")
    former.kill()
    app = listen(fleet)
    push(dispatcher, 2)
    wait_shown(app, "route-2")
    if not control:
        need(until(lambda: push(dispatcher, 2) == "read", 20, 1), "it is unconfirmed")
        app.kill()
        app = listen(fleet, "third")
        until(lambda: app.seen, 2)
    expect_replaced(dispatcher, app)


@case()
def replaced_route_stays_replaced_for_an_arrival_in_an_outage(control: bool) -> None:
    """The backend restarts, and the ledger is cut off before Ann returns. In the control it is not."""
    ledger = Ledger()
    fleet, dispatcher = start(1, 'backend.drain="1s"', ledger=ledger)
    need(push(dispatcher, 1) == push(dispatcher, 2) == "kept", "unkept")
    app = listen(fleet)
    wait_shown(app, "route-2")
    app.do("ping")
    app.kill()
    fleet.backends[0].stop()
    wait_ready(fleet.backends[0].start())
    if not control:
        ledger.cut_off()
    app = listen(fleet)
    result = dispatcher.ask("update.ann", "route-1", 12, Sequence=1, **KEYED)["result"]
    is_shown = until(lambda: "route-1" in app.seen, 3)
    expect(not is_shown, f"route 1 is shown after its replacement: `{result}`")
    expect(result in ("superseded", "unknown"), f"its retry is `{result}`")


@case()
def replaced_route_stays_replaced_after_many_routes(control: bool) -> None:
    """69 routes follow it, and the backend is killed. In the control it runs on."""
    fleet, dispatcher = start()
    need(all(push(dispatcher, it + 1) == "kept" for it in range(70)), "unkept")
    app = listen(fleet)
    wait_shown(app, "route-70")
    results = {push(dispatcher, it) for it in range(1, 70)}
    expect(results == {"superseded"}, f"the retries are {results}")
    if not control:
        fleet.backends[0].kill()
        wait_ready(fleet.backends[0].start())
        app.do("ping", seconds=60)
    expect_replaced(dispatcher, app)


@case()
def replaced_route_stays_replaced_as_its_driver_arrives(control: bool) -> None:
    """Route 1 is never kept, since route 2 has been read. The backend restarts, and the retry is repeated until Ann is back. In the control it runs on."""
    fleet, dispatcher = start(ledger=Ledger())
    app = listen(fleet)
    need(push(dispatcher, 2) in ("read", "kept"), "route 2 is refused")
    wait_shown(app, "route-2")
    expect_replaced(dispatcher, app)
    if not control:
        fleet.backends[0].kill()
        fleet.backends[0].start()
    app.tell("ping")

    def is_back() -> bool:
        answer = dispatcher.ask("update.ann", "route-1", 2, Sequence=1, **KEYED)
        expect(answer["result"] not in ("read", "kept"), f"the retry gets {answer}")
        return app.line(0.001) is not None

    need(until(is_back, 60, 0), "Ann does not return")
    expect_replaced(dispatcher, app)
    expect(app.seen == ["route-2"], f"the phone shows {app.seen}")


@case()
def request_with_other_headers_is_another_update(control: bool) -> None:
    """Route 1 is replaced, and then sent with no key and with another. Each is shown once. In the control it has its own key."""
    fleet, dispatcher = start()
    need(push(dispatcher, 1) == push(dispatcher, 2) == "kept", "unkept")
    others: list[dict[str, object]] = [{"Keep": 3600}, KEYED | {"Key": "tour"}]
    for phone, headers in enumerate([KEYED] if control else others):
        app = listen(fleet, f"phone-{phone}")
        for _ in range(2):
            result = dispatcher.settle("update.ann", "route-1", Sequence=1, **headers)
            expect((result == "superseded") == control, f"it is `{result}`")
        dispatcher.settle("update.ann", "end", Sequence=9 + phone, Keep=60)
        need(until(lambda: "end" in app.seen, 20), f"the app shows {app.seen}")  # noqa: B023
        expect(app.seen.count("route-1") == (not control), f"it shows {app.seen}")
        app.kill()


@case()
def plain_updates_below_a_key_keep_their_order(control: bool) -> None:
    """200 plain updates are sent at once, and half lie below a route. In the control that has no key."""
    fleet, dispatcher = start(ledger=Ledger())
    app, keyed = listen(fleet), {} if control else {"Key": "route"}
    dispatcher.settle("update.ann", "route", Sequence=201, Keep=3600, **keyed)
    wait_shown(app, "route")
    numbers = [str(it) for it in range(2, 402, 2)]

    async def send() -> None:
        for it in numbers:
            headers = {"Homing-Sequence": it}
            await dispatcher.client.publish(
                "homing.update.ann", it.encode(), headers=headers
            )

    dispatcher.call(send())
    expect(until(lambda: app.seen[1:] == numbers, 20), f"the app shows {app.seen}")
