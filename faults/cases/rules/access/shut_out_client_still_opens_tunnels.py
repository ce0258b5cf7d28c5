"""A client whom a reload has shut out goes on opening new connections to the service."""

import signal
import time
from pathlib import Path

from faults.kit.gateways import certify, connect, dial, echoes
from rig import config, gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Word, run


@case()
def shut_out_client_still_opens_tunnels(control: bool) -> None:
    """`forward.anonymous` is turned off, and then the clients' root is replaced. In the control neither client had a session."""
    fleet = Fleet()
    config.put(fleet.config, "forward.to", gateway.serve(gateway.Echo))
    config.put(fleet.config, "forward.anonymous", True)
    (backend,) = fleet.start(1, 1, PUBLIC, HOMING).backends

    def reload(key: str, value: bool | str) -> None:
        before = backend.process.log().count("reloaded")
        config.put(backend.config, key, value)
        backend.signal(signal.SIGHUP)
        is_done = until(lambda: backend.process.log().count("reloaded") > before, 30)
        need(is_done, "there is no reload")

    new = "-newkey", "ed25519", "-noenc", "-keyout", "new.key", "-out", "new.pem"
    run("openssl", "req", "-x509", "-subj", "/CN=new", *new)
    steps: dict[int, tuple[str, bool | str, list[Word]]] = {
        8000: ("forward.anonymous", False, []),
        8002: (
            "forward.client_ca",
            str(Path("new.pem").absolute()),
            certify(fleet, "van-7"),
        ),
    }
    for port, (key, value, files) in steps.items():
        connect(fleet, port, *files)
        if not control:
            with dial(port) as link:
                need(echoes(link), "there is no tunnel")
        reload(key, value)
        connect(fleet, port + 1, *files)
        need(not echoes(dial(port + 1)), f"{key} does not shut out a new session")
    time.sleep(20)
    missed = [key for port, (key, _, _) in steps.items() if echoes(dial(port))]
    expect(not missed, f"20 s later, new connections are served in spite of {missed}")
