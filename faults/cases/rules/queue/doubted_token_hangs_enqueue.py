from faults.kit.app import App
from faults.kit.app_jwts import Login
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def doubted_token_hangs_enqueue(control: bool) -> None:
    """Driver 17's app has no token source, and is given the JWT of driver 42, of depot 17. In the control it is 17's own, and has expired."""
    login = Login()
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, login.settings)
    token = login.sign(-3600, sub="17") if control else login.sign(sub="42", depot=17)
    app = App(fleet)
    opened = app.ask(f"open 17 phone {token}")
    if not control:
        return expect("another driver's" in opened, f"opening gave `{opened}`")
    need(until(lambda: "Rejected" in app.do("rejection"), 10, 0.2), "it is accepted")
    answer = app.ask("enqueue parcel normal 1000 1", 45)
    expect(answer != "timeout", "`enqueue` neither saves the photo nor fails in 45 s")
