"""`homing up --forward` must start in a folder where release c18dcb62 ran the same command."""

from pathlib import Path

from rig.case import case, expect, need, until
from rig.process import HOMING, Process, release


@case()
def up_with_a_gateway_never_starts_after_an_upgrade(control: bool) -> None:
    """In the control, the folder is one of a895c637."""
    words = "up", "--dir", "fleet", "--forward", "127.0.0.1:7007", "--threads", "1"
    is_serving = Path("fleet/fleet.json").exists
    old = Process("old", release("a895c637" if control else "c18dcb62"), *words)
    need(until(is_serving, 30), "the release does not start")
    old.child.terminate()
    need(old.child.wait(20) == 0 and not is_serving(), "the release does not stop")

    new = Process("new", HOMING, *words)
    until(lambda: is_serving() or not new.is_running(), 30)
    warnings = [it for it in new.log().splitlines() if " INFO " not in it]
    expect(is_serving(), f"`homing up` does not serve after 30 s: {warnings[:1]}")
