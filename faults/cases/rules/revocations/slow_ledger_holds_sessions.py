import socket
import socketserver
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from faults.kit.dispatch import App
from faults.kit.far import carry
from rig import gateway
from rig.case import case, expect, say
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING


class Lag(float):
    """One way's delay, which may change under an open connection."""

    round_trip = 0.0

    def __radd__(self, now: float) -> float:
        return now + self.round_trip / 2


class Slow(Ledger):
    def __init__(self) -> None:
        super().__init__()
        self.lag = lag = Lag()
        server = "127.0.0.1", self.primary.port

        class Proxy(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with suppress(OSError), socket.create_connection(server) as it:
                    back = it, self.request, lag
                    threading.Thread(target=carry, args=back, daemon=True).start()
                    carry(self.request, it, lag)

        self.address = gateway.serve(Proxy)

    def url(self, way: int = 0) -> str:
        return f"postgres://homing@{self.address}/homing?standby=none"


@case(tries=2)
def slow_ledger_holds_sessions(control: bool) -> None:
    """A fleet has no NATS, and each of its ledger's answers takes 2.3 s. In the control the ledger is silent."""
    ledger = Slow()
    fleet = Fleet(ledger=ledger).start(1, 12, shared=PUBLIC, program=HOMING)
    apps = [App(fleet, f"driver{n}") for n in range(30)]
    for app in apps:
        app.do("ping")
    ledger.lag.round_trip = 1000 if control else 2.3
    end, waits = time.monotonic() + 50, [0.0]

    def ping(app: App) -> None:
        while (began := time.monotonic()) < end and max(waits) < 1.2:
            app.tell("ping")
            app.line(20)
            waits.append(time.monotonic() - began)
            time.sleep(0.2)

    with ThreadPoolExecutor(len(apps)) as pool:
        list(pool.map(ping, apps))
    say([round(it, 1) for it in waits if it > 1])
    expect(max(waits) < 1.2, f"beside a slow ledger, a ping waited {max(waits):.1f} s")
