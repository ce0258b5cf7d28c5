"""Ann's app with one socket to a named service, on the calls that Kotlin and Swift get."""

from rig.case import given, need, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process


class SocketApp(Process):
    """It closes its socket, and its descriptor, when it makes the next."""

    def __init__(self, fleet: Fleet) -> None:
        program = HOMING.with_name("fault-socket-app")
        super().__init__("app", program, PUBLIC, fleet.ca, fleet.token())
        self.do("open")

    def does(self, command: str) -> bool:
        self.tell(command)
        answer = given(self.line(60), f"no answer to {command}")
        say(f"{command}: {answer}")
        return answer.startswith("ok")

    def do(self, *commands: str) -> None:
        for command in commands:
            need(self.does(command), f"{command} failed")
