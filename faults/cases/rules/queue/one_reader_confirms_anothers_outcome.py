from pathlib import Path

from faults.kit.app import TOKEN, App
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def one_reader_confirms_anothers_outcome(control: bool) -> None:
    """A screen peeks at the photos' outcomes while the one reader holds an item's receipt. The control does not peek."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    TOKEN.write_text(fleet.token())
    app = App(fleet)
    for command in (
        "open ann phone",
        "upload parcel normal 5000 1",
        "enqueue parcel:status normal 10 1",
        "enqueue parcel normal 5000 2",
    ):
        app.do(command)
    need("Conflict" in app.do("peek-outcome"), "the retake was not refused")
    need(
        app.do("peek-item-outcome") == "parcel:status Ok(())",
        "the status has no receipt",
    )
    if not control:
        app.do("peek-outcome")
    app.do("confirm-outcome")
    after = app.ask("peek-item-outcome", 2)
    sizes = [it.stat().st_size for it in Path("phone/v1/photos").iterdir()]
    expect(
        "Conflict" in after and 5000 in sizes,
        f"the reader confirmed a receipt, and then got `{after}`; the files' sizes are {sizes}",
    )
