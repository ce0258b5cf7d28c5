"""Only a phone's first start on a far network should take its slow answer for a firewall."""

import contextlib
import socket
from pathlib import Path

from faults.kit.app import TOKEN, App, Radio
from rig.case import case, expect, expect_soon, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case(alone=True)
def far_phone_dials_a_bridge_at_each_start(control: bool) -> None:
    """An app starts again and again on a path of 300 ms. One start may meet a stall. In the control the path takes 20 ms."""
    fleet, radio = Fleet().start(1, 1, PUBLIC, HOMING), Radio(0.02 if control else 0.3)
    bridge = socket.create_server(("127.0.0.1", 5433))
    bridge.setblocking(False)
    TOKEN.write_text(fleet.token())

    def dials() -> bool:
        app, memory = App(fleet, radio.address), Path("phone/v1/networks")
        app.do("open ann phone")
        app.do("ping-confirmed here", 60)
        expect_soon(lambda: memory.exists() and memory.read_bytes(), "its record")
        app.kill()
        count = 0
        with contextlib.suppress(BlockingIOError):
            while True:
                bridge.accept()[0].close()
                count += 1
        return count > 0

    need(dials() or control, "the first start dials no bridge")
    later = [dials() for _ in range(5)]
    expect(sum(later) <= 1, f"{sum(later)} of 5 later starts dial a bridge")
