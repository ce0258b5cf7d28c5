"""Bridges behind the manual's HAProxy recipe, and laptops with no UDP that run `homing connect`."""

import re
import socket
import threading
import time
from pathlib import Path

from rig import depot, gateway
from rig.case import need, until
from rig.fleet import Fleet, Node, setting, wait_ready
from rig.network import Device, listens
from rig.process import HOMING, ROOT, Process, run

PUBLIC_IP = "192.0.2.1"


def start_haproxy(bridges: list[Node], more: str = "") -> None:
    """`more` has options for each bridge."""
    manual = (ROOT / "docs/bridges.md").read_text()
    recipe = manual.split("```haproxy")[1].split("```")[0]
    recipe = re.sub(r"(?m)^ +server .*\n", "", recipe)
    recipe = recipe.replace("bind :", f"bind {PUBLIC_IP}:")
    for it in bridges:
        recipe += f"    server {it.name} {it.ip}:443 port {it.admin} {more}\n"
    Path("haproxy.cfg").write_text(recipe)
    Process("haproxy", "haproxy", "-n", 200, "-f", "haproxy.cfg")
    need(until(lambda: listens(PUBLIC_IP, 443), 30), "HAProxy did not start")


class Site:
    def __init__(self, bridges: int, backends: int = 1) -> None:
        self.device, self.fleet, self.laptops = Device("wifi"), Fleet(), 0
        run("ip", "address", "add", PUBLIC_IP, "dev", "lo")
        forward = f"forward.to={gateway.serve(gateway.Echo)}"
        self.fleet.start(1, backends, program=HOMING, settings=[forward])
        trust = setting('bridge.proxy_protocol_from=["127.0.0.0/8"]')
        self.bridges = [self.fleet.bridge(*trust).start() for _ in range(bridges)]
        wait_ready(*self.bridges)
        start_haproxy(self.bridges)
        self.mend = depot.block_udp("wifi")

    def counts(self) -> list[object]:
        def count(index: int) -> object:
            try:
                return int(self.bridges[index].metric("homing_bridge_phones"))
            except OSError:
                return "gone"

        return [count(it) for it in range(len(self.bridges))]


class Laptop:
    def __init__(self, site: Site) -> None:
        site.laptops += 1
        self.site, self.local, home = (
            site,
            f"127.0.0.1:{8000 + site.laptops}",
            site.fleet.home,
        )
        files = (
            "--ca",
            home / "ca.pem",
            "--cert",
            home / "client.pem",
            "--key",
            home / "client.key",
        )
        words = HOMING, "connect", f"{PUBLIC_IP}:443", "--listen", self.local, *files
        self.process = Process("connect", *site.device.enter, *words)
        need(self.process.line(60), "homing connect did not start")
        self.connection: socket.socket = site.device.dial(self.local)
        self.longest, self.error = 0.0, ""

    def echo(self) -> bool:
        began = time.monotonic()
        try:
            self.connection.sendall(b"x")
            self.error = "" if self.connection.recv(1) == b"x" else "it ended"
        except OSError as error:
            self.error = repr(error)
        self.longest = max(self.longest, time.monotonic() - began)
        return not self.error

    def chatter(self) -> None:
        def talk() -> None:
            while self.echo():
                time.sleep(0.05)

        threading.Thread(target=talk, daemon=True).start()
