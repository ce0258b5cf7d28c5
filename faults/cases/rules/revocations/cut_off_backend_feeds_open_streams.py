"""A backend whose term has ended must pass nothing on its open streams, in either direction."""

import time

from faults.kit.fleets import NATS, Dispatcher
from faults.kit.terms import SHORT_TERM, wait_out
from faults.kit.visitors import Credential, Ticker, Visitor, secret
from rig import gateway
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING


@case()
def cut_off_backend_feeds_open_streams(control: bool) -> None:
    """The driver's backend has no NATS, and loses the ledger. In the control it keeps that."""
    Nats().start()
    root, service = Credential("root", time.time() + 3600), gateway.serve(Ticker)
    own = [
        f'forward.to="{service}"',
        f'http3.to="{service}"',
        "http3.identity=plain",
        f'services.api="tcp://{service}"',
        SHORT_TERM,
    ]
    own.append(f'forward.client_ca="{secret("root", root.pem)}"')
    fleet = Fleet(ledger=(ledger := Ledger())).start(1, 1, PUBLIC, HOMING, own)
    proofs = fleet.token(), Credential("ann", time.time() + 3600, root)
    visitors = {
        way: Visitor(fleet, way, *proofs) for way in ("service", "forward", "http3")
    }
    need(all(it.keeps_its_stream(30) for it in visitors.values()), "there is no stream")
    wait_ready(
        fleet.backend(*setting(*own, f'dispatch.nats="{NATS}"'), program=HOMING).start()
    )
    if not control:
        ledger.cut_off(1)
    wait_out(Dispatcher().revoke("ann"))
    time.sleep(1)
    fed = [way for way, it in visitors.items() if it.keeps_its_stream(2)]
    expect(not fed, f"after `revoked`, the service still reaches the driver by {fed}")
