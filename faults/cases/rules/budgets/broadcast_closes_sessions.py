"""A service writes to all its idle connections at once, while their phones are briefly out of reach."""

import resource
import signal
import socket
import time
from contextlib import suppress

from faults.kit.gateways import as_driver, connect, dial
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

SESSIONS, STREAMS = 24, 60


def broadcast(control: bool, to_drivers: bool) -> None:
    """It writes 60 kB to each, and in the control 1 kB."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    listener = socket.create_server(("127.0.0.1", 8080))
    listener.settimeout(30)
    settings = [
        "backend.memory_mib=32",
        "services.api=tcp://127.0.0.1:8080",
        'forward.to="127.0.0.1:8080"',
        "forward.anonymous=true",
    ]
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    apps, links, news = [], [], bytes(1000 if control else 60_000)
    for port in range(10_000, 10_000 + SESSIONS):
        options = as_driver(fleet, f"d{port}") if to_drivers else []
        apps.append(connect(fleet, port, *options))
        links += [(dial(port), listener.accept()[0]) for _ in range(STREAMS)]
    for app in apps:
        app.child.send_signal(signal.SIGSTOP)
    for _, served in links:
        with suppress(OSError):
            served.sendall(news)
    time.sleep(2.5)
    for app in apps:
        app.child.send_signal(signal.SIGCONT)
    whole = 0
    for link, _ in links:
        with suppress(OSError):
            whole += link.makefile("rb").read(len(news)) == news
    say(f"{whole} of {len(links)} connections got it")
    closed = fleet.backends[0].metric("homing_sessions_evicted_total")
    expect(not closed, f"{closed:.0f} sessions were closed for memory")
    need(whole, "no connection got it")


@case()
def broadcast_closes_drivers_sessions(control: bool) -> None:
    broadcast(control, True)


@case()
def broadcast_closes_forwarded_sessions(control: bool) -> None:
    broadcast(control, False)
