import time

from faults.kit.dispatch import App, start
from rig.case import case, expect, need


@case()
def dead_phone_with_an_unread_update_blocks_the_living_one(control: bool) -> None:
    """The newer of Ann's two phones dies with an update unconfirmed. In the control it has confirmed that."""
    fleet, dispatcher = start(2)
    quiet = dispatcher.follow("quiet.ann")
    older = App(fleet, phone="older")
    older.do("listen", "ping")
    newer = App(fleet, phone="newer")
    newer.do(*["listen"] * control, "ping")
    first = dispatcher.ask("update.ann", "one", Sequence=1)["result"]
    need(first == ("read" if control else "unknown"), f"the first is {first}")
    newer.kill()
    time.sleep(6)
    results, end = [], time.monotonic() + 45
    while "read" not in results and time.monotonic() < end:
        results.append(dispatcher.ask("update.ann", "two", Sequence=2)["result"])
        time.sleep(1)
    older.do("ping")
    expect(
        "two" in older.seen,
        f"{len(results)} tries in 45 s get {set(results)}, the living phone shows {older.seen}, "
        f"and `quiet` comes {len(quiet)} times",
    )
