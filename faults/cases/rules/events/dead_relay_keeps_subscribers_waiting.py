import time

from faults.kit.dispatch import start
from faults.kit.split import start_app
from rig.case import case, expect, need, say, until
from rig.postgres import Ledger
from rig.process import sh

TURN = "publishing photos' events"


@case()
def dead_relay_keeps_subscribers_waiting(control: bool) -> None:
    """The photos' stream has been away for 35 s, and their events' relay is killed. In the control the other backend is."""
    fleet, dispatcher = start(2, "dispatch.streams.photo=E", ledger=Ledger())
    heard = dispatcher.follow("photo.*")

    def upload(driver: str) -> bool:
        """Says whether the subscriber hears of it within 15 s of the receipt."""
        app = start_app(fleet, driver)
        sh(f"echo photo >{driver}/file")
        app.do("upload parcel - file")
        subject, began = f"homing.photo.{driver}", time.monotonic()
        is_heard = until(lambda: any(it.subject == subject for it in [*heard]), 15)
        say("the subscriber waited", time.monotonic() - began)
        return is_heard

    def turns() -> list[tuple[str, int]]:
        logs = enumerate(it.process.log().splitlines() for it in fleet.backends)
        return sorted((line, n) for n, log in logs for line in log if TURN in line)

    need(upload("ann"), "subscribers get no copy at all")
    before = len(turns())
    need(until(lambda: len(turns()) >= before + 4, 50, 0.1), "the relay stays")
    fleet.backends[turns()[-1][1] ^ control].kill()
    time.sleep(1)
    expect(upload("bob"), "15 s after a receipt, subscribers have no copy of its event")
