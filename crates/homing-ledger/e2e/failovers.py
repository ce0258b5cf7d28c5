"""Fails a PostgreSQL ledger over, again and again under load, and checks every answer afterwards.

    cargo build -p homing-ledger --examples
    rig/run crates/homing-ledger/e2e/failovers.py

With `--lossy`, the standby is asynchronous and falls behind, and the check must find the losses.
"""

import argparse
import random
import time

from rig.case import expect, expect_soon, say
from rig.postgres import Ledger
from rig.process import EXAMPLES, Process

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--failovers", type=int, default=20)
parser.add_argument("--backends", type=int, default=32)
parser.add_argument("--rate", type=int, default=1000)
parser.add_argument("--lossy", action="store_true")
options = parser.parse_args()

ledger = Ledger(standby=True)
url = ledger.url() + "&standby=asynchronous" * options.lossy
sizes = "--backends", options.backends, "--rate", options.rate
load = Process("load", EXAMPLES / "ledger-load", url, *sizes)
expect(load.line(120) == "started", "the load did not start")


def await_receipts() -> None:
    def events() -> int:
        return int(ledger.sql("SELECT numbered FROM homing.relay"))

    enough = events() + options.rate
    expect_soon(lambda: events() >= enough, "receipts and their events", 120)


for failover in range(options.failovers):
    await_receipts()
    if options.lossy:
        ledger.standby.kill()
        ledger.primary.set("synchronous_standby_names", "")
        await_receipts()
        ledger.primary.kill()
        ledger.standby.start()
    elif failover % 2:
        # Commits pile up that only the primary has, and that nobody was told of.
        ledger.standby.kill()
        time.sleep(random.uniform(0.05, 0.5))
        ledger.primary.kill()
        ledger.standby.start()
    ledger.fail_over()
    say(f"failover {failover + 1}")
if not options.lossy:
    await_receipts()
load.tell("stop")
say(load.line(120))
say(verdict := load.line(120) or "")
if options.lossy:
    for finding in "lost receipts", "found to be restored":
        expect(finding in verdict, f"the check does not report {finding}")
else:
    expect(load.child.wait() == 0, verdict)
