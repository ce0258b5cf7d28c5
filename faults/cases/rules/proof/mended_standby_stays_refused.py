"""A far standby runs with `fsync` off, which is refused. The operator then turns it on, as the refusal says."""

import time

from faults.kit.far import far
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet
from rig.load import LOAD, logins
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING, Probe, Process

# With TLS and a password, a login and a query take eight round trips. Here they take four.
ROUND_TRIP = 0.25


@case()
def mended_standby_stays_refused(control: bool) -> None:
    """In the control the standby is near."""
    ledger = Ledger(standby=True)
    place = far(ledger.standby.port, 0 if control else ROUND_TRIP)
    url = ledger.url().replace(f"{ledger.standby.host}:{ledger.standby.port}", place)
    need(place in url, "the standby is not listed")
    settings = [f"courier.ledger={url}", f'dispatch.nats="{Nats().start().url}"']
    fleet = Fleet(ledger=ledger).start(1, 1, PUBLIC, HOMING, settings)
    drivers = logins(fleet, PUBLIC, 20)
    load = "--seconds", 60, "--every-ms", 1000, "--most-bytes", 5000
    Process("load", LOAD, "phones", *load, *drivers)
    [backend] = fleet.backends
    phone = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    phone.do("upload before")

    ledger.standby.set("fsync", "off")
    need(until(lambda: "fsync" in backend.process.log(), 30), "it is not refused")
    time.sleep(2)
    ledger.standby.set("fsync", "on")
    has_receipt = phone.does("upload after", 30)
    say(backend.process.log()[-600:])
    expect(has_receipt, "30 s after `fsync` is on again, there is no receipt")
