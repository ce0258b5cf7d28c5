import time

from faults.kit.dispatch import App, Dispatcher, start
from rig.case import case, expect, need, until
from rig.fleet import setting
from rig.nats import Nats, join
from rig.network import Device
from rig.process import HOMING, sh

PINGS = 250


@case(tries=2)
def filler_breaks_a_nats_route_and_loses_sent_pings(control: bool) -> None:
    """An idle backend, beyond a link of 10 Mbit/s between two NATS servers, pauses for 6 s. Pings are only sent. In the control it runs."""
    far = Device("wan", "lan")
    near, _ = join(
        Nats(0, host="10.1.0.1"),
        Nats(1, host="10.1.0.2", enter=far.enter),
    )
    shaper = "root tbf rate 10mbit burst 64kb latency 50ms"
    sh(f"tc qdisc add dev to-wan {shaper}")
    far.sh(f"tc qdisc add dev wan {shaper}")
    fleet, _ = start(1, "dispatch.streams.ping=none", server=near)
    app = App(fleet)
    app.do("ping 0")
    # The far server's own clients have a link that is not shaped.
    url = "nats://10.2.0.2:4223"
    table = setting(
        f'dispatch.nats="{url}"', "backend.weight=0", "dispatch.streams.ping=none"
    )
    idle = fleet.backend(*table, program=HOMING).start()
    heard = Dispatcher(url).follow("ping.ann")
    need(
        until(lambda: idle.metric("homing_dispatch_backends ") == 2, 30),
        "they do not meet",
    )
    need(until(lambda: app.does("ping 0", 5) and heard, 30), "no ping crosses the link")
    time.sleep(3)
    if not control:
        idle.pause()
    wakes_at = time.monotonic() + 6
    for size in range(1, PINGS + 1):
        app.do(f"ping {size}")
        time.sleep(0.1)
        if time.monotonic() > wakes_at:
            idle.resume()

    def lost() -> int:
        return PINGS + 1 - len({len(it.data) for it in heard})

    until(lambda: not lost(), 15)
    is_closed = "Router connection closed: Stale" in near.process.log()
    expect(
        not lost(),
        f"{lost()} of {PINGS} confirmed pings are lost; the route went stale: {is_closed}",
    )
