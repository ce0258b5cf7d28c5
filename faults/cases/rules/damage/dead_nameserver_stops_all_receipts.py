"""The first of two nameservers falls silent, so each lookup is slow. The ledger then restarts."""

import threading
from pathlib import Path

from faults.cases.rules.budgets.silent_name_blocks_other_services import resolve
from rig import network
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING, Probe, sh

SERVERS = "127.0.0.54", "127.0.0.53"
# The default of 5 s is too long for a backend as well, but so narrowly that a stall could let one lookup pass.
LOOKUP_SECONDS = 10


@case()
def dead_nameserver_stops_all_receipts(control: bool) -> None:
    """Until then the first refuses every question at once. In the control it goes on doing so."""
    network.resolve("")
    Path("nsswitch.conf").write_text("passwd: files\nhosts: files dns\n")
    servers = "".join(f"nameserver {it}\n" for it in SERVERS)
    Path("resolv.conf").write_text(f"{servers}options timeout:{LOOKUP_SECONDS}\n")
    sh("mount --bind resolv.conf /etc/resolv.conf")
    threading.Thread(target=resolve, args=[set()], daemon=True).start()
    ledger = Ledger()
    url = ledger.url().replace("127.0.0.1", "db.test")
    fleet = Fleet(ledger=ledger).start(1, 1, PUBLIC, HOMING, [f"courier.ledger={url}"])
    phone = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    phone.do("upload before")

    ledger.primary.stop()
    if not control:
        network.drop(f"ip daddr {SERVERS[0]} udp dport 53")
    ledger.primary.start()
    expect(
        phone.does("upload after", 35), "no receipt comes after the ledger's restart"
    )
