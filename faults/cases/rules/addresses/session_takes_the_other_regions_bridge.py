"""The name lists both regions, and each has a bridge. Two phones need TCP in the middle of a session."""

import time

from faults.kit.regions import CELL, EAST, WEST, WIFI, start_phone, two_regions
from rig.case import case, expect, say
from rig.network import drop

DEPOT = "127.0.7.1"


@case()
def session_takes_the_other_regions_bridge(control: bool) -> None:
    """In the control, the name lists only the east."""
    east, _ = two_regions(bridges=True)
    one_order, other_order = (
        (EAST, EAST) if control else (f"{EAST} {WEST}", f"{WEST} {EAST}")
    )
    stays, moves = start_phone(east), start_phone(east)
    drop(f"ip saddr {{ {DEPOT}, {CELL} }} meta l4proto udp")
    stays.do(
        f"network wifi {WIFI} {one_order}", "switch_to wifi", "session", "echo 1000"
    )
    moves.do(
        f"network depot {DEPOT} {one_order}", "switch_to depot", "session", "echo 1000"
    )
    moves.do(f"network cell {CELL} {other_order}")
    time.sleep(2)

    drop(f"ip saddr {WIFI} meta l4proto udp")
    moves.do("switch_to cell", "path_lost depot")
    phones = {
        "UDP is blocked under it": stays,
        "it moves between networks without UDP": moves,
    }
    time.sleep(0.2)
    for phone in phones.values():
        phone.tell("echo 1000")
    answers = {story: phone.line(40) or "no answer" for story, phone in phones.items()}
    say(answers, stays.log(), moves.log())
    faults = {story: it for story, it in answers.items() if not it.startswith("ok")}
    expect(not faults, f"{faults}")
