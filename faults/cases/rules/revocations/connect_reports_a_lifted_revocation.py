import socket
import time

from faults.kit.dispatch import start
from faults.kit.nat64 import echo, echoing
from rig import gateway
from rig.case import case, expect, need
from rig.fleet import PUBLIC, wait_ready


def is_served() -> bool:
    with socket.create_connection(("127.0.0.1", 8000)) as connection:
        return bool(echo(connection, 15))


@case()
def connect_reports_a_lifted_revocation(control: bool) -> None:
    """An idle `homing connect` follows a drain, and is then revoked and let in again. The control has no drain."""
    fleet, dispatcher = start(2, echoing(), 'backend.drain="4s"')
    process = gateway.connect(fleet.home, PUBLIC)
    need(is_served(), "there is no session")
    for backend in fleet.backends * (not control):
        backend.stop()
        wait_ready(backend.start())
    time.sleep(2)
    for sequence, body in enumerate(["", "0"], 1):
        need(
            dispatcher.settle("revoke.client", body, Sequence=sequence) == "revoked",
            "it is not in force",
        )
        time.sleep(3)
    works = is_served()
    time.sleep(1)
    expect(
        works,
        f"3 s after the lift, a new connection is reset: {process.log().split('error=')[-1].strip()}",
    )
