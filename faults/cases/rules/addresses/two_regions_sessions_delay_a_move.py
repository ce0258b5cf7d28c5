import threading
import time

from faults.kit.peers import CELL, WIFI, Peer
from faults.kit.region_names import EAST, NAME, WEST, two_regions
from rig.case import case, expect, need

OUTAGE_S = 1.5


@case(tries=4)
def two_regions_sessions_delay_a_move(control: bool) -> None:
    """A phone moves away and back, and its region is out of reach for 1.5 s each time. Cellular names the other region, except in the control."""
    (east, _), (way, _) = two_regions(0.06)
    app = Peer("client", NAME, east.ca)
    app.do(f"network {WIFI} 20 {EAST}", f"use {WIFI}", "session", "open_bi")
    app.do("write one", "read")
    time.sleep(2)
    for old, new, named in (WIFI, CELL, EAST if control else WEST), (CELL, WIFI, EAST):
        way.dead, began = {new}, time.monotonic()
        threading.Timer(OUTAGE_S, way.dead.clear).start()
        app.do(f"network {new} 5 {named}", f"use {new}", f"path_lost {old}")
        app.do("write moved")
        need(app.ask("within 30000 read") == "ok moved", "the session ended")
        late = time.monotonic() - began - OUTAGE_S
        expect(late < 5, f"an echo comes {late:.0f} s after its region is in reach")
