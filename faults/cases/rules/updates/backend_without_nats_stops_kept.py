import time

from faults.kit.dispatch import start
from rig.case import case, expect
from rig.network import cut_tcp


@case()
def backend_without_nats_stops_kept(control: bool) -> None:
    """One backend of three is cut from NATS. In the control it is killed."""
    fleet, dispatcher = start(3)
    fleet.backends[2].kill() if control else cut_tcp([4222], "127.0.2.3")
    time.sleep(20)
    results = [
        dispatcher.ask("update.ann", "route", Sequence=1, Keep=600)["result"]
        for _ in range(8)
    ]
    expect(
        "kept" in results,
        f"20 s after the cut, with the ledger well, eight tries of an update with Homing-Keep get {set(results)}",
    )
