"""Tries the BIRD and BFD recipe against a Linux ECMP router, in network namespaces of its own.

Stock clients (aioquic) echo through three balancers while one after another fails. It fails unless
the router uses the best grade that is present and every session survives with every byte right. It prints
the longest that any of them waited.
Run it with `rig/run`. It needs Debian's bird2 and socat.
"""

import asyncio
import json
import random
import signal
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from aioquic.asyncio.client import connect
from aioquic.quic.configuration import QuicConfiguration

from rig.fleet import Fleet, Node, setting, total
from rig.network import Device, Switch
from rig.process import HOMING, Process, sh

HERE = Path(__file__).resolve().parent
PUBLIC = "203.0.113.7"
BALANCERS = {f"balancer{n}": f"10.0.0.{n}" for n in (1, 2, 3)}
BACKEND = "10.0.0.100"
# It joins once the sessions are open, and is cut off together with one balancer.
LATE_BACKEND = "10.0.0.101"
PHONES = "10.1.0.1"
SESSIONS = 36
PATIENCE_S = 60
ECHO_SERVICE = "socat TCP-LISTEN:7,bind=127.0.0.1,fork,backlog=64,nodelay PIPE"


class Site:
    """The sandbox is the phones' namespace, and a router lies between it and the fleet's machines."""

    def __init__(self) -> None:
        self.router = Device("phones")
        self.router.sh(
            "sysctl -q net.ipv4.ip_forward=1 net.ipv4.fib_multipath_hash_policy=1"
        )
        sh("ip route add default via 10.1.0.2")
        self.switch = Switch("10.0.0.254", 24, self.router)
        seeds = [f"{ip}:4434" for ip in BALANCERS.values()]
        self.fleet = Fleet(seeds, network="10.0.0.0/24")
        self.machines: dict[str, Device] = {}
        self.nodes: dict[str, Node] = {}
        start_bird("router", self.router, (HERE / "router.conf").read_text())
        self.start_backend("backend", BACKEND)
        for host, ip in BALANCERS.items():
            more = setting("balancer.drain=2s", f'balancer.routes_to=["{PHONES}"]')
            machine = self.start_node(host, f"{ip}:4434", "balancer", *more)
            machine.sh(f"ip address add {PUBLIC}/32 dev lo")
            recipe = (HERE / "balancer.conf").read_text()
            start_bird(host, machine, recipe.replace("OWN = 10.0.0.1", f"OWN = {ip}"))
            announce = HERE / "homing-announce", f"127.0.0.1:{self.nodes[host].admin}"
            Process("announce", *machine.enter, *announce, "-s", f"{host}.ctl")

    def start_backend(self, host: str, ip: str) -> None:
        forward = setting("forward.to=127.0.0.1:7", "forward.anonymous=true")
        machine = self.start_node(host, f"{ip}:5000", "backend", *forward)
        Process("echo", *machine.enter, *ECHO_SERVICE.split())

    def start_node(self, host: str, tunnel: str, *words: str) -> Device:
        machine = self.machines[host] = self.switch.plug(host, tunnel.split(":")[0])
        machine.sh(f"ip route add default via {self.switch.gateway}")
        node = Node(self.fleet.home, host, tunnel, *machine.enter, HOMING, *words)
        self.nodes[host] = node.start()
        return machine

    def lose_uplink(self, host: str) -> None:
        """The router gets nothing from this machine, which still reaches the fleet and has its routes."""
        link = json.loads(self.machines[host].sh("ip -json link show eth0"))[0]
        drop(self.router, f"ether saddr {link['address']}")

    def cut_zone(self, host: str) -> None:
        """It reaches the router and the late backend, and those two machines reach no other node."""
        others = {*BALANCERS.values(), BACKEND} - {BALANCERS[host]}
        for name in host, "late":
            listed = ", ".join(others)
            drop(self.machines[name], f"ip saddr {{ {listed} }}")
        for name, machine in self.machines.items():
            if name not in (host, "late"):
                drop(machine, f"ip saddr {{ {BALANCERS[host]}, {LATE_BACKEND} }}")

    def heal(self, _: str) -> None:
        for machine in self.router, *self.machines.values():
            machine.sh("nft flush ruleset")

    def grade(self, host: str) -> str:
        url = f"http://127.0.0.1:{self.nodes[host].admin}/ready"
        return self.machines[host].sh(f"curl --silent --noproxy '*' {url}").strip()

    def forwarded(self, host: str) -> float:
        url = f"http://127.0.0.1:{self.nodes[host].admin}/metrics"
        metrics = self.machines[host].sh(f"curl --silent --noproxy '*' {url}")
        return total(metrics, 'homing_forwarded_packets_total{to="backend"} ')

    def next_hops(self) -> set[str]:
        routes = json.loads(self.router.sh(f"ip -json route show {PUBLIC}"))
        return {hop["gateway"] for it in routes for hop in it.get("nexthops", [it])}

    def is_withdrawn(self, ip: str) -> bool:
        return ip not in self.next_hops()


def drop(machine: Device, match: str) -> None:
    chain = f"chain in {{ type filter hook prerouting priority 0; {match} drop; }}"
    machine.sh(f"nft 'table inet fault {{ {chain}; }}'")


def start_bird(name: str, machine: Device, settings: str) -> None:
    Path(f"{name}.conf").write_text(settings)
    files = "-c", f"{name}.conf", "-s", f"{name}.ctl"
    Process("bird", *machine.enter, "bird", "-f", *files)


async def until(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not await asyncio.to_thread(holds):
        if time.monotonic() > deadline:
            sys.exit(f"gave up waiting until {what}")
        await asyncio.sleep(0.1)


class Phone:
    """One stock session that never changes its port, and echoes twenty times a second."""

    def __init__(self) -> None:
        self.echoes = 0
        self.longest_s = 0.0

    async def talk(self, ca_file: Path) -> None:
        config = QuicConfiguration(
            alpn_protocols=["homing/tcp"], server_name="localhost", cafile=str(ca_file)
        )
        async with connect(PUBLIC, 443, configuration=config) as session:
            reader, writer = await session.create_stream()
            while True:
                sent, began = random.randbytes(64), time.monotonic()
                writer.write(sent)
                if await reader.readexactly(len(sent)) != sent:
                    sys.exit("the bytes came back changed")
                self.longest_s = max(self.longest_s, time.monotonic() - began)
                self.echoes += 1
                await asyncio.sleep(0.05)


async def all_echo(phones: list[Phone]) -> float:
    """Waits for two more echoes on every session. Gives the longest wait since the last call."""
    before = [(phone, phone.echoes) for phone in phones]
    await until(
        "every session echoes", lambda: all(it.echoes > n + 1 for it, n in before)
    )
    longest = max(phone.longest_s for phone in phones)
    for phone in phones:
        phone.longest_s = 0
    return longest


async def use_the_best_that_is_left(site: Site, phones: list[Phone]) -> None:
    """Of a dead balancer, one with no route to phones and one with no quorum, the last takes everything."""
    dead, unfit, degraded = BALANCERS
    site.nodes[dead].signal(signal.SIGKILL)
    site.machines[unfit].sh("ip route delete default")
    for near, far in (unfit, degraded), (degraded, unfit):
        drop(site.machines[near], f"ip saddr {BALANCERS[far]}")
    await until("one is degraded", lambda: site.grade(degraded) == "degraded")
    await until("it alone is used", lambda: site.next_hops() == {BALANCERS[degraded]})
    await all_echo(phones)
    if any(site.next_hops() != {BALANCERS[degraded]} for _ in range(20)):
        sys.exit("the degraded balancer did not keep the traffic")
    site.nodes[degraded].signal(signal.SIGKILL)
    await until("the unfit one is used", lambda: site.next_hops() == {BALANCERS[unfit]})
    site.machines[unfit].sh(f"ip route add default via {site.switch.gateway}")
    await all_echo(phones)


async def trial(site: Site) -> None:
    everyone = set(BALANCERS.values())
    await until("all are announced", lambda: site.next_hops() == everyone)
    phones = [Phone() for _ in range(SESSIONS)]
    talks = [asyncio.create_task(phone.talk(site.fleet.ca)) for phone in phones]
    await all_echo(phones)
    if not all(site.forwarded(host) for host in BALANCERS):
        sys.exit("the ports of one address were not spread over all the balancers")

    await asyncio.to_thread(site.start_backend, "late", LATE_BACKEND)

    def send(number: signal.Signals) -> Callable[[str], object]:
        return lambda host: site.nodes[host].signal(number)

    def plug(state: str) -> Callable[[str], object]:
        return lambda host: site.router.sh(f"ip link set {host} {state}")

    def route(action: str) -> Callable[[str], object]:
        command = f"ip route {action} default via {site.switch.gateway}"
        return lambda host: site.machines[host].sh(command)

    def restart(host: str) -> None:
        site.nodes[host].process.child.wait()
        site.nodes[host].start()

    faults = {
        "killed": (send(signal.SIGKILL), restart),
        "frozen": (send(signal.SIGSTOP), send(signal.SIGCONT)),
        "machine lost": (plug("nomaster"), plug("master switch")),
        "drained": (send(signal.SIGTERM), restart),
        "dead uplink": (site.lose_uplink, site.heal),
        "lost route": (route("delete"), route("add")),
        "zone cut off": (site.cut_zone, site.heal),
    }
    for name, (make, mend) in faults.items():
        waits = []
        for host, ip in BALANCERS.items():
            make(host)
            await until(f"{host} is withdrawn", partial(site.is_withdrawn, ip))
            waits.append(await all_echo(phones))
            await asyncio.to_thread(mend, host)
            await until(f"{host} is announced", lambda: site.next_hops() == everyone)
            await all_echo(phones)
        print(
            f"{name}: the longest waits were",
            ", ".join(f"{it * 1000:.0f}" for it in waits),
            "ms",
        )
    await use_the_best_that_is_left(site, phones)
    if any(talk.done() for talk in talks):
        sys.exit("a session ended")


if __name__ == "__main__":
    asyncio.run(trial(Site()))
