"""A backend whose lease has lapsed goes on admitting a revoked driver, and later publishes what it took."""

import time

from faults.kit.fleets import NATS, Dispatcher, echoes
from rig import gateway
from rig.case import case, expect, need, say, until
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
    dispatcher.revoke("ann")
    time.sleep(20)

    pings, arrivals = dispatcher.follow("ping.ann"), dispatcher.follow("arrived.ann")
    app.ask("say revoked", 5)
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
    is_served = echoes(8000)
    for mend in mends:
        mend()
    Probe("bare-courier", PUBLIC, fleet.ca, fleet.token("bob")).do("ping", seconds=40)
    until(lambda: pings and arrivals, 5)
    say(pings, arrivals)
    got = {
        "a new session reached the service": is_served,
        "a ping was published": pings,
        "`arrived` was published": arrivals,
    }
    expect(
        not any(got.values()),
        f"from 20 s after `revoked`: {[it for it in got if got[it]]}",
    )
