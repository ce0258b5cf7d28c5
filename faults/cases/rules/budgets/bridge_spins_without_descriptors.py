"""A bridge is as full as its limit on open files allows, and its admin port has idle connections too."""

import resource
import select
import socket
import time
from pathlib import Path

from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.process import HOMING


@case()
def bridge_spins_without_descriptors(control: bool) -> None:
    """In the control the admin port has 10 idle connections, and not 128."""
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2
    )
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    bridge = fleet.bridge()
    bridge.argv = ["prlimit", "--nofile=1024:1024", *bridge.argv]
    wait_ready(bridge.start())
    most = int(bridge.metric("homing_bridge_max_phones"))
    need(0 < most < 1024, f"it allows {most} phones")

    def ticks() -> int:
        fields = Path(f"/proc/{bridge.process.child.pid}/stat").read_text().split()
        return int(fields[13]) + int(fields[14])

    admin = bridge.ip, bridge.admin
    held = [socket.create_connection(admin) for _ in range(10 if control else 128)]
    time.sleep(1)
    for number in range(most + 20):
        source = f"127.0.{8 + number // 250}.{1 + number % 250}", 0
        held.append(socket.create_connection((bridge.ip, 443), 5, source))
    began = ticks()
    time.sleep(4)
    poller = select.poll()
    poller.register(held[-1], select.POLLIN)
    percent, is_closed = (ticks() - began) // 4, bool(poller.poll(0))
    say(
        got
        := f"it uses {percent}% of a core, and a connection past the limit is {'closed' if is_closed else 'left waiting'}"
    )
    expect(percent < 30 and is_closed, got)
