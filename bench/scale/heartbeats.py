"""What one real balancer spends on hearing a large idle fleet, and how soon it is right after a pause.

Usage: rig/run bench/scale/heartbeats.py IDLE_FLEET [BACKENDS [BALANCERS]]
IDLE_FLEET is the program of that name in bench/balancer. Build it and $HOMING with --release.
"""

import os
import sys
import time
from pathlib import Path

from rig import sandbox
from rig.case import need, until
from rig.fleet import Fleet, Node
from rig.process import HOMING, Process

SECONDS = 10


def cores(node: Node) -> dict[str, float]:
    """The share of a core that each thread takes over some seconds."""

    def spent() -> dict[str, float]:
        tasks = Path(f"/proc/{node.process.child.pid}/task").iterdir()
        return {
            f"{(it / 'comm').read_text().strip()} {it.name}": int(
                (it / "schedstat").read_text().split()[0]
            )
            / 1e9
            for it in tasks
        }

    before = spent()
    time.sleep(SECONDS)
    return {name: (it - before.get(name, 0)) / SECONDS for name, it in spent().items()}


def main(program: str, backends: int = 2000, balancers: int = 80) -> None:
    sandbox.go_first()
    fleet = Fleet(["127.1.0.1:4434"], network="127.2.0.0/16", balancers=balancers)
    listen = "--listen", "127.0.0.1:4433"
    node = Node(
        fleet.home, "balancer", "127.1.0.1:4434", HOMING, "balancer", *listen
    ).start()
    threads = min(6, len(os.sched_getaffinity(0)))
    Process("idle", program, fleet.home / "fleet.secret", backends, balancers, threads)

    def is_right() -> bool:
        return (
            node.metric("homing_workers_heard") == 8 * backends
            and node.grade() == "ready"
        )

    need(until(is_right, 60), "it never hears every worker")
    time.sleep(3)
    for _ in range(3):
        shares = cores(node)
        busy = ", ".join(
            f"{name.split()[0]} {it:.3f}" for name, it in shares.items() if it > 0.001
        )
        heard = (
            node.metric("homing_workers_heard"),
            node.metric("homing_balancers_heard"),
        )
        print(
            f"{sum(shares.values()):.3f} cores ({busy}); it hears {heard[0]:.0f} workers and {heard[1]:.0f} balancers"
        )

        began = time.monotonic()
        lines = fleet.homing("status", check=False).stdout.count("\n")
        print(f"homing status: {lines} lines in {time.monotonic() - began:.2f} s")

    for seconds in 1, 1, 5:
        node.pause()
        time.sleep(seconds)
        node.resume()
        woke = wrong = time.monotonic()
        while time.monotonic() - woke < 6:
            wrong = wrong if is_right() else time.monotonic()
            time.sleep(0.02)
        print(
            f"after a pause of {seconds} s, it was last wrong at {wrong - woke:.2f} s"
        )
    print(node.process.log().count("worker "), "log lines name a worker")


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
