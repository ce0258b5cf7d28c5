"""A client must leave a path that does not work for one that does."""

import itertools
import re
import socketserver
import sys
import threading
import time
from collections.abc import Callable

from rig import lone
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, addresses, drain, wait_ready
from rig.lone import CELL, WIFI
from rig.network import Device, cut, drop
from rig.process import HOMING, UPLOAD, Probe, Process, run, sh
from rig.slow_link import SlowLink
from rig.stock import dial, need_served, public, served_since, wait_served

FAR_IP = "192.0.2.1"
FAR = f"{FAR_IP}:4433"


@case()
def dead_choice_is_the_only_one_dialled(control: bool) -> None:
    """The app switches to a dead Wi-Fi, and the backend is killed. The control does not switch."""
    fleet = Fleet(seeds=2).start(2, 1, shared=PUBLIC)
    phone = lone.phone(fleet.ca)
    drop(f"ip saddr {WIFI}")
    if not control:
        phone.do("switch_to wifi")
    time.sleep(4)
    phone.do("echo 1000", seconds=5)
    fleet.backends[0].process.kill()
    time.sleep(1)
    fleet.backends[0].start()
    # The echo fails, and so tells the client that the session is lost.
    is_back = phone.ask("echo 1000", 30).startswith(("ok", "error"))
    is_back = is_back and phone.does("session_after", 60)
    # Another phone is served on that network.
    lone.phone(fleet.ca)
    expect(is_back, "no new session in 60 s on the network that works")


@case()
def killed_socket_of_old_path_not_replaced(control: bool) -> None:
    """The app switches to a dead Wi-Fi, and the system kills the other socket. The control does not switch."""
    phone = lone.phone(lone.server())
    drop(f"ip saddr {WIFI}")
    if not control:
        phone.do("switch_to wifi")
    time.sleep(2)
    phone.do("echo 100", seconds=5)
    # As iOS does to a suspended app. It affects this namespace alone.
    killed = run("ss", "-H", "-K", "-u", "-a", "src", CELL)
    need(killed.stdout and not killed.stderr, f"no socket was killed: {killed.stderr}")
    phone.do("wake")
    expect(phone.does("echo 100", 30), "no echo in 30 s once the socket is killed")


def narrow(source: str, control: bool) -> None:
    """The control kills the path outright, which is how a narrow one is meant to be treated."""
    for side in ("saddr", "daddr"):
        drop(f"ip {side} {source} udp length > {0 if control else 1100}")


def expect_progress(phone: Probe, seconds: int) -> None:
    time.sleep(10)
    before = phone.do("moved")[1]
    time.sleep(seconds - 10)
    expect(phone.do("moved")[1] > before, "the transfer stalls beside a working path")


@case(tries=5)
def narrow_path_stalls_download(control: bool) -> None:
    """A download's path starts to drop full packets, beside a standby."""
    phone = Probe("phone", PUBLIC, lone.server())
    phone.do(f"network wifi {WIFI}", f"network cell {CELL}")
    phone.do("switch_to wifi", "stand_by cell", "session", "download")
    time.sleep(1)
    narrow(WIFI, control)
    expect_progress(phone, 40)


@case(tries=5)
def soft_move_onto_a_narrow_path(control: bool) -> None:
    """In mid-upload, the app switches to a path that drops full packets."""
    phone = lone.phone(lone.server())
    phone.do("upload")
    narrow(WIFI, control)
    time.sleep(1)
    phone.do("switch_to wifi")
    expect_progress(phone, 30)


@case(tries=3)
def padded_challenges_flood_slow_links(control: bool) -> None:
    """The app switches to a network of 32 kbit/s. In the control it has 10 Mbit/s."""
    phone = Probe("phone", "fleet.test:4433", lone.server("127.0.0.1:4433"))
    SlowLink(("127.0.0.9", 4433), ("127.0.0.1", 4433), 10_000 if control else 32)
    phone.do(f"network wifi {WIFI} 127.0.0.1", f"network cell {CELL} 127.0.0.9")
    phone.do("switch_to wifi", "session", "echo 10")
    time.sleep(1)
    phone.do("switch_to cell")
    longest, end = 0.0, time.monotonic() + 5
    while time.monotonic() < end:
        longest = max(longest, phone.do("echo 10")[0])
        time.sleep(0.1)
    need("Moved" in phone.log(), "the session did not move")
    say(f"the longest echo took {longest:.2f} s")
    expect(longest < 0.5, "an echo is held up behind padding")


@case(tries=3)
def standby_stays_on_a_dead_address(control: bool) -> None:
    """The first address of the fleet's name is dead. The control lists the living one first."""
    phone = Probe("phone", "fleet.test:4433", lone.server("0.0.0.0:4433"))
    drop("ip daddr 127.0.0.9")
    fleet = "127.0.0.1 127.0.0.9" if control else "127.0.0.9 127.0.0.1"
    phone.do(f"network wifi {WIFI} {fleet}", f"network cell {CELL} {fleet}")
    phone.do("switch_to wifi", "session", "stand_by cell")
    time.sleep(30)
    expect("StandbyReady" in phone.log(), "the standby is not ready in 30 s")
    drop(f"ip saddr {WIFI}")
    expect(phone.does("echo 100", 1), "a silent Wi-Fi is not left within 1 s")


def phone_with_standby() -> Probe:
    phone = lone.phone(lone.server())
    phone.do("stand_by wifi")
    need(until(lambda: "StandbyReady" in phone.log(), 30), "there is no standby")
    return phone


def hang_ports(source: str, count: int) -> None:
    """The next `count` ports to send from this address lead nowhere, as if to a failed balancer."""
    ports = f"set ports {{ type inet_service; flags dynamic; size {count}; }}"
    rule = f"ip saddr {source} add @ports {{ udp sport }} drop"
    chain = f"chain in {{ type filter hook input priority 0; {rule}; }}"
    run("nft", f"table inet hung {{ {ports}; {chain}; }}")


@case()
def lost_path_seeks_no_port(control: bool) -> None:
    """A silent network is lost, and ten ports of the other lead to a failed balancer. In the control none does."""
    phone = phone_with_standby()
    phone.do("upload")
    drop(f"ip saddr {CELL}")
    mend = drop(f"ip saddr {WIFI}")
    time.sleep(8)
    if not control:
        hang_ports(WIFI, 10)
    mend()
    phone.do("path_lost cell")
    expect(phone.does("echo 100", 20), "no echo in 20 s on the network that is left")


@case()
def standby_keeps_a_failed_port(control: bool) -> None:
    """A network goes silent, and ten ports of the standby lead to a failed balancer. In the control none does."""
    phone = phone_with_standby()
    if not control:
        hang_ports(WIFI, 10)
    drop(f"ip saddr {CELL}")
    expect(phone.does("echo 100", 20), "no echo in 20 s beside a standby that works")


@case()
def soft_moves_cost_two_ids(control: bool) -> None:
    """The app tries 16 dead networks, each with the one before as its standby. The control has no standby."""
    phone = lone.phone(lone.server())
    phone.do(*(f"network {name} 127.0.8.{name + 1}" for name in range(16)))
    phone.do(f"network wifi {WIFI}", "upload")
    drop(f"ip saddr {{ {CELL}, 127.0.8.0/24 }}")
    time.sleep(4)
    for before, name in itertools.pairwise(["cell", *range(16), "wifi"]):
        phone.do(f"switch_to {name}")
        if not control:
            phone.do(f"stand_by {before}")
        time.sleep(0.3)
    expect(phone.does("echo 100", 20), "16 dead paths end the session")


def far_fleet(listen: str = FAR, *settings: str) -> Fleet:
    """A courier's fleet, for a phone in a namespace of its own."""
    sh(f"ip address add {FAR_IP} dev lo")
    return Fleet(seeds=2).start(2, 2, listen, HOMING, settings)


@case(tries=3)
def old_path_forgotten_at_restart(control: bool) -> None:
    """A courier switches to a dead Wi-Fi, and the backends restart in turn. In the control Wi-Fi works."""
    fleet, device = far_fleet(FAR, "backend.drain=4s"), Device("cell", "wifi")
    app = Probe("courier", FAR, fleet.ca, fleet.token(), enter=device.enter)
    app.do("switch_to cell", "ping")
    if not control:
        device.silence("wifi")
    app.do("switch_to wifi")
    time.sleep(3)
    app.do("upload parcel-1")
    for backend in fleet.backends:
        drain(backend)
        wait_ready(backend.start())
        time.sleep(3)
    app.do("enqueue parcel-2")
    has_receipt = app.does("receipt", 60)
    # The fleet gives receipts on the network that works.
    run(*device.enter, UPLOAD, FAR, "localhost", fleet.ca, fleet.token(), "3", fleet.ca)
    expect(has_receipt, "no receipt in 60 s on the network that works")


def mobile_app(fleet: Fleet, device: Device, wifi: str, cell: str) -> Probe:
    """It is on a charger, and prefers Wi-Fi. Each network's resolver gives the fleet's name this address."""
    app = Probe("app", "fleet.test:4433", fleet.ca, fleet.token(), enter=device.enter)
    app.do("charging", f"up wifi 2 {wifi}", f"up cell 1 {cell}", "open")
    return app


@case(tries=3)
def wrong_server_on_wifi_blocks_standby(control: bool) -> None:
    """Wi-Fi's resolver names another QUIC server, as a portal's does. In the control nothing answers there."""
    portal = "192.0.2.99"
    fleet = far_fleet()
    sh(f"ip address add {portal} dev lo")
    if not control:
        Fleet(seeds=2, name="portal").start(2, 2, f"{portal}:4433", HOMING)
    app = mobile_app(fleet, Device("wifi", "cell"), wifi=portal, cell=FAR_IP)
    app.do("enqueue parcel")
    if not app.does("receipt", 60):
        need("DialFailed" in app.log(), "the app did not meet the wrong server")
        expect(False, "no receipt in 60 s on the network that works")


@case(tries=3)
def standby_keeps_dead_address(control: bool) -> None:
    """The fleet's name moves to a new address, and later Wi-Fi goes silent. In the control the name stays."""
    old = "192.0.2.2"
    sh(f"ip address add {old} dev lo")
    device = Device("wifi", "cell")
    app = mobile_app(far_fleet("0.0.0.0:4433"), device, wifi=old, cell=old)
    need(until(lambda: "StandbyReady" in app.log(), 30), "there is no standby")
    if not control:
        app.do(f"resolve wifi {FAR_IP}", f"resolve cell {FAR_IP}")
        drop(f"ip daddr {old}")
    for _ in range(40):
        app.do("ping")
        time.sleep(1)
    device.silence("wifi")
    expect(app.does("ping", 1), "a silent Wi-Fi is not left within 1 s")


class Echo(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        while data := self.request.recv(100):
            self.request.sendall(data)


# It says `ok` for each line of its input, once a byte has come back through `homing connect`.
TCP_APP = """
import socket, sys
link = socket.create_connection(("127.0.0.1", 2222))
for _ in sys.stdin:
    link.sendall(b"x")
    print("ok" if link.recv(1) == b"x" else "closed", flush=True)
"""


CELL_ROUTE = "default via 10.1.0.1 dev cell metric 700"
# There is no such router.
DEAD_ROUTE = "default via 10.2.0.99 dev wifi metric 600"


def connect_beside_dead_wifi() -> tuple[Device, Callable[[float], bool]]:
    """`homing connect` runs on cellular. The function says whether it echoes for so many seconds."""
    service = socketserver.ThreadingTCPServer(("127.0.0.1", 8080), Echo)
    service.daemon_threads = True
    threading.Thread(target=service.serve_forever, daemon=True).start()
    sh(f"ip address add {FAR_IP} dev lo")
    fleet = Fleet().start(1, 1, FAR, HOMING, ['forward.to="127.0.0.1:8080"'])
    device = Device("cell", "wifi", routed=False)
    device.sh(f"ip route add {CELL_ROUTE}")
    connect = HOMING, "connect", FAR, "--listen", "127.0.0.1:2222", "--ca", fleet.ca
    identity = "--cert", fleet.home / "client.pem", "--key", fleet.home / "client.key"
    gateway = Process("connect", *device.enter, *connect, *identity)
    need(gateway.line(30), "it does not forward")
    app = Process("app", *device.enter, sys.executable, "-c", TCP_APP)

    def echoes_for(seconds: float) -> bool:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            app.tell("echo")
            if app.line(20) != "ok":
                return False
            time.sleep(0.01)
        return True

    need(echoes_for(1), "no echo on cellular")
    device.sh(f"ip route add {DEAD_ROUTE}")
    need(echoes_for(1), "no echo beside the dead Wi-Fi")
    return device, echoes_for


@case(tries=3)
def connect_forgets_working_route(control: bool) -> None:
    """A dead Wi-Fi takes the default route, and cellular goes down for 0.3 s. In the control it stays up."""
    device, echoes_for = connect_beside_dead_wifi()
    if not control:
        device.sh(
            f"ip link set cell down; sleep 0.3; ip link set cell up; ip route add {CELL_ROUTE}"
        )
    expect(echoes_for(3), "no echo in 20 s once the link is back")


@case(tries=3)
def connect_flap_drops_working_path(control: bool) -> None:
    """A dead Wi-Fi's route goes and returns before a new port on cellular is answered. In the control it stays."""
    device, echoes_for = connect_beside_dead_wifi()
    sockets = run(*device.enter, "ss", "-Huan").stdout
    ports = ", ".join(re.findall(r"10\.1\.0\.2\S*:(\d+)", sockets))
    need(ports, f"no socket is on cellular: {sockets}")
    drop(f"ip saddr 10.1.0.2 udp sport != {{ {ports} }}")
    # With no route, the device would reach the fleet on the Wi-Fi link itself.
    drop("ip saddr 10.2.0.2")
    if not control:
        device.sh(f"ip route del {DEAD_ROUTE}; sleep 0.5; ip route add {DEAD_ROUTE}")
    expect(echoes_for(3), "no echo in 20 s by the port that worked")


@case(tries=3)
def raced_replies_stay_on_a_failed_balancer(control: bool) -> None:
    """A stock phone's balancer is cut off for 12 s, and the router gives it to another.

    An onlooker sends a copy of each of its packets first. The control has no onlooker.
    """
    fleet = Fleet(seeds=3).start(3, 2)
    failed, [phone], rest = fleet.balancers[0], dial(fleet, 1, 1), dial(fleet, 2, 3)
    wait_served([phone, *rest])
    phone.raced_to = None if control else public(2)
    need_served([phone])
    cut([failed.ip], addresses(it for it in fleet.nodes if it is not failed))
    phone.address = public(2)
    began = time.monotonic()
    is_served = until(lambda: served_since(began + 1, [phone]), 12)
    need_served(rest)
    expect(is_served, "no reply in 12 s through a working balancer")


@case()
def connect_exits_before_dns_is_up(control: bool) -> None:
    """`homing connect` starts with a name that cannot be resolved yet. The control gives it an address."""
    fleet = Fleet()
    server = FAR if control else "fleet.test:4433"
    # No resolver can be reached from this namespace.
    listen = "--listen", "127.0.0.1:2222"
    gateway = Process("connect", HOMING, "connect", server, *listen, "--ca", fleet.ca)
    has_exited = until(lambda: gateway.child.poll() is not None, 15)
    expect(not has_exited, f"it exits: {gateway.log().strip()}")
