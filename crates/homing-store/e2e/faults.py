#!/usr/bin/env python3
"""Kills, pauses, cuts off and wipes backends and Garage nodes while phones upload, and race, photos.

Passes if every photo with a receipt reads back whole from every Garage node, and every delivery has exactly one receipt.
Needs root, nft, and `cargo build -p homing-cli -p homing-store --bins --examples`. It runs in a network namespace of its own.
"""

import argparse
import ctypes
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from fleet import Fleet
from services import Garage, until

BACKENDS = 4
CLONE_NEWNET = 0x4000_0000
# A firewall rule picks out a node's packets by the group that it runs as.
STORE_GROUP, BACKEND_GROUP = 61000, 61100


class GroupedGarage(Garage):
    def group(self, node: int) -> int | None:
        return STORE_GROUP + node


def end(pid: int) -> None:
    """Kills a node of `homing up`, and waits until it has let go of its ports."""
    os.kill(pid, signal.SIGKILL)
    until("a killed node to end", lambda: not os.path.exists(f"/proc/{pid}"))


class Backends:
    """The fleet's backends, started again so that they use different Garage nodes."""

    def __init__(self, fleet: Fleet, garage: Garage) -> None:
        self.fleet, self.garage = fleet, garage
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        for number, node in enumerate(fleet.backends):
            end(node["pid"])
            self.start(number)

    def start(self, number: int) -> None:
        argv = [
            *self.fleet.backends[number]["argv"],
            *self.garage.options(number % 3),
            f"--state={self.disk(number)}",
        ]
        with (self.fleet.folder / f"backend-{number}.log").open("ab") as log:
            self.processes[number] = subprocess.Popen(
                argv, stderr=log, group=BACKEND_GROUP + number
            )

    def disk(self, number: int) -> Path:
        return self.fleet.folder / f"disk-{number}"

    def kill(self, number: int) -> None:
        process = self.processes.pop(number)
        assert process.poll() is None, f"backend {number} ended by itself"
        process.kill()
        process.wait()

    def wipe(self, number: int) -> None:
        self.kill(number)
        shutil.rmtree(self.disk(number))
        self.start(number)


@contextmanager
def killed(nodes: Backends | Garage, number: int) -> Iterator[None]:
    nodes.kill(number)
    yield
    nodes.start(number)


@contextmanager
def paused(nodes: Backends | Garage, number: int) -> Iterator[None]:
    nodes.processes[number].send_signal(signal.SIGSTOP)
    yield
    nodes.processes[number].send_signal(signal.SIGCONT)


@contextmanager
def cut(nodes: Backends | Garage, number: int) -> Iterator[None]:
    """Nothing that the node sends arrives, so no connection to it works either."""
    group = (BACKEND_GROUP if isinstance(nodes, Backends) else STORE_GROUP) + number
    rule = f"table inet cut{group} {{ chain out {{ type filter hook output priority 0; meta skgid {group} drop; }}; }}"
    subprocess.run(["nft", rule], check=True)
    yield
    subprocess.run(["nft", f"delete table inet cut{group}"], check=True)


@contextmanager
def wiped(nodes: Backends | Garage, number: int) -> Iterator[None]:
    nodes.wipe(number)
    yield


Fault = Callable[[Backends | Garage, int], AbstractContextManager[None]]
FAULTS: list[Fault] = [killed, paused, cut, wiped]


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


def read_back(
    fleet: Fleet, garage: Garage, node: int, outcomes: list[list[str]]
) -> dict[tuple[str, str], str]:
    asked = "".join({f"{driver} {delivery}\n" for driver, delivery, *_ in outcomes})
    read = [
        fleet.load,
        "read",
        f"http://127.0.0.1:{garage.ports[node]}",
        str(garage.keys),
    ]
    found = map(
        str.split, subprocess.check_output(read, input=asked, text=True).splitlines()
    )
    return {(driver, delivery): variant for driver, delivery, variant in found}


def run(
    args: argparse.Namespace, fleet: Fleet, garage: Garage, backends: Backends
) -> bool:
    rng = random.Random(args.seed)
    record = fleet.folder / "outcomes"
    seconds = (
        args.rounds * len(FAULTS) * (args.fault_seconds + args.calm_seconds)
        + 2 * args.calm_seconds
    )
    with record.open("w") as output:
        phones = subprocess.Popen(
            [*fleet.phones(), f"--seconds={seconds}", "--race-every=2"], stdout=output
        )
    try:
        time.sleep(args.calm_seconds)
        for _ in range(args.rounds):
            for store_fault, backend_fault in zip(
                FAULTS, rng.sample(FAULTS, len(FAULTS)), strict=True
            ):
                node, backend = rng.choice([1, 2]), rng.randrange(BACKENDS)
                with store_fault(garage, node), backend_fault(backends, backend):
                    time.sleep(args.fault_seconds)
                time.sleep(args.calm_seconds)
                receipts = record.read_text().count("receipt")
                faults = f"store node {node} {store_fault.__name__}, backend {backend} {backend_fault.__name__}"
                print(f"{faults}: {receipts} receipts so far", flush=True)
        assert phones.wait(120) == 0, "the phones failed"
    finally:
        phones.kill()

    outcomes = [line.split() for line in record.read_text().splitlines()]
    copies = [read_back(fleet, garage, node, outcomes) for node in range(3)]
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
    return not wrong


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("homing", type=Path)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--drivers", type=int, default=32)
    parser.add_argument("--fault-seconds", type=int, default=14)
    parser.add_argument("--calm-seconds", type=int, default=6)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="homing-store-"))
    print(f"The logs are in {folder}, which stays if the test fails.", flush=True)

    # Garage is installed while the network is still in reach.
    garage = GroupedGarage(folder / "garage")
    # Python has os.unshare only from 3.12.
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, (
        "cannot make a network namespace"
    )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with garage:
        garage.create()
        options = [f"--backends={BACKENDS}", "--threads=1", *garage.options()]
        with Fleet(
            args.homing.resolve(), folder / "fleet", options, args.drivers
        ) as fleet:
            backends = Backends(fleet, garage)
            try:
                passed = run(args, fleet, garage, backends)
            finally:
                for process in backends.processes.values():
                    process.kill()
    if not passed:
        sys.exit(1)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
