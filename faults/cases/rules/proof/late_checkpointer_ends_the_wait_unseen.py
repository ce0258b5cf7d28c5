"""No receipt is given while commits do not wait for the standby."""

import os
import signal

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger


@case(tries=4)
def late_checkpointer_ends_the_wait_unseen(control: bool) -> None:
    """A reload comes while the checkpointer is busy. Before it gets to that, the operator clears the
    standby's name in the file, with no reload yet. In the control the checkpointer is prompt."""
    site = Site(ledger=(ledger := Ledger(standby=True)))
    find = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    checkpointer = int(ledger.sql(find))
    ledger.sql("CHECKPOINT")
    if not control:
        os.kill(checkpointer, signal.SIGSTOP)
    ledger.primary.set("work_mem", "5MB")
    if control:
        ledger.sql("CHECKPOINT")
    site.store("ann", "before", b"gate")
    ledger.sql("ALTER SYSTEM SET synchronous_standby_names = ''")
    os.kill(checkpointer, signal.SIGCONT)
    ledger.sql("CHECKPOINT")
    need(ledger.sql("SHOW synchronous_standby_names") == "*", "sessions have reloaded")
    ledger.standby.kill()
    outcome = site.send("ann", "parcel", b"porch", 15)
    site.backend.kill()
    ledger.primary.kill()
    ledger.standby.start()
    ledger.fail_over()
    rows = ledger.sql("SELECT count(*) FROM homing.photos")
    need(rows == "1", f"the standby has {rows} photos")
    expect(outcome != "receipt", "a photo has a receipt, and the failover loses it")
