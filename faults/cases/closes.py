"""A phone whose session is lost must be told so."""

import contextlib
import functools
import os
import select
import signal
import socket
import time

from faults.cases.simulated import expect_promises_at_any_seed
from rig import config
from rig.case import case, expect, need, until
from rig.fleet import Fleet, Node, addresses, drain, setting, wait_ready
from rig.network import cut, drop
from rig.stock import SOURCE, Stock, dial, need_served, public, wait_served
from rig.xdp import balancer_ip


def phones_of_two_balancers(fleet: Fleet) -> list[Stock]:
    phones = dial(fleet, 1, 6, idle=180) + dial(fleet, 2, 6, idle=180)
    wait_served(phones)
    return phones


def expect_closes(lost: list[Node], rest: list[Node], phones: list[Stock]) -> None:
    """Nodes are lost in silence, and their phones must be closed within 25 s."""
    cut(addresses(lost), addresses(rest))
    began = time.monotonic()
    time.sleep(35)
    orphans = [it for it in phones if it.last_echo < began + 1]
    need(orphans, "no phone was on a lost backend")
    left = sum(not it.ended or it.ended > began + 25 for it in orphans)
    expect(not left, f"{left} of {len(orphans)} phones have no close within 25 s")


def state_quorum(balancers: list[Node], quorum: int, reloads: bool = False) -> None:
    """What an operator does once fewer balancers may run."""
    for balancer in balancers:
        config.put(balancer.config, "fleet.quorum", quorum)
        if reloads:
            balancer.signal(signal.SIGHUP)


def expect_rotation(fleet: Fleet) -> None:
    rotation = fleet.homing("keys", "rotate", check=False)
    expect(not rotation.returncode, rotation.stderr.strip())


@case()
def drained_balancers_still_vote(control: bool) -> None:
    """Four of six balancers are drained and switched off, and the other two restart in turn with their own quorum.

    The control deletes their state at that restart.
    """
    fleet = Fleet(seeds=2).start(6, 2, settings=["fleet.rotate_every=20s"])
    time.sleep(2)
    kept, spare = fleet.balancers[:2], fleet.balancers[2:]
    drain(*spare)
    cut(addresses(spare), addresses(kept + fleet.backends))
    time.sleep(2)
    state_quorum(kept, 2)
    for balancer in kept:
        drain(balancer)
        if control:
            balancer.lose_state()
        wait_ready(balancer.start())
    phones = phones_of_two_balancers(fleet)
    time.sleep(25)
    expect_rotation(fleet)
    expect_closes(fleet.backends[:1], kept, phones)


@case()
def drained_balancer_blocks_verdict(control: bool) -> None:
    """A balancer is drained and switched off, and later three of four backends are lost.

    The control leaves its machine on, so that it reports the closed port.
    """
    fleet = Fleet(seeds=2).start(3, 4)
    time.sleep(2)
    *kept, old = fleet.balancers
    drain(old)
    if not control:
        cut([old.ip], addresses(kept + fleet.backends))
    phones = phones_of_two_balancers(fleet)
    time.sleep(15)
    expect_closes(fleet.backends[:3], kept, phones)


def lose_every_disk() -> tuple[Fleet, list[Stock]]:
    """Kills a fleet at its tenth key, and empties its disks. Gives the second balancer's phones too."""
    fleet = Fleet(seeds=2)
    for _ in range(2):
        fleet.balancer().start(*setting("fleet.rotate_every=1s"))
    epoch = functools.partial(fleet.start(0, 2).balancers[0].metric, "homing_key_epoch")
    need(until(lambda: epoch() >= 10, 60), "the key did not rotate")
    phones = dial(fleet, 2, 4, idle=180)
    wait_served(phones, echoes=1)
    for node in fleet.nodes:
        node.process.kill()
    for node in fleet.nodes:
        node.lose_state()
    return fleet, phones


def expect_resets(phones: list[Stock], seconds: int) -> None:
    until(lambda: all(it.ended for it in phones), seconds)
    left = sum(not it.ended for it in phones)
    expect(not left, f"{left} of {len(phones)} phones have no close within {seconds} s")


@case(tries=3)
def late_balancer_skips_epoch_search(control: bool) -> None:
    """Every node loses its disk, and one balancer returns 2 s after the rest. In the control it is not late."""
    fleet, phones = lose_every_disk()
    late = fleet.balancers[1]
    wait_ready(*[it.start() for it in fleet.nodes if control or it is not late])
    wait_served(dial(fleet, 1, 1), echoes=1)
    time.sleep(2)
    if not control:
        wait_ready(late.start())
    expect_resets(phones, 25)


@case(tries=3)
def junk_uses_up_the_epoch_search(control: bool) -> None:
    """Every node loses its disk, and made-up IDs arrive before the old phones. The control has no junk."""
    fleet, phones = lose_every_disk()
    restore_coverage = drop(f"ip saddr {SOURCE}")
    wait_ready(*[it.start() for it in fleet.nodes])
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as junk:
        for _ in range(0 if control else 500):
            for balancer in (1, 2):
                junk.sendto(b"\x40" + os.urandom(60), public(balancer))
            time.sleep(0.01)
    restore_coverage()
    expect_resets(phones, 25)


@case()
def half_the_fleet_vanishes(control: bool) -> None:
    """Two of four balancers and two of four backends are lost in silence. The control loses only the backends.

    That leaves no quorum, so the rest send doubts and say so. Stock clients are reset once it is lowered.
    """
    fleet = Fleet(seeds=4).start(4, 4)
    time.sleep(2)
    phones = phones_of_two_balancers(fleet) + phones_of_two_balancers(fleet)
    lost = fleet.backends[:2] + ([] if control else fleet.balancers[2:])
    rest = [it for it in fleet.nodes if it not in lost]
    if not control:
        cut(addresses(lost), addresses(rest))
        kept = fleet.balancers[:2]
        time.sleep(4)
        expect(not any(it.ended for it in phones), "a minority resets phones")
        expect(all(it.grade() == "degraded" for it in kept), "it claims a quorum")
        expect(sum(it.metric("homing_doubts") for it in kept), "no doubt is sent")
        state_quorum(kept, 2, reloads=True)
    expect_closes(lost, rest, phones)


@case(tries=3)
def lone_balancer_trusts_no_closed_port(control: bool) -> None:
    """The only backend is killed while two of three balancers are paused. In the control they run."""
    fleet = Fleet(seeds=3).start(3, 1)
    phones = dial(fleet, 1, 4)
    wait_served(phones)
    for balancer in [] if control else fleet.balancers[1:]:
        balancer.signal(signal.SIGSTOP)
    time.sleep(5)
    need_served(phones)
    fleet.backends[0].process.kill()
    expect_resets(phones, 6)


def start_again_with(backends: int, reloads: bool = False) -> None:
    fleet = Fleet(seeds=2).start(2, 8)
    time.sleep(3)
    drain(*fleet.balancers)
    drain(*fleet.backends)
    kept = fleet.balancers[:1] + fleet.backends[:backends]
    cut(addresses([it for it in fleet.nodes if it not in kept]), addresses(kept))
    if not reloads:
        state_quorum(kept[:1], 1)
    wait_ready(*[it.start() for it in kept])
    time.sleep(15)
    if reloads:
        state_quorum(kept[:1], 1, reloads=True)
    phones = dial(fleet, 1, 40, idle=180)
    wait_served(phones)
    expect_closes(kept[1:2], kept[:1], phones)
    expect_rotation(fleet)


@case()
def scaled_down_fleet_never_judges(control: bool) -> None:
    """Ten nodes stop in good order, and four start again with a quorum of 1. In the control seven do."""
    start_again_with(backends=6 if control else 3)


@case()
def scaled_down_fleet_takes_the_operators_word(control: bool) -> None:
    """Four nodes of ten start again, and the quorum is lowered later. In the control seven do."""
    start_again_with(backends=6 if control else 3, reloads=True)


@case()
def both_sides_grow(control: bool) -> None:
    """Two nodes of five are cut off, and backends are added on each side. The control adds none to the smaller."""
    fleet = Fleet(seeds=2).start(2, 2)
    phones = dial(fleet, 1, 16, idle=180)
    wait_served(phones, echoes=1)
    large = [fleet.balancers[0], *fleet.backends]
    wait_ready(beside := fleet.backend().start())
    time.sleep(3)
    more_large = [fleet.backend() for _ in range(3)]
    more_small = [fleet.backend() for _ in range(0 if control else 2)]
    small = [fleet.balancers[1], beside, *more_small]
    mend = cut(addresses(small), addresses(large + more_large))
    time.sleep(2)
    wait_ready(*[it.start() for it in more_large + more_small])
    time.sleep(20)
    need_served(phones)
    mend()
    time.sleep(5)
    ended = sum(bool(it.ended) for it in phones)
    expect(not ended, f"{ended} of 16 living sessions ended at the heal")


@case()
def restart_forgets_a_drained_balancer(control: bool) -> None:
    """A drained balancer starts beyond a cut, and one on the near side restarts. The control has no cut."""
    expect_promises_at_any_seed(
        "restart-forgets-a-drained-balancer", *["cut"] * control
    )


@case()
def old_ids_cost_the_majority(control: bool) -> None:
    """A listed balancer's machine is off. The backends are replaced, the balancers restart, and old phones return.

    In the control that machine is on, with its port closed.
    """
    fleet = Fleet(seeds=3)
    everyone = [balancer_ip(1), "127.0.0.2", *(f"127.0.1.{n}" for n in range(1, 10))]
    if not control:
        cut(["127.0.0.3"], everyone)
    old = list(fleet.start(2, 6).backends)
    time.sleep(1)
    phones = dial(fleet, 1, 30, idle=120) + dial(fleet, 2, 30, idle=120)
    for phone in phones:
        phone.gap = 1
    wait_served(phones, echoes=1)
    restore_coverage = cut([SOURCE], [public(1)[0], public(2)[0]])
    for phone in phones:
        phone.talking = False
    fleet.start(0, 3)
    for backend in old:
        # A second signal ends the drain at once.
        backend.signal(signal.SIGTERM)
        time.sleep(0.1)
        backend.signal(signal.SIGTERM)
        backend.process.child.wait()
    cut(addresses(old), everyone)
    for balancer in fleet.balancers:
        balancer.process.kill()
        wait_ready(balancer.start())
        time.sleep(1)
    restore_coverage()
    for phone in phones:
        phone.talking = True
    expect_resets(phones, 38)
    time.sleep(3)
    expect_rotation(fleet)


@case()
def condemned_sessions_linger(control: bool) -> None:
    """A backend returns after its phones were reset, and a balancer that has restarted answers it first. In the control none restarts."""
    fleet = Fleet(seeds=2).start(2, 1)
    (one, two), owner = fleet.balancers, fleet.backends[0]
    phones = dial(fleet, 1, 5, idle=40)
    for phone in phones:
        phone.gap = 0.5
    wait_served(phones, echoes=1)
    fleet.start(0, 2)
    time.sleep(2)
    mend_one, mend_two = cut([owner.ip], [one.ip]), cut([owner.ip], [two.ip])
    need(until(lambda: all(it.ended for it in phones), 30), "there is no verdict")
    if not control:
        two.process.kill()
        wait_ready(two.start())
    mend_two()
    time.sleep(0.7)
    mend_one()
    has_renewed = until(lambda: "replacing its sessions" in owner.process.log(), 15)
    expect(has_renewed, "it keeps the IDs whose tokens are out")
    is_empty = until(lambda: not owner.metric("homing_sessions "), 45)
    expect(is_empty, "it holds sessions that were reset past their idle timeout")


@case(tries=3)
def rejecting_firewall(control: bool) -> None:
    """A backend is paused for 3 s while its firewall rejects the balancers. In the control it drops them.

    That counts as its death, so its phones must be told, and it must serve anew.
    """
    fleet = Fleet(seeds=2).start(2, 1)
    owner, phones = fleet.backends[0], dial(fleet, 1, 4)
    wait_served(phones)
    owner.signal(signal.SIGSTOP)
    mend = drop(
        f"ip daddr {owner.ip} meta l4proto udp", "drop" if control else "reject"
    )
    time.sleep(3)
    mend()
    owner.signal(signal.SIGCONT)
    time.sleep(3)
    if control:
        expect(not any(it.ended for it in phones), "a cut of 3 s ends sessions")
    else:
        expect_resets(phones, 10)
        expect(not owner.metric("homing_sessions "), "it keeps its dead sessions")
    wait_served(dial(fleet, 1, 4))


def expect_closes_of_the_first(backends: list[Node], fleet: Fleet) -> None:
    phones = dial(fleet, 1, 24, idle=180)
    wait_served(phones)
    rest = [it for it in fleet.nodes if it is not backends[0]]
    expect_closes(backends[:1], rest, phones)


def switch_off(node: Node, fleet: Fleet) -> None:
    cut([node.ip], addresses([it for it in fleet.nodes if it is not node]))


@case()
def loss_soon_after_a_drain(control: bool) -> None:
    """One of two balancers drains and is switched off, and then one of two backends is lost. The control waits 15 s."""
    fleet = Fleet(seeds=1).start(2, 2)
    phones = dial(fleet, 1, 24, idle=180)
    wait_served(phones)
    time.sleep(4)
    drain(fleet.balancers[1])
    switch_off(fleet.balancers[1], fleet)
    state_quorum(fleet.balancers[:1], 1, reloads=True)
    time.sleep(15 if control else 3)
    expect_closes(fleet.backends[:1], [fleet.balancers[0], fleet.backends[1]], phones)


@case()
def restart_without_a_drained_balancer(control: bool) -> None:
    """A fleet drains, and starts without the balancer that stopped first. In the control that one stopped last."""
    fleet = Fleet(seeds=2).start(2, 2)
    time.sleep(4)
    kept, other = fleet.balancers
    for node in *fleet.backends, *([kept, other] if control else [other, kept]):
        drain(node)
    time.sleep(1)
    state_quorum([kept], 1)
    wait_ready(*[it.start() for it in (kept, *fleet.backends)])
    time.sleep(20)
    expect_closes_of_the_first(fleet.backends, fleet)


@case()
def only_packet_draws_no_reset(control: bool) -> None:
    """A phone sends a dead backend one packet, too long for ICMP to quote whole. In the control it sends it again."""
    fleet = Fleet().start(1, 1)
    phone = dial(fleet, 1, 1)[0]
    wait_served([phone])
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as router:
        router.bind(("127.0.9.9", 4433))
        router.settimeout(10)
        phone.address = router.getsockname()
        packet = router.recv(2000).ljust(1200, b"\0")
        fleet.backends[0].process.kill()
        router.sendto(packet, public(1))
        if control:
            time.sleep(2)
            router.sendto(packet, public(1))
        end = time.monotonic() + 5
        router.settimeout(0.1)
        while time.monotonic() < end and not phone.ended:
            with contextlib.suppress(TimeoutError):
                reply, source = router.recvfrom(2000)
                if source == public(1):
                    router.sendto(reply, phone.socket.getsockname())
    expect(phone.ended, "the phone gets no reset")


@case()
def woken_balancer_loses_no_packet(control: bool) -> None:
    """Phones' packets come from new addresses, in a balancer's first milliseconds after 15 s. The control has no pause."""
    fleet = Fleet().start(3, 2)
    phones = dial(fleet, 2, 20, idle=180)
    wait_served(phones)
    with contextlib.ExitStack() as stack:
        packets = {}
        for phone in phones:
            router = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            router.bind(("127.0.9.9", 0))
            router.settimeout(10)
            phone.address = router.getsockname()
            packets[router] = router.recv(2000)
            phone.address = ("127.0.9.9", 9)
        if not control:
            fleet.balancers[0].pause()
            time.sleep(15)
            fleet.balancers[0].resume()
        for router, packet in packets.items():
            router.sendto(packet, public(1))
            time.sleep(0.001)
        for router, packet in packets.items():
            # A doubt is shorter than the packet, and a backend's challenges are not.
            answered = 0
            while answered < len(packet) and select.select([router], [], [], 5)[0]:
                reply, source = router.recvfrom(2000)
                answered += len(reply) * (source == public(1))
            expect(answered >= len(packet), "a packet does not reach its backend")


@case(tries=12)
def repeated_junk_delays_the_epoch_search(control: bool) -> None:
    """Every node loses its disk. 400 new IDs come twice, just ahead of each of a phone's packets. In the control they come once."""
    fleet, phones = lose_every_disk()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as router:
        router.bind(("127.0.9.9", 4433))
        router.settimeout(20)
        phones[0].address = router.getsockname()
        packet = router.recv(2000)
    drop(f"ip saddr {SOURCE}")
    wait_ready(*[it.start() for it in fleet.nodes])
    time.sleep(2)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for _ in range(4):
            junk = [b"\x40\x10" + os.urandom(59) for _ in range(400)]
            for it in [*junk * (1 if control else 2), packet]:
                sender.sendto(it, public(2))
            time.sleep(0.5)
        is_answered = select.select([sender], [], [], 1)[0]
    expect(is_answered, "four packets of an old phone draw no reset")
