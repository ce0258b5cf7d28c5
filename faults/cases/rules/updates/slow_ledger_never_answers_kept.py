import socket
import socketserver
import threading
import time
from contextlib import suppress

from faults.kit.dispatch import start
from faults.kit.far import carry
from rig import gateway
from rig.case import case, expect, need
from rig.postgres import Ledger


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


@case()
def slow_ledger_never_answers_kept(control: bool) -> None:
    """Each of the ledger's answers takes 700 ms. In the control it takes 100."""
    ledger = Slow()
    fleet, dispatcher = start(ledger=ledger)
    ledger.lag.round_trip = 0.1 if control else 0.7
    time.sleep(2)
    results = [
        dispatcher.ask("update.ann", "route", Sequence=1, Keep=3600)["result"]
        for _ in range(12)
    ]
    need(ledger.sql("SELECT count(*) FROM kept") == "1", "it is not committed")
    need("cannot renew" not in fleet.backends[0].process.log(), "the lease is lost")
    expect("kept" in results, f"the ledger has the update, but 12 tries get {results}")
