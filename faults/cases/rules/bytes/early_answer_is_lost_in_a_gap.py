import socket
import socketserver
import struct
import threading
import time

from faults.kit.app import TOKEN, App, Radio
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.gateway import serve
from rig.process import HOMING

ANSWER = b"HTTP/1.1 413 Too Large\r\nContent-Length: 8000\r\n\r\n" + bytes(8000)
MAP = 200_000


@case()
def early_answer_is_lost_in_a_gap(control: bool) -> None:
    """A phone has no coverage for 6 s. Meanwhile one service sends it six maps, and another answers and resets.
    The control's maps are of one byte."""
    download, refusal = threading.Event(), threading.Event()

    class Maps(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            self.request.sendall(b"!")
            download.wait()
            self.request.sendall(bytes(1 if control else MAP))
            self.request.recv(1)

    class Refuser(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            self.request.sendall(b"!")
            refusal.wait()
            self.request.sendall(ANSWER)
            linger = struct.pack("ii", 1, 0)
            self.request.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
            self.request.close()

    services = [
        f'services.maps="tcp://{serve(Maps)}"',
        f'services.api="tcp://{serve(Refuser)}"',
    ]
    fleet, radio = Fleet().start(1, 1, PUBLIC, HOMING, services), Radio()
    TOKEN.write_text(fleet.token())
    app = App(fleet, radio.address)
    for it in "open ann phone", "stream a api", "read a 1":
        app.do(it)
    for it in "mnopqr":
        app.do(f"stream {it} maps")
        app.do(f"read {it} 1")
    time.sleep(0.5)

    radio.has_coverage = False
    download.set()
    time.sleep(4)
    refusal.set()
    time.sleep(2)
    radio.has_coverage = True

    answer = app.ask(f"read a {len(ANSWER)}", 30)
    app.do(f"read m {1 if control else MAP}", 30)
    expect(answer == "ok", f"the app had room for the answer, and read: {answer}")
