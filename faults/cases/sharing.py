"""Balancers that share one public address on a machine, as under `homing up`."""

import signal
import socket
import time
from pathlib import Path

from rig import sandbox
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, drain, setting, wait_ready
from rig.process import HOMING, UPLOAD, Probe, Process, run, sh


def shares(fleet: Fleet, ip: str = "127.0.0.1") -> list[float]:
    """How many of 300 datagrams, each from another port, reach each balancer."""

    def counts() -> list[float]:
        malformed = 'homing_dropped_packets_total{reason="malformed"'
        return [it.metric(malformed) for it in fleet.balancers]

    before = counts()
    family = socket.AF_INET6 if ":" in ip else socket.AF_INET
    for _ in range(300):
        with socket.socket(family, socket.SOCK_DGRAM) as probe:
            probe.sendto(b"counted", (ip, 4433))
    until(lambda: sum(counts()) >= sum(before) + 300, 10)
    return [new - old for old, new in zip(before, counts(), strict=True)]


@case(tries=3)
def shared_restart_takes_all(control: bool) -> None:
    """One of three balancers is restarted, and later paused. The control leaves the restart out."""
    fleet = Fleet(seeds=2).start(3, 2, shared=PUBLIC)
    time.sleep(1)
    first = shares(fleet)
    say("shares at first:", first)
    need(all(first), "a balancer has no share to begin with")
    victim = fleet.balancers[0]
    if not control:
        drain(victim)
        wait_ready(victim.start())
        time.sleep(1)
        say("shares after the restart:", shares(fleet))
    crowd = Probe("crowd", PUBLIC, fleet.ca, 30)
    time.sleep(2)
    need(until(lambda: crowd.do("served 3")[1] == 30, 20), "the phones did not connect")
    victim.signal(signal.SIGSTOP)
    time.sleep(15)
    served = crowd.do("served 3")[1]
    expect(served >= 25, f"one paused balancer leaves {served:.0f} of 30 phones served")


@case(tries=3)
def shared_ipv6_restart_takes_all(control: bool) -> None:
    """One of three balancers on one IPv6 address is restarted. In the control they share the wildcard."""
    fleet = Fleet(seeds=2).start(3, 2, shared="[::]:4433" if control else "[::1]:4433")
    drain(fleet.balancers[0])
    wait_ready(fleet.balancers[0].start())
    time.sleep(1)
    got = shares(fleet, "::1")
    need(sum(got) == 300, f"datagrams were lost: {got}")
    expect(all(got), f"a ready balancer gets no traffic: {got}")


@case(tries=3)
def balancers_started_together(control: bool) -> None:
    """A balancer starts just as another has first bound the address. In the control they take turns.

    That moment is brief, so the first balancer is held up for 3 s after each `bind`.
    """
    fleet, shared = Fleet(), setting("balancer.shared=true")
    first, second = (fleet.balancer(*shared, listen=PUBLIC) for _ in range(2))
    slowly = "-e", "trace=bind", "-e", "inject=bind:delay_exit=3000000"
    early = Process(
        first.name, "strace", "-fqq", "-o", "/dev/null", *slowly, *first.argv
    )
    need(until(lambda: run("ss", "-Hua", "src", PUBLIC).stdout, 30), "nothing is bound")
    need(not control or until(early.log, 60), "the first balancer said nothing")
    late = Process(second.name, *second.argv)
    need(
        until(lambda: late.log().endswith("\n"), 30), "the second balancer said nothing"
    )
    expect("started" in late.log(), late.log().strip())


@case(tries=3, alone=True)
def dial_behind_failed_balancer(control: bool) -> None:
    """400 apps start and store a small photo while one of four balancers hangs. In the control none does.

    The bound is on the dial, so the case must not wait for other programs' use of the cores or the disk.
    """
    sandbox.go_first()
    sh("mkdir store; mount -t tmpfs none store")
    fleet = Fleet(folder=Path("store").absolute()).start(4, 1, PUBLIC, HOMING)
    time.sleep(2)
    if not control:
        fleet.balancers[1].signal(signal.SIGSTOP)
    time.sleep(1)
    upload = UPLOAD, PUBLIC, "localhost", fleet.ca, fleet.token()
    waiting: dict[Path, tuple[Process, float]] = {}
    waits, first = list[float](), time.monotonic()
    while len(waits) < 400:
        number = len(waits) + len(waiting)
        if number < 400 and (began := time.monotonic()) >= first + number / 40:
            app = Process("upload", *upload, number, fleet.config)
            waiting[Path(f"store/v1/photos/ann/{number}")] = app, began
        for photo, (app, began) in [*waiting.items()]:
            is_running, is_stored = app.is_running(), photo.exists()
            need(is_stored or is_running, f"an app failed: {app.log()}")
            if is_stored or time.monotonic() > began + 60:
                waits.append(time.monotonic() - began)
                del waiting[photo]
        time.sleep(0.005)
    waits.sort()
    say(f"median {waits[200]:.2f} s, longest {waits[-1]:.2f} s")
    need(waits[0] < 60, "no photo was stored")
    late = sum(it > 1 for it in waits)
    expect(late <= 1, f"{late} of 400 apps waited over 1 s")
