from faults.kit.app import TOKEN, App
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING

PHOTOS = 40


@case()
def slow_failover_shuffles_the_queue(control: bool) -> None:
    """The ledger is away until a backend has refused some queued photos. In the control it stays."""
    fleet = Fleet(ledger=(ledger := Ledger())).start(1, 1, PUBLIC, HOMING)
    TOKEN.write_text(fleet.token())
    app = App(fleet)
    app.do("open ann phone")
    app.do("upload first normal 100 1")
    mend = None if control else ledger.cut_off()
    for n in range(PHOTOS):
        app.do(f"enqueue parcel-{n} normal 5000 1")
    if mend:
        log = fleet.backends[0].process.log
        need(until(lambda: "refused a photo" in log(), 60), "no photo is refused")
        mend()
    order = [app.do("next-outcome", 90) for _ in range(PHOTOS)]
    expect(
        order == [f"parcel-{n} Ok(())" for n in range(PHOTOS)],
        f"the receipts came as {order}",
    )
