import socketserver
import time

from rig.case import case, expect, given, need, say
from rig.fleet import PUBLIC, Fleet
from rig.gateway import serve
from rig.process import HOMING, Process

SIZE = 300_000


class Route(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        self.request.recv(1)
        self.request.sendall(bytes(SIZE))


@case()
def detached_descriptor_cuts_a_whole_answer(control: bool) -> None:
    """A service answers and closes. Before the app reads, it writes a few keep-alives. The control does not detach its socket."""
    settings = [f'services.api="tcp://{serve(Route)}"']
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    program = HOMING.with_name("fault-socket-app")
    app = Process("app", program, PUBLIC, fleet.ca, fleet.token())

    def ask(command: str) -> str:
        app.tell(command)
        answer = given(app.line(30), f"no answer to {command}")
        say(f"{command}: {answer}")
        return answer

    for command in "open", "connect api", *([] if control else ["detach"]), "write 1":
        need(ask(command) == "ok", f"{command} failed")
    for _ in range(5):
        time.sleep(1)
        ask("write 2")
    answer = ask("read-all")[3:]
    expect(
        answer.startswith(f"{SIZE} "),
        f"of a whole answer of {SIZE} bytes, the descriptor gave {answer}",
    )
