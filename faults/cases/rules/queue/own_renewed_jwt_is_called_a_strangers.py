import time

from faults.kit.app import TOKEN, App
from faults.kit.app_jwts import Login
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def own_renewed_jwt_is_called_a_strangers(control: bool) -> None:
    """The fleet's claim is `username`. Ann's `nickname` was her name too, and she changes it. In the control she does not."""
    login = Login()
    settings = [*login.settings, 'courier.jwt.claim="username"']
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    TOKEN.write_text(login.sign(sub="u-1", username="ann", nickname="ann"))
    app = App(fleet)
    app.do("claim username")
    app.do("open ann phone")
    app.do("upload first normal 100 1")
    fresh = login.sign(
        7200, sub="u-1", username="ann", nickname="ann" if control else "Annie"
    )
    TOKEN.write_text(fresh)
    renewed = app.ask(f"token {fresh}")
    app.kill()
    other = App(fleet)
    other.do("claim username")
    other.do("open ann other-phone")
    need(other.ask("upload second normal 100 1") == "ok", "the token is not good")
    fleet.balancers[0].pause()
    app = App(fleet)
    app.do("claim username")
    app.do("open ann phone")
    time.sleep(1)
    queued = app.ask("enqueue parcel normal 100 1")
    expect(
        renewed == queued == "ok",
        f"with Ann's own good token, `set_token` gave `{renewed}`, and `enqueue` without coverage gave `{queued}`",
    )
