"""Balancers that meet the IDs of backends that they have never heard."""

import os
import socket
import time
from pathlib import Path

from faults.cases.closes import (
    expect_resets,
    expect_rotation,
    lose_every_disk,
    state_quorum,
)
from faults.cases.isolation import expect_service_or_withdrawal
from rig.case import case, expect, need, until
from rig.fleet import ECHO, Fleet, Node, addresses, drain, setting, wait_ready
from rig.network import cut, drop
from rig.process import HOMING, sh
from rig.stock import (
    SOURCE,
    Stock,
    dial,
    need_served,
    public,
    served_since,
    wait_served,
)

WIDE = setting('fleet.backend_network="fd00:1::/32"')
NARROW = setting('fleet.backend_network="fd00:1:2::/48"')
LISTEN = "--listen", "127.0.9.1:4433"


def ipv6_node(fleet: Fleet, role: str, ip: str, program: Path, *more: str) -> Node:
    sh(f"ip address add {ip}/128 dev lo nodad")
    seeds = setting('fleet.balancers=["[fd00::1]:5000"]')
    return Node(fleet.home, ip, f"[{ip}]:5000", program, role, *seeds, *more)


def expect_to_live(phones: list[Stock], seconds: int) -> None:
    has_ended = until(lambda: any(it.ended for it in phones), seconds)
    expect(not has_ended, "a living session is reset")


def restart_beside_a_newcomer(control: bool) -> tuple[Node, list[Stock]]:
    """The balancer restarts with the IPv6 network of a new backend alone. In the control it holds the old one too."""
    fleet = Fleet()
    balancer = ipv6_node(fleet, "balancer", "fd00::1", HOMING, *LISTEN)
    owner = ipv6_node(fleet, "backend", "fd00:1:1::1", ECHO)
    wait_ready(balancer.start(*WIDE), owner.start(*WIDE))
    phones = dial(fleet, 1, 4, idle=180)
    wait_served(phones, echoes=1)
    balancer.process.kill()
    network = WIDE if control else NARROW
    newcomer = ipv6_node(fleet, "backend", "fd00:1:2::2", ECHO)
    balancer.start(*network)
    wait_ready(newcomer.start(*network))
    return balancer, phones


@case()
def lone_narrow_balancer_drops_a_backend(control: bool) -> None:
    """The only balancer's network leaves out a living backend. In the control it does not."""
    balancer, phones = restart_beside_a_newcomer(control)
    expect_service_or_withdrawal(balancer, phones)


@case(tries=3)
def backend_outside_the_network(control: bool) -> None:
    """That balancer ends none of the backend's sessions, and serves them once it is mended."""
    balancer, phones = restart_beside_a_newcomer(control)
    expect_to_live(phones, 40)
    if not control:
        expect("cannot route" in balancer.process.log(), "its log gives no warning")
        balancer.process.kill()
        wait_ready(balancer.start(*WIDE))
    # The phones have backed off for as long as they went unanswered.
    began, patience = time.monotonic(), 10 if control else 90
    is_served = until(lambda: served_since(began, phones) == len(phones), patience)
    expect(is_served, "the sessions do not go on once the network is right")


@case(tries=3)
def namesake_resets_an_outsiders_sessions(control: bool) -> None:
    """The balancer restarts with a new backend's IPv6 network, by which the old backend's IDs name the new one. In the control they name none."""
    fleet = Fleet()
    balancer = ipv6_node(fleet, "balancer", "fd00::1", HOMING, *LISTEN)
    owner = ipv6_node(fleet, "backend", "fd00:1:1::1", ECHO)
    wait_ready(balancer.start(*WIDE), owner.start(*WIDE))
    phones = dial(fleet, 1, 4, idle=180)
    wait_served(phones, echoes=1)
    balancer.process.kill()
    ip = "fd00:1:2:1::2" if control else "fd00:1:2:1::1"
    newcomer = ipv6_node(fleet, "backend", ip, ECHO).start(*NARROW)
    balancer.start(*NARROW)
    wait_ready(newcomer)
    expect_to_live(phones, 10)


@case(tries=3)
def old_count_stands_in_after_a_full_stop(control: bool) -> None:
    """A side of a cut starts again with a backend that had been replaced, and then another crosses the cut.

    Its balancer has lost its disk. The control keeps it.
    """
    fleet = Fleet(seeds=2).start(2, 1)
    (near, far), owner = fleet.balancers, fleet.backends[0]
    beside, replaced = fleet.start(0, 2).backends[1:]
    # The disks must hold a count that a majority has borne out.
    time.sleep(8)
    replaced.process.kill()
    time.sleep(3)
    wait_ready(successor := fleet.backend().start())
    time.sleep(8)
    side = [near, beside, replaced]
    for node in near, beside, owner:
        node.process.kill()
    if not control:
        near.lose_state()
    cut(addresses(side), addresses([far, successor]))
    mend = cut([owner.ip], addresses([far, successor]))
    wait_ready(near.start(), owner.start())
    phones = dial(fleet, 1, 4, idle=180)
    wait_served(phones, echoes=1)
    wait_ready(beside.start(), replaced.start())
    time.sleep(2)
    cut([owner.ip], addresses(side))
    mend()
    expect_to_live(phones, 30)


@case(tries=3)
def far_side_outgrows_unseen(control: bool) -> None:
    """Two nodes of five are cut off, and three backends start beside them. The control has no cut."""
    fleet = Fleet(seeds=2).start(2, 1)
    phones = dial(fleet, 2, 4, idle=180)
    wait_served(phones, echoes=1)
    far = [fleet.balancers[1], *fleet.backends]
    near = [it for it in fleet.start(0, 2).nodes if it not in far]
    time.sleep(3)
    added = [fleet.backend() for _ in range(3)]
    mend = None if control else cut(addresses(far + added), addresses(near))
    wait_ready(*[it.start() for it in added])
    time.sleep(20)
    need_served(phones)
    if mend:
        mend()
    expect_to_live(phones, 10)


@case(tries=3)
def wiped_side_takes_itself_for_new(control: bool) -> None:
    """The only seed and a backend start with empty disks behind a cut, and phones cross over. The control keeps the disks."""
    fleet = Fleet().start(3, 2)
    phones = dial(fleet, 2, 4, idle=180)
    wait_served(phones, echoes=1)
    large = fleet.balancers[1:] + fleet.backends
    wait_ready(beside := fleet.backend().start())
    small = [fleet.balancers[0], beside]
    time.sleep(3)
    cut(addresses(small), addresses(large))
    for node in small:
        node.process.kill()
        if not control:
            node.lose_state()
    for node in small:
        node.start()
    for phone in phones[:2]:
        phone.address = public(1)
    expect_to_live(phones, 40)
    need_served(phones[2:])


@case(tries=3)
def successor_misses_a_drained_balancer(control: bool) -> None:
    """The only balancer drains, and returns beyond a cut from a new one that does not list it. In the control it is listed."""
    fleet = Fleet(seeds=2)
    first, successor, owner = fleet.balancer(), fleet.balancer(), fleet.backend()
    wait_ready(first.start(*setting('balancer.drain="3s"')), owner.start())
    phones = dial(fleet, 1, 4, idle=180)
    wait_served(phones, echoes=1)
    wait_ready(beside := fleet.backend().start())
    time.sleep(3)
    drain(first)
    cut([successor.ip, beside.ip], [first.ip, owner.ip])
    alone = [] if control else setting(f'fleet.balancers=["{successor.ip}:4434"]')
    wait_ready(first.start(), successor.start(*alone))
    for phone in phones[:2]:
        phone.address = public(2)
    expect_to_live(phones, 40)


@case(tries=3)
def survivors_reset_no_stranger(control: bool) -> None:
    """No balancer runs for 15 s, and a backend and one balancer of three are lost. In the control all three return."""
    fleet = Fleet(seeds=3).start(3, 1)
    phones = dial(fleet, 1, 4, idle=180)
    for phone in phones:
        phone.gap = 1
    wait_served(phones, echoes=1)
    fleet.start(0, 3)
    time.sleep(2)
    for phone in phones:
        phone.talking = False
    need(until(lambda: not any(it.awaited for it in phones), 10), "no echo")
    lost = fleet.backends[:1] + ([] if control else fleet.balancers[2:])
    for node in fleet.balancers + fleet.backends[:1]:
        node.process.kill()
    kept = [it for it in fleet.nodes if it not in lost]
    cut(addresses(lost), addresses(kept))
    time.sleep(15)
    wait_ready(*[it.start() for it in fleet.balancers if it in kept])
    for phone in phones:
        # A ping that was unanswered at the kill has made it back off since, and the limit is for one that has not.
        phone.quic._loss._pto_count = 0
        phone.talking = True
    expect_resets(phones, 25)


@case(tries=3)
def new_backends_get_no_majority(control: bool) -> None:
    """A fleet starts again with one balancer of two, a quorum of 1, and new backends in place of the old. The control keeps the old."""
    fleet = Fleet(seeds=2).start(2, 3)
    time.sleep(3)
    old = list(fleet.backends)
    drain(*fleet.balancers)
    drain(*old)
    kept = fleet.balancers[:1] + (old if control else [fleet.backend() for _ in old])
    cut(addresses(it for it in fleet.nodes if it not in kept), addresses(kept))
    state_quorum(kept[:1], 1)
    wait_ready(*[it.start() for it in kept])
    time.sleep(20)
    expect_rotation(fleet)


@case(tries=8)
def junk_delays_the_epoch_search(control: bool) -> None:
    """Every node loses its disk, and 400 made-up IDs come just ahead of each of a phone's packets. The control has 10."""
    fleet, phones = lose_every_disk()
    drop(f"ip saddr {SOURCE} udp sport != {phones[0].socket.getsockname()[1]}")
    junk = [b"\x40" + os.urandom(60) for _ in range(10 if control else 400)]
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as router:
        router.bind(("127.0.9.9", 4433))
        router.settimeout(0.1)
        phones[0].address = router.getsockname()
        wait_ready(*[it.start() for it in fleet.nodes])
        end = time.monotonic() + 25
        while time.monotonic() < end and not phones[0].ended:
            try:
                packet, source = router.recvfrom(2000)
            except TimeoutError:
                continue
            if source == public(2):
                router.sendto(packet, phones[0].socket.getsockname())
            else:
                for it in [*junk, packet]:
                    router.sendto(it, public(2))
    expect(phones[0].ended, "an old phone has no close within 25 s")
