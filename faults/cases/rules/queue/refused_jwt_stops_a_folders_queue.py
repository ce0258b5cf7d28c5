from faults.kit.app import TOKEN, App
from faults.kit.app_jwts import Login
from faults.kit.dispatch import start
from rig.case import case, expect, need


@case()
def refused_jwt_stops_a_folders_queue(control: bool) -> None:
    """Ann is revoked, and her app starts again with her own JWT. In the control she is not."""
    login = Login()
    fleet, dispatcher = start(1, *login.settings, 'courier.jwt.claim="username"')
    TOKEN.write_text(login.sign(sub="u-1", username="ann"))
    app = App(fleet)
    app.do("claim username")
    app.do("open ann phone")
    app.do("upload first normal 100 1")
    app.kill()
    if not control:
        need(dispatcher.settle("revoke.ann", Sequence=1) == "revoked", "not revoked")
    app = App(fleet)
    app.do("claim username")
    app.do("open ann phone")
    is_accepted = app.ask("upload second normal 100 1") == "ok"
    need(is_accepted == control, "the revocation does not decide")
    queued = app.ask("enqueue parcel normal 100 1")
    expect(queued == "ok", f"with her own refused token, `enqueue` gave `{queued}`")
