"""`revoked` names no backend, while one that never had a lease goes on serving the driver."""

import socket
import time

from faults.kit.fleets import NATS, Dispatcher, echoes
from rig import gateway
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, setting
from rig.nats import Nats
from rig.network import cut_tcp
from rig.postgres import Ledger
from rig.process import HOMING, Process


@case()
def leaseless_backend_escapes_a_revocation(control: bool) -> None:
    """A new backend cannot reach the ledger, and then loses NATS. In the control it keeps NATS."""
    Nats().start()
    first = f'dispatch.nats="{NATS}"', "backend.weight=0"
    fleet = Fleet(ledger=(ledger := Ledger())).start(1, 1, PUBLIC, HOMING, first)
    ledger.cut_off(2)
    own = (
        'dispatch.nats="nats://127.0.2.2:4222"',
        f'services.api="tcp://{gateway.serve(gateway.Echo)}"',
    )
    fleet.backend(*setting(*own), program=HOMING).start()
    token = fleet.home / "ann.token"
    token.write_text(fleet.token())
    time.sleep(5)
    # Both backends then lack the ledger, so the balancer has no cause to avoid the new one.
    mend = ledger.cut_off(1)
    time.sleep(10)
    for port in range(8000, 8020):
        place = "--name", "localhost", "--listen", f"127.0.0.1:{port}", "--ca", fleet.ca
        connect = Process(
            "connect",
            HOMING,
            "connect",
            PUBLIC,
            *place,
            "--service",
            "api",
            "--token-file",
            token,
        )
        need(connect.line(60), "homing connect did not start")
        if echoes(port):
            break
        time.sleep(1)
    link = socket.create_connection(("127.0.0.1", port), 10)

    def is_served() -> bool:
        try:
            link.sendall(b"x")
            return link.recv(1) == b"x"
        except OSError:
            return False

    need(is_served(), "the new backend gets no session")
    if not control:
        cut_tcp([4222], "127.0.2.2")
    time.sleep(10)
    mend()
    answer = Dispatcher().revoke("ann")
    time.sleep(5)
    expect(
        not is_served() or answer.get("lapsed"),
        f"5 s after {answer}, the driver still reaches the service",
    )
