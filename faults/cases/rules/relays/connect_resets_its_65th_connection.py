import socket
import time

from faults.kit.app import TOKEN
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.gateway import LOCAL, Echo, serve
from rig.process import HOMING, Process


@case()
def connect_resets_its_65th_connection(control: bool) -> None:
    """A 65th connection waits 13 s for one of 64 to end. In the control it waits 3 s."""
    fleet = Fleet().start(
        1, 1, PUBLIC, HOMING, [f'services.echo="tcp://{serve(Echo)}"']
    )
    TOKEN.write_text(fleet.token())
    TOKEN.chmod(0o600)
    options = (
        "--name",
        "localhost",
        "--listen",
        LOCAL,
        "--ca",
        fleet.ca,
        "--service",
        "echo",
        "--token-file",
        TOKEN,
    )
    connect = Process(
        "connect",
        "env",
        f"XDG_CACHE_HOME={fleet.home}",
        HOMING,
        "connect",
        PUBLIC,
        *options,
    )
    need(connect.line(30), "homing connect did not start")
    links = []
    for n in range(65):
        links.append(socket.create_connection(("127.0.0.1", 8000), 10))
        links[-1].sendall(b"!")
        need(n == 64 or links[-1].recv(1) == b"!", "one of the first 64 got no echo")
    time.sleep(3 if control else 13)
    links[0].close()
    try:
        answer = links[-1].recv(1)
    except OSError as error:
        answer = repr(error).encode()
    expect(answer == b"!", f"the 65th connection did not wait for its turn: {answer!r}")
