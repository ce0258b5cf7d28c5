"""A backend without the ledger misses the news of a kept update in a short loss of NATS, and lets the next one pass it."""

import asyncio
import json
import time

import nats

from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import cluster
from rig.postgres import Ledger
from rig.process import HOMING, Probe


async def keep(url: str, sequence: int) -> str:
    """As docs/away.md says: it retries under the same sequence, and waits for the answer."""
    link = await nats.connect(url)
    headers = {"Homing-Sequence": str(sequence), "Homing-Keep": "3600"}
    body, result = f"note-{sequence}".encode(), "no answer"
    for _ in range(100):
        try:
            reply = await link.request("homing.update.ann", body, 10, headers=headers)
            result = json.loads(reply.data)["result"]
        except nats.errors.Error:
            result = "no answer"
        say(f"note-{sequence}: {result}")
        if result in ("read", "kept"):
            break
        await asyncio.sleep(0.1)
    await link.close()
    need(result in ("read", "kept"), f"note-{sequence} stays {result}")
    return result


@case(tries=2)
def kept_update_is_passed_after_a_nats_restart(control: bool) -> None:
    steady, restarted = cluster(2)
    fleet = Fleet(ledger=(ledger := Ledger()))
    fleet.balancer(listen=PUBLIC).start()

    def start_backend(url: str) -> None:
        wait_ready(
            fleet.backend(*setting(f'dispatch.nats="{url}"'), program=HOMING).start()
        )

    def push(sequence: int) -> str:
        return asyncio.run(keep(steady.url, sequence))

    start_backend(restarted.url)
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    app.do("ping", "listen")
    start_backend(steady.url)
    time.sleep(3)
    need(push(1) == "read", "the first update was not read")

    mend = ledger.cut_off(1)
    need(until(lambda: "is gone" in fleet.backends[1].process.log(), 30), "no lapse")
    # The backend sends its phones away about 5 s from now, since its store has failed.
    time.sleep(1.2)
    if not control:
        restarted.kill()
    answers = [push(2)]
    if not control:
        restarted.start()
    time.sleep(1.5)
    answers.append(push(3))
    mend()

    until(lambda: ledger.sql("SELECT count(*) FROM kept") == "0", 30)
    shown = list(iter(lambda: app.line(2), None))
    expect(
        shown == ["got note-1", "got note-2", "got note-3"],
        f"updates 2 and 3 were answered {answers}, and the app showed {shown}",
    )
