"""A service that speaks when it is told to, and a stock client that only listens to it."""

import select
import socket
import socketserver
import time
from pathlib import Path
from queue import Queue

from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection

from rig.case import need
from rig.stock import SOURCE

NEWS: Queue[bytes] = Queue()


class Feed(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        while True:
            self.request.sendall(NEWS.get())


class Listener:
    """It sends nothing once it has subscribed, so no late acknowledgement shows the fleet another way to it."""

    def __init__(self, home: Path, public: str) -> None:
        config = QuicConfiguration(
            alpn_protocols=["homing/tcp"], server_name="localhost"
        )
        config.load_verify_locations(str(home / "ca.pem"))
        config.load_cert_chain(home / "client.pem", home / "client.key")
        self.quic = QuicConnection(configuration=config)
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((SOURCE, 0))
        host, port = public.split(":")
        self.quic.connect((host, int(port)), time.monotonic())
        self.quic.send_stream_data(0, b"subscribe")
        self.is_mute, self.said = False, 0
        need(self.hears_news(30), "the client is not served")
        self.is_mute = True

    def hears_news(self, seconds: float) -> bool:
        """Has the service send a byte a second. Any of those counts, since what is lost is not sent again to a mute client."""
        quic, old = self.quic, self.said
        due, end = 0.0, time.monotonic() + seconds
        while (now := time.monotonic()) < end:
            if now >= due:
                NEWS.put(b".")
                due, self.said = now + 1, self.said + 1
            if (timer := quic.get_timer()) is not None and now >= timer:
                quic.handle_timer(now)
            for data, to in quic.datagrams_to_send(now):
                if not self.is_mute:
                    self.socket.sendto(data, to)
            if quic._streams[0].receiver.highest_offset > old:
                return True
            if select.select([self.socket], [], [], 0.01)[0]:
                quic.receive_datagram(*self.socket.recvfrom(2000), time.monotonic())
        return False
