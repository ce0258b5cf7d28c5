from faults.kit.app import TOKEN, App
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def one_reader_can_never_confirm_a_refusal(control: bool) -> None:
    """One reader peeks at a photo's receipt and confirms it, and later does so with an item's refusal. In the control it uses one call for both."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    TOKEN.write_text(fleet.token())
    app = App(fleet)
    app.do("open ann phone")
    app.do("enqueue parcel normal 5000 1")
    app.do("peek-item-outcome" if control else "peek-outcome")
    app.do("confirm-outcome")
    app.do("upload parcel:status normal 10 1")
    app.do("enqueue parcel:status normal 10 2")
    app.do("enqueue parcel:done low 10 1")
    need("Conflict" in app.do("peek-item-outcome"), "there is no refusal")
    confirmed = app.ask("confirm-outcome")
    after = app.do("peek-item-outcome")
    expect(
        after == "parcel:done Ok(())",
        f"`confirm_outcome` gave `{confirmed}`, and the next outcome is {after}",
    )
