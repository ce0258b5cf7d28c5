"""One driver sends many requests of 200 kB to a named service that has stopped reading."""

import resource
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

from faults.kit.raw_phones import memory_mib
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process

MEMORY_MIB, SESSIONS, STREAMS, PORT = 128, 120, 60, 8080
# docs/overload.md: twice `memory_mib`, the store's 256 MiB, and 4 kB for each session.
ALLOWED_MIB = 2 * MEMORY_MIB + 256 + 1


def sockets() -> list[list[str]]:
    return [it.split() for it in Path("/proc/net/tcp").read_text().splitlines()[1:]]


def queued_mib() -> int:
    """The bytes that wait in the backend's ends of its connections to the service."""
    own = (it for it in sockets() if it[2].endswith(f":{PORT:04X}"))
    return sum(int(it[4].split(":")[0], 16) for it in own) >> 20


@case()
def stalled_service_fills_the_kernel(control: bool) -> None:
    """In the control the requests have 2 kB."""
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2
    )
    listener = socket.create_server(("127.0.0.1", PORT), backlog=4096)
    held: list[object] = []
    # Loopback's own segments would make the kernel's buffers far larger than on Ethernet.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    threading.Thread(
        target=lambda: held.extend(iter(listener.accept, None)), daemon=True
    ).start()
    settings = [
        f"services.api=tcp://127.0.0.1:{PORT}",
        f"backend.memory_mib={MEMORY_MIB}",
    ]
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    [backend] = fleet.backends
    Path("token").touch(0o600)
    Path("token").write_text(fleet.token())
    words = "connect", PUBLIC, "--ca", fleet.ca, "--service=api", "--token-file=token"
    links = []
    for port in range(10_000, 10_000 + SESSIONS):
        Process(
            "connect",
            HOMING,
            *words,
            f"--listen=127.0.0.1:{port}",
            log=Path("connect.log"),
        )

        def dial() -> bool:
            # The backend may refuse a stream before `connect` has returned here.
            with suppress(ConnectionRefusedError, ConnectionResetError):
                links.append(socket.create_connection(("127.0.0.1", port), 2))  # noqa: B023
                return True
            return False

        for _ in range(STREAMS):
            need(until(dial, 20), "`homing connect` does not listen")
            with suppress(OSError):
                links[-1].sendall(bytes(2000 if control else 200_000))
    time.sleep(10)
    need(held, "nothing reached the service")
    own, kernel = memory_mib(backend), queued_mib()
    counted = backend.metric("homing_buffered_bytes") / 2**20
    say(
        f"{backend.metric('homing_service_connections')} connections, and {counted:.0f} MiB counted"
    )
    say(got := f"the backend holds {own} MiB itself, and {kernel} MiB in its sockets")
    expect(own + kernel <= ALLOWED_MIB, got)
