import time

from faults.kit.dispatch import App, Dispatcher, start, stored
from rig.case import case, expect, need, say, until
from rig.fleet import setting
from rig.nats import Nats, join
from rig.network import Device
from rig.process import HOMING, sh


@case()
def overloaded_nats_stays_collapsed(control: bool) -> None:
    """For 20 s, a dispatcher sends four times what the route to the drivers' backends carries. In the control it sends a tenth."""
    far = Device("wan", "lan")
    near, hub, _ = join(
        Nats(0, "", False, "10.1.0.1"),
        *(Nats(n, "", True, "10.1.0.2", far.enter) for n in (1, 2)),
    )
    # The far servers' own clients have a link that is not shaped.
    hub.url = "nats://10.2.0.2:4223"
    hub.add_stream("E", "homing.ping.*")
    shaper = "root tbf rate 10mbit burst 64kb latency 50ms"
    sh(f"tc qdisc add dev to-wan {shaper}")
    far.sh(f"tc qdisc add dev wan {shaper}")
    named = "dispatch.streams.ping=E"
    fleet, _ = start(2, named, server=near)
    table = setting(f'dispatch.nats="{hub.url}"', named, "backend.weight=0")
    idle = [fleet.backend(*table, program=HOMING).start() for _ in range(4)]
    have_met = until(
        lambda: all(it.metric("homing_dispatch_backends ") == 6 for it in idle), 30
    )
    need(have_met, "the backends do not meet")
    ann, dispatcher = App(fleet), Dispatcher(hub.url)
    ann.do("listen", "saved 1")
    arrivals, drivers = (
        dispatcher.follow("arrived.*"),
        [f"driver{n}" for n in range(40)],
    )
    for driver in drivers:
        need(
            dispatcher.settle(f"update.{driver}", Sequence=1) == "offline",
            "one is online",
        )
    via = dispatcher.ask("update.ann", Sequence=1)["via"]

    apps = []
    for size, driver in enumerate(drivers, 2):
        for _ in range(40):
            body = bytes(1500 if control else 62_500)
            dispatcher.call(dispatcher.client.publish(f"homing.via.{via}.nobody", body))
            time.sleep(0.0125)
        ann.do(f"post {size}")
        apps.append(App(fleet, driver))
    log, ended = hub.process.log() + near.process.log(), time.monotonic()
    need(
        control or "Stale Connection" in log or "Slow Consumer" in log, "NATS keeps up"
    )

    def is_read() -> bool:
        time.sleep(0.2)
        return bool(dispatcher.ask("update.ann", "", 1, Sequence=2)["result"] == "read")

    def unannounced() -> set[str]:
        return set(drivers) - {it.subject.split(".")[-1] for it in arrivals}

    expect(until(is_read, 60), "no update is read in the minute after the load")
    say(f"an update is read {time.monotonic() - ended:.1f} s after the load")
    until(lambda: not unannounced(), 45)
    expect(not unannounced(), f"no arrival follows `offline` for {unannounced()}")
    ann.do("saved 42", seconds=60)
    sizes = [len(it) for it in stored(hub)]
    expect(sizes == list(range(1, 43)), f"the stream has the pings {sizes}")
