import time

from faults.kit import peers
from rig.case import case, expect, need


@case()
def cut_off_misses_a_reset(control: bool) -> None:
    """A reader takes the bytes of a stream that was reset, and gets no error yet. In the control it does not read."""
    server, app = peers.pair()
    app.do("open_bi", "write half")
    server.do("accept_bi")
    app.do("reset 7")
    time.sleep(1)
    if not control:
        need(server.do("read") == "half", "the bytes did not come")
    answer = server.ask("within 10000 cut_off")
    need("reset the stream" in server.ask("read_to_end"), "the reset did not come")
    expect(answer == "ok Reset(7)", f"cut_off on a reset stream {answer}")
