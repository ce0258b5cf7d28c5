from pathlib import Path

from faults.kit.app import TOKEN, App
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def vanished_photos_refusal_is_forgotten(control: bool) -> None:
    """A queued file is deleted, and the app ends before it reads outcomes. In the control the file is emptied."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    app = App(fleet)
    for command in (
        "open ann phone",
        "enqueue first normal 8000000 1",
        "enqueue second normal 5000 2",
    ):
        app.do(command)
    [file] = [
        it for it in Path("phone/v1/photos").iterdir() if it.stat().st_size == 5000
    ]
    file.write_bytes(b"") if control else file.unlink()
    TOKEN.write_text(fleet.token())
    app.do("wake")
    need(until(lambda: app.do("queued") == "", 30), "the queue did not empty")
    app.do("close")
    app.do("open ann phone")
    outcomes = list(iter(lambda: app.ask("next-outcome", 2), "timeout"))
    need("ok first Ok(())" in outcomes, "the first photo's receipt is missing")
    expect(
        "ok second Err(Malformed)" in outcomes,
        f"the second photo is neither stored nor queued, and the only outcomes are {outcomes}",
    )


@case()
def photo_deleted_between_runs_has_no_outcome(control: bool) -> None:
    """A queued file is deleted while no client has the folder. In the control it is emptied."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    app = App(fleet)
    for command in "open ann phone", "enqueue parcel normal 5000 2", "close":
        app.do(command)
    [file] = Path("phone/v1/photos").iterdir()
    file.write_bytes(b"") if control else file.unlink()
    TOKEN.write_text(fleet.token())
    app.do("open ann phone")
    outcome = app.ask("next-outcome", 10)
    expect(outcome.startswith("ok parcel Err"), "a deleted photo has no outcome")
