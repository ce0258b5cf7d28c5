"""`homing check` calls a gateway's settings good, though the ledger that it must follow does not exist."""

from faults.kit.fleets import echoes, open_tunnel
from rig import config, gateway
from rig.case import case, expect, until
from rig.fleet import PUBLIC, Fleet, setting
from rig.postgres import Ledger
from rig.process import HOMING, run


@case()
def check_passes_a_gateway_with_no_ledger(control: bool) -> None:
    """A backend has only `[forward]`, and the fleet's ledger is in PostgreSQL. In the control it is the folder's own."""
    forward = setting(f'forward.to="{gateway.serve(gateway.Echo)}"')
    fleet = Fleet(ledger=None if control else Ledger())
    fleet.balancer(listen=PUBLIC).start()
    backend = fleet.backend(*forward, program=HOMING)
    config.put(backend.config, "courier.ledger", None)
    backend.config.write_text(backend.config.read_text().replace("\n[courier]\n", "\n"))
    check = run(HOMING, "check", "--config", backend.config, *forward, check=False)
    if check.returncode and not control:
        return
    backend.start()
    is_ready = until(backend.is_ready, 15)
    open_tunnel(fleet, 8000, "van-7")
    expect(
        echoes(8000) and is_ready,
        f"`check` exits with {check.returncode}, but nobody is served, and the backend says {backend.get('/ready')}",
    )
