"""Dispatch numbers one kept update by its time, and then over a thousand plain ones by a counter."""

import itertools
import time

from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until

# A phone remembers this many updates.
REMEMBERED = 1024


@case()
def old_kept_update_stops_all_plain_ones(control: bool) -> None:
    """In the control the kept one has the counter's first number."""
    fleet, dispatcher = start()
    app, sequences = App(fleet), itertools.count(2)
    app.do("listen", "ping")
    sequence = 1 if control else time.time_ns() // 1000
    dispatcher.settle("update.ann", "notice", Sequence=sequence, Keep=600)
    need(until(lambda: "notice" in app.seen, 30), "the kept update is not shown")

    def is_read() -> bool:
        """Each try has a higher sequence, as the manual advises."""
        answer = dispatcher.ask("update.ann", "stop", Sequence=next(sequences))
        return bool(answer["result"] == "read")

    for count in range(REMEMBERED + 50):
        expect(
            until(is_read, 15, 0.5), f"after {count} plain updates, no more are read"
        )
