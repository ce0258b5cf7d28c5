from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until
from rig.fleet import wait_ready
from rig.postgres import Ledger


@case()
def superseded_update_is_shown_by_its_retry(control: bool) -> None:
    """Route 2 replaces route 1, and is read. A retry of route 1 drops `Homing-Keep` and `Homing-Key`. In the control it has them."""
    retry(control, restarts=False)


@case()
def superseded_update_is_shown_after_a_restart(control: bool) -> None:
    """The same, but the backend restarts before the retry."""
    retry(control, restarts=True)


@case()
def superseded_update_is_shown_after_many_routes(control: bool) -> None:
    """The same, with 69 later routes."""
    retry(control, restarts=True, last=70)


def retry(control: bool, restarts: bool, last: int = 2) -> None:
    fleet, dispatcher = start()

    def push(sequence: int, is_kept: bool = True) -> str:
        more = {"Keep": 3600, "Key": "route"} if is_kept else {}
        body = f"route-{sequence}"
        return dispatcher.settle("update.ann", body, Sequence=sequence, **more)

    need(all(push(it + 1) == "kept" for it in range(last)), "the routes are not kept")
    app = App(fleet)
    app.do("listen", "ping")
    need(until(lambda: app.seen == [f"route-{last}"], 20), f"the app shows {app.seen}")
    need(all(push(it) == "superseded" for it in range(1, last)), "one is not replaced")
    if restarts:
        fleet.backends[0].kill()
        wait_ready(fleet.backends[0].start())
        app.do("ping", seconds=60)
    result = push(1, is_kept=control)
    until(lambda: len(app.seen) > 1, 2)
    expect(
        app.seen == [f"route-{last}"],
        f"route 1 was answered `superseded`, its retry `{result}`, and the phone shows {app.seen}",
    )


@case()
def superseded_update_is_shown_on_arrival(control: bool) -> None:
    """Route 1 is never kept, since route 2 has been read. The backend restarts, and the retry is repeated until Ann is back. In the control it has its headers."""
    fleet, dispatcher = start(ledger=Ledger())
    app, keyed = App(fleet), {"Keep": 3600, "Key": "route"}
    app.do("listen", "ping")
    for sequence, results in (2, ("read", "kept")), (1, ("superseded",)):
        result = dispatcher.settle(
            "update.ann", f"route-{sequence}", Sequence=sequence, **keyed
        )
        need(result in results, f"route {sequence} is {result}")
        need(until(lambda: app.seen, 20), "the app shows nothing")
    fleet.backends[0].kill()
    fleet.backends[0].start()

    def is_settled() -> bool:
        answer = dispatcher.ask(
            "update.ann", "route-1", 2, Sequence=1, **(keyed if control else {})
        )
        return answer["result"] in ("read", "superseded")

    app.tell("ping")
    need(until(is_settled, 60, 0.001), "Ann does not return")
    until(lambda: len(app.seen) > 1, 2)
    expect(app.seen == ["route-2"], f"the phone shows {app.seen}")


@case()
def plain_updates_below_a_key_keep_their_order(control: bool) -> None:
    """200 plain updates are sent at once, and the ledger is asked about the first half. In the control no update had a key."""
    fleet, dispatcher = start(ledger=Ledger())
    app, keyed = App(fleet), {} if control else {"Key": "route"}
    app.do("listen", "ping")
    dispatcher.settle("update.ann", "route", Sequence=201, Keep=3600, **keyed)
    need(until(lambda: app.seen, 20), "the app shows nothing")
    numbers = [str(it) for it in range(2, 402, 2)]

    async def send() -> None:
        for it in numbers:
            headers = {"Homing-Sequence": it}
            await dispatcher.client.publish(
                "homing.update.ann", it.encode(), headers=headers
            )

    dispatcher.call(send())
    expect(until(lambda: app.seen[1:] == numbers, 20), f"the app shows {app.seen}")
