import threading
import time

from faults.kit.app import TOKEN, App
from faults.kit.dispatch import start, wait_online
from rig.case import case, expect, need


@case()
def replaced_route_follows_its_unconfirmed_replacement(control: bool) -> None:
    """The app shows route 2 and is killed before it confirms. A late try of route 1 reaches its next run. In the control the app lives."""
    fleet, dispatcher = start()
    TOKEN.write_text(fleet.token())
    app = App(fleet)
    app.do("open ann phone")
    wait_online(dispatcher)

    def push(number: int) -> threading.Thread:
        thread = threading.Thread(
            target=lambda: dispatcher.ask(
                "update.ann", f"route-{number}", Sequence=number, Keep=600, Key="route"
            )
        )
        thread.start()
        return thread

    second = push(2)
    shown = [app.do("peek")]
    if not control:
        app.kill()
        app = App(fleet)
        app.do("open ann phone")
        need(app.do("ping-confirmed here"), "the next run has no session")
    first = push(1)
    time.sleep(0.3)
    if control:
        app.do("confirm")
    while (answer := app.ask("peek", 8)).startswith("ok"):
        shown.append(answer[3:])
        app.do("confirm")
    first.join()
    second.join()
    expect("route-1" not in shown, f"the phone showed {shown}")
