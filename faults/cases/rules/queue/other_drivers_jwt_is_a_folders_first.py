from faults.kit.app import TOKEN, App
from faults.kit.app_jwts import Login
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def other_drivers_jwt_is_a_folders_first(control: bool) -> None:
    """The first JWT that driver 17's folder gets is that of driver 42, who works at depot 17. In the control the depot is 18."""
    login = Login()
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, login.settings)
    TOKEN.write_text(login.sign(sub="42", depot=18 if control else 17))
    app = App(fleet)
    app.do("open 17 phone")
    need(app.ask("upload first normal 100 42") != "ok", "the token is accepted")
    queued = app.ask("enqueue parcel-of-42 normal 100 42")
    expect(
        queued.startswith("error"), f"under driver 42's token `enqueue` gave `{queued}`"
    )
