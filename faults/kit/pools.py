"""A fleet that `homing init --for` has made, on a network that is not loopback's, with no other server."""

import itertools
import json
import socket
import socketserver
from pathlib import Path
from typing import Any

from rig import config, gateway
from rig.case import given, need
from rig.fleet import Node, setting
from rig.process import HOMING, Process, Word, run, sh

A, B, B6 = "192.0.2.1:4433", "192.0.2.2:4433", "[2001:db8::2]:4433"


def naming(word: str) -> str:
    """Starts a service that greets each connection with this word, and then echoes."""

    class Greeter(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            self.request.sendall(word.encode())
            while data := self.request.recv(65536):
                self.request.sendall(data)

    return gateway.serve(Greeter)


class PlainFleet:
    """Its balancers share port 4433 of every address."""

    def __init__(self, purpose: str, service: str, balancers: int = 2) -> None:
        sh("""ip address add 10.9.0.1/16 dev lo
              ip address add 192.0.2.1/24 dev lo
              ip address add 2001:db8::2/128 dev lo nodad""")
        self.home, self.numbers = Path("fleet").absolute(), itertools.count(1)
        self.config = self.home / "homing.toml"
        seeds = [f"--balancer=10.9.1.{n + 1}:4434" for n in range(balancers)]
        shape = f"--balancers={balancers}", "--backend-network=10.9.0.0/16", *seeds
        run(
            HOMING,
            "init",
            "--dir",
            self.home,
            "--for",
            purpose,
            "--to",
            service,
            *shape,
        )
        # The rig's namespaces have no default route.
        config.put(self.config, "balancer.routes_to", ["127.0.0.1"])

    def node(self, role: str, tunnel: str, *more: Word, program: Path = HOMING) -> Node:
        name = f"{role}{next(self.numbers)}"
        node = Node(self.home, name, tunnel, program, role, *more, shares_files=True)
        return node.start()

    def balancer(
        self, n: int, listen: str = "[::]:4433", program: Path = HOMING
    ) -> Node:
        more = "--listen", listen, *setting("balancer.shared=true")
        return self.node("balancer", f"10.9.1.{n}:4434", *more, program=program)

    def backend(
        self, n: int, service: str, *serves: str, program: Path = HOMING
    ) -> Node:
        named = [f"backend.serves={json.dumps(serves)}"] if serves else []
        more = setting(f'forward.to="{service}"', *named)
        return self.node("backend", f"10.9.2.{n}:5000", *more, program=program)

    def status(self) -> tuple[dict[str, Any], str]:
        """With what it fails for, if it does."""
        for _ in range(10):
            done = run(HOMING, "status", "--json", "--config", self.config, check=False)
            # On a busy machine no balancer may answer in time.
            if done.stdout:
                break
        need(done.returncode < 2, f"homing status says {done.stderr}")
        return json.loads(done.stdout), done.stderr * done.returncode

    def connect(self, public: str, *more: Word) -> tuple[Process, socket.socket]:
        """A connection to the service, by a new session to that address."""
        files = [f"--{it}={self.home / name}" for it, name in FILES.items()]
        argv = HOMING, "connect", public, "--name=localhost", *files, *more
        tunnel = Process("connect", *argv)
        line = given(tunnel.line(60), "homing connect did not start")
        port = int(line.split()[1].split(":")[1])
        return tunnel, socket.create_connection(("127.0.0.1", port), 60)

    def greeting(self, public: str, *more: Word) -> str:
        """What the service says there. It is empty if the dial fails."""
        tunnel, link = self.connect(public, *more)
        try:
            return link.recv(100).decode()
        except ConnectionError:
            return ""
        finally:
            link.close()
            tunnel.kill()


FILES = {"ca": "ca.pem", "cert": "client.pem", "key": "client.key"}
