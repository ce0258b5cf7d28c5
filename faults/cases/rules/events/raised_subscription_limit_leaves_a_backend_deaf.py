import time

from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until
from rig.nats import Nats


def account(most: int) -> str:
    user = "jetstream: enabled, users: [{user: a, password: a}]"
    return (
        f"no_auth_user: a\naccounts {{ A: {{ {user}, limits: {{max_subs: {most}}} }} }}"
    )


@case()
def raised_subscription_limit_leaves_a_backend_deaf(control: bool) -> None:
    """NATS restarts with too low a `max_subs`, which is then raised. In the control it is high enough."""
    server = Nats(more=account(100)).start()
    fleet, dispatcher = start(server=server)
    [backend] = fleet.backends
    App(fleet).do("listen", "ping")
    server.kill()
    server.configure(account(50 if control else 2))
    server.start()
    is_back = until(lambda: backend.process.log().count("connected to NATS") > 1, 30)
    need(is_back, "the backend does not dial again")
    time.sleep(2)
    server.reload(account(100))

    def is_read() -> bool:
        time.sleep(0.5)
        return bool(dispatcher.ask("update.ann", "", 3, Sequence=1)["result"] == "read")

    is_mended = until(is_read, 30)
    connected = backend.metric("homing_dispatch_connected ")
    expect(
        is_mended,
        f"no update is read in 30 s; the backend is {backend.grade()}, and connected is {connected}",
    )
