"""A fleet with its ledger, store, NATS cluster, router, phones and dispatcher."""

import hashlib
import json
import os
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass, field
from pathlib import Path
from time import monotonic as now
from time import sleep

from audit import release
from recorder import firewall
from recorder.members import App, Member, Node, Notes
from rig import bucket, config, nats, network, photos, postgres
from rig.case import need, until
from rig.fleet import Fleet
from rig.process import HOMING, Word, sh

PHONES = HOMING.with_name("recorder-phones")
HOST, PUBLIC, OUTSIDE = "10.0.255.254", "203.0.113.7", "100.64.0.0/10"
# Each kind of app's first phone, and how many it has.
APPS = {
    "prober": (0, 62),
    "stock": (500, 20),
    "uploader": (1000, 200),
    "queue": (2000, 92),
    "racer": (3000, 36),
}
KINDS = "ping", "arrived", "departed", "photo", "gone"
STREAM = "E"
SERVICES = "nats", "store", "ledger"


@dataclass(frozen=True)
class Plan:
    store: str = "folder"
    balancers: int = 3
    backends: int = 4
    settings: dict[str, object] = field(default_factory=dict)
    saves_pings: bool = True
    packs: bool = False
    # Half of the tries go through doors, and a topic gets updates.
    has_doors: bool = False
    # The nodes and the phones begin as the last release.
    starts_released: bool = False
    scale: float = 1
    # Phones that leave soon and dial again.
    visitors: int = 0
    # How an app with a folder takes updates, if it needs time to show them: `recv` or `peek`.
    screen: str = ""
    # Only the rules that need no speed judge it, and each must catch a planted fault.
    is_untimed: bool = False
    # For random faults: how long they go on, and words of the names of those to draw.
    seconds: float = 150
    only: str = ""


def phones_of(kind: str, scale: float) -> tuple[int, int]:
    """The first, and how many. The queue's last phones send items, so a smaller site keeps those."""
    first, usual = APPS[kind]
    whole, count = (int(usual * it) // 3 * 3 for it in (1, scale))
    return first + max(0, whole - count) * (kind == "queue"), count


class Site:
    """It runs once it is made, in a sandbox."""

    def __init__(self, name: str, plan: Plan, record: Path) -> None:
        self.plan, self.record, self.notes = plan, record, Notes(record)
        self.notes.add("scenario", name=name, unix=time.time(), **asdict(plan))
        self.lock, self.routed = threading.RLock(), 0
        self.pinned: set[Node] = set()
        self.phones = release.RECORDER_PHONES if plan.starts_released else PHONES
        os.environ |= {"SCREEN": plan.screen, "GOGC": "2000", "GOMEMLIMIT": "1GiB"}
        os.environ["TOPIC"] = "depot" * plan.has_doors
        sh(f"""ip route add local {OUTSIDE} dev lo
            sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0""")
        self.switch = network.Switch(HOST, 16)
        self.start_nats()
        self.start_ledger()
        self.start_store()
        self.start_nodes()
        self.start_apps()

    def start_nats(self) -> None:
        """Backends use two servers, which may fail. The dispatcher has a third, which never does."""
        servers = [nats.Nats(0, host=HOST)]
        for n in 1, 2:
            ip = f"10.0.200.{n}"
            enter = self.switch.plug(f"f-nats{n}", ip).enter
            servers.append(nats.Nats(n, host=ip, enter=enter))
        members = [Member(self.notes, f"nats{n}", it) for n, it in enumerate(servers)]
        self.nats, self.nats_urls = members[1:], [it.url for it in nats.join(*servers)]
        subjects = (
            f"homing.{kind}.*"
            for kind in KINDS
            if kind != "ping" or self.plan.saves_pings
        )
        servers[0].add_stream(
            STREAM,
            *subjects,
            "homing.pings.*",
            replicas=3,
            duplicate_window=600 * 10**9,
        )

    def start_ledger(self) -> None:
        ips = "10.0.201.1", "10.0.201.2"
        servers = [
            postgres.Postgres(ip, self.switch.plug(f"f-ledger{n}", ip).enter)
            for n, ip in enumerate(ips)
        ]
        self.ledgers = [
            Member(self.notes, f"ledger{n}", it) for n, it in enumerate(servers)
        ]
        self.ledger = postgres.Ledger(servers=servers)

    @property
    def primary(self) -> Member:
        return next(it for it in self.ledgers if it.server is self.ledger.primary)

    def start_store(self) -> None:
        """The fleet's files are made here too, since they name the store."""
        self.store: Member | None = None
        seeds = [f"10.0.0.{n + 1}:4434" for n in range(self.plan.balancers)]
        if self.plan.store == "folder":
            self.where = str(Path("photos").absolute())
            sh("mkdir photos; mount -t tmpfs -o size=3g,mode=700 none photos")
            folder, endpoints = Path(self.where), []
        else:
            is_minio = self.plan.store == "minio"
            server = (
                bucket.Minio(host=HOST).start()
                if is_minio
                else bucket.Garage(1, HOST).nodes[0]
            )
            self.store = Member(self.notes, "store", server)
            self.where, self.store_files = server.endpoint, server.folder
            folder, endpoints = None, [server.endpoint]
        self.fleet = Fleet(
            seeds,
            ledger=self.ledger,
            program=release.HOMING if self.plan.starts_released else HOMING,
            network="10.0.0.0/16",
            endpoints=endpoints,
            folder=folder,
        )

    def start_nodes(self) -> None:
        plan, home = self.plan, self.fleet.home
        settings = {"dispatch.nats": self.nats_urls[1:], **plan.settings}
        settings["dispatch.streams"] = dict.fromkeys(KINDS, STREAM) | {
            "ping": STREAM if plan.saves_pings else "none",
            **({"packs": [STREAM] * 2} if plan.packs else {}),
        }
        if plan.has_doors:
            settings["dispatch.door"] = {"client_ca": str(home / "dispatcher.pem")}
        if plan.starts_released:
            settings["fleet.quorum"] = plan.balancers // 2 + 1
        for name, value in settings.items():
            config.put(self.fleet.config, name, value)
        self.note_secrets()
        self.balancers, self.backends = (
            [Node(self.notes, home, self.switch, role, n) for n in range(count)]
            for role, count in [
                ("balancer", plan.balancers),
                ("backend", plan.backends),
            ]
        )
        self.nodes = self.balancers + self.backends
        if "backend.direct_return" in settings:
            for node in self.backends:
                node.machine.sh(f"""ip address add {PUBLIC}/32 dev lo
                    ip route add {OUTSIDE} via {HOST}""")
        links = [self.link_to_router(it) for it in self.balancers]
        self.relay = App(self.record, "relay", PHONES, "relay", self.record, *links)
        self.sizes = {kind: phones_of(kind, plan.scale) for kind in APPS} | (
            {"visitor": (100, plan.visitors)} if plan.visitors else {}
        )
        drivers = [
            first + n
            for first, count in (self.sizes["uploader"], self.sizes["queue"])
            for n in range(count)
        ]
        services = self.nats_urls[0], self.where, self.ledger.url()
        program = sys.executable, "-m", "recorder.dispatcher"
        arguments: list[Word] = [*services, STREAM, *drivers]
        self.dispatcher = App(self.record, "dispatcher", *program, *arguments)
        need(until(lambda: self.notes.count("dispatcher", "listening"), 60), "no NATS")
        for node in self.nodes:
            node.install(self.fleet.program)
            node.start()
            threading.Thread(target=node.watch, args=[self.route], daemon=True).start()
        for node in self.nodes:
            need(node.wait_ready(), f"{node.name} is not ready: {node.status}")

    def link_to_router(self, balancer: Node) -> int:
        """Gives the index of the router's end."""
        link, subnet = f"p-{balancer.name}", f"10.9.{balancer.index}"
        sh(f"""ip link add name {link} type veth peer name pub0 netns {balancer.machine.pid}
            ip link set {link} up; ip address add {subnet}.2/24 dev {link}
            ip route add {PUBLIC} via {subnet}.1 metric {balancer.index + 1}""")
        balancer.machine.sh(f"""ip link set pub0 up; ip address add {subnet}.1/24 dev pub0
            ip address add {PUBLIC}/32 dev lo; ip route add {OUTSIDE} via {subnet}.2""")
        return int(json.loads(sh(f"ip -json link show {link}"))[0]["ifindex"])

    def start_apps(self) -> None:
        sleep(1)
        self.apps: dict[str, App] = {}
        for kind, (first, count) in self.sizes.items():
            self.start_app(kind, first, count)
        if self.plan.has_doors:
            self.dispatcher.cue(f"doors {self.fleet.home}")
        self.dispatcher.cue("start")
        self.dispatcher.cue("keep")
        sleep(4)
        for node in self.nodes:
            node.keep_copy()

    def start_app(self, kind: str, first: int, count: int) -> App:
        folders = self.fleet.home, Path("phones").absolute()
        argv = self.phones, kind, first, count, *folders
        self.apps[kind] = App(self.record, kind, *argv)
        return self.apps[kind]

    def note_secrets(self) -> None:
        self.notes.add("secrets", file=(self.fleet.home / "fleet.secret").read_text())

    def route(self) -> None:
        """The router sends to the balancers of the best grade, and to any that a scenario has pinned."""
        with self.lock:
            fit = [it for it in self.balancers if it.is_ready]
            best = [it for it in fit if it.status == "ready"] or fit
            routed = sum(1 << it.index for it in {*best, *self.pinned})
            if routed != self.routed:
                self.routed = routed
                self.relay.cue(f"route {routed}")
                self.notes.add("route", mask=routed)

    @contextmanager
    def slow_router(self, balancer: Node) -> Iterator[None]:
        """The router goes on sending to a balancer, whatever becomes of it."""
        with self.lock:
            self.pinned.add(balancer)
        yield
        with self.lock:
            self.pinned.remove(balancer)

    @contextmanager
    def cut(
        self,
        nodes: Sequence[Node],
        *what: str,
        others: Sequence[Node] = (),
        loss: int = 100,
        ways: Sequence[str] = firewall.BOTH_WAYS,
    ) -> Iterator[None]:
        """Silently parts nodes from the rest of the `fleet` (or from `others`), or from any of `SERVICES`."""
        rest = others or [it for it in self.nodes if it not in nodes]
        rules = {
            "fleet": firewall.between(nodes, rest, ways, loss),
            "nats": firewall.between(nodes, self.nats),
            "ledger": firewall.between(nodes, self.ledgers),
            "store": firewall.from_the_switch(nodes, bucket.PORT),
        }
        names, far = ([it.name for it in side] for side in (nodes, others))
        with ExitStack() as stack:
            for part in what:
                kind = "link" if others else "lossy" if loss < 100 else f"cut-{part}"
                span = self.notes.span(kind, *names, others=far, ways=ways, loss=loss)
                stack.enter_context(span)
            with firewall.dropping(rule for part in what for rule in rules[part]):
                yield

    @contextmanager
    def zone_cut(self, nodes: Sequence[Node], server: Member) -> Iterator[None]:
        """Silently parts some nodes and one NATS server from the other nodes and servers.

        Phones, the store and the ledger reach both sides.
        """
        near, names = [*nodes, server], [it.name for it in nodes]
        far = [it for it in [*self.nodes, *self.nats] if it not in near]
        rules = firewall.between(near, far) + firewall.from_the_switch([server])
        with (
            self.notes.span("cut-fleet", *names),
            self.notes.span("cut-nats", *names),
            self.notes.span("cut-cluster", server.name),
            firewall.dropping(rules),
        ):
            yield

    def cue(self, line: str) -> None:
        for app in self.apps.values():
            app.cue(line)

    def command(self, *words: str) -> bool:
        since, done = now(), self.fleet.homing(*words, check=False)
        said, code = (done.stdout + done.stderr).strip(), done.returncode
        self.notes.add("command", words=words, since=since, code=code, said=said)
        return code == 0

    def is_idle(self) -> bool:
        queued = (it for it in Path().glob("phones/*/v*/photos/*") if not it.suffix)
        return not any(queued) and all(
            self.notes.count(app, begun) == self.notes.count(app, ended)
            for app in ("uploader", "racer")
            for begun, ended in [("upload", "uploaded"), ("ping", "pinged")]
        )

    def finish(self) -> None:
        """Stops new work, waits up to 100 s until no work is left, and reads the store back."""
        self.notes.add("healed")
        sleep(3)
        self.cue("quiet")
        self.dispatcher.cue("quiet")
        self.notes.add("quiet")
        end = now() + 100
        sleep(9)
        while now() < end and not self.is_idle():
            sleep(1)
        sleep(1.5)
        self.notes.add("over")
        need(not self.dispatcher.end(), self.dispatcher.process.log())
        died = [kind for kind, app in self.apps.items() if app.end()]
        self.relay.end()
        self.command("photos", "list")
        self.command("status")
        self.read_store()
        exited = [it.name for it in self.nodes if not it.server.process.is_running()]
        self.notes.add("finished", exited=exited, died=died)

    def read_store(self) -> None:
        store, receipts = photos.open_store(self.where), photos.receipts(self.ledger)

        small = {
            receipts[name]: it for name, it in photos.small_items(self.ledger).items()
        }

        def digest(key: str) -> str | None:
            data = small[key] if key in small else store.read(key)
            return None if data is None else hashlib.sha256(data).hexdigest()[:16]

        keys = {*photos.written(store), *store.keys("v1/photos"), *receipts.values()}
        with ThreadPoolExecutor(4) as pool:
            found = dict(zip(keys, pool.map(digest, keys)))
        self.notes.add(
            "store",
            photos={name: found[key] for name, key in receipts.items()},
            migrated=[name for name, key in receipts.items() if key.startswith("v1/")],
            objects={key: sha for key, sha in found.items() if sha},
            pieces=photos.stray_pieces(store, self.ledger),
            incoming=store.abandoned(),
        )
