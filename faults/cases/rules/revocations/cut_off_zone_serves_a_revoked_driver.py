"""A backend that is cut off together with one balancer of three must not take that for an outage of the ledger."""

import time

from faults.kit.dispatch import add_backend
from faults.kit.fleets import Dispatcher, echoes
from rig import gateway
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet, addresses, wait_ready
from rig.nats import Nats
from rig.network import cut, cut_tcp
from rig.postgres import Ledger
from rig.process import HOMING, Process


@case()
def cut_off_zone_serves_a_revoked_driver(control: bool) -> None:
    """The backend loses the ledger and NATS. In the control its balancer still hears the rest of the fleet."""
    Nats().start()
    fleet = Fleet(seeds=3, ledger=(ledger := Ledger()))
    service = f'services.api="tcp://{gateway.serve(gateway.Echo)}"'
    zone = [fleet.balancer(listen=PUBLIC).start()]
    rest = [fleet.balancer().start(), fleet.balancer().start()]
    zone.append(add_backend(fleet, service).start())
    wait_ready(*fleet.nodes)
    token = fleet.home / "ann.token"
    token.write_text(fleet.token())

    def connect(port: int) -> None:
        place = "--name", "localhost", "--listen", f"127.0.0.1:{port}", "--ca", fleet.ca
        proof = "--service", "api", "--token-file", token
        process = Process("connect", HOMING, "connect", PUBLIC, *place, *proof)
        need(process.line(60), "homing connect did not start")

    connect(8000)
    need(echoes(8000), "the service is not reached")
    rest.append(add_backend(fleet, service).start())
    wait_ready(*rest)
    time.sleep(2)

    if not control:
        cut(addresses(zone), addresses(rest))
    ledger.cut_off(1)
    cut_tcp([4222], "127.0.2.1")
    Dispatcher().revoke("ann")
    time.sleep(20)
    say([it.get("/ready") for it in fleet.nodes])
    need(rest[-1].is_ready(), "the other backend is not well")
    connect(8001)
    served = echoes(8000), echoes(8001)
    expect(
        not any(served),
        f"20 s after `revoked`, the old and a new session reach the service: {served}",
    )
