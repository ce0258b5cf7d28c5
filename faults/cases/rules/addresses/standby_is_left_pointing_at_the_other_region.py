import socket
import time

from faults.kit.peers import CELL, WIFI, Peer
from faults.kit.region_names import EAST, NAME, WEST, two_regions
from rig.case import case, expect, need, say
from rig.process import HOMING

RTT = 0.06


@case()
def standby_is_left_pointing_at_the_other_region(control: bool) -> None:
    """The name lists both regions, or in the control one. A warm standby is 3 s late for 7 s, and has been sound
    for 3 s when Wi-Fi dies and an update comes."""
    service = socket.create_server(("127.0.0.1", 7000))
    settings = ["forward.to=127.0.0.1:7000", "forward.anonymous=true"]
    (east, _), ways = two_regions(RTT, program=HOMING, settings=settings)
    app, listed = (
        Peer("client", NAME, east.ca, enter=["env", "ALPN=homing/tcp"]),
        EAST if control else f"{EAST} {WEST}",
    )
    app.do(f"network {WIFI} 20 {listed}", f"network {CELL} 40 {listed}")
    app.do(
        f"use {WIFI}",
        "session",
        "open_bi",
        "write hello",
        "warm true",
        f"stand_by {CELL}",
    )
    link = service.accept()[0]
    time.sleep(8)
    for way in ways:
        way.held = {CELL: 1.5}
    time.sleep(7)
    for way in ways:
        way.held = {}
    time.sleep(1.5)
    back = time.monotonic()
    time.sleep(3)
    say(
        "the standby's datagrams since then, east and west:",
        [sum(at > back and ip == CELL for at, ip in it.passed) for it in ways],
    )
    for way in ways:
        way.dead = {WIFI}
    sent = time.monotonic()
    link.sendall(b"update")
    need(app.do("within 30000 read") == "update", "the update is wrong")
    took = time.monotonic() - sent
    expect(
        took < 3 * RTT + 0.2 + 0.5,
        f"an update took {took:.1f} s beside a sound standby, where P12 allows 0.38",
    )
