"""Kills, pauses, cuts off and wipes backends and Garage nodes while phones upload, and race, photos.

Passes if every photo with a receipt reads back whole from every Garage node, and every delivery has exactly one receipt.
Run it with `rig/run`, after `cargo build --workspace --bins --examples`.
"""

import argparse
import json
import random
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from rig import bucket, load, network
from rig.bucket import Garage, GarageNode
from rig.case import expect
from rig.fleet import PUBLIC, Fleet, Node, setting, wait_ready
from rig.process import HOMING, Process, as_group

BACKENDS = 4
# A firewall rule picks out a node's packets by the group that it runs as.
STORE_GROUP, BACKEND_GROUP = 61000, 61100
Target = Node | GarageNode


class Site:
    """Three Garage nodes, and a fleet whose backends use different ones."""

    def __init__(self) -> None:
        self.garage = Garage(groups=STORE_GROUP)
        self.fleet = Fleet(2, endpoints=[it.endpoint for it in self.garage.nodes])
        self.groups: dict[Target, int] = {
            it: STORE_GROUP + n for n, it in enumerate(self.garage.nodes)
        }
        for _ in range(2):
            self.fleet.balancer(*setting("balancer.shared=true"), listen=PUBLIC).start()
        for n in range(BACKENDS):
            own = setting(f"courier.s3.endpoint={self.garage.nodes[n % 3].endpoint}")
            backend = self.fleet.backend(*own, program=HOMING)
            self.groups[backend] = BACKEND_GROUP + n
            backend.argv[:0] = as_group(BACKEND_GROUP + n)
            backend.start()
        wait_ready(*self.fleet.nodes)


def kill(node: Target) -> None:
    expect(node.process.is_running(), f"{node.name} ended by itself")
    node.kill()


@contextmanager
def killed(site: Site, node: Target) -> Iterator[None]:
    kill(node)
    yield
    node.start()


@contextmanager
def paused(site: Site, node: Target) -> Iterator[None]:
    node.pause()
    yield
    node.resume()


@contextmanager
def cut(site: Site, node: Target) -> Iterator[None]:
    """Nothing that the node sends arrives, so no connection to it works either."""
    mend = network.drop(f"meta skgid {site.groups[node]}", hook="output")
    yield
    mend()


@contextmanager
def wiped(site: Site, node: Target) -> Iterator[None]:
    if isinstance(node, GarageNode):
        site.garage.wipe(node)
    else:
        kill(node)
        node.lose_state()
        node.start()
    yield


FAULTS = [killed, paused, cut, wiped]


def judge(outcomes: list[list[str]], stored: dict[tuple[str, str], str]) -> list[str]:
    """What is wrong, given the phones' lines and the variant that is stored for each delivery."""
    receipts: dict[tuple[str, str], list[str]] = defaultdict(list)
    for driver, delivery, variant, outcome in outcomes:
        receipts[driver, delivery] += [variant] if outcome == "receipt" else []
    return [
        f"{' '.join(delivery)}: receipts for {variants}, and the store has {stored.get(delivery)}"
        for delivery, variants in receipts.items()
        if variants != [stored.get(delivery)]
    ]


def read_back(node: GarageNode, listing: str) -> dict[tuple[str, str], str]:
    photos = map(json.loads, listing.splitlines())
    asked = "".join(f"{it['driver']} {it['delivery']} {it['key']}\n" for it in photos)
    read = [str(load.LOAD), "read", node.endpoint, str(bucket.write_keys(Path("keys")))]
    found = map(
        str.split, subprocess.check_output(read, input=asked, text=True).splitlines()
    )
    return {(driver, delivery): variant for driver, delivery, variant in found}


def play(args: argparse.Namespace, site: Site) -> None:
    rng, record = random.Random(args.seed), Path("outcomes")
    seconds = (
        args.rounds * len(FAULTS) * (args.fault_seconds + args.calm_seconds)
        + 2 * args.calm_seconds
    )
    logins = load.logins(site.fleet, PUBLIC, args.drivers)
    work = f"--seconds={seconds}", "--race-every=2"
    phones = Process("phones", load.LOAD, "phones", *logins, *work, output=record)
    time.sleep(args.calm_seconds)
    for _ in range(args.rounds):
        shuffled = rng.sample(FAULTS, len(FAULTS))
        for store_fault, backend_fault in zip(FAULTS, shuffled, strict=True):
            node = site.garage.nodes[rng.choice([1, 2])]
            backend = site.fleet.backends[rng.randrange(BACKENDS)]
            with store_fault(site, node), backend_fault(site, backend):
                time.sleep(args.fault_seconds)
            time.sleep(args.calm_seconds)
            receipts = record.read_text().count("receipt")
            faults = f"{node.name} {store_fault.__name__}, {backend.name} {backend_fault.__name__}"
            print(f"{faults}: {receipts} receipts so far", flush=True)
    expect(phones.child.wait(120) == 0, "the phones failed")

    outcomes = [line.split() for line in record.read_text().splitlines()]
    listing = site.fleet.homing("photos", "list").stdout
    copies = [read_back(node, listing) for node in site.garage.nodes]
    wrong = [fault for stored in copies for fault in judge(outcomes, stored)]
    conflicts = sum(outcome[3] == "conflict" for outcome in outcomes)
    print(
        *wrong,
        f"{len(copies[0])} deliveries, {conflicts} of them raced, {len(wrong)} wrong",
        sep="\n",
    )
    assert conflicts > 0, "no race was run"
    loser = next(outcome for outcome in outcomes if outcome[3] == "conflict")
    assert judge([*outcomes, [*loser[:3], "receipt"]], copies[0]), (
        "a second receipt went unnoticed"
    )
    assert judge(outcomes, copies[0] | {(loser[0], loser[1]): "missing"}), (
        "a lost photo went unnoticed"
    )
    expect(not wrong, "a receipt is wrong")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--drivers", type=int, default=32)
    parser.add_argument("--fault-seconds", type=int, default=14)
    parser.add_argument("--calm-seconds", type=int, default=6)
    parser.add_argument("--seed", type=int, default=1)
    play(parser.parse_args(), Site())


if __name__ == "__main__":
    main()
