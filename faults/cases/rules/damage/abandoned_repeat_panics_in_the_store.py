import select
import socket
import socketserver
import threading
from contextlib import suppress

from faults.kit.raw_phones import RECEIPT, Phone, heading, pump
from rig import bucket, gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

PHOTO = bytes(9000)
REFUSAL = b"HTTP/1.1 403 Forbidden\r\ncontent-length: 0\r\nconnection: close\r\n\r\n"


@case()
def abandoned_repeat_panics_in_the_store(control: bool) -> None:
    """A phone repeats three photos, and leaves while their writes are under way. The bucket then
    refuses those writes, and serves all else. In the control it takes them."""
    minio, is_holding, is_over = bucket.Minio().start(), False, threading.Event()
    held = []

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            near, far = self.request, socket.create_connection((minio.host, minio.port))
            with suppress(OSError), far:
                while True:
                    [source, *_] = select.select([near, far], [], [])[0]
                    if not (data := source.recv(65536)):
                        return
                    if is_holding and data.startswith(b"PUT /photos/v2/photos/ann/"):
                        held.append(data)
                        is_over.wait()
                        if not control:
                            near.sendall(REFUSAL)
                            while near.recv(65536):
                                pass
                            return
                    (far if source is near else near).sendall(data)

    fleet = Fleet(endpoints=[f"http://{gateway.serve(Proxy)}"])
    [backend] = fleet.start(1, 1, PUBLIC, HOMING).backends
    phone = Phone(fleet, fleet.token())
    photos = [heading(name, len(PHOTO)) + PHOTO for name in "abc"]
    for photo in photos:
        need(phone.ask(photo, 60) == RECEIPT, "a sound store gives no receipt")

    is_holding = True
    for photo in photos:
        phone.open(photo)
    need(pump([phone], lambda: len(held) >= 3, 20), "the writes did not begin")
    phone.quic.close()
    phone.step()
    has_left = until(lambda: "session closed" in backend.process.log(), 20)
    need(has_left, "the session stays")
    is_over.set()

    panics = until(lambda: "panicked" in backend.process.log(), 10)
    said = backend.process.log().partition("panicked")[2][:160]
    expect(not panics, f"the backend panicked{said}")
