import time

from faults.kit.app import App
from faults.kit.app_jwts import Login
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.gateway import Echo, serve
from rig.process import HOMING


@case()
def renewal_under_a_new_key_is_lost(control: bool) -> None:
    """`set_token` gives a JWT under a newly published key, 20 s before the old one expires. The control's key is the old one."""
    login = Login()
    fleet = Fleet().start(
        1, 1, PUBLIC, HOMING, [*login.settings, f'services.echo="tcp://{serve(Echo)}"']
    )
    app = App(fleet)
    app.do("open ann phone")
    app.do(f"token {login.sign(21, sub='ann')}")
    for command in ("stream feed echo", "write feed 1", "read feed 1"):
        app.do(command)
    if not control:
        login.add_key("second")
    app.do(f"token {login.sign(sub='ann')}")
    time.sleep(24)
    app.do("upload parcel normal 100 1")
    answers = app.ask("write feed 1"), app.ask("read feed 1")
    expect(
        answers == ("ok", "ok"),
        f"the token was renewed in time, and the stream still ended: {answers[1]}",
    )
