#!/usr/bin/env python3
"""Tries the BIRD and BFD recipe against a Linux ECMP router, in network namespaces of its own.

Stock clients (aioquic) echo through three balancers while one after another fails. It fails unless
every session survives with every byte right, and it prints the longest that any of them waited.
It needs root. Usage: deploy/router/trial.py HOMING
"""

import asyncio
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from aioquic.asyncio.client import connect
from aioquic.quic.configuration import QuicConfiguration

HERE = Path(__file__).resolve().parent
PUBLIC = "203.0.113.7"
BALANCERS = {f"balancer{n}": f"10.0.0.{n}" for n in (1, 2, 3)}
BACKEND = "10.0.0.100"
SESSIONS = 36
PATIENCE_S = 60
ECHO_SERVICE = "socat TCP-LISTEN:7,bind=127.0.0.1,fork,backlog=64,nodelay PIPE"


def run(command: str, host: str | None = None) -> str:
    prefix = ["ip", "netns", "exec", host] if host else []
    return subprocess.check_output(prefix + command.split(), text=True)


def wire() -> None:
    """Makes this namespace the phones', with a router between it and the fleet's machines."""
    run("mount -t tmpfs none /run")
    run("ip netns add router")
    run("ip link add uplink type veth peer name phones netns router")
    run("ip address add 198.51.100.2/24 dev uplink")
    run("ip link set uplink up")
    run("ip route add default via 198.51.100.1")
    run("ip link add fleet up type bridge", "router")
    run("ip address add 10.0.0.254/24 dev fleet", "router")
    run("ip address add 198.51.100.1/24 dev phones", "router")
    run("ip link set phones up", "router")
    run("sysctl net.ipv4.ip_forward=1 net.ipv4.fib_multipath_hash_policy=1", "router")
    for host, ip in (BALANCERS | {"backend": BACKEND}).items():
        run(f"ip netns add {host}")
        run(
            f"ip link add {host} up master fleet type veth peer eth0 netns {host}",
            "router",
        )
        run(f"ip address add {ip}/24 dev eth0", host)
        run("ip link set eth0 up", host)
        run("ip link set lo up", host)
        run("ip route add default via 10.0.0.254", host)
    for host in BALANCERS:
        run(f"ip address add {PUBLIC}/32 dev lo", host)


class Fleet:
    """The processes. They all end with this one, which is the first of their PID namespace."""

    def __init__(self, homing: str, folder: Path) -> None:
        self.homing, self.folder = homing, folder
        self.balancers: dict[str, subprocess.Popen[bytes]] = {}
        seeds = " ".join(f"--balancer {ip}:4434" for ip in BALANCERS.values())
        run(f"{homing} init --dir {folder} {seeds} --backend-network 10.0.0.0/24")
        self.start_bird("router", (HERE / "router.conf").read_text())
        self.start(ECHO_SERVICE, "backend")
        forward = "--set forward.to=127.0.0.1:7 --set forward.anonymous=true"
        self.start_node("backend", f"backend --tunnel {BACKEND}:5000 {forward}")
        for host, ip in BALANCERS.items():
            recipe = (HERE / "balancer.conf").read_text()
            self.start_bird(host, recipe.replace("OWN = 10.0.0.1", f"OWN = {ip}"))
            self.start(
                f"{HERE}/homing-announce 127.0.0.1:9464 -s {folder}/{host}.ctl", host
            )
            self.start_balancer(host)

    def start(self, command: str, host: str) -> subprocess.Popen[bytes]:
        with (self.folder / "log").open("a") as log:
            argv = ["ip", "netns", "exec", host, *command.split()]
            return subprocess.Popen(argv, stdout=log, stderr=log)

    def start_bird(self, host: str, config: str) -> None:
        name = self.folder / host
        name.with_suffix(".conf").write_text(config)
        self.start(f"bird -f -c {name}.conf -s {name}.ctl", host)

    def start_node(self, host: str, arguments: str) -> subprocess.Popen[bytes]:
        files = f"--config {self.folder}/homing.toml --state {self.folder}/{host}"
        return self.start(f"{self.homing} {arguments} {files} --threads 1", host)

    def start_balancer(self, host: str) -> None:
        arguments = f"balancer --tunnel {BALANCERS[host]}:4434 --set balancer.drain=2s"
        self.balancers[host] = self.start_node(host, arguments)

    def forwarded(self, host: str) -> int:
        metrics = run("curl --silent --noproxy * http://127.0.0.1:9464/metrics", host)
        counter = 'homing_forwarded_packets_total{to="backend"} '
        return int(metrics.split(counter)[1].split()[0])


def next_hops() -> set[str]:
    routes = json.loads(run(f"ip -json route show {PUBLIC}", "router"))
    return {
        hop["gateway"] for route in routes for hop in route.get("nexthops", [route])
    }


def is_withdrawn(ip: str) -> bool:
    return ip not in next_hops()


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


async def trial(fleet: Fleet) -> None:
    everyone = set(BALANCERS.values())
    await until("all are announced", lambda: next_hops() == everyone)
    phones = [Phone() for _ in range(SESSIONS)]
    talks = [
        asyncio.create_task(phone.talk(fleet.folder / "ca.pem")) for phone in phones
    ]
    await all_echo(phones)
    if not all(fleet.forwarded(host) for host in BALANCERS):
        sys.exit("the ports of one address were not spread over all the balancers")

    def send(number: signal.Signals) -> Callable[[str], object]:
        return lambda host: fleet.balancers[host].send_signal(number)

    def plug(state: str) -> Callable[[str], object]:
        return lambda host: run(f"ip link set {host} {state}", "router")

    def restart(host: str) -> None:
        fleet.balancers[host].wait()
        fleet.start_balancer(host)

    faults = {
        "killed": (send(signal.SIGKILL), restart),
        "frozen": (send(signal.SIGSTOP), send(signal.SIGCONT)),
        "machine lost": (plug("nomaster"), plug("master fleet")),
        "drained": (send(signal.SIGTERM), restart),
    }
    for name, (make, mend) in faults.items():
        waits = []
        for host, ip in BALANCERS.items():
            make(host)
            await until(f"{host} is withdrawn", partial(is_withdrawn, ip))
            waits.append(await all_echo(phones))
            await asyncio.to_thread(mend, host)
            await until(f"{host} is announced", lambda: next_hops() == everyone)
            await all_echo(phones)
        print(
            f"{name}: the longest waits were",
            ", ".join(f"{it * 1000:.0f}" for it in waits),
            "ms",
        )
    if any(talk.done() for talk in talks):
        sys.exit("a session ended")


def main(homing: str) -> None:
    if os.getpid() != 1:
        isolate = [
            "unshare",
            "--net",
            "--pid",
            "--fork",
            "--mount-proc",
            "--kill-child",
        ]
        os.execvp("unshare", [*isolate, sys.executable, __file__, homing])
    wire()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        try:
            asyncio.run(trial(Fleet(str(Path(homing).resolve()), Path(folder))))
        except BaseException:
            print((Path(folder) / "log").read_text()[-4000:], file=sys.stderr)
            raise


if __name__ == "__main__":
    main(*sys.argv[1:])
