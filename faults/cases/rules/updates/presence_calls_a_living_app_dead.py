import json
import time

from faults.kit.dispatch import App, add_backend, start
from rig.case import case, expect, need, until
from rig.fleet import wait_ready


@case()
def presence_calls_a_living_app_dead(control: bool) -> None:
    """An app restarts, and goes from a backend whose clock is ahead to another. In the control the clocks agree."""
    fleet, dispatcher = start()
    ahead = add_backend(fleet)
    library = "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1"
    lead = "FAKETIME=+0" if control else "FAKETIME=+60"
    ahead.argv = ["env", lead, library, "DONT_FAKE_MONOTONIC=1", *ahead.argv]
    wait_ready(ahead.start())
    arrivals = dispatcher.follow("arrived.ann")

    def run_app(is_ahead: bool) -> App:
        for _ in range(40):
            before, app = len(arrivals), App(fleet)
            need(until(lambda: len(arrivals) > before, 30), "Ann does not arrive")  # noqa: B023
            backend = json.loads(arrivals[-1].data)["backend"]
            if (backend in ahead.process.log()) == is_ahead:
                return app
            app.kill()
        raise RuntimeError("one backend gets no session")

    run_app(True).kill()
    app = run_app(False)
    for _ in range(30):
        app.do("ping")
        time.sleep(1)
    answer = dispatcher.ask("presence.ann")
    need(answer["result"] == "online", f"it gets {answer}")
    expect(
        answer["heard_ms_ago"] <= 25_000,
        f"an app that pings each second was heard {answer['heard_ms_ago']} ms ago",
    )
