"""Two regions, and DNS that gives each network its nearest. A phone moves between networks whose answers differ."""

import socket
import time
from pathlib import Path

from faults.kit.regions import EAST, WEST, two_regions
from rig.case import case, expect, say
from rig.network import Device
from rig.process import HOMING, Probe, sh
from rig.slow_link import background

NAMESERVER = "192.0.2.53"


def serve_names(on_cell: str) -> None:
    """It answers in 5 ms, which is sooner than either region."""
    sh(f"ip address add {NAMESERVER} dev lo")
    Path("resolv.conf").write_text(f"nameserver {NAMESERVER}\n")
    Path("nsswitch.conf").write_text("hosts: files dns\n")
    sh("for file in resolv.conf nsswitch.conf; do mount --bind $file /etc/$file; done")
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((NAMESERVER, 53))

    def answer() -> None:
        while True:
            query, client = server.recvfrom(512)
            time.sleep(0.005)
            ip, is_ipv4 = on_cell if client[0] == "10.2.0.2" else EAST, query[-3] == 1
            head = query[:2] + bytes([0x81, 0x80, 0, 1, 0, is_ipv4, 0, 0, 0, 0])
            record = bytes.fromhex("c00c 0001 0001 0000003c 0004") + socket.inet_aton(
                ip
            )
            server.sendto(head + query[12:] + record * is_ipv4, client)

    background(answer)


@case()
def move_to_a_network_of_another_region_ends_the_session(control: bool) -> None:
    """Both regions can be reached from both networks. In the control, both get the east's address."""
    east, _ = two_regions(program=HOMING)
    device = Device("wifi", "cell")
    serve_names(on_cell=EAST if control else WEST)
    app = Probe(
        "bare-courier",
        "fleet.test:4433",
        east.ca,
        east.fleet.token(),
        enter=device.enter,
    )
    app.do("switch_to wifi", "ping")
    time.sleep(2)
    device.leave("wifi")
    [took] = app.do("switch_to cell", "ping")
    time.sleep(16)
    say(app.log())
    expect(
        "Closed" not in app.log(),
        f"with no fault, the move ends the session, and a ping takes {took} s",
    )
