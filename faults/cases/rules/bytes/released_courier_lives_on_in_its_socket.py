import time

from faults.kit.dispatch import start
from rig.case import case, expect, given, need, say
from rig.fleet import PUBLIC
from rig.gateway import Echo, serve
from rig.process import HOMING, Process


@case()
def released_courier_lives_on_in_its_socket(control: bool) -> None:
    """An app releases its `Courier` while a pool holds an idle socket. The control has no socket."""
    fleet, dispatcher = start(1, f'services.api="tcp://{serve(Echo)}"')
    program = HOMING.with_name("fault-socket-app")
    app = Process("app", program, PUBLIC, fleet.ca, fleet.token())

    def ask(command: str) -> str:
        app.tell(command)
        answer = given(app.line(30), f"no answer to {command}")
        say(f"{command}: {answer}")
        return answer

    for command in "open", *([] if control else ["connect api"]), "release":
        need(ask(command) == "ok", f"{command} failed")
        time.sleep(1)
    time.sleep(10)
    presence, opened = dispatcher.settle("presence.ann"), ask("open")
    expect(
        (presence, opened) == ("offline", "ok"),
        f"10 s after the release Ann is {presence}, and a new courier gives: {opened}",
    )
