"""`synchronous_standby_names` is set while a checkpoint is under way, and the primary is then lost."""

import time
from pathlib import Path

from rig import network, photos
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger, program
from rig.process import HOMING, Probe, Process

CHECKPOINTER = "FROM pg_stat_activity WHERE backend_type = 'checkpointer'"


def begin_a_slow_checkpoint(ledger: Ledger) -> None:
    """Each of its syncs of a data file takes a second. The log's disk is as quick as ever."""
    pid = ledger.sql(f"SELECT pid {CHECKPOINTER}")
    slow = Process(
        "strace",
        "strace",
        "-p",
        pid,
        "-e",
        "trace=fsync",
        "-e",
        "inject=fsync:delay_enter=1s",
    )
    need(until(lambda: "attached" in slow.log(), 10), f"strace says {slow.log()}")
    url = f"postgres://homing@127.0.0.1:{ledger.primary.port}/homing"
    Process("checkpoint", program("psql"), url, "-c", "CHECKPOINT")
    need(until(lambda: "fsync" in slow.log(), 10), "no checkpoint began")


@case()
def receipts_skip_a_newly_named_standby(control: bool) -> None:
    """In the control no checkpoint is under way."""
    ledger = Ledger(standby=True)
    fleet = Fleet(ledger=ledger).start(1, 1, PUBLIC, HOMING)
    # A new server starts like this, and so does a standby that a failover manager promotes.
    ledger.primary.set("synchronous_standby_names", "")
    [backend] = fleet.backends
    remedy = "Set its synchronous_standby_names"
    need(
        until(lambda: remedy in backend.process.log(), 30), "the server is not refused"
    )
    if not control:
        begin_a_slow_checkpoint(ledger)
    ledger.primary.set("synchronous_standby_names", "walreceiver")
    state = "SELECT sync_state FROM pg_stat_replication"
    need(
        until(lambda: ledger.sql(state) == "sync", 10), "the standby is not synchronous"
    )
    until(lambda: backend.metric("homing_photo_store_ready"), 5)

    Path("status").write_bytes(b'{"left": "porch"}')
    app = Probe("items", PUBLIC, fleet.ca, fleet.token())
    # Backends reach the primary at other addresses, so this cuts off the standby alone.
    mend = network.cut_tcp([ledger.primary.port], "127.0.0.1")
    confirmed: list[str] = []
    while len(confirmed) < 20 and app.does(f"upload {len(confirmed)} status status", 3):
        confirmed.append(photos.name_of("ann", str(len(confirmed)), "status"))
    app.kill()
    ledger.primary.kill()
    ledger.standby.promote()
    ledger.primary = ledger.standby
    mend()
    time.sleep(1)
    lost = set(confirmed) - set(photos.small_items(ledger))
    say(f"{len(confirmed)} receipts came while the standby was cut off")
    expect(
        not lost,
        f"a failover to the synchronous standby lost {len(lost)} of {len(confirmed)} receipts",
    )
