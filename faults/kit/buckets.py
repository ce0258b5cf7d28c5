"""A fleet whose bucket's address can be turned to another, empty bucket."""

import socket
import socketserver
import threading
import time
from contextlib import suppress
from pathlib import Path

from rig import bucket, gateway, photos
from rig.case import need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, UPLOAD, run


class Site:
    """The endpoint is a TCP proxy. While `holds_labels`, reads of the label get no answer."""

    def __init__(self) -> None:
        self.right, self.wrong = (
            bucket.Minio("right").start(),
            bucket.Minio("wrong").start(),
        )
        self.target, self.holds_labels, self.label_reads = self.right, False, 0
        self.links: list[socket.socket] = []
        site = self

        class Proxy(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                site.links.append(self.request)
                far = socket.create_connection((site.target.host, site.target.port))
                threading.Thread(
                    target=site.copy, args=(far, self.request), daemon=True
                ).start()
                site.copy(self.request, far)

        self.fleet = Fleet(endpoints=[f"http://{gateway.serve(Proxy)}"])
        self.fleet.start(1, 1, PUBLIC, HOMING)
        self.token = self.fleet.token()
        need(self.upload("first", 30), "a sound store gives no receipt")

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                is_label = data.startswith(b"GET /photos/v1/label")
                self.label_reads += is_label
                if not (is_label and self.holds_labels):
                    sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def turn(self, target: bucket.Minio) -> None:
        self.target, links, self.links = target, self.links, []
        for link in links:
            with suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)

    def wait_for_a_look(self) -> None:
        """Returns just after the backend has read the label, if it does so unasked."""
        before = self.label_reads
        until(lambda: self.label_reads > before, 5)
        time.sleep(0.2)

    def upload(self, delivery: str, seconds: int = 6) -> bool:
        """Whether it gets a receipt."""
        Path("photo").write_text(delivery * 2000)
        words = PUBLIC, "localhost", self.fleet.ca, self.token, delivery, "photo"
        return not run("timeout", seconds, UPLOAD, *words, check=False).returncode

    def missing(self, deliveries: list[str]) -> list[str]:
        """Those that the right bucket lacks, under the keys that the ledger gives."""
        assert self.fleet.ledger
        keys, store = (
            photos.receipts(self.fleet.ledger),
            photos.Bucket(self.right.endpoint),
        )
        return [
            it
            for it in deliveries
            if store.read(keys[f"ann/{it}"]) != (it * 2000).encode()
        ]
