import time

from faults.kit.app import TOKEN, App
from faults.kit.app_jwts import Login
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def other_drivers_jwt_passes_for_the_owners(control: bool) -> None:
    """Driver 17's courier gets the JWT of driver 42, who works at depot 17. In the control the depot is 18."""
    login = Login()
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, login.settings)
    TOKEN.write_text(login.sign(6, sub="17", depot=3))
    app = App(fleet)
    app.do("open 17 phone")
    app.do("upload first normal 100 17")
    TOKEN.write_text(login.sign(sub="42", depot=18 if control else 17))
    time.sleep(9)
    queued = app.ask("enqueue parcel-of-42 normal 100 42")
    TOKEN.write_text(login.sign(sub="17", depot=3))
    app.do("wake")
    for _ in range(30):
        if is_back := app.ask("upload last low 100 17") == "ok":
            break
        time.sleep(1)
    need(is_back, "driver 17 got no session again")
    time.sleep(1)
    is_stored = (fleet.home / "photos/v1/photos/17/parcel-of-42").exists()
    expect(
        queued.startswith("error") and not is_stored,
        f"under driver 42's token `enqueue` gave `{queued}`; the photo is stored as driver 17's: {is_stored}",
    )
