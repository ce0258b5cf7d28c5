"""Services behind a gateway, which know nothing of Homing, and `homing connect` in front of it."""

import socketserver
import threading
from collections.abc import Sequence
from http.server import BaseHTTPRequestHandler
from pathlib import Path

from rig.case import need
from rig.process import HOMING, Process, Word

LOCAL = "127.0.0.1:8000"


class Echo(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        while data := self.request.recv(65536):
            self.request.sendall(data)


class Web(BaseHTTPRequestHandler):
    def reply(self, body: bytes, kind: str = "application/octet-stream") -> None:
        self.send_response(200)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def serve(handler: type[socketserver.BaseRequestHandler]) -> str:
    """Gives the service's address."""
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler)
    server.daemon_threads = True
    # Past the default of 5, a connection waits a second or more while this process is held up.
    server.socket.listen(256)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"127.0.0.1:{server.server_address[1]}"


def connect(
    home: Path, server: str, enter: Sequence[str] = (), anonymous: bool = False
) -> Process:
    """It listens at `LOCAL`."""
    files: list[Word] = ["--ca", home / "ca.pem"]
    if not anonymous:
        files += ["--cert", home / "client.pem", "--key", home / "client.key"]
    place = "--name", "localhost", "--listen", LOCAL
    gateway = Process("connect", *enter, HOMING, "connect", server, *place, *files)
    need(gateway.line(60), "homing connect did not start")
    return gateway
