from faults.kit.app import TOKEN, App
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def small_marker_passes_a_low_video(control: bool) -> None:
    """A delivery has a `Low` video, and then a small marker made as the manual says. The control's video is `Normal`."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    app = App(fleet)
    app.do("open ann phone")
    app.do(f"enqueue parcel:video {'normal' if control else 'low'} 3000000 1")
    app.do("enqueue parcel:done low 10 1")
    TOKEN.write_text(fleet.token())
    app.do("wake")
    order = []
    for _ in range(2):
        order.append(app.do("peek-item-outcome"))
        app.do("confirm-outcome")
    need(sorted(order) == ["parcel:done Ok(())", "parcel:video Ok(())"], f"{order}")
    expect(
        "done" in order[1],
        f"with the manual's advice, the receipts came as {order}",
    )
