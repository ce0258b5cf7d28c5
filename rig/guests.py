"""Other QUIC servers behind sidecars, each node on a machine of its own.

The sandbox's own namespace is the router, and holds the phones' addresses.
"""

import json
import sys
from dataclasses import dataclass
from pathlib import Path

from rig import config
from rig.case import given, need, until
from rig.fleet import Node, setting
from rig.network import Device, Switch
from rig.process import EXAMPLES, HOMING, ROOT, Process, Server, Word, run, sh

ENVOY = ROOT / ".tools/envoy/envoy/_bin/envoy"
QUINN = EXAMPLES / "quinn_server"
# `crates/homing-ids/examples/s2n-quic/build` puts it there.
S2N_QUIC = ROOT / "target/s2n-quic/debug/s2n_quic_server"


@dataclass(frozen=True)
class Outcome:
    """How many sessions answered, and what became of the others. `wrong` are answers that gave a
    session an address that it never had, and `labels` name the keys of the IDs in use."""

    live: int
    silent: int
    ends: dict[str, int]
    wrong: list[str]
    labels: list[int]


class Roamers(Process):
    """See `roamers.py`."""

    def __init__(self, public: str, alpn: str, ca: Path, count: int) -> None:
        words: list[Word] = [sys.executable, "-m", "rig.roamers", public, alpn, ca]
        super().__init__("roamers", *words, count)
        self.public, self.count = public, count

    def outcome(self) -> Outcome:
        return Outcome(**json.loads(given(self.line(120), "the clients are stuck")))

    def do(self, command: str) -> Outcome:
        self.tell(command)
        return self.outcome()


def ip_of(address: str) -> str:
    return address.rpartition(":")[0].strip("[]")


class Network(Switch):
    """Machine 10.0.A.B is also fd00::A:B."""

    def __init__(self) -> None:
        sh("""sysctl -qw net.ipv4.fib_multipath_hash_policy=1 net.ipv6.fib_multipath_hash_policy=1
            sysctl -qw net.ipv6.ip_nonlocal_bind=1 net.ipv6.conf.default.accept_dad=0
            sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0
            ip route add local 100.64.0.0/10 dev lo; ip route add local fd64::/48 dev lo""")
        super().__init__("10.0.0.254", 16)
        sh("ip address add fd00::254/64 dev switch nodad")

    def machine(self, ip: str) -> Device:
        machine = self.plug(ip, ip)
        machine.sh(f"""ip address add {as_v6(ip)}/64 dev eth0 nodad
            sysctl -qw net.ipv4.conf.all.rp_filter=1 net.ipv4.conf.default.rp_filter=1
            ip route add default via 10.0.0.254; ip route add default via fd00::254""")
        return machine

    def route(self, public: str, *ips: str) -> None:
        hops = [as_v6(it) if "[" in public else it for it in ips]
        via = " ".join(f"nexthop via {it}" for it in hops)
        sh(f"ip route replace {ip_of(public)} {via}")


def as_v6(ip: str) -> str:
    return "fd00::" + ":".join(ip.split(".")[2:])


class Guest(Server):
    """A server, with its `sidecar` and their `machine`."""

    def __init__(self, sidecar: Node, machine: Device, *argv: Word) -> None:
        super().__init__(f"server-{sidecar.ip}", *argv, enter=machine.enter)
        self.sidecar, self.machine = sidecar, machine

    def is_up(self) -> bool:
        """For a moment after a restart, the sidecar still speaks of the server before."""
        listens = self.machine.sh("ss -Hlun sport = :443")
        return bool(listens) and self.sidecar.is_ready()

    def serve_files(self, port: int) -> Process:
        """Serves the working folder by HTTP on its machine."""
        words = *self.machine.enter, sys.executable, "-m", "http.server", str(port)
        files = Process("files", *words)
        need(until(lambda: f":{port}" in self.machine.sh("ss -ltn"), 60), "no files")
        return files


def download(public: str, name: str) -> Path:
    """Fetches a file with ngtcp2's client."""
    Path("got").mkdir(exist_ok=True)
    client = "gtlsclient", "--quiet", "--exit-on-all-streams-close", "--download=got"
    run(*client, ip_of(public), 443, f"https://localhost/{name}")
    return Path("got", name)


class Site:
    """Two balancers, which both have each of the `publics`."""

    def __init__(self, *publics: str) -> None:
        self.network, self.publics = Network(), publics
        self.home = Path("fleet").absolute()
        self.config, self.ca = self.home / "homing.toml", self.home / "ca.pem"
        self.files = self.home / "server.pem", self.home / "server.key"
        self.machines: dict[str, Device] = {}
        ips = ["10.0.0.1", "10.0.0.2"]
        init = ["--for", "own", "--balancers", "2", "--backend-network", "10.0.1.0/24"]
        seeds = [f"--balancer={it}:4434" for it in ips]
        run(HOMING, "init", "--dir", self.home, *init, *seeds)
        config.put(self.config, "balancer.xdp", "off")
        self.balancers = [self.node(it, 4434, HOMING, "balancer") for it in ips]
        for balancer in self.balancers:
            for ip in {ip_of(it) for it in publics}:
                self.machines[balancer.ip].sh(f"ip address add {ip} dev lo")
            balancer.start()
        self.route_to(*self.balancers)

    def node(self, ip: str, port: int, program: Path, role: str, *more: Word) -> Node:
        self.machines[ip] = self.network.machine(ip)
        argv = *self.machines[ip].enter, program, role, *more
        return Node(self.home, f"{role}-{ip}", f"{ip}:{port}", *argv, admin_ip=ip)

    def next_ip(self) -> str:
        return f"10.0.1.{len(self.machines) - 1}"

    def route_to(self, *balancers: Node) -> None:
        for public in self.publics:
            self.network.route(public, *(it.ip for it in balancers))

    def sidecar(self, public: str, *settings: str) -> tuple[Node, Path]:
        """Also gives the folder of its server's keys, once they are there."""
        ip = self.next_ip()
        ids = Path(f"ids-{ip}").absolute()
        more: list[Word] = [
            "--ids",
            ids,
            *setting(f'backend.serves=["{public}"]', *settings),
        ]
        node = self.node(ip, 5000, HOMING, "sidecar", *more).start()
        need(until((ids / "ids").exists, 60), f"no keys: {node.process.log()}")
        return node, ids

    def envoy(
        self, public: str, *settings: str, upstream: int = 0, gro: bool = True
    ) -> Guest:
        """With an `upstream` port, it passes requests to that on its own machine."""
        node, ids = self.sidecar(public, *settings)
        text = (ROOT / "deploy/envoy.yaml").read_text()
        text = text.replace("/run/homing-sidecar", str(ids))
        # Another balancer sends to the server's own address.
        text = text.replace("203.0.113.7", '"::"' if "[" in public else "0.0.0.0")
        text = text.replace("filename: server.", f"filename: {self.home}/server.")
        text = text.replace("prefer_gro: true", f"prefer_gro: {json.dumps(gro)}")
        if upstream:
            to = {"socket_address": {"address": "127.0.0.1", "port_value": upstream}}
            ends = [{"lb_endpoints": [{"endpoint": {"address": to}}]}]
            load = {"cluster_name": "up", "endpoints": ends}
            text += (
                f"  clusters: {json.dumps([{'name': 'up', 'load_assignment': load}])}"
            )
            route = "route: {cluster: up, timeout: 0s}"
            text = text.replace("direct_response: {status: 200}", route)
        (file := Path(f"envoy-{node.ip}.yaml")).write_text(text)
        more = ["--concurrency", "2", "--disable-hot-restart", "--log-level", "warn"]
        return Guest(node, self.machines[node.ip], ENVOY, "-c", file, *more).start()

    def example(
        self, public: str, *settings: str, program: Path = QUINN, lifetime: int = 0
    ) -> Guest:
        """One of the examples of `homing-ids`. quinn's takes a `lifetime` for its IDs, in seconds."""
        node, ids = self.sidecar(public, *settings)
        words: list[Word] = [public, *self.files, ids, *([lifetime] * bool(lifetime))]
        return Guest(node, self.machines[node.ip], program, *words).start()

    def remove_homing(self, *guests: Guest) -> None:
        """Leaves the servers with their address, and the balancers' machines empty."""
        for node in *self.balancers, *(it.sidecar for it in guests):
            node.kill()
        for guest in guests:
            guest.machine.sh(f"""ip link delete homing5000
                ip address add {ip_of(self.publics[0])} dev lo""")

    def homing(self, *words: str) -> tuple[int, str]:
        done = run(HOMING, *words, "--config", self.config, check=False)
        return done.returncode, done.stdout + done.stderr

    def roamers(self, public: str, alpn: str, count: int) -> Roamers:
        return Roamers(public, alpn, self.ca, count)
