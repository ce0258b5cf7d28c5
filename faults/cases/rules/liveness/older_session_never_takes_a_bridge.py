import socket
import socketserver
import threading
import time
from collections.abc import Callable

from faults.kit.laptop import Laptop, echoes
from rig import depot, gateway
from rig.case import case, expect, need, say
from rig.process import run

SIZE, SECONDS = 500_000, 25
DOWNLOAD = b"?"
EACH_FLOW = "meter flows { udp sport . udp dport limit rate over 8000 bytes/second }"


class Service(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        while data := self.request.recv(65536):
            self.request.sendall(bytes(SIZE) if data == DOWNLOAD else data)


def echoed(
    connection: socket.socket, sent: bytes = bytes(SIZE), seconds: int = SECONDS
) -> int:
    """How much of a transfer comes back in time."""

    def send() -> None:
        try:
            connection.sendall(sent)
        except OSError:
            pass

    count, began = 0, time.monotonic()
    connection.settimeout(seconds)
    threading.Thread(target=send, daemon=True).start()
    try:
        while count < SIZE and time.monotonic() < began + seconds:
            data = connection.recv(65536)
            need(data, "the connection ended")
            count += len(data)
    except TimeoutError:
        pass
    say(f"{count} bytes in {time.monotonic() - began:.1f} s")
    return count


def pause(pid: int, seconds: float, connection: socket.socket) -> None:
    run("kill", "-STOP", pid)
    threading.Timer(seconds, run, ["kill", "-CONT", pid]).start()
    need(echoes(connection, 10), "the pause broke the connection")


def pause_its_backend(laptop: Laptop, connection: socket.socket) -> int:
    """Gives that backend's process ID."""
    backends = laptop.fleet.backends
    owner = next(it for it in backends if it.metric("homing_sessions_started"))
    pause(owner.pid, 3, connection)
    return owner.pid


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


def two_sessions(stutters: int = 0) -> tuple[socket.socket, socket.socket]:
    """A connection on each, the older first. Its backend then pauses briefly, `stutters` times."""
    laptop = Laptop(Service)
    older = laptop.connect()
    need(echoes(older, 10), "there is no session")
    time.sleep(1)
    owner = pause_its_backend(laptop, older)
    time.sleep(2)
    newer = laptop.device.dial(gateway.LOCAL)
    need(echoes(newer, 10), "there is no second connection")
    for _ in range(stutters):
        pause(owner, 0.3, older)
        time.sleep(0.05)
    return older, newer


def settle_round_trip(connection: socket.socket) -> None:
    """Echoes until 20 in a row are prompt, or 400 have passed."""
    prompt = 0
    for _ in range(400):
        began = time.monotonic()
        need(echoes(connection, 10), "there is no echo")
        prompt = prompt + 1 if time.monotonic() - began < 0.02 else 0
        if prompt == 20:
            return


def chat(connection: socket.socket) -> None:
    def send() -> None:
        for _ in range(SECONDS + 5):
            connection.sendall(bytes(3000))
            time.sleep(1)

    threading.Thread(target=send, daemon=True).start()
    time.sleep(3)


def expect_a_bridge(connection: socket.socket, sent: bytes = bytes(SIZE)) -> None:
    """Each flow is policed apart, so messages lose nothing and only the transfer can show it."""
    depot.both_ways("wifi", EACH_FLOW)
    count = echoed(connection, sent)
    expect(
        count == SIZE,
        f"a transfer brings {count} bytes of {SIZE} in {SECONDS} s, though a bridge is ready",
    )


@case()
def older_sessions_messages_hide_a_policer(control: bool) -> None:
    """An older session echoes 3 kB a second, while the newest has a transfer behind a policer. In the control it is quiet."""
    older, newer = two_sessions()
    if not control:
        chat(older)
    expect_a_bridge(newer)


@case()
def older_sessions_messages_hide_a_download(control: bool) -> None:
    """The same, but the transfer is only a download."""
    older, newer = two_sessions()
    # One late answer in its handshake would otherwise bring on the bug of a download after a pause.
    settle_round_trip(newer)
    if not control:
        chat(older)
    expect_a_bridge(newer, DOWNLOAD)


@case()
def newer_sessions_messages_hold_back_a_tunnel(control: bool) -> None:
    """The newest session has the messages, and the older one the transfer. In the control the newest is quiet."""
    older, newer = two_sessions()
    if not control:
        chat(newer)
    expect_a_bridge(older)


@case(tries=12)
def download_after_a_pause_stays_behind_a_policer(control: bool) -> None:
    """The pause has raised the older session's round trip. In the control, echoes bring that down before the download."""
    older, _ = two_sessions()
    for _ in range(80 * control):
        need(echoes(older, 10), "there is no echo")
        time.sleep(0.03)
    time.sleep(3)
    depot.police_udp("wifi", 128)
    count = echoed(older, DOWNLOAD, 10)
    expect(count == SIZE, f"a download stays behind the policer, with {count} bytes")


@case(tries=12)
def slowed_sessions_download_hides_a_policer(control: bool) -> None:
    """Both sessions download, the older first, whose last echoes were slow. In the control they were fast."""
    older, newer = two_sessions(0 if control else 12)
    for _ in range(80 * control):
        need(echoes(older, 10), "there is no echo")
        time.sleep(0.03)
    time.sleep(1)
    depot.both_ways("wifi", EACH_FLOW)
    older.sendall(DOWNLOAD)
    time.sleep(0.3)
    count = echoed(newer, DOWNLOAD, 12)
    expect(count == SIZE, f"both downloads stay behind the policer, with {count} bytes")
