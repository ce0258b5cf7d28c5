import socketserver
import time
from collections.abc import Callable

from rig.case import case, expect, given, need, say
from rig.fleet import PUBLIC, Fleet
from rig.gateway import serve
from rig.process import HOMING, Process

SIZE = 300_000


class Route(socketserver.BaseRequestHandler):
    size = SIZE

    def handle(self) -> None:
        self.request.recv(1)
        self.request.sendall(bytes(self.size))


def open_socket(is_detached: bool) -> tuple[Fleet, Callable[[str], str]]:
    """The app has asked the service for its answer."""
    settings = [f'services.api="tcp://{serve(Route)}"']
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    program = HOMING.with_name("fault-socket-app")
    app = Process("app", program, PUBLIC, fleet.ca, fleet.token())

    def ask(command: str) -> str:
        app.tell(command)
        answer = given(app.line(30), f"no answer to {command}")
        say(f"{command}: {answer}")
        return answer

    for command in "open", "connect api", *["detach"] * is_detached, "write 1":
        need(ask(command) == "ok", f"{command} failed")
    return fleet, ask


@case()
def detached_descriptor_hides_a_failure(control: bool) -> None:
    """The backend restarts in mid-answer. The control does not detach its socket."""
    Route.size = 100 * SIZE
    fleet, ask = open_socket(not control)
    time.sleep(1)
    fleet.backends[0].kill()
    fleet.backends[0].start()
    ask("write 2")
    answer = ask("read-all")
    expect("bytes and" in answer and "an end" not in answer, f"it reads {answer}")


@case()
def detached_descriptor_cuts_a_whole_answer(control: bool) -> None:
    """A service answers and closes. Before the app reads, it writes a few keep-alives. The control does not detach its socket."""
    _, ask = open_socket(not control)
    for _ in range(5):
        time.sleep(1)
        ask("write 2")
    answer = ask("read-all")[3:]
    expect(
        answer.startswith(f"{SIZE} "),
        f"of a whole answer of {SIZE} bytes, the descriptor gave {answer}",
    )
