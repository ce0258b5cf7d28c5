from faults.kit.app import TOKEN, App
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def marker_passes_its_own_refused_video(control: bool) -> None:
    """A delivery's video is over the quota, and its marker and another delivery's follow. In the control it fits."""
    quota = f"courier.daily_quota_mib={100 if control else 2}"
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, [quota])
    app = App(fleet)
    app.do("open ann phone")
    for item in ("one:video normal 3000000", "one:done low 10", "two:done low 10"):
        app.do(f"enqueue {item} 1")
    TOKEN.write_text(fleet.token())
    app.do("wake")
    order: list[str] = []
    while "two:done" not in order:
        order.append(app.do("peek-item-outcome", 60).removesuffix(" Ok(())"))
        app.do("confirm-outcome")
    expect(
        order == ["one:video", "one:done"] * control + ["two:done"],
        f"the receipts came as {order}",
    )
