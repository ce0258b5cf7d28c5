"""What a stream must have of a driver's pings once the app has restarted."""

import time
from collections.abc import Iterable

from faults.kit.dispatch import stored
from rig.case import expect, until
from rig.fleet import Fleet
from rig.nats import Nats


def wait_settled(fleet: Fleet) -> None:
    """Waits until no backend has an event, even one that it has yet to read from its phone."""

    def is_settled() -> bool:
        running = (it for it in fleet.backends if it.process.is_running())
        return not any(it.metric("homing_dispatch_queued_bytes ") for it in running)

    for _ in range(2):
        time.sleep(1)
        expect(until(is_settled, 60), "some pings are neither saved nor given up")


def expect_runs(kept: list[int], dead: Iterable[int], living: Iterable[int]) -> None:
    """The living run's pings are all there, once. Before them comes a first part of the dead run's."""
    first, last = [*dead], [*living]
    wanted = first[: max(0, len(kept) - len(last))] + last
    expect(kept == wanted, f"the stream has Ann's pings in the order {kept}")


def expect_restart(
    fleet: Fleet, server: Nats, dead: Iterable[int], *living: int
) -> None:
    """The same for the stream E, if each ping is a number."""
    until(lambda: b"%d" % living[-1] in stored(server), 60, 0.2)
    wait_settled(fleet)
    expect_runs([int(it) for it in stored(server)], dead, living)
