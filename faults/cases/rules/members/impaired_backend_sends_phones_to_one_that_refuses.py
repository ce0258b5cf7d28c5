"""An impaired backend keeps its sessions unless another would take them."""

import time
from urllib.parse import urlparse

from rig import gateway, postgres
from rig.case import case, expect, need, say, until
from rig.fleet import Fleet, setting, wait_ready
from rig.network import cut_tcp
from rig.process import HOMING
from rig.stock import Stock, public, wait_served


class Forwarded(Stock):
    def run(self) -> None:
        self.quic.configuration.alpn_protocols = ["homing/tcp"]
        super().run()


@case()
def impaired_backend_sends_phones_to_one_that_refuses(control: bool) -> None:
    """All phones have one address, as behind a proxy, which has its whole share of one backend. The other
    backend loses the ledger. In the control the first has room."""
    ledger = postgres.Ledger()
    fleet = Fleet(ledger=ledger)
    forward = f"forward.to={gateway.serve(gateway.Echo)}", "forward.anonymous=true"
    limit = f"backend.max_sessions={100 if control else 10}"
    fleet.start(1, 1, program=HOMING, settings=[*forward, limit])

    def dial() -> Stock:
        phone = Forwarded(fleet, public(1))
        need(until(lambda: phone.echoes or phone.ended, 10), "a phone got no answer")
        return phone

    wait_served([dial() for _ in range(8)])
    sick = fleet.backend(*setting(*forward, "backend.weight=10000"), program=HOMING)
    wait_ready(sick.start())
    time.sleep(1)
    phones = [dial() for _ in range(4)]
    wait_served(phones)

    way = urlparse(ledger.url(2))
    cut_tcp([way.port or 5432], way.hostname)
    need(
        until(lambda: "impaired" in fleet.homing("status", check=False).stdout, 20),
        "it is not impaired",
    )
    until(lambda: all(it.ended for it in phones), 45)
    again = [dial() for it in phones if it.ended]
    say(len(again), "dialled again", fleet.homing("status", check=False).stdout)
    refused = sum(not it.echoes for it in again)
    expect(not refused, f"{refused} of 4 phones were sent away and then refused")
