"""A forwarded connection stays open for good after its service's machine has vanished."""

import select
import socket

from faults.kit.gateways import certify, connect, dial, echoes
from rig import config
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.network import Device, listens
from rig.process import HOMING, Process, sh

SERVICE = "10.1.0.2", 8080


@case()
def vanished_service_is_never_noticed(control: bool) -> None:
    """The machine falls silent. In the control only the service's process is killed."""
    sh("for it in time intvl probes; do sysctl -qw net.ipv4.tcp_keepalive_$it=1; done")
    machine = Device("inside")
    echo = f"import socketserver as s, rig.gateway as g; s.ThreadingTCPServer({SERVICE}, g.Echo).serve_forever()"
    service = Process("service", *machine.enter, "python3", "-c", echo)
    need(until(lambda: listens(*SERVICE), 30), "the service did not start")
    fleet = Fleet()
    config.put(fleet.config, "forward.to", f"{SERVICE[0]}:{SERVICE[1]}")
    fleet.start(1, 1, PUBLIC, HOMING)
    connect(fleet, 8000, *certify(fleet, "van-7"))
    direct, forwarded = socket.create_connection(SERVICE, 30), dial(8000)
    for link in direct, forwarded:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        need(echoes(link), "the service does not answer")
    if control:
        service.child.kill()
    else:
        chain = "add chain inet t c { type filter hook input priority 0; policy drop; }"
        machine.sh(f"nft 'add table inet t; {chain}'")
    need(select.select([direct], [], [], 30)[0], "a direct connection did not notice")
    noticed = select.select([forwarded], [], [], 90)[0]
    expect(
        noticed, "a forwarded connection is still open 90 s after a direct one failed"
    )
