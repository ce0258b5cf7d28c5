import hashlib
import time

from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until
from rig.postgres import Ledger


class Split(Ledger):
    def __init__(self) -> None:
        super().__init__()
        self.second = Ledger()

    def url(self, way: int = 0) -> str:
        return f"{super().url(way)} {self.second.url(way)}"


def driver_of(part: int) -> str:
    names = (f"driver{number}" for number in range(99))
    return next(
        it for it in names if hashlib.sha256(it.encode()).digest()[1] % 2 == part
    )


@case()
def absent_part_stops_all_kept_updates(control: bool) -> None:
    """A ledger's second part is down, and a driver of each part arrives. In the control only the first part's does."""
    ledger = Split()
    fleet, dispatcher = start(ledger=ledger)
    near, far = driver_of(0), driver_of(1)
    result = dispatcher.settle(f"update.{near}", "one", Sequence=1, Keep=3600)
    need(result == "kept", f"it gets {result}")
    need(ledger.sql("SELECT count(*) FROM homing.kept") == "1", "it is in another part")
    ledger.second.primary.stop()
    if not control:
        App(fleet, far).do("ping")
    app = App(fleet, near)
    app.do("listen", "ping")
    result = dispatcher.settle(f"update.{near}", "two", Sequence=2, Keep=20)
    need(result in ("kept", "read"), f"it gets {result}")
    until(lambda: len(app.seen) == 2, 30)
    meanwhile = [*app.seen]
    ledger.second.primary.start()
    need(until(lambda: app.seen, 30), "nothing is shown once the part is back")
    time.sleep(3)
    expect(
        meanwhile == ["one", "two"],
        f"a connected driver of the first part is shown {meanwhile} in 30 s, and {app.seen} in the end",
    )
