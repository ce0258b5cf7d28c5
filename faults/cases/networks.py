"""A client follows the system's choice of network, and finds the fleet on each."""

import socket
import sys
import threading
import time
from functools import partial
from pathlib import Path

from faults.cases.paths import FAR, FAR_IP, TCP_APP, far_fleet, mobile_app
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import Fleet
from rig.network import Device
from rig.process import HOMING, Probe, Process, sh

NAMESERVER = "192.0.2.53"
MARK = """nft add table inet marks
nft add chain inet marks out '{ type route hook output priority mangle; }'
nft add rule inet marks out udp dport 4433 meta mark set 7"""


@case()
def android_vpn(control: bool) -> None:
    """A VPN forbids binding to Wi-Fi or cellular, and the default route works. The control has no VPN."""
    fleet, device = far_fleet(), Device("wifi", "cell")
    app = Probe("app", FAR, fleet.ca, fleet.token(), enter=device.enter)
    if not control:
        app.do("vpn")
    app.do(f"up cell 1 {FAR_IP}", f"up wifi 2 {FAR_IP}", "open")
    expect(app.does("ping", 25), "no session in 25 s, though the default route works")


@case()
def android_replaced_network(control: bool) -> None:
    """Wi-Fi is replaced twice, and the old ones go unreported. In the control each is reported down."""
    device = Device("cell", "wifi", "wifi1", "wifi2")
    app = mobile_app(far_fleet(), device, FAR_IP, FAR_IP)
    app.do("ping")
    for old, new in ("wifi", "wifi1"), ("wifi1", "wifi2"):
        app.do(f"up {new} 2 {FAR_IP}")
        time.sleep(1)
        device.sh(f"ip link delete {old}")
        if control:
            app.do(f"down {old}")
        expect(app.does("ping", 25), f"no ping in 25 s, with {new} and cellular up")


@case()
def new_network_waits_for_a_dead_dial(control: bool) -> None:
    """Cellular comes up after 8 s of dials on a Wi-Fi whose address for the fleet is dead. In the control it comes at once."""
    fleet, device = far_fleet(), Device("wifi", "cell")
    app = Probe("app", "fleet.test:4433", fleet.ca, fleet.token(), enter=device.enter)
    app.do("up wifi 2 192.0.2.99", "open")
    time.sleep(0 if control else 8)
    [took] = app.do(f"up cell 1 {FAR_IP}", "ping")
    expect(took < 2, f"the first ping takes {took} s")


def serve_names() -> None:
    """The system's nameserver. Only a question that comes by cellular gets the fleet's true address."""
    sh(f"ip address add {NAMESERVER} dev lo")
    Path("resolv.conf").write_text(f"nameserver {NAMESERVER}\n")
    Path("nsswitch.conf").write_text("hosts: files dns\n")
    sh("for file in resolv.conf nsswitch.conf; do mount --bind $file /etc/$file; done")
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((NAMESERVER, 53))

    def answer() -> None:
        while True:
            query, client = server.recvfrom(512)
            ip = FAR_IP if client[0] == "10.2.0.2" else "192.0.2.99"
            is_ipv4 = query[-3] == 1
            head = query[:2] + bytes([0x81, 0x80, 0, 1, 0, is_ipv4, 0, 0, 0, 0])
            record = bytes.fromhex("c00c 0001 0001 0000003c 0004") + socket.inet_aton(
                ip
            )
            server.sendto(head + query[12:] + record * is_ipv4, client)

    threading.Thread(target=answer, daemon=True).start()


def open_beside_wifi(control: bool, is_wifi_dead: bool) -> Probe:
    """An app that reports both interfaces. Wi-Fi has the default route, except in the control."""
    fleet, device = far_fleet(), Device("wifi", "cell")
    serve_names()
    if control:
        device.sh("ip route delete default dev wifi")
    elif is_wifi_dead:
        device.silence("wifi")
    app = Probe("app", "fleet.test:4433", fleet.ca, fleet.token(), enter=device.enter)
    app.do("interface wifi 2", "interface cell 1", "open")
    return app


@case()
def dead_wifi_hides_the_fleets_name(control: bool) -> None:
    """An app starts while a dead Wi-Fi has the default route. In the control cellular has it."""
    app = open_beside_wifi(control, is_wifi_dead=True)
    expect(app.does("ping", 25), "the name is not resolved on cellular")


@case()
def each_network_has_its_own_address(control: bool) -> None:
    """On Wi-Fi the fleet's name leads nowhere. In the control cellular has the default route."""
    app = open_beside_wifi(control, is_wifi_dead=False)
    expect(app.does("ping", 25), "Wi-Fi's address is used on cellular")


def expect_rules_followed(control: bool, ip: str, subnet: str) -> None:
    """Sends the fleet's UDP by one link after another, each time by another kind of rule."""
    rules = ["ipproto udp", "dport 4433", "sport 1024-65534", "uidrange 0-0"]
    rules += [f"from {subnet.format(1)}2", "fwmark 7"]
    links = [f"link{n}" for n in range(1, len(rules) + 2)]
    device, tool, server = Device(*links), "ip", f"{ip}:4433"
    sh(f"ip address add {ip} dev lo")
    if ":" in ip:
        tool, server = "ip -6", f"[{ip}]:4433"
        for n, link in enumerate(links, 1):
            sh(f"ip address add {subnet.format(n)}1/64 dev to-{link} nodad")
            device.sh(f"ip address add {subnet.format(n)}2/64 dev {link} nodad")
        device.sh(f"ip route add default via {subnet.format(1)}1")
    service = f'forward.to="{gateway.serve(gateway.Echo)}"'
    fleet = Fleet().start(1, 1, server, HOMING, [service])
    gateway.connect(fleet.home, server, device.enter)
    script = TCP_APP.replace("2222", "8000")
    app = Process("app", *device.enter, sys.executable, "-c", script)

    def has_moved_to(link: str) -> bool:
        counter = f"grep {link}: /proc/net/dev | awk '{{print $11}}'"
        before = int(device.sh(counter))
        for _ in range(20):
            app.tell("echo")
            need(app.line(20) == "ok", "there is no echo")
        return int(device.sh(counter)) >= before + 20

    for n, rule in enumerate(rules, 2):
        route = f"default via {subnet.format(n)}1 dev {links[n - 1]}"
        if "fwmark" in rule:
            device.sh(MARK)
        if control:
            device.sh(f"{tool} route replace {route}")
        else:
            device.sh(f"{tool} route add {route} table {n}")
            device.sh(f"{tool} rule add pref 1 {rule} table {n}")
        has_moved = until(partial(has_moved_to, links[n - 1]), 20)
        expect(has_moved, f"the rule `{rule}` is not followed")
        if not control:
            device.sh(f"{tool} rule delete pref 1")


@case()
def connect_ignores_routing_rules(control: bool) -> None:
    """Rules choose the way of `homing connect`. The control has plain routes."""
    expect_rules_followed(control, FAR_IP, "10.{}.0.")


@case()
def connect_ignores_ipv6_rules(control: bool) -> None:
    """The same, over IPv6."""
    expect_rules_followed(control, "2001:db8::1", "fd00:{}::")
