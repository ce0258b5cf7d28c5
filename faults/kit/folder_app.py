"""Ann's app, with a folder and a token source that reads the file `token`."""

import json
from pathlib import Path

from nats.aio.client import Client

from rig.case import given, need, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process

TOKEN = Path("token")


class App(Process):
    def __init__(self, fleet: Fleet, folder: str = "phone") -> None:
        program = HOMING.with_name("fault-folder-app")
        super().__init__("app", program, PUBLIC, fleet.ca, folder, TOKEN)

    def ask(self, command: str) -> str:
        self.tell(command)
        answer = self.line(60)
        say(f"{command}: {answer}")
        return given(answer, f"no answer to {command}")

    def do(self, command: str) -> None:
        need(self.ask(command).lower().startswith("ok"), f"{command} failed")


async def push(dispatcher: Client, sequence: int, body: bytes) -> str:
    headers = {"Homing-Sequence": str(sequence)}
    reply = await dispatcher.request("homing.update.ann", body, 12, headers=headers)
    say(sequence, reply.data)
    return str(json.loads(reply.data)["result"])
