"""Plays `depot.py` and its faults on one machine, with a namespace for each host.

    rig/run bench/scale/depot_rehearsal.py

With `--control`, an impostor gives false answers, and a photo and a receipt are deleted, in place of the faults. Each must be found.
"""

import argparse
import asyncio
import json
import random
import sys
import threading
import time
from dataclasses import asdict
from pathlib import Path

import depot
import nats
from nats.aio.msg import Msg

from rig import bucket, config
from rig.case import expect, need, say, until
from rig.network import Switch
from rig.process import Process, run, sh

LAYOUT = depot.Layout(
    phones=["10.0.0.1", "10.0.0.2", "10.0.0.3"],
    backends=["10.0.1.1", "10.0.1.2", "10.0.1.3"],
    nats=["10.0.2.1", "10.0.2.2", "10.0.2.3"],
    ledger=[["10.0.3.1", "10.0.3.2", "10.0.3.3"]],
    bucket=["10.0.4.1", "10.0.4.2"],
    judge="10.0.5.1",
    backend_network="10.0.0.0/16",
    backends_each=2,
    threads=1,
    ledger_buffers="256MB",
)
[LEDGER] = LAYOUT.ledger
ZONED = LAYOUT.phones, LAYOUT.backends, LAYOUT.nats, LEDGER
FINDINGS = [
    "wrong answers of read",
    "answers of offline that no arrival followed",
    "tries that were read though they were said to send nothing",
    "echoes for revoked drivers",
    "receipts for revoked drivers",
    "pings lost",
    "photos that are missing or damaged",
    "receipts that do not read back",
    "ledgers whose events are not one for each photo",
]


def command(verb: str, host: str, *more: str) -> Process:
    """Killing it kills all that it has started."""
    Path(host).mkdir(exist_ok=True)
    inside = *machines[host].enter, "unshare", "--pid", "--mount-proc", "--kill-child"
    script = sys.executable, "-B", depot.__file__, verb, "../layout.toml", host, *more
    log = Path(f"{verb}-{host}.log")
    return Process(verb, *inside, "env", "-C", host, *script, log=log, output=log)


async def mislead() -> None:
    """Answers some requests before the fleet can, and takes a share of the pings."""

    async def answer(request: Msg) -> None:
        if "revoke" in request.subject:
            await request.respond(b'{"result": "revoked"}')
        elif random.random() < 0.01:
            result = random.choice(["read", "offline"])
            await request.respond(json.dumps({"result": result}).encode())

    # NATS draws a member of the group, and prefers those of the sender's own server.
    for url in LAYOUT.nats_urls() * 10:
        client = await nats.connect(url)
        await client.subscribe("homing.revoke.>", "backends", cb=answer)
        await client.subscribe("homing.ping.1", "dispatchers")
    await client.subscribe("homing.via.>", cb=answer)
    await asyncio.Future()


def lose_a_photo_and_a_receipt() -> None:
    oldest = "FROM homing.photos WHERE at_us = (SELECT min(at_us) FROM homing.photos)"
    depot.sql(LEDGER[0], f"DELETE {oldest}")
    key = depot.sql(LEDGER[0], f"SELECT encode(object, 'escape') {oldest}")
    login = f"-u{bucket.KEY_ID}:{bucket.SECRET}", "--aws-sigv4", "aws:amz:us-east-1:s3"
    url = f"{LAYOUT.endpoints()[0]}/photos/{key}"
    run("curl", "--noproxy", "*", *login, "-fXDELETE", url)


def plug_zone(switch: str) -> None:
    sh("; ".join(f"ip link set {hosts[1]} master {switch}" for hosts in ZONED))


def sleep_until(periods: float) -> None:
    time.sleep(max(0, began + args.ramp + periods * args.seconds - time.monotonic()))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--phones", type=int, default=30_000)
parser.add_argument("--ramp", type=int, default=20)
parser.add_argument("--seconds", type=int, default=30)
parser.add_argument("--control", action="store_true")
args = parser.parse_args()
Path.cwd().chmod(0o711)
lines = (f"{name} = {config.as_toml(it)}\n" for name, it in asdict(LAYOUT).items())
Path("layout.toml").write_text("".join(lines))
depot.init(LAYOUT, Path("fleet"))
network = Switch("10.0.255.254", 16)
sh("ip link add apart up type bridge")
everyone = [host for hosts in (*ZONED, LAYOUT.bucket, [LAYOUT.judge]) for host in hosts]
machines = {it: network.plug(it, it) for it in everyone}
servers = {it: command("serve", it) for it in everyone}
manager = servers[LAYOUT.judge]
need(until(lambda: "fleet is ready" in manager.log(), 180), "the fleet did not start")
say("the fleet is ready")
if args.control:
    threading.Thread(target=asyncio.run, args=[mislead()], daemon=True).start()
sizes = [f"--{it}={vars(args)[it]}" for it in ("phones", "ramp", "seconds")]
began = time.monotonic()
judge, *shares = (command("load", it, *sizes) for it in [LAYOUT.judge, *LAYOUT.phones])
sleep_until(1.05)
if args.control:
    lose_a_photo_and_a_receipt()
else:
    servers[LEDGER[0]].kill()
    sleep_until(1.2)
    servers[LEDGER[0]] = command("serve", LEDGER[0])
    sleep_until(2.05)
    plug_zone("apart")
    sleep_until(2.95)
    plug_zone("switch")
status = judge.child.wait(300)
print(manager.log(), judge.log(), sep="")
for finding in FINDINGS if args.control else []:
    expect(f'"{finding}"' in judge.log(), f"the judge did not find {finding}")
expect(args.control or status == 0, "the judge found faults")
