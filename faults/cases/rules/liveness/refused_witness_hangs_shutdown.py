import time

from faults.kit.peers import CELL, Peer
from rig.case import case, expect, need
from rig.fleet import Fleet
from rig.network import resolve

FIRST, SECOND = "127.0.9.1", "127.0.9.2"


@case()
def refused_witness_hangs_shutdown(control: bool) -> None:
    """An app finishes a stream and awaits `shutdown` while its server is paused for a few seconds. The client dials
    the name's other server by itself, which closes that mute session with an error. In the control its code is 0."""
    resolve(f"{FIRST} fleet.test\n{SECOND} fleet.test")
    files = Fleet()
    keys = files.home / "server.pem", files.home / "server.key"
    first = Peer("server", f"{FIRST}:4433", *keys)
    app = Peer("client", "fleet.test:4433", files.ca)
    app.do(f"switch_to {CELL}")
    need(app.do("session") == first.do("session"), "they have different sessions")
    second = Peer("server", f"{SECOND}:4433", *keys)
    time.sleep(1)

    first.pause()
    app.do("open_uni", "write last", "finish", "drop_streams", "drop_session")
    app.tell("within 40000 shutdown")
    second.do("session")
    time.sleep(1)
    second.do(f"close {0 if control else 5} no-hello")
    time.sleep(1)
    first.resume()

    need(first.do("accept_uni", "read_to_end") == "last", "the stream did not come")
    need("code: 0" in first.do("closed"), "the client did not close its session")
    answer = app.line(60)
    expect(
        answer == "ok",
        f"the stream has arrived and its session is closed, but in 40 s `shutdown` {answer}",
    )
