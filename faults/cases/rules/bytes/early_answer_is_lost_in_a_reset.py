import socket
import socketserver
import time

from faults.kit.app import TOKEN, App
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.gateway import serve
from rig.process import HOMING

ANSWER = (
    b"HTTP/1.1 413 Content Too Large\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"
)
SIZE, TRIES = 20_000_000, 40


@case(tries=2)
def early_answer_is_lost_in_a_reset(control: bool) -> None:
    """A service refuses an upload, and closes without reading it. In the control it reads the rest after its answer."""

    class Refuser(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            left = SIZE - len(self.request.recv(1000))
            time.sleep(0.3)
            self.request.sendall(ANSWER)
            while control and left and (data := self.request.recv(1 << 20)):
                left -= len(data)
            self.request.close()

    address = serve(Refuser)
    for _ in range(TRIES):
        with socket.create_connection(
            ("127.0.0.1", int(address.split(":")[1])), 10
        ) as direct:
            try:
                direct.sendall(bytes(SIZE))
            except ConnectionError:
                pass
            need(
                direct.recv(1000) == ANSWER, "a plain TCP socket did not get the answer"
            )
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, [f'services.api="tcp://{address}"'])
    TOKEN.write_text(fleet.token())
    app = App(fleet)
    app.do("open ann phone")
    reads = []
    for _ in range(TRIES):
        app.do("stream s api")
        app.ask(f"write s {SIZE}")
        reads.append(app.ask(f"read s {len(ANSWER)}"))
    expect(
        set(reads) == {"ok"},
        f"plain TCP read the answer {TRIES} times of {TRIES}, and a stream {reads.count('ok')} times",
    )
