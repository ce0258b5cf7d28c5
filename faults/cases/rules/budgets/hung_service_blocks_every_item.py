import socket
import time

from faults.kit.app import TOKEN, App
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, sh


@case()
def hung_service_blocks_every_item(control: bool) -> None:
    """An app gives up 98 uploads of 320 kB to a service that reads nothing. The control's are 3 kB, which the kernel takes."""
    # These hold only in the sandbox's network, and fix how much a hung service's socket takes.
    sh(
        "sysctl -qw net.ipv4.tcp_wmem='4096 16384 131072' net.ipv4.tcp_rmem='4096 65536 65536'"
    )
    hung = socket.create_server(("127.0.0.1", 8080), backlog=500)
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, ['services.api="tcp://127.0.0.1:8080"'])
    TOKEN.write_text(fleet.token())
    app = App(fleet)
    app.do("open ann phone")
    for _ in range(98):
        for command in (
            "stream s api",
            f"write s {3_000 if control else 320_000}",
            "finish s",
            "drop s",
        ):
            app.do(command)
    time.sleep(6)
    app.do("ping-confirmed here")
    app.do("enqueue parcel normal 5000 1")
    outcome = app.ask("peek-outcome", 30)
    expect(
        outcome == "ok parcel Ok(())",
        "a photo got no receipt in 30 s, behind 98 closed streams to a hung service",
    )
    hung.close()
