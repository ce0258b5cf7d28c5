"""Whether a loaded fleet's dispatch comes back, at the same load, after a fault. Every answer is checked.

`bench/recovery/run` builds the programs and plays this. It needs root and four cores.
Each line gives rates a second, what is owed at its end, and the ledger's statements and NATS's messages for
each update that was read at once. The run fails unless `read` answers and receipts are back to 95% in time.
"""

import argparse
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from depot import Depot

from rig.case import expect, need, say
from rig.process import HOMING, Server

FAULTS = "nats", "backends", "ledger", "failover", "overload", "none"
# They never retry, retry every two seconds for ever, or are the library at the doors.
DISPATCHERS = "once", "impatient", "library"
ANSWERS = "read", "kept", "superseded", "backed-up", "unknown", "silence", "offline"
RATES = "updates", "retries", *ANSWERS, "shown", "receipts", "sessions"
COSTS = "requests", "refused", "calls", "dropped"
PARTS = "ledger", "nats", "fleet", "crowds"
EVERY_S = 3

options = argparse.ArgumentParser(description=__doc__)
options.add_argument("--fault", choices=FAULTS, default="nats")
options.add_argument("--seconds", type=float, default=5, help="of the fault")
options.add_argument("--patience", type=float, default=30, help="after its end")
options.add_argument("--phones", type=int, default=16_000)
options.add_argument("--absent", type=int, default=0, help="drivers with no phone")
options.add_argument("--update-ms", type=int, default=3000, help="for each driver")
options.add_argument("--update-bytes", type=int, default=2300)
options.add_argument("--updates", choices=("plain", "kept", "keyed"), default="kept")
options.add_argument("--dispatcher", choices=DISPATCHERS, default="once")
options.add_argument("--scarce", choices=("ledger", "workers"), default="ledger")
options.add_argument("--share", type=float, default=0.5, help="of a core, for those")
options.add_argument("--times", type=int, default=4, help="the load, in an overload")
options.add_argument("--backends", type=int, default=3)
options.add_argument("--killed", type=int, default=2, help="of the backends")
options.add_argument("--beside", type=Path, help="an older program, for one backend")
args = options.parse_args()


def watch(seconds: float = EVERY_S) -> Counter[str]:
    """Also prints it."""
    began = time.monotonic()
    seen = depot.watch(seconds)
    took, lines = time.monotonic() - began, max(1, seen["lines"]) / len(depot.crowds)
    words = [f"{it}={seen[it] / lines:.0f}" for it in RATES if seen[it]]
    words += [f"{it}={seen[it]}" for it in ("owed_kept", "owed_photos") if seen[it]]
    words += [f"p99={seen['max_p99_ms']}ms |"]
    words += [f"{it}={seen[it] / took:.0f}" for it in COSTS if seen[it]]
    reads = max(1, seen["read"] / lines * took)
    words += [f"{it}/read={seen[it] / reads:.2f}" for it in ("statements", "messages")]
    words += [
        "| cores:",
        *(f"{it}={seen[f'cpu_{it}'] / took / 1e3:.2f}" for it in PARTS),
    ]
    say(*words)
    return seen


def is_normal(seen: Counter[str]) -> bool:
    """Updates are read at once, and neither they nor photos pile up."""
    present = seen["updates"] * args.phones / (args.phones + args.absent)
    reads_at_once = seen["read"] > 0.95 * present > 0
    return reads_at_once and seen["owed_kept"] < 500 and seen["owed_photos"] < 100


def seconds_until_normal(patience: float) -> float | None:
    """It must stay so for three periods."""
    began, since = time.monotonic(), None
    while since is not None or time.monotonic() < began + patience:
        if not is_normal(watch()):
            since = None
        elif since is None:
            since = time.monotonic()
        elif time.monotonic() > since + 2 * EVERY_S:
            return since - began if since <= began + patience else None
    return None


def cause_fault() -> None:
    servers: dict[str, Sequence[Server]] = {
        "nats": [depot.nats],
        "backends": depot.backends[: args.killed],
        "ledger": [depot.ledger.primary],
    }
    lost = servers.get(args.fault, [])
    for it in lost:
        it.kill()
    if args.fault == "failover":
        return depot.ledger.fail_over()
    if args.fault == "overload":
        depot.update_every(args.update_ms // args.times)
    end = time.monotonic() + args.seconds * (args.fault != "backends")
    while (left := end - time.monotonic()) > 0:
        watch(min(left, EVERY_S))
    depot.update_every(args.update_ms)
    for it in lost:
        it.start()


programs = [args.beside or HOMING] + [HOMING] * (args.backends - 1)
depot = Depot(programs[::-1], args.fault == "failover", args.scarce)
depot.add_phones(
    args.phones,
    absent=args.absent // 3,
    updates=args.updates,
    update_bytes=args.update_bytes,
    dispatcher=args.dispatcher,
)
for _ in range(20):
    if not watch()["owed_sessions"] and depot.totals["sessions"]:
        break
else:
    need(False, "the phones do not all connect")
depot.leave_share(args.share)
depot.update_every(args.update_ms)
watch(6)
need(seconds_until_normal(30), "this machine cannot carry the load")
say(f"the fault: {args.fault}")
cause_fault()
say("its end")
took = seconds_until_normal(args.patience)
depot.update_every(0)
if took is not None:
    watch(6)
wrong = {name: it for name, it in depot.totals.items() if name.startswith("wrong_")}
expect(not wrong, f"wrong answers: {wrong}")
expect(took is not None, f"not normal {args.patience:.0f} s after the fault's end")
say(f"normal {took:.0f} s after the fault's end")
