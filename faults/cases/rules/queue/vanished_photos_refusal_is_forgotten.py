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
def photo_deleted_between_runs_harms_no_other(control: bool) -> None:
    """One of three queued files is deleted while no client has the folder. In the control none is."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    app = App(fleet)
    app.do("open ann phone")
    for name, size in ("first", 4000), ("second", 5000), ("third", 6000):
        app.do(f"enqueue {name} normal {size} 1")
    app.do("close")
    [file] = [
        it for it in Path("phone/v1/photos").iterdir() if it.stat().st_size == 5000
    ]
    if not control:
        file.unlink()
    TOKEN.write_text(fleet.token())
    app.do("open ann phone")
    expect(until(lambda: app.do("queued") == "", 30), "the queue does not empty")
    outcomes = list(iter(lambda: app.ask("next-outcome", 2), "timeout"))
    kept = ["first", "second", "third"] if control else ["first", "third"]
    receipts = [f"ok {it} Ok(())" for it in kept]
    expect(outcomes == receipts, f"the outcomes are {outcomes}")
    if not control:
        app.do("enqueue second normal 5000 1")
        outcome = app.ask("next-outcome")
        expect(outcome == "ok second Ok(())", f"queued again, it gets {outcome}")
