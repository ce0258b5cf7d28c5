import time
from pathlib import Path

from faults.kit.app import TOKEN, App
from faults.kit.app_jwts import Login
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.process import HOMING, release


def play(control: bool, program: Path, phone: Path = HOMING) -> None:
    login, depot = Login(), 3 if control else 17
    settings = [*login.settings, 'courier.jwt.claim="staff"']
    fleet = Fleet(program=program)
    fleet.balancer(listen=PUBLIC)
    fleet.backend(*setting(*settings), program=program)
    wait_ready(*(it.start() for it in fleet.nodes))
    # The source is asked again when five minutes are left.
    TOKEN.write_text(login.sign(310, sub="u-1", staff=17, depot=depot))
    app = App(fleet, beside=phone)
    if phone == HOMING:
        app.do("claim staff")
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


@case()
def colleagues_jwt_passes_as_a_renewal(control: bool) -> None:
    """The fleet's claim is `staff`. Driver 42 logs in on the phone of driver 17, and both are of depot 17. In the control both are of depot 3."""
    play(control, HOMING)


@case()
def colleagues_jwt_passes_a_released_backend(control: bool) -> None:
    """The same, on a backend of the last release."""
    play(control, release("cf46680e"))


@case()
def colleagues_jwt_passes_in_a_released_app(control: bool) -> None:
    """The same, in an app of the last release, which learns the claim from the backend."""
    play(control, HOMING, phone=release("cf46680e"))
