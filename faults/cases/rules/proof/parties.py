"""On a busy backend, photos wait for each other, and share one proof and one commit."""

import json
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from faults.cases.rules.proof.import_meets_a_turned_address import Address
from rig import load, photos
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING, Process

DRIVERS = 40


def upload_through(ledger: Ledger, fault: Callable[[Address], None]) -> None:
    """Each driver has two phones, which race different photos for every fifth delivery."""
    address, asked = Address(), Counter[bytes]()
    address.watch = lambda it: asked.update([it[:20]])
    fleet = Fleet(endpoints=[address.endpoint], ledger=ledger)
    fleet.start(1, 1, PUBLIC, HOMING)
    argv = "--seconds=12", "--race-every=5", "--most-bytes=5000", "--every-ms=1000"
    logins, output = load.logins(fleet, PUBLIC, DRIVERS), Path("outcomes")
    phones = Process("phones", load.LOAD, "phones", *logins, *argv, output=output)
    need(
        until(lambda: output.read_text().count("\n") > 3 * DRIVERS, 60), "few receipts"
    )
    labels, writes = asked[b"GET /photos/v1/label"], asked[b"PUT /photos/v2/photo"]
    say(labels, "reads of the label for", writes, "writes")
    fault(address)
    until(lambda: not phones.is_running(), 120)
    expect(phones.child.poll() == 0, "some photo gets no answer")
    outcomes = [it.split() for it in output.read_text().splitlines()]
    given = sorted((it[0], it[1]) for it in outcomes if it[3] == "receipt")
    expect(given == sorted({(it[0], it[1]) for it in outcomes}), "no single receipt")
    listed = [*map(json.loads, fleet.homing("photos", "list").stdout.splitlines())]
    rows = sorted((it["driver"], it["delivery"]) for it in listed)
    expect(rows == given, f"{len(given)} receipts have {len(rows)} rows")
    store = photos.Bucket(address.right.endpoint)
    lost = [it for it in listed if not store.read(it["key"])]
    expect(not lost, f"{len(lost)} photos with receipts are not in the store")


@case()
def shared_proof_passes_a_write_to_a_wrong_bucket(control: bool) -> None:
    """The address leads to an empty bucket three times, for about as long as a photo waits. In the control it stays."""

    def turn(address: Address) -> None:
        for seconds in 0.1, 0.3, 1:
            address.target = address.right if control else address.wrong
            time.sleep(seconds)
            address.target = address.right
            time.sleep(2)

    upload_through(Ledger(), turn)


@case()
def shared_commit_is_lost_in_a_failover(control: bool) -> None:
    """The ledger's primary is killed, and its standby promoted. In the control it lives."""
    ledger = Ledger(standby=True)
    upload_through(ledger, lambda _: None if control else ledger.fail_over())
