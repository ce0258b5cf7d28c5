"""`homing connect` finds its own way: past a stopped balancer, a dead network, NAT64 and a new address.

Names resolve from a hosts file alone. An obstacle stays until the echo is back, so a client that
only waits fails. These cases have no trigger to leave out.
"""

import os
import random
import signal
import subprocess
import time
from pathlib import Path

from rig import gateway
from rig.case import case, expect, expect_soon, say
from rig.gateway import LOCAL
from rig.network import Device, resolve
from rig.process import Process, sh
from rig.up import Up

NAME = "fleet.test"
PUBLIC_IP, PUBLIC_IPV6 = "192.0.2.1", "2001:db8::1"
NAT64 = "2001:db8:64::"


class Connection:
    """One TCP connection through `homing connect`. It would not outlive its session."""

    def __init__(self, laptop: Device) -> None:
        script = (
            f"exec 3<>/dev/tcp/{LOCAL.replace(':', '/')}; cat <&3 & exec cat >&3 2>&-"
        )
        self.process = Process("connection", *laptop.enter, "bash", "-c", script)

    def echo(self) -> float:
        """Returns the milliseconds that it took."""
        line, started = os.urandom(8).hex(), time.monotonic()
        self.process.tell(line)
        expect(self.process.line(60) == line, "the connection broke or hangs")
        return 1000 * (time.monotonic() - started)


class World:
    """The laptop has a link to each network. Both start down."""

    def __init__(self, service: str | None = None) -> None:
        resolve("")
        self.service = service or gateway.serve(gateway.Echo)
        self.laptop = Device("wifi", "cell", routed=False)
        self.laptop.leave("wifi", "cell")

    def fleet(self, ip: str, *options: str, listen: str = "") -> Up:
        sh(f"ip address add {ip} dev lo")
        listen = listen or (f"[{ip}]" if ":" in ip else ip)
        options += ("--listen", f"{listen}:443", "--forward", self.service)
        self.up = Up("--threads=1", *options)
        return self.up

    def connect(self, host: str) -> Connection:
        gateway.connect(self.up.home, f"{host}:443", self.laptop.enter)
        return Connection(self.laptop)

    def join_ipv6_only_cell(self) -> None:
        sh("ip address add 2001:db8:2::1/64 dev to-cell nodad")
        self.laptop.sh("""ip -4 address flush dev cell; ip link set cell up
            ip address add 2001:db8:2::2/64 dev cell nodad
            ip route add default via 2001:db8:2::1""")

    def start_nat64(self) -> None:
        config = Path("tayga.conf").absolute()
        config.write_text(
            f"tun-device nat64\nipv4-addr 10.64.0.1\nprefix {NAT64}/96\n"
            "dynamic-pool 10.64.0.0/24\n"
        )
        sh(f"""
            tayga --config {config} --mktun
            ip link set nat64 up
            ip route add 10.64.0.0/24 dev nat64
            ip route add {NAT64}/96 dev nat64
            echo 1 >/proc/sys/net/ipv6/conf/all/forwarding
        """)
        Process("tayga", "tayga", "--nodetach", "--config", config)


def packets_from(network: str) -> int:
    return int(sh(f"awk '/to-{network}:/ {{ print $3 }}' /proc/net/dev"))


@case()
def a_stopped_balancer_is_left_for_another(control: bool) -> None:
    world = World()
    fleet = world.fleet(PUBLIC_IP, "--balancers", "4")
    world.laptop.join("wifi")
    connection, waits = world.connect(PUBLIC_IP), []
    connection.echo()
    # Every round stops the session's own balancer at least once.
    for _ in range(5):
        echoes = []
        for pid in (it.pid for it in fleet.balancers):
            os.kill(pid, signal.SIGSTOP)
            echoes.append(connection.echo())
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.5)
        waits.append(f"{max(echoes):.0f}")
    say(f"the longest echo of each round took {', '.join(waits)} ms")


@case()
def a_default_route_that_leads_nowhere_is_not_taken_until_it_answers(
    control: bool,
) -> None:
    world = World()
    world.fleet(PUBLIC_IP)
    world.laptop.join("cell", metric=700)
    sh(f"""
        ip rule add pref 1 table local
        ip rule del pref 0
        ip rule add pref 0 iif to-wifi to {PUBLIC_IP} blackhole
    """)
    connection = world.connect(PUBLIC_IP)
    connection.echo()
    world.laptop.join("wifi")
    longest = 0.0
    for _ in range(100):
        longest = max(longest, connection.echo())
        time.sleep(0.02)

    def runs_on_wifi() -> bool:
        before = packets_from("cell")
        for _ in range(20):
            connection.echo()
        return packets_from("cell") == before

    expect(not runs_on_wifi(), "echoes crossed a network that should lead nowhere")
    sh("ip rule del pref 0")
    expect_soon(runs_on_wifi, "the move to the mended network")
    say(f"the longest echo took {longest:.0f} ms")


@case()
def an_ipv6_only_network_reaches_a_name_with_both_kinds_of_address(
    control: bool,
) -> None:
    world = World()
    world.fleet(PUBLIC_IPV6)
    resolve(f"{PUBLIC_IP} {NAME}\n{PUBLIC_IPV6} {NAME}")
    world.join_ipv6_only_cell()
    say(f"the first echo took {world.connect(NAME).echo():.0f} ms")


def cross_nat64(host: str, dns64: str) -> None:
    world = World()
    world.fleet(PUBLIC_IP)
    world.start_nat64()
    resolve(f"{PUBLIC_IP} {NAME}")
    world.laptop.join("wifi")
    connection = world.connect(host)
    connection.echo()
    world.laptop.leave("wifi")
    resolve(f"{PUBLIC_IP} {NAME}\n{dns64}")
    world.join_ipv6_only_cell()
    there = connection.echo()
    world.laptop.leave("cell")
    resolve(f"{PUBLIC_IP} {NAME}")
    world.laptop.join("wifi")
    say(f"the move took {there:.0f} ms, and the move back {connection.echo():.0f} ms")


@case()
def a_session_to_a_name_survives_a_move_to_nat64(control: bool) -> None:
    cross_nat64(NAME, f"{NAT64}{PUBLIC_IP} {NAME}")


@case()
def a_session_to_an_ipv4_address_survives_a_move_to_nat64(control: bool) -> None:
    cross_nat64(PUBLIC_IP, f"{NAT64}192.0.0.170 ipv4only.arpa")


@case()
def a_name_is_followed_to_the_fleets_new_address(control: bool) -> None:
    world = World()
    world.fleet(PUBLIC_IP, listen="0.0.0.0")
    resolve(f"{PUBLIC_IP} {NAME}")
    world.laptop.join("wifi")
    connection = world.connect(NAME)
    connection.echo()
    sh(f"ip address add 192.0.2.2 dev lo; ip address del {PUBLIC_IP}/32 dev lo")
    resolve(f"192.0.2.2 {NAME}")
    say(f"the next echo on the same connection took {connection.echo():.0f} ms")


@case()
def download_survives_a_change_of_interface(control: bool) -> None:
    """The file is far more than the buffers on the way hold, so most of it must cross the second interface."""
    file, requests = random.Random(2).randbytes(64_000_000), []

    class Service(gateway.Web):
        def do_GET(self) -> None:
            requests.append(self.path)
            self.reply(file)

    world = World(gateway.serve(Service))
    fleet, laptop = world.fleet(PUBLIC_IP), world.laptop
    laptop.join("wifi")
    gateway.connect(fleet.home, f"{PUBLIC_IP}:443", laptop.enter)
    fetch = "curl", "-sS", "--max-time", "120", "--noproxy", "*", f"http://{LOCAL}/"
    curl = subprocess.Popen([*laptop.enter, *fetch], stdout=subprocess.PIPE)
    assert curl.stdout
    received = curl.stdout.read(5_000_000)
    laptop.leave("wifi")
    time.sleep(2)
    laptop.join("cell")
    received += curl.stdout.read()

    expect(curl.wait() == 0, "curl failed")
    expect(received == file, "curl got other bytes")
    expect(len(requests) == 1, f"the service saw {len(requests)} requests")
    by_cell = int(sh("awk '/to-cell:/ { print $10 }' /proc/net/dev"))
    expect(by_cell > len(file) // 2, f"only {by_cell} bytes crossed the second link")
