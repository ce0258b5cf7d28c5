"""`homing connect` finds its own way: past a stopped balancer, a dead network, NAT64 and a new address.

    paths.py HOMING [CASE]

Each case gets namespaces of its own, where names resolve from a hosts file alone. An obstacle stays
until the echo is back, so a client that only waits fails by the runner's time limit.
"""

import os
import shlex
import signal
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from rig import Fleet, check, shell, start_fleet, wait_until
from roaming import LOCAL, PUBLIC_IP, Laptop

NAME = "fleet.test"
PUBLIC_IPV6 = "2001:db8::1"
NAT64 = "2001:db8:64::"


class Echo(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        for line in self.rfile:
            self.wfile.write(line)


class Connection:
    """One TCP connection through `homing connect`. It would not outlive its session."""

    def __init__(self, laptop: Laptop) -> None:
        script = (
            f"exec 3<>/dev/tcp/{LOCAL.replace(':', '/')}; cat <&3 & exec cat >&3 2>&-"
        )
        self.process = subprocess.Popen(
            [*shlex.split(laptop.enter), "bash", "-c", script],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )

    def echo(self) -> float:
        """Returns the milliseconds that it took."""
        assert self.process.stdin and self.process.stdout
        line, started = f"{os.urandom(8).hex()}\n".encode(), time.monotonic()
        self.process.stdin.write(line)
        check(self.process.stdout.readline() == line, "the connection broke")
        return 1000 * (time.monotonic() - started)


class World:
    def __init__(self, homing: str, directory: Path) -> None:
        self.homing, self.directory = homing, directory
        self.resolve("")
        (directory / "nsswitch.conf").write_text("hosts: files\n")
        shell(f"""
            mount --bind {directory}/hosts /etc/hosts
            mount --bind {directory}/nsswitch.conf /etc/nsswitch.conf
            ip link set lo up
        """)
        service = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Echo)
        service.daemon_threads = True
        threading.Thread(target=service.serve_forever, daemon=True).start()
        self.service = f"127.0.0.1:{service.server_address[1]}"
        self.laptop = Laptop()

    def resolve(self, hosts: str) -> None:
        (self.directory / "hosts").write_text(f"127.0.0.1 localhost\n{hosts}\n")

    def fleet(self, ip: str, *options: str, listen: str = "") -> Fleet:
        shell(f"ip address add {ip} dev lo")
        listen = listen or (f"[{ip}]" if ":" in ip else ip)
        options += ("--listen", f"{listen}:443", "--forward", self.service)
        return start_fleet(self.homing, self.directory / "fleet", *options)

    def connect(self, host: str) -> Connection:
        files = self.directory / "fleet"
        connect = self.laptop.start(
            f"'{self.homing}' connect {host}:443 --name localhost --listen {LOCAL}"
            f" --ca {files}/ca.pem --cert {files}/client.pem --key {files}/client.key"
        )
        assert connect.stdout
        check(bool(connect.stdout.readline()), "homing connect did not start")
        return Connection(self.laptop)

    def join_ipv6_only_cell(self) -> None:
        shell(f"""
            ip address add 2001:db8:2::1/64 dev to-cell nodad
            {self.laptop.enter} ip -4 address flush dev cell
            {self.laptop.enter} ip link set cell up
            {self.laptop.enter} ip address add 2001:db8:2::2/64 dev cell nodad
            {self.laptop.enter} ip route add default via 2001:db8:2::1
        """)

    def start_nat64(self) -> None:
        config = self.directory / "tayga.conf"
        config.write_text(
            f"tun-device nat64\nipv4-addr 10.64.0.1\nprefix {NAT64}/96\n"
            "dynamic-pool 10.64.0.0/24\n"
        )
        shell(f"""
            tayga --config {config} --mktun
            ip link set nat64 up
            ip route add 10.64.0.0/24 dev nat64
            ip route add {NAT64}/96 dev nat64
            echo 1 >/proc/sys/net/ipv6/conf/all/forwarding
        """)
        subprocess.Popen(["tayga", "--nodetach", "--config", config])


def packets_from(network: str) -> int:
    return int(shell(f"awk '/to-{network}:/ {{ print $3 }}' /proc/net/dev"))


def a_stopped_balancer_is_left_for_another(world: World) -> str:
    fleet = world.fleet(PUBLIC_IP, "--balancers", "4")
    world.laptop.join("wifi")
    connection, waits = world.connect(PUBLIC_IP), []
    connection.echo()
    # Every round stops the session's own balancer at least once.
    for _ in range(5):
        echoes = []
        for pid in fleet.balancer_pids:
            os.kill(pid, signal.SIGSTOP)
            echoes.append(connection.echo())
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.5)
        waits.append(f"{max(echoes):.0f}")
    return f"the longest echo of each round took {', '.join(waits)} ms"


def a_default_route_that_leads_nowhere_is_not_taken_until_it_answers(
    world: World,
) -> str:
    world.fleet(PUBLIC_IP)
    world.laptop.join("cell", metric=700)
    shell(f"""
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

    check(not runs_on_wifi(), "echoes crossed a network that should lead nowhere")
    shell("ip rule del pref 0")
    wait_until(runs_on_wifi, "the move to the mended network")
    return f"the longest echo took {longest:.0f} ms"


def an_ipv6_only_network_reaches_a_name_with_both_kinds_of_address(world: World) -> str:
    world.fleet(PUBLIC_IPV6)
    world.resolve(f"{PUBLIC_IP} {NAME}\n{PUBLIC_IPV6} {NAME}")
    world.join_ipv6_only_cell()
    return f"the first echo took {world.connect(NAME).echo():.0f} ms"


def cross_nat64(world: World, host: str, dns64: str) -> str:
    world.fleet(PUBLIC_IP)
    world.start_nat64()
    world.resolve(f"{PUBLIC_IP} {NAME}")
    world.laptop.join("wifi")
    connection = world.connect(host)
    connection.echo()
    world.laptop.leave("wifi")
    world.resolve(f"{PUBLIC_IP} {NAME}\n{dns64}")
    world.join_ipv6_only_cell()
    there = connection.echo()
    world.laptop.leave("cell")
    world.resolve(f"{PUBLIC_IP} {NAME}")
    world.laptop.join("wifi")
    return f"the move took {there:.0f} ms, and the move back {connection.echo():.0f} ms"


def a_session_to_a_name_survives_a_move_to_nat64(world: World) -> str:
    return cross_nat64(world, NAME, f"{NAT64}{PUBLIC_IP} {NAME}")


def a_session_to_an_ipv4_address_survives_a_move_to_nat64(world: World) -> str:
    return cross_nat64(world, PUBLIC_IP, f"{NAT64}192.0.0.170 ipv4only.arpa")


def a_name_is_followed_to_the_fleets_new_address(world: World) -> str:
    world.fleet(PUBLIC_IP, listen="0.0.0.0")
    world.resolve(f"{PUBLIC_IP} {NAME}")
    world.laptop.join("wifi")
    connection = world.connect(NAME)
    connection.echo()
    shell(f"ip address add 192.0.2.2 dev lo; ip address del {PUBLIC_IP}/32 dev lo")
    world.resolve(f"192.0.2.2 {NAME}")
    return f"the next echo on the same connection took {connection.echo():.0f} ms"


CASES: list[Callable[[World], str]] = [
    a_stopped_balancer_is_left_for_another,
    a_default_route_that_leads_nowhere_is_not_taken_until_it_answers,
    an_ipv6_only_network_reaches_a_name_with_both_kinds_of_address,
    a_session_to_a_name_survives_a_move_to_nat64,
    a_session_to_an_ipv4_address_survives_a_move_to_nat64,
    a_name_is_followed_to_the_fleets_new_address,
]


def main(homing: str, only: str = "") -> None:
    cases = {case.__name__: case for case in CASES}
    if only:
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
            print(f"{only}: {cases[only](World(homing, Path(scratch)))}")
        return
    alone = "timeout --signal=KILL 60 unshare --net --pid --mount-proc --kill-child"
    for name in cases:
        command = [*alone.split(), sys.executable, "-B", __file__, homing, name]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        check(run.returncode == 0, f"{name}\n{run.stdout}{run.stderr}")
        print(run.stdout.splitlines()[-1], flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
