import time

from faults.kit.peers import Peer, client
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet


@case()
def whole_stream_is_reported_as_undelivered(control: bool) -> None:
    """A handler reads a stream to its end and returns. In the control it waits 200 ms first."""
    files = Fleet()
    server = Peer(
        "reader",
        PUBLIC,
        files.home / "server.pem",
        files.home / "server.key",
        200 * control,
    )
    app = client(files)
    app.do("session")
    time.sleep(0.5)
    app.do("open_uni", "write hello", "finish")
    answer = app.ask("stopped")
    need(server.line(10) == "ok hello", "the server did not read the stream")
    expect(
        answer == "ok None",
        f"the handler read the whole stream, and its sender was told: {answer}",
    )
