"""A quiet phone keeps watch on its address. Its next keep-alive is 20 s away, so each limit here is far below that."""

import socket
import socketserver
import time
from queue import Queue

from faults.kit.dispatch import Dispatcher, add_backend, start, wait_online
from faults.kit.nat import Nat
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, Node, drain, wait_ready
from rig.process import HOMING, Probe, Process, release
from rig.up import Up

SOON = 5
# By default, watches end this long after the last real packet.
RADIO_TAIL = 10


def rust_phone(fleet: Fleet, nat: Nat) -> Probe:
    phone = Probe("bare-courier", nat.address, fleet.ca, fleet.token())
    phone.do("listen", "ping")
    return phone


def expect_update(dispatcher: Dispatcher, nat: Nat, rebinds: bool) -> None:
    if rebinds:
        nat.rebind()
    began = time.monotonic()
    result = dispatcher.settle("update.ann", "route", Sequence=1)
    took = time.monotonic() - began
    expect(result == "read" and took < SOON, f"it is {result} after {took:.0f} s")


@case()
def update_follows_a_quiet_phones_rebinding(control: bool) -> None:
    """The Rust client has its defaults. In the control the NAT keeps its mapping."""
    fleet, dispatcher = start()
    nat = Nat(PUBLIC)
    rust_phone(fleet, nat)
    wait_online(dispatcher)
    absorbed = 'homing_watches_total{outcome="absorbed"}'
    expect(until(lambda: fleet.balancers[0].metric(absorbed), SOON), "none is absorbed")
    expect_update(dispatcher, nat, not control)


@case()
def app_that_always_watches_is_reached_after_its_radio_could_sleep(
    control: bool,
) -> None:
    """It uses the calls that Kotlin and Swift get. In the control the NAT keeps its mapping."""
    fleet, dispatcher = start()
    nat = Nat(PUBLIC)
    app = Probe("app", nat.address, fleet.ca, fleet.token())
    app.do("up lo 1 127.0.0.1", "open", "watch always", "listen", "ping")
    time.sleep(RADIO_TAIL + 2)
    expect_update(dispatcher, nat, not control)


@case()
def quiet_phone_learns_of_its_backends_crash(control: bool) -> None:
    """It must open a session on another backend unasked. In the control its own is stopped, and says so."""
    fleet, _ = start()
    other = add_backend(fleet)
    phone = rust_phone(fleet, Nat(PUBLIC))
    other.start()
    wait_ready(other)
    phone.do("ping")
    time.sleep(1)
    (drain if control else Node.kill)(fleet.backends[0])
    has_moved = until(lambda: other.metric("homing_sessions_started_total"), SOON + 2)
    expect(has_moved, "the phone has no new session")


@case()
def last_releases_balancer_drops_watches(control: bool) -> None:
    """It passes none on, and the phone soon stops sending them. In the control the fleet is new, and they go on."""
    fleet = Up("--threads=1", program=HOMING if control else release("cf46680e"))
    nat = Nat(fleet.public)
    phone = Probe("bare-courier", nat.address, fleet.ca, fleet.token())
    for _ in range(3):
        phone.do("ping")
        time.sleep(2.5)
    expect(nat.watches > 3 if control else nat.watches == 3, f"{nat.watches} watches")
    expect(phone.log().count("Connected") == 1, "its session has ended")


def play_connect(watch: str, rebinds: bool) -> Nat:
    """The service speaks into a connection that has been still for longer than a radio stays awake."""
    served: Queue[socket.socket] = Queue()

    class Service(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            served.put(self.request)
            while self.request.recv(1):
                pass

    fleet = Up("--threads=1", f"--forward={gateway.serve(Service)}")
    nat = Nat(fleet.public)
    files = [f"--ca={fleet.ca}", f"--cert={fleet.home}/client.pem"]
    files += [f"--key={fleet.home}/client.key", "--name=localhost"]
    options = f"--listen={gateway.LOCAL}", f"--watch={watch}", *files
    connect = Process("connect", HOMING, "connect", nat.address, *options)
    need(connect.line(60), "homing connect did not start")
    local = socket.create_connection(("127.0.0.1", 8000), SOON)
    local.sendall(b"x")
    far = served.get(timeout=30)
    time.sleep(RADIO_TAIL + 2 if watch == "always" else 2)
    if rebinds:
        nat.rebind()
    far.sendall(b"y")
    try:
        expect(local.recv(1) == b"y", "the connection has ended")
    except TimeoutError:
        expect(False, "the service's byte does not come")
    return nat


@case()
def connect_watches_always_or_never_as_told(control: bool) -> None:
    """Its NAT rebinds while it always watches. In the control it never does, and the NAT keeps its mapping."""
    nat = play_connect("never" if control else "always", not control)
    expect(bool(nat.watches) != control, f"it sent {nat.watches} watches")
