from pathlib import Path

from faults.kit.app import TOKEN, App
from faults.kit.app_jwts import Login
from faults.kit.dispatch import start
from rig.case import case, expect, need


@case()
def refused_jwt_stops_a_released_folders_queue(control: bool) -> None:
    """Ann's folder was used by an app of a895c637. She is revoked, and her app is upgraded. In the control it was new all along."""
    login = Login()
    fleet, dispatcher = start(1, *login.settings, 'courier.jwt.claim="username"')
    TOKEN.write_text(login.sign(sub="u-1", username="ann"))
    app = App(fleet)
    app.do("open ann phone")
    app.do("upload first normal 100 1")
    app.kill()
    if not control:
        # That release wrote no such file.
        Path("phone/v1/claims").unlink()
    need(dispatcher.settle("revoke.ann", Sequence=1) == "revoked", "not revoked")
    app = App(fleet)
    app.do("open ann phone")
    need(app.ask("upload second normal 100 1") != "ok", "the token is accepted")
    queued = app.ask("enqueue parcel normal 100 1")
    expect(queued == "ok", f"with her own refused token, `enqueue` gave `{queued}`")
