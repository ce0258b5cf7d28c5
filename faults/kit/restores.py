"""A revocation is lost in a restore, and the operator follows step 5 of the manual."""

import re
import time
from datetime import datetime

from faults.kit.tools import Site
from rig.case import need
from rig.postgres import Ledger


def lose_a_revocation(site: Site, ledger: Ledger) -> float:
    """Backs the ledger up, revokes Eve, stores later photos, and restores it. Gives the revocation's time."""
    site.store("eve", "early", b"photo")
    backup = ledger.back_up()
    time.sleep(2)
    revoked_at = time.time()
    site.revoke("eve")
    time.sleep(2)
    for driver in "ann", "bob", "cat", "dan":
        site.store(driver, "late", b"photo")
    site.stop()
    ledger.restore(backup)
    return revoked_at


def has_lost_its_revocation(site: Site, printed: str, revoked_at: float) -> bool:
    """Repeats it if it came after the earliest time that `recover` printed, and lets Eve try."""
    times = re.findall(r"\d{4}-[\d-]+T[\d:.]+Z", printed)
    need(times, "recover prints no time")
    site.start()
    if revoked_at >= min(datetime.fromisoformat(it).timestamp() for it in times):
        site.revoke("eve")
    outcome = site.send("eve", "after", b"photo")
    need(outcome != "no answer", "Eve gets no answer")
    return outcome == "receipt"
