import time

from faults.kit.peers import CELL, WIFI, Peer
from faults.kit.region_names import EAST, NAME, WEST, two_regions
from rig.case import case, expect, need, say


@case()
def move_to_another_regions_resolver_ends_the_session(control: bool) -> None:
    """A phone walks off Wi-Fi. DNS gives the carrier's resolver the other region, or in the control the same one."""
    (east, _), (way, _) = two_regions(0.06)
    app = Peer("client", NAME, east.ca)
    app.do(
        f"network {WIFI} 20 {EAST}",
        f"use {WIFI}",
        "session",
        "open_bi",
        "write one",
        "read",
    )
    time.sleep(1)

    app.do(
        f"network {CELL} 20 {EAST if control else WEST}",
        f"use {CELL}",
        f"path_lost {WIFI}",
    )
    time.sleep(0.5)
    app.do("write two")
    answer = app.ask("within 30000 read")
    say(
        "datagrams from cellular to the session's region:",
        sum(ip == CELL for _, ip in way.passed),
    )
    need(all(it.is_ready() for it in east.nodes), "the session's region is not well")
    expect(answer == "ok two", f"one move with no fault ended the session: {answer}")
