"""Readers that have stalled cost bounded memory, and a killed backend never ends their data well."""

import os
import select
import signal
import socket

from rig import gateway
from rig.case import case, expect, say
from rig.process import sh
from rig.up import Up

CONNECTIONS = 50
LOCAL_PORT = 8000
# The session's window, plus each connection's buffers, plus room for the allocator.
MEMORY_LIMIT_KB = 40_000


def peak_kb(pid: int) -> int:
    return int(sh(f"awk '/VmHWM/ {{ print $2 }}' /proc/{pid}/status"))


def flood(sockets: list[socket.socket]) -> int:
    """Writes until no socket has taken anything for a second."""
    block, total = bytes(1 << 16), 0
    while writable := select.select([], sockets, [], 1)[1]:
        total += sum(each.send(block, socket.MSG_DONTWAIT) for each in writable)
        expect(total < 4_000_000_000, "there is no back-pressure")
    return total


def ends_in_reset(connection: socket.socket) -> bool:
    connection.settimeout(20)
    try:
        while connection.recv(1 << 20):
            pass
    except ConnectionResetError:
        return True
    return False


@case()
def stalled_readers_cost_bounded_memory(control: bool) -> None:
    """It has no trigger to leave out."""
    service = socket.create_server(("127.0.0.1", 0))
    forward = f"127.0.0.1:{service.getsockname()[1]}"
    options = ["--backends", "1", "--anonymous", "--forward", forward]
    fleet = Up("--threads=1", *options)
    connect = gateway.connect(fleet.home, fleet.public, anonymous=True).child

    ends = []
    for _ in range(CONNECTIONS + 1):
        ends += [
            socket.create_connection(("127.0.0.1", LOCAL_PORT)),
            service.accept()[0],
        ]
    # The first pair stays idle: the kernel resets a socket with unread data in any case.
    pids = [fleet.backends[0].pid, connect.pid]
    before = [peak_kb(pid) for pid in pids]
    written = flood(ends[2:])
    growth = [peak_kb(pid) - earlier for pid, earlier in zip(pids, before, strict=True)]
    expect(
        max(growth) < MEMORY_LIMIT_KB, f"the backend and connect grew by {growth} kB"
    )

    os.kill(fleet.backends[0].pid, signal.SIGKILL)
    expect(
        all(map(ends_in_reset, reversed(ends))), "a cut-off connection ended in a FIN"
    )
    say(
        f"stalled: {CONNECTIONS} connections blocked both ways after {written // 10**6} MB;"
        f" the backend grew by {growth[0] // 1000} MB and connect by {growth[1] // 1000} MB;"
        " killing the backend reset every end"
    )
