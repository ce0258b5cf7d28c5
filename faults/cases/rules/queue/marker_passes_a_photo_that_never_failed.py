from faults.kit.app import TOKEN, App, Radio
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def marker_passes_a_photo_that_never_failed(control: bool) -> None:
    """Another delivery's video is over the quota, and is queued before a photo and its marker. In the control it fits."""
    fleet = Fleet().start(
        1, 1, PUBLIC, HOMING, [f"courier.daily_quota_mib={100 if control else 2}"]
    )
    app = App(fleet, Radio(kbit=10_000).address)
    app.do("open ann phone")
    for item in (
        "parcel-1:video normal 3000000",
        "parcel-1 normal 500000",
        "parcel-2 normal 100000",
        "parcel-2:done low 10",
    ):
        app.do(f"enqueue {item} 1")
    TOKEN.write_text(fleet.token())
    app.do("wake")
    order: list[str] = []
    had_photo = None
    while len(order) < 2:
        outcome = app.do("peek-item-outcome", 60)
        if outcome.startswith("parcel-2:done"):
            had_photo = (fleet.home / "photos/v1/photos/ann/parcel-2").exists()
        order += [outcome] * outcome.startswith("parcel-2")
        app.do("confirm-outcome")
    need(sorted(order) == ["parcel-2 Ok(())", "parcel-2:done Ok(())"], f"{order}")
    expect(
        order == sorted(order) and had_photo,
        f"the receipts came as {order}; the store had the photo at the marker's receipt: {had_photo}",
    )
