"""A far standby runs with `fsync` off, which is refused. The operator then turns it on, as the refusal says."""

from faults.cases.ledger import Backend, is_receipt, opened
from faults.kit.far import far
from rig.case import case, expect, need, until


@case()
def mended_standby_stays_refused(control: bool) -> None:
    """The standby's login takes a second, and the backend keeps asking. In the control the standby is near."""
    ledger, _ = opened()
    place = far(ledger.standby.port, 0 if control else 0.25)
    url = ledger.url().replace(f"{ledger.standby.host}:{ledger.standby.port}", place)
    need(place in url, "the standby is not listed")
    backend = Backend(url)
    need(is_receipt(backend.insist("claim d 1")), "there is no receipt")
    ledger.standby.set("fsync", "off")
    # The second refusal is that of a new connection.
    for _ in range(2):
        need(until(lambda: "fsync" in backend.ask("claim d 1"), 30), "it is taken")
    ledger.standby.set("fsync", "on")
    has_receipt = until(lambda: is_receipt(backend.ask("claim e 1")), 30)
    expect(has_receipt, "30 s after `fsync` is on again, there is no receipt")
