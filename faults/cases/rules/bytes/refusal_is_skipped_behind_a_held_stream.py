import time

from faults.kit import peers
from rig.case import case, expect, need


@case()
def refusal_is_skipped_behind_a_held_stream(control: bool) -> None:
    """A server reads a request and closes with an error. The app holds no `Session`, and drops its finished,
    acknowledged stream just after that. In the control it drops the stream just before."""
    server, app = peers.pair()
    first = app.do("session")
    app.do("open_uni", "drop_session", "write request", "finish")
    need(app.do("stopped") == "None", "the request was stopped")
    need(server.do("accept_uni", "read_to_end") == "request", "no request came")
    if control:
        app.do("drop_streams")
    server.do("close 42 refused")
    time.sleep(1)
    app.do("drop_streams")
    expect(
        app.do("session") == first,
        "the server closed with 42, and `session()` skipped that session",
    )
    expect("code: 42" in app.do("closed"), "it has another ending")
