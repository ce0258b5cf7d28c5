import socket
import threading
import time
from collections.abc import Callable

from faults.kit.laptop import Laptop, echoes
from rig import depot, gateway
from rig.case import case, expect, need, say
from rig.process import run

SIZE, SECONDS = 500_000, 25


def echoed(connection: socket.socket) -> int:
    """How much of a transfer comes back in time."""

    def send() -> None:
        try:
            connection.sendall(bytes(SIZE))
        except OSError:
            pass

    count, began = 0, time.monotonic()
    connection.settimeout(SECONDS)
    threading.Thread(target=send, daemon=True).start()
    try:
        while count < SIZE and time.monotonic() < began + SECONDS:
            data = connection.recv(65536)
            need(data, "the connection ended")
            count += len(data)
    except TimeoutError:
        pass
    say(f"{count} bytes in {time.monotonic() - began:.1f} s")
    return count


def pause_its_backend(laptop: Laptop, connection: socket.socket) -> None:
    backends = laptop.fleet.backends
    owner = next(it for it in backends if it.metric("homing_sessions_started"))
    run("kill", "-STOP", owner.pid)
    threading.Timer(3, run, ["kill", "-CONT", owner.pid]).start()
    need(echoes(connection, 10), "the pause broke the connection")


def play(control: bool, firewall: Callable[[], object]) -> None:
    laptop = Laptop()
    connection = laptop.connect()
    need(echoes(connection, 10), "there is no session")
    time.sleep(1)
    if not control:
        pause_its_backend(laptop, connection)
    time.sleep(2)
    firewall()
    count = echoed(connection)
    expect(
        count == SIZE,
        f"an open connection echoes {count} bytes of {SIZE} in {SECONDS} s, though a bridge is ready",
    )


@case()
def older_session_hangs_on_a_narrow_path(control: bool) -> None:
    """A backend pauses for 3 s, and later the network drops large datagrams. The control has no pause."""
    play(control, lambda: depot.both_ways("wifi", "meta length > 1200"))


@case()
def older_session_stays_behind_a_policer(control: bool) -> None:
    """A backend pauses for 3 s, and later the network polices UDP. The control has no pause."""
    play(control, lambda: depot.police_udp("wifi", 128))


@case()
def older_sessions_messages_hide_a_policer(control: bool) -> None:
    """An older session echoes 2 kB four times a second, while the newest has a transfer behind a policer. In the control it is quiet."""
    laptop = Laptop()
    older = laptop.connect()
    need(echoes(older, 10), "there is no session")
    time.sleep(1)
    pause_its_backend(laptop, older)
    time.sleep(2)
    newer = laptop.device.dial(gateway.LOCAL)
    need(echoes(newer, 10), "there is no second connection")

    def chat() -> None:
        for _ in range(4 * (SECONDS + 5)):
            older.sendall(bytes(2000))
            time.sleep(0.25)

    if not control:
        threading.Thread(target=chat, daemon=True).start()
    time.sleep(3)
    depot.police_udp("wifi", 128)
    count = echoed(newer)
    expect(
        count == SIZE,
        f"a new connection echoes {count} bytes of {SIZE} in {SECONDS} s, though a bridge is ready",
    )
