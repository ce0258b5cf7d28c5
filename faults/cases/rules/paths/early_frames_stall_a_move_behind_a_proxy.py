"""UDP is blocked under a session whose bridge is behind a proxy that ends TLS.

The proxy does what Traefik 3.7 does: it loses the first byte of any that come before its 101.
"""

import contextlib
import socket
import ssl
import threading
import time
from collections.abc import Callable

from faults.kit.nat import Nat
from rig.case import case, expect, need, say
from rig.network import drop
from rig.process import Probe
from rig.up import Up


def background(work: Callable[..., None], *words: socket.socket) -> None:
    threading.Thread(target=work, args=words, daemon=True).start()


def head_of(link: socket.socket) -> bytes:
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        if not (byte := link.recv(1)):
            raise ConnectionError
        head += byte
    return head


def pass_on(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
    for link in source, target:
        with contextlib.suppress(OSError):
            socket.socket.shutdown(link, socket.SHUT_RDWR)


def start_proxy(fleet: Up, port: int, keeps_early_bytes: bool) -> None:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(fleet.home / "server.pem", fleet.home / "server.key")
    listener = socket.create_server(("127.0.0.1", port))
    host, bridge_port = fleet.public.split(":")

    def serve(raw: socket.socket) -> None:
        with contextlib.suppress(OSError):
            phone = tls.wrap_socket(raw, server_side=True)
            bridge = socket.create_connection((host, int(bridge_port)))
            bridge.sendall(head_of(phone))
            answer, early = head_of(bridge), b""
            phone.settimeout(0.02)
            with contextlib.suppress(TimeoutError):
                while data := phone.recv(65536):
                    early += data
            phone.settimeout(None)
            say(f"{len(early)} bytes came before the 101")
            bridge.sendall(early if keeps_early_bytes else early[1:])
            phone.sendall(answer)
            background(pass_on, bridge, phone)
            pass_on(phone, bridge)

    def accept() -> None:
        while True:
            background(serve, listener.accept()[0])

    background(accept)


@case()
def early_frames_stall_a_move_behind_a_proxy(control: bool) -> None:
    """In the control, the proxy passes those bytes on, as nginx does."""
    fleet = Up("--threads=1", "--set=bridge.tls=false")
    nat = Nat(fleet.public)
    port = int(nat.address.split(":")[1])
    start_proxy(fleet, port, keeps_early_bytes=control)
    phone = Probe("bare-courier", nat.address, fleet.ca, fleet.token())
    phone.do("ping")
    time.sleep(1)
    need(bool(nat.mappings), "the session did not begin on UDP")

    drop(f"udp dport {port}")
    answer = phone.ask("ping", 60)
    expect(answer.startswith("ok"), f"the ping gave: {answer}")
    took = float(answer.split()[1])
    expect(took < 9, f"the move to TCP took {took:.1f} s")
