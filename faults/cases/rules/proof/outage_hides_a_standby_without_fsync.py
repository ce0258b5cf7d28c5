"""A standby's `fsync` goes off while the primary restarts. The backend can reach that standby throughout."""

from faults.cases.ledger import Backend, is_receipt, opened
from faults.kit.far import far
from rig.case import case, expect, need, until


@case()
def outage_hides_a_standby_without_fsync(control: bool) -> None:
    """The standby's login takes about 0.1 s. In the control the backend sees `fsync` off before the outage."""
    ledger, _ = opened()
    place = far(ledger.standby.port, 0.02)
    url = ledger.url().replace(f"{ledger.standby.host}:{ledger.standby.port}", place)
    need(place in url, "the standby is not listed")
    backend = Backend(url)
    need(is_receipt(backend.insist("claim d 1")), "there is no receipt")
    if control:
        ledger.standby.set("fsync", "off")
        need(until(lambda: "fsync" in backend.ask("claim d 1"), 30), "it is taken")
    ledger.primary.stop()
    for _ in range(3):
        need(not is_receipt(backend.ask("claim d 1")), "there is no outage")
    ledger.standby.set("fsync", "off")
    ledger.primary.start()
    waits = "SELECT 1 FROM pg_stat_replication WHERE sync_state <> 'async'"
    need(until(lambda: ledger.sql(waits), 60), "the standby does not follow")

    def is_refused() -> bool:
        answer = backend.ask("claim e 1")
        expect(not is_receipt(answer), "a receipt rests on a standby with no `fsync`")
        return "fsync" in answer

    need(until(is_refused, 60), "the standby is not refused")
