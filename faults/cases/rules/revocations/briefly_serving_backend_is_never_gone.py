import json
import time

from faults.kit.dispatch import add_backend, start
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC
from rig.postgres import Ledger
from rig.process import Probe


@case()
def briefly_serving_backend_is_never_gone(control: bool) -> None:
    """In an outage of the ledger, a backend starts, announces a driver and is killed. In the control it lives 3 s more."""
    ledger = Ledger()
    fleet, dispatcher = start(ledger=ledger)
    arrivals, ends = dispatcher.follow("arrived.*"), dispatcher.follow("gone.*")
    tokens = [fleet.token(f"driver{n}") for n in range(8)]

    def leaseless() -> set[str]:
        events = (json.loads(it.data) for it in [*arrivals])
        return {it["backend"] for it in events if it["lease"] == 0}

    def lingering() -> set[str]:
        return leaseless() - {json.loads(it.data)["backend"] for it in [*ends]}

    ledger.primary.stop()
    time.sleep(7)
    backend = add_backend(fleet)
    # Its next heartbeat comes after 1 s, so a busy machine gets four chances.
    for _ in range(4):
        before = len(leaseless())
        backend.start()
        apps = []
        for token in tokens * 8:
            apps.append(Probe("bare-courier", PUBLIC, fleet.ca, token))
            if until(lambda: len(leaseless()) > before, 0.08, 0.002):  # noqa: B023
                break
        time.sleep(3 * control)
        backend.kill()
        say("killed, after arrivals from", leaseless())
        for app in apps:
            app.kill()
    need(leaseless(), "no driver arrived at the new backend")
    ledger.primary.start()
    need(dispatcher.settle("update.nobody", Sequence=2) == "offline", "no roll")
    expect(
        until(lambda: not lingering(), 30),
        f"30 s after the ledger returned, {len(lingering())} of {len(leaseless())} dead backends with arrivals have no `gone`",
    )
