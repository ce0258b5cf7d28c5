"""The two ends of a session on the public library, as in `fault-peer.rs`."""

from collections.abc import Sequence

from rig.case import need, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process, Word

PROGRAM = HOMING.with_name("fault-peer")
CELL, WIFI = "127.0.7.1", "127.0.7.2"


class Peer(Process):
    def __init__(self, role: str, *words: Word, enter: Sequence[str] = ()) -> None:
        super().__init__(role, *enter, PROGRAM, role, *words)
        self.role = role
        need(self.line(30) == "ok", f"the {role} did not start")

    def ask(self, command: str) -> str:
        self.tell(command)
        answer = self.line(300) or "no answer"
        say(f"{self.role} {command}: {answer}")
        return answer

    def do(self, *commands: str) -> str:
        """Gives commands that must succeed, and returns what the last one said."""
        for command in commands:
            answer = self.ask(command)
            need(answer.startswith("ok"), f"{command}: {answer}")
        return answer.removeprefix("ok").strip()


def server(files: Fleet) -> Peer:
    return Peer("server", PUBLIC, files.home / "server.pem", files.home / "server.key")


def client(files: Fleet, *bridge: str) -> Peer:
    peer = Peer("client", PUBLIC, files.ca, *bridge)
    peer.do(f"switch_to {CELL}")
    return peer


def pair() -> tuple[Peer, Peer]:
    """A server with no fleet and its client. Each holds the session between them."""
    files = Fleet()
    ends = server(files), client(files)
    need(ends[1].do("session") == ends[0].do("session"), "they have different sessions")
    return ends
