"""A balancer that says `ready` must be able to route, and one that cannot must have a lower grade."""

import ctypes
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from aioquic.quic.events import QuicEvent

from rig import config
from rig.case import case, expect, need, say, until
from rig.fleet import ECHO, Fleet, Node, addresses, setting, wait_ready
from rig.network import Device, cut, drop
from rig.process import HOMING, run, sh
from rig.site import FAR, FAR6, Machine, two_machines
from rig.stock import (
    SOURCE,
    Stock,
    dial,
    need_served,
    public,
    served_since,
    wait_served,
)


def routed_fleet(to: str = SOURCE) -> Fleet:
    """Two balancers and a backend, whose operator has said that phones need the route to `to`."""
    return Fleet(seeds=2).start(2, 1, settings=[f'balancer.routes_to=["{to}"]'])


def watch(balancers: list[Node], seconds: int) -> list[bool]:
    """Asks each balancer every 5 s whether it is ready."""
    checks = []
    for _ in range(seconds // 5):
        time.sleep(5)
        checks += [it.is_ready() for it in balancers]
    say("ready:", checks)
    return checks


def expect_to_stand_aside(
    lost: list[Node], phones: list[Stock], rest: list[Stock]
) -> None:
    """Balancers that have just been cut off may be ready at the first check, but not for 40 s."""
    began = time.monotonic()
    checks = watch(lost, 40)
    need_served(rest)
    expect(
        not any(checks[len(lost) :]) or served_since(began + 1, phones),
        "ready while it serves no phone",
    )


@case()
def two_balancers_cut_off(control: bool) -> None:
    """Two balancers are cut off together from the rest. The control cuts off one."""
    fleet = Fleet(seeds=5).start(5, 3)
    numbers = [5] if control else [4, 5]
    lost = [fleet.balancers[n - 1] for n in numbers]
    phones, rest = [it for n in numbers for it in dial(fleet, n, 5)], dial(fleet, 1, 5)
    wait_served(phones + rest)
    cut(addresses(lost), addresses(it for it in fleet.nodes if it not in lost))
    expect_to_stand_aside(lost, phones, rest)


@case()
def mute_balancer_stays_ready(control: bool) -> None:
    """Nothing that a balancer sends reaches the fleet. The control makes it deaf too."""
    fleet = Fleet(seeds=3).start(3, 3)
    victim, phones, rest = fleet.balancers[2], dial(fleet, 3, 6), dial(fleet, 1, 3)
    wait_served(phones + rest)
    others = addresses(it for it in fleet.nodes if it is not victim)
    cut([victim.ip], others, both_ways=control)
    expect_to_stand_aside([victim], phones, rest)


def refuse_routes(match: str) -> str:
    """Has the kernel find no route for some sends, even on loopback. Gives the command that mends it."""
    sh(f"ip rule add pref 10 {match} unreachable")
    return "ip rule del pref 10"


@case()
def balancer_that_cannot_reply_stays_ready(control: bool) -> None:
    """One balancer has no route to a phone. Another loses its default route. In the control it keeps it."""
    sh("ip rule add pref 100 lookup local; ip rule del pref 0")
    sh("ip route add default dev lo")
    fleet = routed_fleet(FAR)
    other, victim = fleet.balancers
    mend = refuse_routes(f"from {public(1)[0]} to {SOURCE}")
    rest, phones = dial(fleet, 1, 3), dial(fleet, 2, 3)
    expect(all(watch([other], 10)), "a balancer stands aside for one phone's route")
    failed = 'homing_dropped_packets_total{reason="send_to_phone_failed"}'
    need(other.metric(failed), "no reply was refused")
    sh(mend)
    wait_served(phones + rest)
    mend = "true" if control else refuse_routes(f"from {public(2)[0]}")
    phones += dial(fleet, 2, 3)
    until(lambda: control or victim.get("/ready")[1] == "unfit", 15)
    expect(control or not any(watch([victim], 5)), "ready while it cannot reply")
    expect(other.is_ready(), "no balancer is left")
    sh(mend)
    expect(until(victim.is_ready, 10), "not ready with its route back")


@case()
def balancer_started_without_a_route_stays_ready(control: bool) -> None:
    """A balancer loses its default route, and restarts without it. In the control it only restarts."""
    sh("ip rule add pref 100 lookup local; ip rule del pref 0")
    sh("ip route add default dev lo")
    fleet = routed_fleet()
    other, victim = fleet.balancers
    wait_served(dial(fleet, 1, 3) + dial(fleet, 2, 3))
    mend = "true" if control else refuse_routes(f"from {public(2)[0]}")
    victim.process.kill()
    victim.start()
    time.sleep(2)
    dial(fleet, 2, 3)
    until(lambda: control or victim.get("/ready")[1] == "unfit", 15)
    expect(control or not any(watch([victim], 5)), "ready while it cannot reply")
    expect(other.is_ready(), "no balancer is left")
    sh(mend)
    expect(until(victim.is_ready, 10), "not ready with its route back")


@case()
def restarted_balancer_takes_all_traffic(control: bool) -> None:
    """Both balancers lose their default routes, and one restarts. In the control neither does."""
    sh("ip rule add pref 100 lookup local; ip rule del pref 0")
    sh("ip route add default dev lo")
    fleet = routed_fleet()
    other, restarted = fleet.balancers
    wait_served(dial(fleet, 1, 3) + dial(fleet, 2, 3))
    refuse_routes("from 127.0.9.0/24")
    have_noticed = until(
        lambda: all(it.grade() == "unfit" for it in fleet.balancers), 15
    )
    need(have_noticed, "the loss was not noticed")
    if not control:
        restarted.process.kill()
        restarted.start()
    is_better = until(lambda: restarted.grade() in ("ready", "degraded"), 10)
    expect(not is_better, "it claims to do better")
    expect(
        other.grade() == restarted.grade() == "unfit", "the router would not use both"
    )
    sh(f"ip rule add pref 5 from {public(2)[0]} lookup local")
    expect(until(restarted.is_ready, 15), "not ready with its route back")
    expect(not other.is_ready(), "ready while only the other can reply")


def dial_from(
    device: Device, fleet: Fleet, address: tuple[str, int], source: str
) -> list[Stock]:
    """A socket stays in the namespace of the thread that made it."""

    def enter_and_dial() -> list[Stock]:
        with open(device.enter[1].removeprefix("--net=")) as space:
            need(ctypes.CDLL(None).setns(space.fileno(), 0) == 0, "setns failed")
        return [Stock(fleet, address, source=source) for _ in range(3)]

    with ThreadPoolExecutor(1) as pool:
        return pool.submit(enter_and_dial).result()


@case()
def path_filter_hides_a_lost_route(control: bool) -> None:
    """A balancer loses its default route, and the reverse-path filter drops what phones send it. The control has no filter."""
    world, fleet, source = Device("eth"), Fleet(seeds=2), "203.0.113.9"
    world.sh(f"ip address add {source} dev lo")
    sh(f"""ip address add 192.0.2.1 dev lo; ip address add 192.0.2.2 dev lo
        ip route add default via 10.1.0.2
        sysctl -qw net.ipv4.conf.to-eth.rp_filter={0 if control else 2}""")
    other, victim = (
        fleet.balancer(
            *setting(f'balancer.routes_to=["{source}"]'), listen=f"192.0.2.{n}:4433"
        ).start()
        for n in (1, 2)
    )
    wait_ready(fleet.backend().start(), other, victim)
    wait_served(phones := dial_from(world, fleet, ("192.0.2.2", 4433), source))
    # A reply that is under way would be refused, and give the loss away.
    for phone in phones:
        phone.talking = False
    time.sleep(2)
    mend = refuse_routes("from 192.0.2.2")
    for phone in phones:
        phone.talking = True
    expect(until(lambda: not victim.is_ready(), 15), "ready while it cannot reply")
    expect(other.is_ready(), "no balancer is left")
    sh(mend)
    expect(until(victim.is_ready, 10), "not ready with its route back")
    wait_served(dial_from(world, fleet, ("192.0.2.2", 4433), source))


def goes_unready(machine: Machine, within: int) -> bool:
    return until(lambda: not machine.node.is_ready(), within)


def expect_to_hand_over(victim: Machine, other: Machine, table: str = "main") -> None:
    """The victim loses its IPv4 default route while it serves a phone."""
    phone = victim.dial()
    victim.sh(f"ip route del default table {table}")
    expect(goes_unready(victim, 20), "ready while only the other can reply")
    began = time.monotonic()
    expect(until(lambda: served_since(began, [phone]), 20), "its phone gets no reply")
    expect(other.node.is_ready(), "no balancer is left")


@case()
def unused_ipv6_route_isolates_a_balancer(control: bool) -> None:
    """A balancer loses its IPv6 default route while idle, and again after an IPv6 phone has been. In the control it keeps it."""
    victim, _ = two_machines()
    lose = "true" if control else "ip -6 route del default"
    victim.sh(lose)
    expect(not goes_unready(victim, 6), "an idle balancer stands aside")
    victim.sh("ip route replace default via fd00:1::1")
    victim.serve_once(FAR6)
    victim.dial()
    victim.sh(lose)
    expect(not goes_unready(victim, 6), "it stands aside, and reaches every phone")


@case()
def old_ipv6_loss_hides_a_lost_route(control: bool) -> None:
    """Both balancers lose their IPv6 default routes, and then one its IPv4 one. In the control IPv6 stays."""
    victim, other = machines = two_machines()
    for machine in machines:
        machine.serve_once(FAR6)
    for machine in machines:
        machine.sh("true" if control else "ip -6 route del default")
    time.sleep(3)
    expect_to_hand_over(victim, other)


@case()
def refused_ipv6_hides_a_lost_route(control: bool) -> None:
    """Both balancers lose their IPv6 default routes while a phone uses them, and then one its IPv4 one. In the control IPv6 stays."""
    victim, other = machines = two_machines()
    other.dial(FAR6)
    for machine in machines:
        machine.sh("true" if control else "ip -6 route del default")
    failed = 'homing_dropped_packets_total{reason="send_to_phone_failed"}'
    need(
        control or until(lambda: other.node.metric(failed), 20), "no reply was refused"
    )
    expect_to_hand_over(victim, other)


@case()
def source_routed_balancer_seems_no_better(control: bool) -> None:
    """Balancers route by source, and one loses its route while the other has served nobody. The control uses the main table."""
    table = "main" if control else "7"
    expect_to_hand_over(*two_machines(table), table)


@case()
def link_flap_clears_a_lost_route(control: bool) -> None:
    """A link with the reverse-path filter flaps, which drops the default route. One client was nearby. In the control none was."""
    victim, _ = two_machines()
    victim.sh("sysctl -qw net.ipv4.conf.pub.rp_filter=2")
    victim.serve_once(FAR if control else "10.1.0.1")
    victim.serve_once()
    victim.sh("ip link set pub down")
    need(goes_unready(victim, 20), "it never stood aside")
    victim.sh("ip link set pub up")
    expect(not until(victim.node.is_ready, 5), "ready with no default route")
    victim.sh("ip route add default via 10.1.0.1")
    expect(until(victim.node.is_ready, 20), "not ready with its route back")
    victim.dial()


@case()
def device_route_keeps_a_balancer_aside(control: bool) -> None:
    """A link with the reverse-path filter flaps, and only a route to the phones is put back, with no gateway. In the control it has one."""
    victim, _ = two_machines()
    victim.sh(
        "sysctl -qw net.ipv4.conf.pub.rp_filter=2 net.ipv4.conf.all.arp_announce=2"
    )
    sh("ip address add 198.18.0.1 dev lo")
    victim.serve_once("198.18.0.1")
    victim.serve_once()
    victim.sh("ip link set pub down")
    need(goes_unready(victim, 20), "it never stood aside")
    way = "via 10.1.0.1" if control else "dev pub"
    victim.sh(f"ip link set pub up; ip route add {FAR} {way}")
    expect(until(victim.node.is_ready, 15), "not ready with its route to phones back")
    victim.dial()


class Downloader(Stock):
    """It asks for long echoes and loses a packet of each, until it awaits data with nothing left to send.

    From then on it hears nothing while it `is_held`.
    """

    is_held = owes_a_loss = False

    def handle(self, event: QuicEvent, now: float) -> None:
        super().handle(event, now)
        if self.echoes and self.talking and not self.awaited:
            self.awaited, self.owes_a_loss = os.urandom(3000), True
            self.quic.send_stream_data(0, self.awaited)

    def receive(self, data: bytes) -> None:
        if self.echoes and self.talking and not self.quic._loss.bytes_in_flight:
            self.is_held = self.quic._streams[0].sender.buffer_is_empty
            self.talking = not self.is_held
        if self.talking and self.owes_a_loss and len(data) > 600:
            self.owes_a_loss = False
        elif not self.is_held:
            super().receive(data)


@case()
def dead_uplink_keeps_replies(control: bool) -> None:
    """A balancer's link to phones dies in silence during downloads, and the router turns to another. In the control the balancer dies too."""
    machine, fleet, address = Device("eth"), Fleet(), "192.0.2.1"
    loose = "sysctl -qw " + " ".join(
        f"net.ipv4.conf.all.{it}"
        for it in ("route_localnet=1", "accept_local=1", "arp_announce=2")
    )
    sh(f"""{loose}; ip address add {address} dev lo
        ip rule add pref 100 lookup local; ip rule del pref 0
        ip route add default via 10.1.0.2 table 7""")
    machine.sh(f"""{loose}; ip address del 127.0.0.1/8 dev lo
        ip address add {address} dev lo""")
    victim, other = (fleet.balancer(listen=f"{address}:4433") for _ in range(2))
    other.argv = [*machine.enter, *other.argv[:-4]]
    other.start("--tunnel", "10.1.0.2:4434", "--admin", "10.1.0.2:9464")
    wait_ready(victim.start(), fleet.backend().start())
    phones = [Downloader(fleet, (address, 4433)) for _ in range(6)]
    need(until(lambda: all(it.is_held for it in phones), 30), "phones still send")
    drop(f"iif lo ip saddr {address}")
    drop(f"iif lo ip daddr {address}")
    time.sleep(0.5)
    sh(f"ip rule add pref 10 iif lo to {address} lookup 7")
    if control:
        victim.process.kill()
    for phone in phones:
        phone.is_held = False
    is_served = until(lambda: not any(it.awaited for it in phones), 30)
    expect(is_served, "replies stay on a balancer whose link is dead")


@case()
def nearby_clients_hide_a_lost_route(control: bool) -> None:
    """A balancer has served eight clients on its own subnet, and loses its default route. In the control they are beyond it."""
    sh("ip rule add pref 100 lookup local; ip rule del pref 0")
    sh("ip route add default dev lo; ip rule add pref 5 to 127.0.9.0/24 lookup local")
    fleet = routed_fleet()
    victim, subnet = fleet.balancers[1], "127.0.8" if control else "127.0.9"
    sources = (f"{subnet}.{100 + n}" for n in range(8))
    wait_served([Stock(fleet, public(2), source=it) for it in sources])
    refuse_routes(f"from {public(2)[0]}")
    dial(fleet, 2, 3)
    failed = 'homing_dropped_packets_total{reason="send_to_phone_failed"}'
    need(until(lambda: victim.metric(failed), 30), "no reply was refused")
    until(lambda: victim.get("/ready")[1] == "unfit", 15)
    expect(not any(watch([victim], 10)), "ready while it cannot reply")


@case()
def balancer_with_no_default_route_stays_isolated(control: bool) -> None:
    """A balancer needs no default route, though another has one. Its route to phones goes for a while. In the control it stays."""
    sh("ip rule add pref 100 lookup local; ip rule del pref 0")
    sh("ip route add default dev lo")
    sh(f"ip rule add pref 20 from {public(2)[0]} to 198.51.100.0/24 unreachable")
    fleet = routed_fleet()
    victim = fleet.balancers[1]
    mend = "true" if control else refuse_routes(f"from {public(2)[0]} to {SOURCE}")
    phones = dial(fleet, 2, 3)
    failed = 'homing_dropped_packets_total{reason="send_to_phone_failed"}'
    need(control or until(lambda: victim.metric(failed), 15), "no reply was refused")
    sh(mend)
    expect(all(watch([victim], 10)), "it stands aside with its route back")
    wait_served(phones)


@case()
def late_bogon_route_isolates_a_balancer(control: bool) -> None:
    """A running balancer is told to drop reserved networks. Its default route then goes for a while. In the control it stays."""
    sh("ip rule add pref 100 lookup local; ip rule del pref 0")
    sh("ip route add default dev lo")
    fleet = routed_fleet()
    victim = fleet.balancers[1]
    time.sleep(2)
    sh(f"ip rule add pref 20 from {public(2)[0]} to 198.51.100.0/24 blackhole")
    mend = "true" if control else refuse_routes(f"from {public(2)[0]}")
    phones = dial(fleet, 2, 3)
    need(control or until(lambda: not victim.is_ready(), 15), "it never stood aside")
    sh(mend)
    expect(until(victim.is_ready, 10), "it stands aside with its route back")
    wait_served(phones)


@case()
def rejecting_route_hides_a_lost_default(control: bool) -> None:
    """A balancer loses its default route, and falls back on one that rejects. In the control it has none."""
    sh("ip rule add pref 100 lookup local; ip rule del pref 0")
    sh("ip route add default dev lo; ip route add unreachable default table 7")
    fleet = routed_fleet()
    victim = fleet.balancers[1]
    wait_served(dial(fleet, 2, 3))
    action = "unreachable" if control else "lookup 7"
    sh(f"ip rule add pref 10 from {public(2)[0]} {action}")
    phones = dial(fleet, 2, 3)
    expect(until(lambda: not victim.is_ready(), 15), "ready while it cannot reply")
    sh("ip rule del pref 10")
    expect(until(victim.is_ready, 10), "it stands aside with its route back")
    wait_served(phones)


@case()
def replaced_default_route_isolates_a_balancer(control: bool) -> None:
    """A balancer loses its default route, and then gets a route to its phones alone. In the control the default route returns."""
    sh("ip rule add pref 100 lookup local; ip rule del pref 0")
    sh("ip route add default dev lo")
    fleet = routed_fleet()
    victim = fleet.balancers[1]
    wait_served(dial(fleet, 2, 3))
    mend = refuse_routes(f"from {public(2)[0]}")
    phones = dial(fleet, 2, 3)
    need(until(lambda: not victim.is_ready(), 15), "it never stood aside")
    sh(mend if control else f"ip rule add pref 5 to {SOURCE} lookup local")
    expect(until(victim.is_ready, 10), "it stands aside with a route to its phones")
    wait_served(phones)


@case()
def firewall_refuses_a_balancers_replies(control: bool) -> None:
    """A balancer's own firewall drops its replies to phones. In the control it loses its route to them."""
    sh("ip rule add pref 100 lookup local; ip rule del pref 0")
    fleet = routed_fleet()
    victim, source = fleet.balancers[1], public(2)[0]
    wait_served(dial(fleet, 2, 3))
    if control:
        refuse_routes(f"from {source}")
    else:
        chain = f"type filter hook output priority 0; ip saddr {source} ip daddr {SOURCE} drop;"
        run("nft", f"table inet replies {{ chain out {{ {chain} }}; }}")
    dial(fleet, 2, 3)
    failed = 'homing_dropped_packets_total{reason="send_to_phone_failed"}'
    need(until(lambda: victim.metric(failed), 15), "no reply was refused")
    expect(until(lambda: not victim.is_ready(), 12), "ready while it cannot reply")


@case()
def lost_route_goes_unnoticed_by_default(control: bool) -> None:
    """A balancer loses its route to phones. It has the settings that `init` wrote, and the control its own."""
    sh("ip rule add pref 100 lookup local; ip rule del pref 0")
    fleet = routed_fleet() if control else Fleet(seeds=2).start(2, 1)
    victim = fleet.balancers[1]
    wait_served(dial(fleet, 2, 3))
    refuse_routes(f"from {public(2)[0]}")
    expect(until(lambda: not victim.is_ready(), 12), "ready while it has no route")


@case()
def balancer_starts_blind_to_its_route(control: bool) -> None:
    """A balancer on a public address has no `balancer.routes_to`. In the control it is on loopback."""
    sh("ip address add 192.0.2.1 dev lo")
    fleet = Fleet()
    listen = "127.0.9.1:4433" if control else "192.0.2.1:4433"
    balancer = fleet.balancer(listen=listen)
    config.put(balancer.config, "balancer.routes_to", None)
    if control:
        return wait_ready(balancer.start(), fleet.backend().start())
    words = "--config", balancer.config, f"--set=balancer.listen={listen}"
    for command in balancer.argv, [HOMING, "check", "--role=balancer", *words]:
        told = run("timeout", 5, *command, check=False)
        is_refused = told.returncode and "routes_to = [" in told.stderr
        expect(is_refused, f"nothing asks for a route to watch: {told}")


@case()
def direct_backend_cannot_reply(control: bool) -> None:
    """A backend with direct return loses its default route, and gets it back. In the control it keeps it."""
    machine, fleet, address = Device("eth"), Fleet(), "192.0.2.1"
    loose = (
        "sysctl -qw net.ipv4.conf.all.route_localnet=1 net.ipv4.conf.all.accept_local=1"
    )
    sh(f"{loose}; ip address add {address} dev lo")
    machine.sh(f"""{loose}; ip address del 127.0.0.1/8 dev lo; ip address add {address} dev lo
        ip route add 127.0.0.1 via 10.1.0.1""")
    inside = setting("fleet.backend_network=10.1.0.0/24")
    balancer = fleet.balancer(*inside, listen=f"{address}:4433").start()
    direct = setting(f'backend.direct_return=["{address}:4433"]')
    backend = Node(
        fleet.home,
        "backend",
        "10.1.0.2:5000",
        *machine.enter,
        ECHO,
        "backend",
        *inside,
        *direct,
    )
    backend.argv[-1] = "10.1.0.2:9464"
    backend.start()
    wait_ready(balancer)
    phones = [Stock(fleet, (address, 4433)) for _ in range(3)]
    wait_served(phones)
    if not control:
        machine.sh("ip route del default")
    began = time.monotonic()
    is_served = until(lambda: served_since(began + 1, phones) == len(phones), 15)
    expect(is_served, "the backend's phones get no reply")
    if not control:
        machine.sh("ip route add default via 10.1.0.1")
        is_direct = until(lambda: "directly again" in backend.process.log(), 10)
        expect(is_direct, "it does not go back to direct return")
    need_served(phones)


def expect_lowest_grade(victim: Node, fleet: Fleet) -> None:
    """A router that uses the best grade leaves it out."""
    expect(victim.grade() == "degraded", "ready on the smaller side of a partition")
    others = [it.grade() for it in fleet.balancers if it is not victim]
    expect(set(others) == {"ready"}, f"the larger side is {others}")


def cut_off_with_a_backend(in_two_steps: bool, phones_move: bool) -> None:
    fleet = Fleet(seeds=3).start(3, 2)
    victim, stuck, movers = fleet.balancers[2], dial(fleet, 3, 5), dial(fleet, 1, 8)
    wait_served(stuck + movers, echoes=1)
    rest = addresses(it for it in fleet.nodes if it is not victim)
    wait_ready(beside := fleet.backend().start())
    time.sleep(2)
    cut([victim.ip], rest)
    time.sleep(5 if in_two_steps else 0)
    cut([beside.ip], rest)
    for _ in range(6):
        time.sleep(5)
        # New sessions keep coming on both sides.
        dial(fleet, 3, 1)
        dial(fleet, 1, 1)
        if phones_move:
            movers.pop().address = public(3)
    need_served(movers)
    expect_lowest_grade(victim, fleet)


@case()
def partition_signal_missed(control: bool) -> None:
    """A balancer is cut off, and a backend joins it 5 s later. The control cuts both at once."""
    cut_off_with_a_backend(in_two_steps=not control, phones_move=True)


@case()
def partition_signal_needs_a_move(control: bool) -> None:
    """A balancer and a backend are cut off, and no phone crosses over. In the control some do."""
    cut_off_with_a_backend(in_two_steps=False, phones_move=control)


@case()
def wiped_balancer_misses_the_partition_signal(control: bool) -> None:
    """A balancer is cut off with a backend, and restarts with an empty disk before phones cross over. The control keeps the disk."""
    fleet = Fleet(seeds=3).start(3, 2)
    victim, rest = fleet.balancers[2], dial(fleet, 1, 3)
    wait_served(rest, echoes=1)
    larger = addresses(it for it in fleet.nodes if it is not victim)
    wait_ready(beside := fleet.backend().start())
    time.sleep(3)
    cut([victim.ip, beside.ip], larger)
    victim.process.kill()
    if not control:
        victim.lose_state()
    wait_ready(victim.start())

    time.sleep(6)
    wait_served(movers := dial(fleet, 1, 3), echoes=1)
    for phone in movers:
        phone.address = public(3)
    need_served(rest)
    expect_lowest_grade(victim, fleet)


@case()
def cut_off_balancer_forgets_the_fleet(control: bool) -> None:
    """A balancer and a backend are cut off for over two minutes, and the larger side's backends are replaced at new addresses. The control keeps them."""
    fleet = Fleet(seeds=3).start(3, 2)
    old, victim = list(fleet.backends), fleet.balancers[2]
    wait_ready(beside := fleet.backend().start())
    time.sleep(2)
    new = [fleet.backend() for _ in old]
    cut([victim.ip, beside.ip], addresses(fleet.balancers[:2] + old + new))
    began, is_replaced = time.monotonic(), control
    time.sleep(5)
    while (age := time.monotonic() - began) < 135:
        if age > 15 and not is_replaced:
            wait_ready(*[it.start() for it in new])
            for node in old:
                node.signal(signal.SIGTERM)
            is_replaced = True
        [phone] = dial(fleet, 1, 1, idle=10)
        wait_served([phone], echoes=2)
        phone.address = public(3)
        time.sleep(2.5)
        expect_lowest_grade(victim, fleet)


@case()
def backend_starts_beyond_a_cut(control: bool) -> None:
    """A backend starts beside a balancer that is cut off, and its phones cross over. In the control the cut heals."""
    fleet = Fleet(seeds=3).start(3, 2)
    victim, far = fleet.balancers[0], fleet.balancers[2]
    larger, beside = (
        addresses(it for it in fleet.nodes if it is not far),
        fleet.backend(),
    )
    mend = cut([far.ip, beside.ip], larger)
    need(until(lambda: not far.is_ready(), 15), "it never stood aside")
    wait_ready(beside.start(), far)
    wait_served(phones := dial(fleet, 3, 3), echoes=1)
    if control:
        mend()
    for phone in phones:
        phone.address = public(1)
    began = time.monotonic() + 1

    def is_settled() -> bool:
        has_news = served_since(began, phones) or any(it.ended for it in phones)
        return bool(has_news) or not victim.is_ready()

    expect(until(is_settled, 25), "ready while it neither serves nor resets a phone")


@case()
def relay_drops_handshakes(control: bool) -> None:
    """A balancer reaches the backends only by a relay. The control cuts it from just one."""
    fleet = Fleet(seeds=3).start(3, 3)
    victim = fleet.balancers[2]
    wait_served(dial(fleet, 3, 6))
    cut([victim.ip], addresses(fleet.backends[:1] if control else fleet.backends))
    time.sleep(5)
    new, rest = dial(fleet, 3, 10), dial(fleet, 1, 3)
    checks = watch([victim], 20)
    need_served(rest)
    expect(
        not all(checks) or all(it.connected for it in new),
        "ready while new sessions cannot connect",
    )


@case()
def link_between_zones(control: bool) -> None:
    """A balancer loses the zone of the other balancer and one backend, but not the third zone.

    The control leaves the link between the balancers whole, so that one relays for the other.
    """
    fleet = Fleet(seeds=2).start(2, 1)
    (victim, other), owner = fleet.balancers, fleet.backends[0]
    phones, rest = dial(fleet, 1, 5), dial(fleet, 2, 5)
    wait_served(phones + rest, echoes=1)
    wait_ready(fleet.backend().start(), fleet.backend().start())
    time.sleep(2)
    cut([victim.ip], [owner.ip] if control else [owner.ip, other.ip])
    time.sleep(30)
    served = served_since(time.monotonic() - 2, phones)
    need_served(rest)
    expect(
        served == 5 or victim.grade() != "ready",
        f"ready while it serves {served} of 5 phones of a living backend",
    )


@case()
def direct_return_other_address(control: bool) -> None:
    """Direct return names only the IPv4 address, and phones use IPv6 too. The control leaves it off."""
    sh("ip address add 203.0.113.7/32 dev lo")
    sh("ip address add 2001:db8::7/128 dev lo nodad")
    fleet = Fleet()
    direct = [] if control else setting('backend.direct_return=["203.0.113.7:443"]')
    wait_ready(
        fleet.balancer(listen="[::]:443").start(), fleet.backend(*direct).start()
    )
    four = [Stock(fleet, ("203.0.113.7", 443)) for _ in range(3)]
    six = [Stock(fleet, ("2001:db8::7", 443)) for _ in range(3)]
    time.sleep(10)
    need(all(it.echoes for it in four), "the IPv4 phones were not served")
    expect(all(it.echoes for it in six), "IPv6 phones get no reply")


class Pinging(Stock):
    """It sends a packet at least every 50 ms, so that no backoff hides when a loss ends."""

    def run(self) -> None:
        flush = self.quic.datagrams_to_send
        due = 0.0

        def ping_and_flush(now: float) -> Any:
            nonlocal due
            if self.connected and now >= due:
                self.quic.send_ping(0)
                due = now + 0.02
            return flush(now)

        self.quic.datagrams_to_send = ping_and_flush  # type: ignore[method-assign]
        super().run()


@case(tries=5, alone=True)
def cut_link_loses_packets_for_half_a_second_at_most(control: bool) -> None:
    """A balancer is cut from a backend, and must soon relay. The control has no cut, and must lose nothing."""
    fleet = Fleet(seeds=2).start(2, 1)
    phones: list[Stock] = [Pinging(fleet, public(1)) for _ in range(3)]
    wait_served(phones)
    losses = [it.note_losses() for it in phones]
    if not control:
        cut([fleet.balancers[0].ip], [fleet.backends[0].ip])
    began = time.monotonic()
    is_served = until(lambda: served_since(began + 1, phones) == len(phones), 10)
    expect(is_served, "a phone is not served after the cut")
    lost = [sent for ask in losses for sent in ask()]
    need(control or lost, "the cut lost nothing")
    last = max(lost, default=began) - began
    say(f"{len(lost)} packets were lost, the last {last:.2f} s after the cut")
    expect(
        not lost if control else last < 0.5,
        f"a ready balancer loses a living backend's packets for {last:.2f} s",
    )


@case(tries=5)
def cut_off_balancer_lingers(control: bool) -> None:
    """A balancer is cut off from every node, and must serve or stand aside at once. The control has no cut."""
    fleet = Fleet(seeds=2).start(2, 2)
    victim, phones = fleet.balancers[1], dial(fleet, 2, 4)
    wait_served(phones)
    if not control:
        cut([victim.ip], addresses(it for it in fleet.nodes if it is not victim))
    time.sleep(0.05)
    began = time.monotonic()
    until(lambda: served_since(began, phones) or not victim.is_ready(), 10)
    took = time.monotonic() - began
    expect(took < 1.5, f"a balancer that is cut off stays ready for {took:.1f} s")
