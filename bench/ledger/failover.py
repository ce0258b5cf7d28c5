"""What real backends ask of PostgreSQL in a failover, when it has only the connections that the manual advises.

The manual's 50 spare connections are for 400 backends, so fewer backends get their share of them.

    cargo build --release -p homing-cli
    HOMING=target/release/homing rig/run bench/ledger/failover.py --backends 200
"""

import argparse
import threading
import time
from collections import Counter
from pathlib import Path

from rig.case import need, say, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING

LISTENS = "0A"
RENEWED = "lease is renewed again"


def connections(port: int) -> Counter[str]:
    """By the address that they go to, of which each backend has its own."""
    rows = (it.split() for it in Path("/proc/net/tcp").read_text().splitlines()[1:])
    held = {(it[1], it[2]) for it in rows if it[3] != LISTENS and it[9] != "0"}
    ends = (local.split(":") for local, _ in held)
    return Counter(
        host for host, it in ends if int(it, 16) == port and host[2:4] == "03"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--backends", type=int, default=200, help="250 at most")
    parser.add_argument("--alone", type=int, default=0, help="seconds with no standby")
    args = parser.parse_args()

    ledger, allowed = Ledger(standby=True), args.backends * 450 // 400
    ledger.sql(f"ALTER SYSTEM SET max_connections = {allowed}")
    ledger.sql("ALTER SYSTEM SET log_connections = on")
    ledger.standby.stop()
    ledger.primary.stop()
    ledger.primary.start()
    ledger.replace_standby()
    fleet = Fleet(ledger=ledger)
    fleet.balancer(listen=PUBLIC).start()
    for _ in range(args.backends):
        wait_ready(fleet.backend(program=HOMING).start())
    time.sleep(3)

    heir, most, has_ended = ledger.standby, Counter[str](), threading.Event()

    def watch() -> None:
        while not has_ended.wait(0.05):
            now = connections(heir.port)
            most["all"] = max(most["all"], now.total())
            most["one"] = max(most["one"], *now.values(), 0)

    first = int(ledger.sql("SELECT pg_current_xact_id()"))
    logged = len(heir.process.log())
    renewed = [it.process.log().count(RENEWED) for it in fleet.backends]
    threading.Thread(target=watch, daemon=True).start()
    ledger.primary.kill()
    time.sleep(2)
    heir.promote()
    ledger.primary = heir
    time.sleep(args.alone)
    ledger.standby.follow(heir)
    began = time.monotonic()

    def are_back() -> bool:
        pairs = zip(fleet.backends, renewed, strict=True)
        return all(it.process.log().count(RENEWED) > count for it, count in pairs)

    need(until(are_back, 90, 0.2), "the fleet does not come back")
    took, log = time.monotonic() - began, heir.process.log()[logged:]
    has_ended.set()
    commits = int(ledger.sql("SELECT pg_current_xact_id()")) - first
    say(
        f"{args.backends} backends were back {took:.1f} s after the standby. They held {most['all']} connections "
        f"at most, of {allowed}, and one held {most['one']}. {log.count('too many clients')} logins were refused. "
        f"Each made {log.count('connection received') / args.backends:.1f} logins and "
        f"{commits / args.backends:.1f} commits, counting its renewals."
    )


main()
