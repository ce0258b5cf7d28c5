"""What neither a phone nor a backend remembers. journal/one-identity-for-each-update.md gives the reasons."""

import os
import signal

from faults.kit.dispatch import App, Dispatcher, start
from rig.case import case, expect, need, until
from rig.nats import Nats, join


@case()
def two_phones_show_one_update(control: bool) -> None:
    """Ann's newer phone is suspended while an update is pushed. In the control it runs."""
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
    expect(not until(lambda: all(it.seen for it in phones), 10), "both phones show it")


@case()
def unnumbered_update_follows_a_later_one(control: bool) -> None:
    """A paused NATS server holds one update, while its dispatcher gives up and sends the next by another. The control has sequences."""
    near, far = join(Nats(0), Nats(1))
    fleet, dispatcher = start(server=near)
    app, former = App(fleet), Dispatcher(far.url)
    app.do("listen", "ping")
    need(former.settle("update.nobody", Sequence=1) == "offline", "there is no route")
    first, second = ({"Sequence": it} if control else {} for it in (1, 2))
    far.pause()
    former.ask("update.ann", "old", 0.5, **first)
    need(dispatcher.settle("update.ann", "new", **second) == "read", "it is unread")
    far.resume()
    expect(not until(lambda: "old" in app.seen, 10), f"the app shows {app.seen}")


def keep_what_was_superseded(is_kept: bool, restarts: bool) -> None:
    fleet, dispatcher = start()
    app = App(fleet)
    app.do("listen", "ping")
    results = [dispatcher.settle("update.ann", str(it), Sequence=it) for it in (2, 1)]
    need(results == ["read", "superseded"], f"the updates are {results}")
    if restarts:
        app.kill()
        app = App(fleet)
        app.do("listen", "ping")
    keep = {"Keep": 60} if is_kept else {}
    result = dispatcher.settle("update.ann", "1", Sequence=1, **keep)
    expect(not until(lambda: "1" in app.seen, 10), "a superseded update is shown")
    expect(result == "superseded", f"its retry is {result}")
    dispatcher.settle("update.ann", "other", Sequence=1, Keep=60)
    expect(until(lambda: "other" in app.seen, 20), "another update is refused with it")


@case()
def superseded_update_is_shown_once_it_is_kept(control: bool) -> None:
    """A plain update is `superseded`, and is sent again with `Homing-Keep`. In the control it is sent as it was."""
    keep_what_was_superseded(not control, restarts=False)


@case()
def superseded_update_is_kept_for_the_next_session(control: bool) -> None:
    """The same, but the app restarts before the retry. In the control it runs on."""
    keep_what_was_superseded(True, restarts=not control)
