"""A backend whose lease has lapsed must stop a revoked driver's services, and close her session once it is back."""

from faults.kit.fleets import NATS, Dispatcher, echoes
from faults.kit.terms import SHORT_TERM, wait_out
from rig import gateway
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import Nats
from rig.network import cut_tcp
from rig.postgres import Ledger
from rig.process import HOMING, Probe, Process


@case()
def cut_off_backend_serves_a_revoked_driver(control: bool) -> None:
    """The driver's backend loses the ledger and NATS. In the control it loses only the ledger."""
    Nats().start()
    own = (
        'dispatch.nats="nats://127.0.2.1:4222"',
        f'services.api="tcp://{gateway.serve(gateway.Echo)}"',
        SHORT_TERM,
    )
    fleet = Fleet(ledger=(ledger := Ledger())).start(1, 1, PUBLIC, HOMING, own)
    wait_ready(
        fleet.backend(
            *setting(f'dispatch.nats="{NATS}"', "backend.weight=0"), program=HOMING
        ).start()
    )
    dispatcher, token = Dispatcher(), fleet.home / "ann.token"
    token.write_text(fleet.token())
    app = Probe("bare-courier", PUBLIC, fleet.ca, token.read_text())
    app.do("ping")
    mends = [ledger.cut_off(1), *([] if control else [cut_tcp([4222], "127.0.2.1")])]
    wait_out(dispatcher.revoke("ann"))
    place = "--name", "localhost", "--listen", "127.0.0.1:8000", "--ca", fleet.ca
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
    expect(not echoes(8000), "after its term, a new session reaches the service")
    for mend in mends:
        mend()
    wait_ready(*fleet.backends)
    Probe("bare-courier", PUBLIC, fleet.ca, fleet.token("bob")).do("ping", seconds=40)
    expect(not app.does("ping", 5), "the backend is back, and still takes her pings")
