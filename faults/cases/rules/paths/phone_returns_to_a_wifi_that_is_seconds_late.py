import socket
import time

from faults.kit.delay import Delay
from faults.kit.peers import CELL, WIFI, Peer
from rig.case import case, expect, need, say
from rig.fleet import Fleet
from rig.process import HOMING

RTT = 0.06


@case()
def phone_returns_to_a_wifi_that_is_seconds_late(control: bool) -> None:
    """Wi-Fi's round trip is 3.5 s for 20 s, or in the control it is dead for as long. It has been well for 10 s when it dies
    and an update comes. The warm standby is sound throughout."""
    service = socket.create_server(("127.0.0.1", 7000))
    fleet = Fleet().start(
        1,
        1,
        program=HOMING,
        settings=["forward.to=127.0.0.1:7000", "forward.anonymous=true"],
    )
    wifi, cell = (
        Delay((f"127.0.5.{n}", 443), ("127.0.9.1", 4433), RTT) for n in (1, 2)
    )
    cell.dead = {WIFI}
    app = Peer("client", "fleet.test:443", fleet.ca, enter=["env", "ALPN=homing/tcp"])
    app.do(
        f"network {WIFI} 0 127.0.5.1",
        f"use {WIFI}",
        "session",
        "open_bi",
        "write hello",
    )
    app.do(f"network {CELL} 0 127.0.5.2")
    wifi.dead = {CELL}
    app.do("warm true", f"stand_by {CELL}")
    link = service.accept()[0]

    def update() -> float:
        sent = time.monotonic()
        link.sendall(b"update")
        need(app.do("within 30000 read") == "update", "the update is wrong")
        return round(time.monotonic() - sent, 2)

    time.sleep(5)
    need(update() < 0.3, "the first update is late")
    wifi.rtt, wifi.dead = (RTT, {CELL, WIFI}) if control else (3.5, {CELL})
    need(update() < 0.6, "the standby did not take over")
    time.sleep(20)
    wifi.rtt, wifi.dead = RTT, {CELL}
    time.sleep(12)
    say(app.do("stats"))
    wifi.dead = {CELL, WIFI}
    took = update()
    expect(
        took < 3 * RTT + 0.2 + 0.5,
        f"an update took {took} s beside a sound, warm standby, where P12 allows 0.38",
    )
