"""The CPU that a sidecar spends on a datagram, kernel time included. Give it four cores and a release build:

    cargo build --release --bin homing --example sidecar_load -p homing-cli -p homing-sidecar
    HOMING=$PWD/target/release/homing rig/run bench/sidecar/cost.py [ROUNDS [LOAD...]]

In `download`, ngtcp2 fetches 100 MB from Envoy. In the other loads, 50,000 phones send to a server
that echoes. All pass a balancer, and every byte is checked.
"""

import filecmp
import os
import sys
from collections.abc import Callable
from pathlib import Path

from rig.case import T, need
from rig.fleet import Node, wait_ready
from rig.guests import Site, download
from rig.process import EXAMPLES, Process, run
from rig.sandbox import go_first

LOAD = EXAMPLES / "sidecar_load"
V4, V6 = "203.0.113.7:443", "[2001:db8::7]:443"
ENVOYS = "203.0.113.8:443"
# The datagrams a second each way, their shortest and longest lengths, and how many a phone sends together.
LOADS = {
    "idle": (V4, 2_000, 50, 300, 1),
    "light": (V4, 20_000, 50, 300, 1),
    "small": (V4, 100_000, 50, 300, 1),
    "small-v6": (V6, 100_000, 50, 300, 1),
    "large": (V4, 100_000, 1250, 1250, 1),
    "runs": (V4, 200_000, 1250, 1250, 10),
}


def threads(pid: int) -> list[Path]:
    return list(Path(f"/proc/{pid}/task").iterdir())


def cpu_ns(pid: int) -> int:
    return sum(int((it / "schedstat").read_text().split()[0]) for it in threads(pid))


def pin(process: Process, core: int) -> None:
    for thread in threads(process.child.pid):
        os.sched_setaffinity(int(thread.name), {core})


def cost(sidecar: Node, load: Callable[[], T]) -> tuple[str, T]:
    """What a packet costs under a load, and what that gives."""
    counters = "homing_received_packets_total", "homing_sent_packets_total"
    pid = sidecar.process.child.pid
    packets, cpu = sum(map(sidecar.metric, counters)), cpu_ns(pid)
    output = load()
    cpu, packets = cpu_ns(pid) - cpu, sum(map(sidecar.metric, counters)) - packets
    return f"{cpu / packets / 1000:5.2f} µs a packet", output


def fetch(sidecar: Node) -> str:
    each, got = cost(sidecar, lambda: download(ENVOYS, "big"))
    need(filecmp.cmp("big", got, shallow=False), "the download differs")
    got.unlink()
    return each


def echo(sidecar: Node, ids: Path, public: str, *shape: int) -> str:
    each, output = cost(
        sidecar, lambda: run(LOAD, "phones", public, ids, *shape).stdout
    )
    sent, back, wrong, median, p99 = map(int, output.split())
    need(not wrong, f"{wrong} echoes were wrong")
    return f"{each}; {back / sent:7.2%} of {sent} came back, in {median} µs at p50 and {p99} at p99"


def main(rounds: str = "3", *names: str) -> None:
    cores = sorted(os.sched_getaffinity(0))
    need(len(cores) >= 3, "it takes three cores, or better four")
    go_first()
    site = Site(V4, V6, ENVOYS)
    site.route_to(site.balancers[0])
    sidecar, ids = site.sidecar(V4, f'backend.serves=["{V4}", "{V6}"]')
    enter = site.machines[sidecar.ip].enter
    servers = [Process("echo", *enter, LOAD, "echo", it) for it in (V4, V6)]
    envoy = site.envoy(ENVOYS, upstream=8000)
    Path("big").write_bytes(os.urandom(1 << 20) * 100)
    files = envoy.serve_files(8000)
    wait_ready(sidecar, *site.balancers)
    for process in *servers, envoy.process, files:
        pin(process, cores[-1])
    for node in sidecar, envoy.sidecar:
        pin(node.process, cores[0])
    pin(site.balancers[0].process, cores[1])
    os.sched_setaffinity(0, {cores[2]})
    for name in (names or ("download", *LOADS)) * int(rounds):
        is_echo = name != "download"
        line = echo(sidecar, ids, *LOADS[name]) if is_echo else fetch(envoy.sidecar)
        print(f"{name:9}", line, flush=True)


main(*sys.argv[1:])
