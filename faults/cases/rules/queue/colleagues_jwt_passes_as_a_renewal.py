import time

from faults.kit.app import TOKEN, App
from faults.kit.app_jwts import Login
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def colleagues_jwt_passes_as_a_renewal(control: bool) -> None:
    """The fleet's claim is `staff`. Driver 42 logs in on the phone of driver 17, and both are of depot 17. In the control both are of depot 3."""
    login, depot = Login(), 3 if control else 17
    settings = [*login.settings, 'courier.jwt.claim="staff"']
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    # The source is asked again when five minutes are left.
    TOKEN.write_text(login.sign(310, sub="u-1", staff=17, depot=depot))
    app = App(fleet)
    app.do("open 17 phone")
    app.do("upload first normal 100 1")
    TOKEN.write_text(login.sign(sub="u-2", staff=42, depot=depot))
    time.sleep(20)
    queued = app.ask("enqueue taken-by-42 normal 100 2")
    outcome = app.ask("peek-outcome", 5)
    expect(
        queued.startswith("error"),
        f"the source gives 42's token, and 17's courier still takes photos: {outcome}",
    )
