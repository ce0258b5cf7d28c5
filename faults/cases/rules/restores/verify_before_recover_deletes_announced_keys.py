"""A folder's ledger in PostgreSQL is restored. The operator runs `check` and `verify` to see the damage, and then `recover`."""

import json
import time

from faults.kit.dispatch import Dispatcher
from faults.kit.tools import Site
from rig.case import case, expect, need, say, until
from rig.postgres import Ledger


@case()
def verify_before_recover_deletes_announced_keys(control: bool) -> None:
    """In the control `recover` comes first."""
    ledger = Ledger()
    site = Site(dispatch=True, ledger=ledger)
    events = Dispatcher(site.nats.url).follow("photo.*")
    site.store("ann", "early", b"photo")
    backup = ledger.back_up()
    site.store("ann", "late", b"another photo")
    need(until(lambda: len(events) >= 2, 30), "there is no event")
    keys = {json.loads(it.data)["key"] for it in events}
    # Marks follow the receipt, so the store shows that the backup is behind it.
    time.sleep(4)
    site.stop()
    ledger.restore(backup)

    if not control:
        say("check exits with", site.fleet.homing("check", check=False).returncode)
        site.photos("verify", check=False)
    site.photos("recover")
    gone = [it for it in keys if not (site.folder / it).exists()]
    expect(not gone, f"the key that an event gave has been deleted: {gone}")
