"""The ledger is lost, and `recover` is given an empty database, as the manual says."""

from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.postgres import Ledger


@case()
def recover_from_an_empty_database_hides_its_losses(control: bool) -> None:
    """In the control, the ledger goes back to a backup, and loses the same revocation and event."""
    ledger = Ledger()
    site = Site(dispatch=True, ledger=ledger)
    site.store("ann", "1", b"a" * 50_000)
    need(until(lambda: site.events()["events"], 30), "there is no event")
    place, backup = site.events()["next"], ledger.back_up()
    site.store("ann", "2", b"b" * 50_000)
    site.revoke("bob")
    site.stop()
    if control:
        ledger.restore(backup)
    else:
        ledger.kill()
        site.put("courier.ledger", Ledger().url())
    done = site.photos("recover")
    site.start()
    need(len(site.listed()) == 2, "a receipt is not back")
    need(site.send("bob", "1", b"c" * 50_000) == "receipt", "bob is still revoked")

    def is_told() -> bool:
        answer = site.events(place)
        return answer["result"] != "events" or "2" in [
            it["delivery"] for it in answer["events"]
        ]

    faults = ["`recover` does not say to repeat the revocations"] * (
        "repeat the revocations" not in done.stdout + done.stderr
    )
    faults += [
        "a follower that lacks a photo's event is told that it has caught up"
    ] * (not until(is_told, 5))
    expect(not faults, ", and ".join(faults))
