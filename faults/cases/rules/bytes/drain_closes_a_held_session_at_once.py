import time

from faults.kit import peers
from rig.case import case, expect, need


@case()
def drain_closes_a_held_session_at_once(control: bool) -> None:
    """A drain of 60 s begins while a handler holds its session and works for 3 s. The control has no drain."""
    server, app = peers.pair()
    app.do("open_uni", "write request", "finish")
    need(server.do("accept_uni", "read_to_end") == "request", "no request came")
    if not control:
        server.do("drain 60")
    time.sleep(3)
    answer = server.ask("open_uni")
    expect(answer == "ok", f"3 s into a drain of 60 s, the handler's open_uni {answer}")
    server.do("write receipt", "finish")
    expect(app.do("accept_uni", "read_to_end") == "receipt", "no receipt came")
