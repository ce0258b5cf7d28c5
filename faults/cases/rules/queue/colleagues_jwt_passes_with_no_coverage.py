import time

from faults.kit.app import TOKEN, App
from faults.kit.app_jwts import Login
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.network import drop
from rig.process import HOMING


def lend_the_phone(depot: int, has_run: bool = True) -> None:
    login = Login()
    settings = [*login.settings, 'courier.jwt.claim="staff"']
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    TOKEN.write_text(hers := login.sign(sub="u-1", staff=17, depot=depot))
    if has_run:
        app = App(fleet)
        app.do("claim staff")
        app.do("open 17 phone")
        app.do("upload first normal 100 1")
        app.kill()
    mend = drop(f"ip daddr {PUBLIC.partition(':')[0]}")
    TOKEN.write_text(login.sign(sub="u-2", staff=42, depot=depot))
    app = App(fleet)
    app.do("claim staff")
    app.do("open 17 phone")
    time.sleep(2)
    queued = app.ask("enqueue taken-by-42 normal 100 2")
    TOKEN.write_text(hers)
    mend()
    outcome = app.ask("peek-outcome", 15)
    expect(queued.startswith("error"), f"17's folder took 42's photo: {outcome}")


@case()
def colleagues_jwt_passes_with_no_coverage(control: bool) -> None:
    """The fleet's claim is `staff`, and driver 17's folder has had a session. With no coverage, it is opened with the JWT of
    driver 42. Both are of depot 17, or in the control of depot 3."""
    lend_the_phone(3 if control else 17)


@case()
def colleagues_jwt_passes_before_any_session(control: bool) -> None:
    """The same, where the folder has had no session."""
    lend_the_phone(3 if control else 17, has_run=False)


@case()
def app_that_names_no_claim_is_told_the_remedy(control: bool) -> None:
    """The fleet's claim is `staff`, and the app goes by `sub`. In the control it names `staff`."""
    login = Login()
    settings = [*login.settings, 'courier.jwt.claim="staff"']
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    TOKEN.write_text(login.sign(sub="u-1", staff=17))
    app = App(fleet)
    if control:
        app.do("claim staff")
    app.do("open 17 phone")
    for command in "upload", "enqueue":
        answer = app.ask(f"{command} parcel normal 100 1")
        is_told = "`courier.jwt.claim` is `staff`" in answer
        expect(answer == "ok" if control else is_told, f"`{command}` gave `{answer}`")
