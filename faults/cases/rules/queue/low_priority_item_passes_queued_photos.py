from faults.kit.folder_app import TOKEN, App
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def low_priority_item_passes_queued_photos(control: bool) -> None:
    """With no session, an app queues a low item and then three photos of 8 MB. The control's have 1 MB."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    app = App(fleet)
    app.do("enqueue last low 100 1")
    for n in range(3):
        app.do(f"enqueue photo-{n} high {1_000_000 if control else 8_000_000} {n}")
    TOKEN.write_text(fleet.token())
    app.do("wake")
    outcomes = [app.ask("outcome 40") for _ in range(4)]
    need(all(it.endswith("Ok(())") for it in outcomes), f"{outcomes}")
    files = [it for it in fleet.home.rglob("ann/*") if it.is_file() and not it.suffix]
    say(
        "stored:",
        [it.name for it in sorted(files, key=lambda it: it.stat().st_ctime_ns)],
    )
    order = [it.split()[0] for it in outcomes]
    expect(order[-1] == "last", f"the receipts come in the order {order}")
