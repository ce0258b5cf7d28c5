"""How soon a backend that is killed beside many revocations is ready, and `offline` is exact again.

It fails past the promised 15 s. Meanwhile it revokes 20 more drivers a second, and counts what NATS carries.

    cargo build --release -p homing-cli
    HOMING=target/release/homing rig/run bench/ledger/revocations.py
"""

import argparse
import itertools
import json
import time
from collections import Counter
from pathlib import Path

from faults.kit.dispatch import Dispatcher, start
from rig import network
from rig.case import expect, need, say, until
from rig.nats import Nats
from rig.postgres import Ledger

MONITOR, PROMISED_S = 8222, 15
# Years of requests leave these rows. The names are as long as UUIDs.
HISTORY = """
INSERT INTO homing.revocations (driver, sequence, until_s, revision)
SELECT convert_to(md5(n::text)::uuid::text, 'UTF8'), n # (1::bigint << 63), 1700000000 # (1::bigint << 63), n
FROM generate_series(1, {0}) AS n;
UPDATE homing.head SET revision = {0}"""


def carried() -> int:
    return int(
        json.loads(network.get("127.0.0.1", MONITOR, "/varz", 10)[1])["in_bytes"]
    )


def is_exact(dispatcher: Dispatcher, number: int) -> bool:
    client = dispatcher.client
    dispatcher.call(client.publish(f"homing.revoke.leaver{number}"))
    return bool(dispatcher.ask("update.nobody", seconds=2)["result"] == "offline")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--revoked", type=int, default=2_000_000)
    parser.add_argument("--backends", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=25)
    args = parser.parse_args()

    ledger, nats = Ledger(), Nats(0, f"http_port: {MONITOR}").start()
    fleet, dispatcher = start(args.backends, server=nats, ledger=ledger)
    backends = fleet.backends
    for it in backends:
        it.stop()
    nats.kill()
    ledger.sql(HISTORY.format(args.revoked))
    for it in backends:
        it.start()
    need(until(lambda: all(it.is_ready() for it in backends), 300, 0.5), "unready")
    nats.start()
    need(dispatcher.settle("update.nobody") == "offline", "there is no roll")

    backends[0].kill()
    began, before = time.monotonic(), carried()
    backends[0].start()
    ready_s, exact_s, answers = float("inf"), 0.0, Counter[bool]()
    for number in itertools.count():
        answers[exact := is_exact(dispatcher, number)] += 1
        now = time.monotonic() - began
        exact_s = exact_s if exact else now
        if ready_s > now and backends[0].is_ready():
            ready_s = now
        if now > args.seconds:
            break
        time.sleep(0.05)
    status = Path(f"/proc/{backends[0].process.child.pid}/status").read_text()
    say(
        f"With {backends[0].metric('homing_dispatch_revocations '):.0f} revocations read, it was ready after "
        f"{ready_s:.1f} s, and exact after {exact_s:.1f} s. {answers[False]} of {answers.total()} answers were "
        f"not `offline`. NATS carried {(carried() - before) / 1e6:.1f} MB, and its memory peaked at "
        f"{int(status.split('VmHWM:')[1].split()[0]) >> 10} MB."
    )
    expect(max(ready_s, exact_s) <= PROMISED_S, "that is too late")


main()
