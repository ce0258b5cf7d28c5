#!/usr/bin/env python3
"""Pushes updates through NATS to real clients while a fleet is put through faults, and checks them.

Each driver gets the updates 1, 2, 3 and so on, each tried until dispatch says that it was read. The
run fails unless every phone read exactly those, once and in order. It needs nats-py.
"""

import argparse
import asyncio
import contextlib
import json
import subprocess
import sys
import time
from collections import Counter

import nats
from nats.aio.client import Client


async def push(
    client: Client, driver: str, end: float, answers: Counter[str]
) -> list[float]:
    """Gives how long each update took to be reported as read."""
    waits: list[float] = []
    began = time.monotonic()
    while time.monotonic() < end:
        number, result = str(len(waits) + 1), "no answer"
        with contextlib.suppress(nats.errors.Error):
            headers = {"Homing-Sequence": number}
            answer = await client.request(
                f"homing.update.{driver}", number.encode(), 2, headers=headers
            )
            result = json.loads(answer.data)["result"]
        answers[result] += 1
        if result == "read":
            waits.append(time.monotonic() - began)
            began = time.monotonic() + 0.5
        await asyncio.sleep(0.5)
    return waits


def token(args: argparse.Namespace, driver: str) -> str:
    sign = [args.homing, "token", "--config", f"{args.fleet}/homing.toml", driver]
    return subprocess.check_output(sign, text=True).strip()


async def main(args: argparse.Namespace) -> bool:
    drivers = [f"listener-{number}" for number in range(args.drivers)]
    tokens = [token(args, driver) for driver in drivers]
    argv = [args.listen, args.public, "localhost", f"{args.fleet}/ca.pem", *tokens]
    phones = await asyncio.create_subprocess_exec(*argv, stdout=subprocess.PIPE)
    output = asyncio.create_task(phones.communicate())
    client = await nats.connect(
        args.nats.split(","),
        max_reconnect_attempts=-1,
        ping_interval=1,
        connect_timeout=1,
    )
    end, answers = time.monotonic() + args.seconds, Counter[str]()
    reported = await asyncio.gather(*(push(client, it, end, answers) for it in drivers))
    phones.terminate()

    read: list[list[int]] = [[] for _ in drivers]
    for line in (await output)[0].splitlines():
        phone, update = map(int, line.split())
        read[phone].append(update)
    # The last update may have been read, with its answer still to come.
    wrong = sum(
        updates not in (list(range(1, len(waits) + 1)), list(range(1, len(waits) + 2)))
        for updates, waits in zip(read, reported, strict=True)
    )
    waits = sorted(wait for driver in reported for wait in driver)
    print(f"Answers: {dict(answers)}. Phones that read anything else: {wrong}.")
    for name, share in {"p50": 0.5, "p99": 0.99, "max": 1.0}.items():
        print(
            f"Until an update was reported as read, {name}: {waits[int(share * (len(waits) - 1))] * 1000:.0f} ms"
        )
    return wrong == 0 and all(reported) and not answers["superseded"]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homing", default="target/release/homing")
    parser.add_argument("--listen", default="target/release/examples/listen")
    parser.add_argument(
        "--fleet", required=True, help="the folder that `homing init` wrote"
    )
    parser.add_argument("--public", required=True, help="a balancer's public address")
    parser.add_argument("--nats", required=True, help="URLs, with commas between them")
    parser.add_argument("--drivers", type=int, default=200)
    parser.add_argument("--seconds", type=float, default=150)
    sys.exit(0 if asyncio.run(main(parser.parse_args())) else 1)
