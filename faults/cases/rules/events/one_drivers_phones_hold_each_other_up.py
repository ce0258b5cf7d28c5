import time

from faults.kit.dispatch import App, start
from rig.case import case, expect, until
from rig.nats import Nats

PHONES, PINGS = 12, 50


@case()
def one_drivers_phones_hold_each_other_up(control: bool) -> None:
    """Ann's phones ping through two backends for 5 s before their stream is made. In the control it is there."""
    server = Nats(jetstream=True).start()
    if control:
        server.add_stream("E", "homing.ping.*")
    fleet, _ = start(2, "dispatch.streams.ping=E", server=server)
    apps = []
    for number in range(PHONES):
        apps.append(App(fleet, phone=str(number)))
        apps[-1].do("post 1")
    for _ in range(PINGS - 1):
        time.sleep(0.1)
        for app in apps:
            app.do("post 1")
    server.add_stream("E", "homing.ping.*")

    def saved() -> int:
        return int(server.api("STREAM.INFO.E")["state"]["messages"])

    is_whole = until(lambda: saved() == PHONES * PINGS, 30, 0.5)
    expect(is_whole, f"after 30 s, the stream has {saved()} of {PHONES * PINGS} pings")
