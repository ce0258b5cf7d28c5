import time

from faults.kit import peers
from rig.case import case, expect, need


@case()
def acknowledged_stream_is_dropped_with_its_session(control: bool) -> None:
    """The server sends a stream, sees it acknowledged and ends the session. The app has used that session for one
    request, as in the manual's first example. In the control the app has not yet been given the session."""
    server, app = peers.pair()
    if control:
        # The client finishes its next dial after the call that began it was given up.
        server.do("close 0 next")
        app.do("closed", "drop_session")
        server.pause()
        need(
            app.ask("within 50 session").startswith("failed"),
            "the call was not given up",
        )
        server.resume()
        server.do("session")
    else:
        app.do("open_uni", "drop_session", "write request", "finish", "drop_streams")
        need(server.do("accept_uni", "read_to_end") == "request", "no request came")
        # A client that closed the session with its last handle would acknowledge nothing, and lose nothing.
        if "Application { code: 0" in server.ask("within 2000 closed"):
            return
    need(
        server.do("open_uni", "write update", "finish", "stopped") == "None",
        "the stream was stopped",
    )
    server.do("drop_streams", "drop_session")
    time.sleep(1)
    app.do("session")
    accepted = app.ask("within 5000 accept_uni").startswith("ok")
    expect(
        accepted, "the stream was acknowledged in full, and the app can never read it"
    )
    expect(app.do("read_to_end") == "update", "other bytes came")
