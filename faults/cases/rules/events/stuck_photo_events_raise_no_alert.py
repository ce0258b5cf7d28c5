"""The photos' stream is full, in a fleet of two backends. It needs `prometheus`, and takes 100 s."""

import time

from faults.cases.events import start_app, start_fleet
from faults.kit.alerts import Prometheus
from rig.case import case, expect, need, say
from rig.nats import Nats


@case()
def stuck_photo_events_raise_no_alert(control: bool) -> None:
    """The control has one backend, which nobody replaces as the relay."""
    server = Nats(jetstream=True).start()
    server.add_stream("E", "homing.photo.*", discard="new", max_msgs=1)
    fleet = start_fleet(backends=1 if control else 2, photo="E")
    prometheus = Prometheus(fleet)
    start_app(fleet).do("upload 1", "upload 2")
    end = time.monotonic() + 100
    while time.monotonic() < end and "HomingEventsWait" not in prometheus.alerts():
        time.sleep(1)
    need(
        server.api("STREAM.INFO.E")["state"]["messages"] == 1,
        "the stream took the event",
    )
    [(_, most)] = prometheus.query(
        "max(max_over_time(homing_dispatch_event_wait_seconds[1h]))"
    )
    say("pending or firing:", prometheus.alerts())
    expect(
        "HomingEventsWait" in prometheus.alerts(),
        f"an event has waited 100 s with no HomingEventsWait; the gauge never passed {most} s",
    )
