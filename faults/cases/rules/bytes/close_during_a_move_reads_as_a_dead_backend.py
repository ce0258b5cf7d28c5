from faults.kit import peers
from faults.kit.peers import CELL, WIFI
from rig.case import case, expect
from rig.network import drop


@case()
def close_during_a_move_reads_as_a_dead_backend(control: bool) -> None:
    """A server closes a session just as its phone changes networks. In the control the phone stays."""
    server, app = peers.pair()
    app.do("open_bi", "write first")
    server.do("accept_bi", "read")
    if not control:
        drop(f"ip daddr {CELL}")
        app.do(f"path_lost {CELL}")
    server.do("close 42 refused")
    if not control:
        app.do(f"switch_to {WIFI}")
    reason = app.do("closed")
    expect(
        "Application { code: 42" in reason,
        f"a living server closed with 42, and the app saw {reason}",
    )
