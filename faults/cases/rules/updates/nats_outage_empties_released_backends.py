import time

from faults.kit.dispatch import App, Dispatcher, add_backend, wait_online
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import release

EARLIER = release("a895c637")


@case()
def nats_outage_empties_released_backends(control: bool) -> None:
    """All of NATS is down for 25 s, with one backend of a895c637 and one new. In the control both are of a895c637."""
    server = Nats().start()
    fleet = Fleet(ledger=Ledger())
    fleet.balancer(listen=PUBLIC).start()
    first, second = add_backend(fleet), add_backend(fleet)
    for backend in [first, second][: 1 + control]:
        backend.argv[0] = EARLIER
    wait_ready(first.start())
    app, dispatcher = App(fleet), Dispatcher(server.url)
    app.do("ping")
    wait_ready(second.start())
    wait_online(dispatcher)
    before = dispatcher.ask("presence.ann")
    server.kill()
    time.sleep(25)
    states = [it.get("/ready") for it in fleet.backends]
    server.start()
    time.sleep(8)
    wait_online(dispatcher)
    after = dispatcher.ask("presence.ann")
    need("session" in before and "session" in after, "presence names no session")
    expect(
        before["session"] == after["session"] and states[0] == states[1],
        f"the session went from {before['session']} to {after['session']}, and /ready gave {states}",
    )
