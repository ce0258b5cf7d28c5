"""The standby takes 1.6 s to confirm a commit, and the primary reloads its settings."""

import signal
import time
from pathlib import Path

from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING, Probe, Process


@case()
def slow_standby_is_never_connected_to(control: bool) -> None:
    """In the control the standby is as slow, and there is no reload."""
    ledger = Ledger(standby=True)
    fleet = Fleet(ledger=ledger).start(1, 1, PUBLIC, HOMING)
    pid = ledger.standby.sql("SELECT pid FROM pg_stat_wal_receiver")
    delay = "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=1600ms"
    slow = Process("strace", "strace", "-p", pid, *delay)
    need(until(lambda: "attached" in slow.log(), 10), f"strace says {slow.log()}")
    Path("photo").write_text("parcel" * 2000)
    app = Probe("items", PUBLIC, fleet.ca, fleet.token())
    app.do("upload 1 - photo", seconds=60)
    if not control:
        ledger.primary.signal(signal.SIGHUP)
    time.sleep(3)
    expect(app.does("upload 2 - photo", 60), "no receipt in 60 s after the reload")
