"""A handshake may go to any backend, so all must serve the same applications."""

import signal

from rig import config
from rig.case import case, expect, need, until
from rig.fleet import Fleet, wait_ready
from rig.process import HOMING


@case()
def unlike_backends_pass_status(control: bool) -> None:
    """Two backends serve HTTP/3, and a third forwards TCP until a reload. In the control it serves HTTP/3 too."""
    fleet = Fleet()
    fleet.balancer()
    *_, odd = [fleet.backend(program=HOMING) for _ in range(3)]
    for node in fleet.backends:
        config.put(node.config, "http3.to", "127.0.0.1:7000")
        config.put(node.config, "http3.identity", "none")
    alike = odd.config.read_text()
    if not control:
        config.put(odd.config, "forward.to", "127.0.0.1:7000")
        config.put(odd.config, "forward.anonymous", True)
    wait_ready(*[it.start() for it in fleet.nodes])

    def status() -> tuple[int, str]:
        told = fleet.homing("status", check=False)
        need(told.stdout, f"`status` prints nothing: {told}")
        return told.returncode, told.stderr

    if not control:
        groups = "(127.0.1.3:5000) and (127.0.1.1:5000, 127.0.1.2:5000)"
        is_named = until(lambda: groups in status()[1], 5)
        expect(is_named and status()[0], f"`status` says {status()}")
        odd.config.write_text(alike)
        odd.signal(signal.SIGHUP)
    expect(until(lambda: not status()[0], 5), f"like backends get {status()}")
