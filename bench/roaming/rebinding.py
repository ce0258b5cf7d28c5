"""Times updates to real couriers behind the kernel's NAT, which rebinds, while balancers are killed.

    rig/run bench/roaming/rebinding.py shared|known-as|own [ROUNDS]

shared     Both balancers have the public address, and the router spreads flows over them.
known-as   The router translates it to each balancer's own, and `balancer.known_as` tells them so.
own        The same, and they are not told.

The rates are those of scenarios/pelican-slice.toml for each phone, with no photos and no moves but
rebindings. In each round of 50 s, one of the two balancers is dead for 2 s, and the router notices
after 1 s. It needs `conntrack`, and $HOMING needs `fault-probe` beside it.
"""

import asyncio
import json
import math
import random
import re
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nats
from link import Conditions, Link

from rig.case import need
from rig.fleet import Fleet, Node, setting, wait_ready
from rig.nats import Nats
from rig.network import Device, Switch
from rig.postgres import Ledger
from rig.process import HOMING, Process, Word, run, sh

PUBLIC, ROUTER, BALANCERS = "192.0.2.1", "10.8.0.1", ["10.8.0.2", "10.8.0.3"]
WIFI = [Conditions(rtt, 1e6, 0.005, 0.002) for rtt in (0.018, 0.025, 0.032)]
CELL = [Conditions(rtt, 1e6, 0.015, 0.005) for rtt in (0.048, 0.065, 0.082)]
PHONES_A_CARRIER = 100
UPDATE_EVERY, REBIND_EVERY = 6, 167
ROUND, KILLED_AT, FAILOVER, DEAD_FOR = 50, 25, 1, 2
# The phones connect, and a last update that takes longer counts as never read.
RAMP, SETTLE = 15, 15


class Router:
    """It keeps no state, and chooses by a hash of the phone's address and port."""

    def __init__(self, translates: bool) -> None:
        self.translates, self.switch = translates, Switch(ROUTER, 24)
        sh("""sysctl -qw net.ipv4.ip_forward=1 net.ipv4.fib_multipath_hash_policy=1
            sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.switch.rp_filter=0""")

    def serve(self, ips: list[str]) -> None:
        if not self.translates:
            hops = " ".join(f"nexthop via {it}" for it in ips)
            sh(f"ip route replace {PUBLIC} {hops}")
            return
        choice = ", ".join(f"{n} : {ip}" for n, ip in enumerate(ips))
        pick = f"jhash ip saddr . udp sport mod {len(ips)} seed 1 map {{ {choice} }}"
        rules = f"""type filter hook prerouting priority -300;
            ip daddr {PUBLIC} udp dport 4433 ip daddr set {pick};
            iifname switch udp sport 4433 ip saddr set {PUBLIC};"""
        table = "table ip router"
        run("nft", f"{table}; delete {table}; {table} {{ chain in {{ {rules} }}; }}")


class Carrier:
    """Phones in one namespace, a NAT in the next, and a link from there to the router."""

    def __init__(self, number: int, conditions: Conditions, fleet: Fleet) -> None:
        self.nat, self.output = Device(), Path(f"read{number}")
        phones = Switch("100.64.0.1", 24, self.nat).plug("phones", "100.64.0.2")
        phones.sh("ip route add default via 100.64.0.1")
        Link(self.nat, "radio", 1, number, conditions)
        self.nat.sh("""sysctl -qw net.ipv4.ip_forward=1
            nft 'table ip nat {
                chain out { type nat hook postrouting priority 100; oifname radio masquerade random; };
                chain in { type filter hook input priority 0; iifname radio drop; }; }'""")
        self.drivers = [f"d{number}-{it}" for it in range(PHONES_A_CARRIER)]
        probe = f"{HOMING.parent}/fault-probe drivers {PUBLIC}:4433 {fleet.ca}".split()
        self.argv: list[Word] = [*phones.enter, *probe, *map(fleet.token, self.drivers)]

    def start(self) -> None:
        Process("drivers", *self.argv, output=self.output)

    def rebind(self) -> int:
        """Forgets a second's worth of its mappings, and says how many."""
        flows = self.nat.sh("conntrack -L -p udp").splitlines()
        ports = [found[1] for it in flows if (found := re.search(r"sport=(\d+)", it))]
        chosen = [it for it in ports if random.random() < 1 / REBIND_EVERY]
        for port in chosen:
            forget = "conntrack", "-D", "-p", "udp", "--sport", port
            run(*self.nat.enter, *forget, check=False)
        return len(chosen)


def start_balancer(fleet: Fleet, router: Router, ip: str, way: str) -> Node:
    machine = router.switch.plug(f"port{ip[-1]}", ip)
    machine.sh(f"ip route add default via {ROUTER}")
    if not router.translates:
        machine.sh(f"ip address add {PUBLIC} dev lo")
    told = setting(f"balancer.known_as={PUBLIC}:4433") if way == "known-as" else []
    node = fleet.balancer(*told, listen=f"{ip if router.translates else PUBLIC}:4433")
    node.argv, node.admin_ip = [*machine.enter, *node.argv], ip
    node.set_option("--tunnel", f"{ip}:4434")
    node.set_option("--admin", f"{ip}:{node.admin}")
    return node.start()


def kill_balancers(fleet: Fleet, router: Router, rounds: int) -> list[float]:
    began, kills = time.time(), []
    for nth in range(rounds):
        time.sleep(began + nth * ROUND + KILLED_AT - time.time())
        victim = fleet.balancers[nth % 2]
        kills.append(time.time())
        victim.process.kill()
        time.sleep(FAILOVER)
        router.serve([it for it in BALANCERS if it != victim.admin_ip])
        time.sleep(DEAD_FOR - FAILOVER)
        victim.lose_state()
        wait_ready(victim.start())
        router.serve(BALANCERS)
    return kills


def rebind(carrier: Carrier, end: float) -> int:
    count, due = 0, time.time() + random.random()
    while due < end:
        time.sleep(max(0, due - time.time()))
        count, due = count + carrier.rebind(), due + 1
    return count


async def push(url: str, drivers: list[str], end: float) -> list[int]:
    """Gives the time of each update's writing, which is also its name."""
    client, written, due = await nats.connect(url), [0], time.time()
    answers = await client.subscribe("answers")
    while (due := due + random.expovariate(len(drivers) / UPDATE_EVERY)) < end:
        await asyncio.sleep(due - time.time())
        written.append(max(time.time_ns() // 1000, written[-1] + 1))
        subject, name = f"homing.update.{random.choice(drivers)}", str(written[-1])
        body = name.ljust(1000).encode()
        await client.publish(subject, body, "answers", {"Homing-Sequence": name})
    await asyncio.sleep(SETTLE)
    came = [await answers.next_msg() for _ in range(answers.pending_msgs)]
    print("Dispatch said:", dict(Counter(json.loads(it.data)["result"] for it in came)))
    await client.close()
    return written[1:]


def show(name: str, waits: list[float]) -> None:
    shares = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "longest": 1}
    ranked = sorted(waits)
    figures = (
        f"{label} {ranked[math.ceil(share * len(ranked)) - 1] / 1000:,.0f} ms"
        for label, share in shares.items()
    )
    print(f"{name}: {len(waits):,} updates,", ", ".join(figures))


def main(way: str, rounds: int) -> None:
    need(way in ("shared", "known-as", "own"), __doc__)
    router, url = Router(translates=way != "shared"), Nats().start().url
    fleet = Fleet(
        [f"{it}:4434" for it in BALANCERS], ledger=Ledger(), network="10.8.0.0/24"
    )
    for ip in BALANCERS:
        start_balancer(fleet, router, ip, way)
    for port in 5000, 5001:
        backend = fleet.backend(*setting(f"dispatch.nats={url}"), program=HOMING)
        backend.set_option("--tunnel", f"{ROUTER}:{port}")
        backend.start()
    wait_ready(*fleet.nodes)
    router.serve(BALANCERS)
    carriers = [Carrier(n, it, fleet) for n, it in enumerate(WIFI + CELL)]
    for carrier in carriers:
        carrier.start()
    time.sleep(RAMP)

    end, drivers = (
        time.time() + rounds * ROUND,
        [d for it in carriers for d in it.drivers],
    )
    with ThreadPoolExecutor(1 + len(carriers)) as threads:
        killing = threads.submit(kill_balancers, fleet, router, rounds)
        rebinding = [threads.submit(rebind, it, end) for it in carriers]
        written = asyncio.run(push(url, drivers, end))

    lines = (line for it in carriers for line in it.output.read_text().splitlines())
    read = {int(name): int(at) for name, at in map(str.split, lines)}
    waits = {it: read.get(it, math.inf) - it for it in written}
    kills = killing.result()
    calm = [it for it in written if all(abs(it / 1e6 - at - 2) > 4 for at in kills)]
    print(f"{way}: {sum(it.result() for it in rebinding)} rebindings, {rounds} kills")
    print(f"Never read: {len(waits.keys() - read.keys())}. None is sent twice.")
    show("All", list(waits.values()))
    show("Away from the kills", [waits[it] for it in calm])


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]) if sys.argv[2:] else 4)
