"""Readers that have stalled cost bounded memory, and a killed backend never ends their data well."""

import os
import select
import signal
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

from rig import check, shell, start_fleet

CONNECTIONS = 50
LOCAL_PORT = 8000
# The session's window, plus each connection's buffers, plus room for the allocator.
MEMORY_LIMIT_KB = 40_000


def peak_kb(pid: int) -> int:
    return int(shell(f"awk '/VmHWM/ {{ print $2 }}' /proc/{pid}/status"))


def flood(sockets: list[socket.socket]) -> int:
    """Writes until no socket has taken anything for a second."""
    block, total = bytes(1 << 16), 0
    while writable := select.select([], sockets, [], 1)[1]:
        total += sum(each.send(block, socket.MSG_DONTWAIT) for each in writable)
        check(total < 4_000_000_000, "there is no back-pressure")
    return total


def ends_in_reset(connection: socket.socket) -> bool:
    connection.settimeout(20)
    try:
        while connection.recv(1 << 20):
            pass
    except ConnectionResetError:
        return True
    return False


def main(homing: str, directory: Path) -> None:
    shell("ip link set lo up")
    service = socket.create_server(("127.0.0.1", 0))
    forward = f"127.0.0.1:{service.getsockname()[1]}"
    options = ["--backends", "1", "--anonymous", "--forward", forward]
    fleet = start_fleet(homing, directory, *options)
    server, local = f"127.0.0.1:{fleet.public[1]}", f"127.0.0.1:{LOCAL_PORT}"
    command = [
        homing,
        "connect",
        server,
        "--listen",
        local,
        "--ca",
        f"{directory}/ca.pem",
    ]
    connect = subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    )
    assert connect.stdout
    connect.stdout.readline()

    ends = []
    for _ in range(CONNECTIONS + 1):
        ends += [
            socket.create_connection(("127.0.0.1", LOCAL_PORT)),
            service.accept()[0],
        ]
    # The first pair stays idle: the kernel resets a socket with unread data in any case.
    pids = [fleet.backend_pids[0], connect.pid]
    before = [peak_kb(pid) for pid in pids]
    written = flood(ends[2:])
    growth = [peak_kb(pid) - earlier for pid, earlier in zip(pids, before, strict=True)]
    check(max(growth) < MEMORY_LIMIT_KB, f"the backend and connect grew by {growth} kB")

    os.kill(fleet.backend_pids[0], signal.SIGKILL)
    check(
        all(map(ends_in_reset, reversed(ends))), "a cut-off connection ended in a FIN"
    )
    print(
        f"stalled: {CONNECTIONS} connections blocked both ways after {written // 10**6} MB;"
        f" the backend grew by {growth[0] // 1000} MB and connect by {growth[1] // 1000} MB;"
        " killing the backend reset every end"
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        main(sys.argv[1], Path(scratch))
