"""The fleet's claim is `driver`, and the login service's JWTs have no `sub`, or one of over 64 bytes. The controls' have a short one."""

from pathlib import Path

from faults.kit.app import TOKEN, App
from faults.kit.app_jwts import Login
from faults.kit.gateways import connect, dial, echoes
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

LONG = "samlp|pelican-courier-workforce|{}.surname@drivers.pelican-courier.example"


def begin(*settings: str) -> tuple[Fleet, Login]:
    login = Login()
    settings = *login.settings, 'courier.jwt.claim="driver"', *settings
    return Fleet().start(1, 1, PUBLIC, HOMING, settings), login


def sign(login: Login, driver: str, subject: str | None) -> str:
    if subject:
        return login.sign(driver=driver, sub=subject.format(driver))
    return login.sign(driver=driver)


def change_shifts(subject: str | None) -> None:
    fleet, login = begin()

    def run_as(driver: str) -> App:
        TOKEN.write_text(sign(login, driver, subject))
        app = App(fleet)
        app.do("claim driver")
        app.do("open ann phone")
        return app

    app = run_as("ann")
    app.do("upload anns-parcel normal 5000 1")
    app.kill()
    app = run_as("bob")
    need(until(lambda: "Some" in app.ask("rejection"), 10, 0.2), "his token is taken")
    answer = app.ask("enqueue bobs-parcel normal 5000 2")
    app.kill()
    run_as("ann").do("upload anns-next normal 5000 3")
    expect(
        not (fleet.home / "photos/v1/photos/ann/bobs-parcel").exists(),
        f"under Bob's token `enqueue` said {answer!r}, and his photo is stored as Ann's",
    )


@case()
def colleagues_jwt_with_no_subject_passes(control: bool) -> None:
    """Ann's folder has had a session. Its source then gives Bob's token, and he takes a photo."""
    change_shifts("u-{}" if control else None)


@case()
def colleagues_jwt_with_a_long_subject_passes(control: bool) -> None:
    """The same, with a subject of 74 bytes."""
    change_shifts("u-{}" if control else LONG)


@case()
def connect_hangs_on_a_jwt_with_no_subject(control: bool) -> None:
    """`homing connect --service` has a JWT that the fleet accepts from an app."""
    fleet, login = begin(f'services.api="tcp://{gateway.serve(gateway.Echo)}"')
    TOKEN.write_text(sign(login, "desk", "u-{}" if control else None))
    app = App(fleet)
    app.do("claim driver")
    app.do("open desk phone")
    app.do("upload parcel normal 5000 1")
    process = connect(fleet, 8000, "--service", "api", "--token-file", Path("token"))
    try:
        why = "" if echoes(dial(8000)) else "is reset"
    except TimeoutError:
        why = "has neither an answer nor a reset after 30 s"
    expect(not why, f"a connection {why}, and the log ends {process.log()[-90:]!r}")
