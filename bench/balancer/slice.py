"""Plays a scenario with its balancers on XDP, and counts the kernel's threads that run their programs.

    unshare --net --mount python3 -m bench.balancer.slice SCENARIO [OPTIONS OF homing sim]

It needs root, and $HOMING must name a binary that has the program. Each balancer's veth spreads its frames
over $QUEUES queues, by default four, as a card does. Each queue has a thread that takes its frames, at most
every 200 µs as a card that holds back its interrupts would. That thread also delivers what the program sends,
as a sender on loopback does. That costs several times what the program does, so one cannot carry a balancer's load.
"""

import contextlib
import itertools
import os
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

from rig import xdp
from rig.case import need
from rig.network import Device
from rig.process import HOMING, sh

COALESCE_NS = 200_000
QUEUES = int(os.environ.get("QUEUES", "4"))
# Tells this run's threads from those of others.
PREFIX = f"x{os.getpid() % 0xFFFF:x}-"


def machine(number: int) -> Device:
    name = f"{PREFIX}{number}"
    addresses = [f"127.1.0.{number}"]
    device = xdp.machine(sh, name, addresses)
    xdp.lead(addresses, name)
    device.sh(f"ethtool -L {name} rx {QUEUES} tx {QUEUES}")
    sh(f"""ethtool -L to-{name} rx {QUEUES} tx {QUEUES}
        tc qdisc add dev to-{name} root handle 1: mq""")
    # A veth's ring is far shorter than a card's.
    for queue in range(1, QUEUES + 1):
        sh(f"tc qdisc add dev to-{name} parent 1:{queue:x} pfifo limit 8192")
    device.sh(f"""ethtool -K {name} gro on
        unshare --mount sh -ec 'mount -t sysfs sysfs /sys; cd /sys/class/net/{name}
        echo 1 >threaded; echo 2 >napi_defer_hard_irqs; echo {COALESCE_NS} >gro_flush_timeout'""")
    return device


def write_program(path: Path, machines: list[Device]) -> None:
    """It stands for the binary, and starts each balancer on its own machine."""
    cases = "".join(
        f'"balancer --config "*" --listen 127.1.0.{n}:"*) exec {" ".join(it.enter)} '
        f'{HOMING} "$@" --set balancer.xdp={PREFIX}{n};;\n'
        for n, it in enumerate(machines, 1)
    )
    path.write_text(f'#!/bin/sh\ncase "$*" in\n{cases}esac\nexec {HOMING} "$@"\n')
    path.chmod(0o755)


def threads() -> list[Path]:
    found = []
    for path in Path("/proc").glob("[0-9]*/comm"):
        with contextlib.suppress(OSError):
            if path.read_text().startswith(f"napi/{PREFIX}"):
                found.append(path.parent)
    return found


def play(scenario: Path, options: list[str], machines: list[Device]) -> int:
    program = Path("homing").absolute()
    write_program(program, machines)
    ours = threads()
    need(len(ours) == QUEUES * len(machines), "a queue has no thread")
    for thread in ours:
        os.sched_setaffinity(int(thread.name), os.sched_getaffinity(0))
    run = subprocess.Popen([HOMING, "sim", scenario, "--program", program, *options])
    used = []
    while run.poll() is None:
        used.append(sum(int((it / "schedstat").read_text().split()[0]) for it in ours))
        time.sleep(1)
    cores = [(after - before) / 1e9 for before, after in itertools.pairwise(used)]
    print(
        "Cores of the programs' threads, by the second:", *(f"{it:.2f}" for it in cores)
    )
    for number, device in enumerate(machines, 1):
        lines = device.sh(f"ethtool -S {PREFIX}{number}").splitlines()
        print(*(it.strip() for it in lines if "rx_queue" in it and ": 0" not in it))
    return run.returncode


def main() -> int:
    need(len(socket.if_nameindex()) == 1, "it needs a network namespace of its own")
    scenario = Path(sys.argv[1]).absolute()
    count = tomllib.loads(scenario.read_text())["fleet"]["balancers"]
    sh("ip link set lo up")
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        machines = [machine(number) for number in range(1, count + 1)]
        try:
            return play(scenario, sys.argv[2:], machines)
        finally:
            for device in machines:
                os.kill(device.pid, 9)


if __name__ == "__main__":
    sys.exit(main())
