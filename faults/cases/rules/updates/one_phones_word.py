"""Each answer is one phone's word, about the update that a request's headers name."""

import os
import signal

from faults.kit.dispatch import App, Dispatcher, start
from rig.case import case, expect, need, until
from rig.nats import Nats, join


@case()
def each_of_two_phones_shows_an_update_once(control: bool) -> None:
    """Ann's newer phone is suspended while an update is pushed, which is retried once it has woken. In the control it runs."""
    fleet, dispatcher = start()
    phones = []
    for name in "older", "newer":
        phones.append(App(fleet, phone=name))
        phones[-1].do("listen", "ping")
    if not control:
        phones[1].child.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, phones[1].child.pid, os.WSTOPPED)
    need(dispatcher.settle("update.ann", "route", Sequence=1) == "read", "it is unread")
    phones[1].child.send_signal(signal.SIGCONT)
    for phone in reversed(phones):
        phone.do("ping")
        dispatcher.settle("update.ann", "route", Sequence=1)
        need(dispatcher.settle("update.ann", "end") == "read", "the next is unread")
        need(until(lambda: "end" in phone.seen, 20), "it is not shown")  # noqa: B023
        expect(phone.seen.count("route") == 1, f"a phone shows {phone.seen}")
        phone.kill()


def hold_up(is_numbered: bool) -> None:
    """A paused NATS server holds one update, while its dispatcher gives up and sends the next by another."""
    near, far = join(Nats(0), Nats(1))
    fleet, dispatcher = start(server=near)
    app, former = App(fleet), Dispatcher(far.url)
    app.do("listen", "ping")
    need(former.settle("update.nobody", Sequence=1) == "offline", "there is no route")
    first, second = ({"Sequence": it} if is_numbered else {} for it in (1, 2))
    far.pause()
    former.ask("update.ann", "old", 0.5, **first)
    need(dispatcher.settle("update.ann", "new", **second) == "read", "it is unread")
    far.resume()
    until(lambda: len(app.seen) > 2, 10)
    allowed = [["new"]] if is_numbered else [["new"], ["new", "old"]]
    expect(app.seen in allowed, f"the app shows {app.seen}")


@case()
def held_up_update_is_dropped(control: bool) -> None:
    hold_up(is_numbered=True)


@case()
def held_up_update_with_no_sequence_shows_at_most_once(control: bool) -> None:
    hold_up(is_numbered=control)


@case()
def superseded_update_is_never_shown(control: bool) -> None:
    """A plain update is `superseded`, and is retried after the app has restarted. With `Homing-Keep` it is another update. In the control the app runs on."""
    fleet, dispatcher = start()
    app = App(fleet)
    app.do("listen", "ping")
    results = [dispatcher.settle("update.ann", str(it), Sequence=it) for it in (2, 1)]
    need(results == ["read", "superseded"], f"the updates are {results}")
    if not control:
        app.kill()
        app = App(fleet)
        app.do("listen", "ping")
    result = dispatcher.settle("update.ann", "1", Sequence=1)
    expect(result == "superseded", f"its retry is {result}")
    for _ in range(2):
        result = dispatcher.settle("update.ann", "kept", Sequence=1, Keep=60)
        expect(result in ("read", "kept"), f"with `Homing-Keep` it is {result}")
    dispatcher.settle("update.ann", "end", Sequence=3, Keep=60)
    need(until(lambda: "end" in app.seen, 20), f"the app shows {app.seen}")
    expect(app.seen[control:] == ["kept", "end"], f"the app shows {app.seen}")
