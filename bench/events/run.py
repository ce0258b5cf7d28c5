"""How late photos' events reach a subscriber, from a PostgreSQL ledger with a synchronous standby.

Real backends watch the relay and take turns at it. pgbench commits the events in their place, a
tenth of them for eight drivers. Halfway through, the relay is killed. Every event must come, and
the stream must have each once.

    cargo build --release -p homing-cli
    HOMING=target/release/homing rig/run bench/events/run.py --backends 400
"""

import argparse
import json
import os
import resource
import socket
import threading
import time
from pathlib import Path
from typing import NamedTuple

from rig import config, nats
from rig.case import expect, need, until
from rig.fleet import Fleet, Node
from rig.postgres import Ledger, program
from rig.process import HOMING, run

COMMIT = r"""
\set driver CASE WHEN random(1, 10) = 1 THEN random(1, 8) ELSE random(9, 2000000) END
\set delivery random(1, 4000000000000000000)
\set backend random(1, 400)
INSERT INTO homing.pending (driver, delivery, digest, bytes, object, at_us, backend, note)
VALUES (('driver-' || :driver)::bytea, :delivery::text::bytea, sha256(''), 250000,
        ('v2/photos/driver-' || :driver || '/' || :delivery)::bytea,
        extract(epoch FROM clock_timestamp()) * 1000000, :backend, '107c0081d1aed69e317d2b8aa080f5b85d');
"""
RELAYING = "publishing photos' events"


class Heard(NamedTuple):
    seq: int
    committed: float
    wait: float
    is_hot: bool


class Subscriber:
    """It only notes when bytes come, so that its own work adds no delay."""

    def __init__(self, server: nats.Nats) -> None:
        self.chunks: list[tuple[float, bytes]] = []
        self.link = socket.create_connection((server.host, server.port))
        self.link.sendall(b'CONNECT {"verbose": false}\r\nSUB homing.photo.* 1\r\n')
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        while chunk := self.link.recv(1 << 20):
            self.chunks.append((time.time(), chunk))
            if b"PING\r\n" in chunk:
                self.link.sendall(b"PONG\r\n")

    def events(self) -> list[Heard]:
        events, rest = [], b""
        for came, chunk in self.chunks[:]:
            *lines, rest = (rest + chunk).split(b"\r\n")
            for body in (json.loads(it) for it in lines if it.startswith(b"{")):
                at, is_hot = body["time_ms"] / 1000, int(body["driver"][7:]) <= 8
                events.append(Heard(body["seq"], at, came - at, is_hot))
        return events


def percentiles(events: list[Heard]) -> str:
    waits = sorted(it.wait for it in events)
    p50, p99 = (1000 * waits[int(len(waits) * it)] for it in (0.5, 0.99))
    return f"p50 {p50:.0f} ms, p99 {p99:.0f} ms"


def cpu_seconds(node: Node) -> float:
    stat = Path(f"/proc/{node.process.child.pid}/stat").read_text().rpartition(")")[2]
    return sum(map(int, stat.split()[11:13])) / os.sysconf("SC_CLK_TCK")


def start_backends(fleet: Fleet, count: int) -> list[Node]:
    nodes = []
    for n in range(count):
        tunnel = f"127.0.1.{n % 200 + 1}:{5000 + n // 200}"
        nodes.append(Node(fleet.home, f"backend{n}", tunnel, HOMING, "backend"))
        nodes[-1].start()
    is_joined = until(
        lambda: all("connected to NATS" in it.process.log() for it in nodes), 60
    )
    need(is_joined, "a backend has no NATS")
    return nodes


def measure(backends: int, rate: int, seconds: int) -> None:
    ledger, servers = (
        Ledger(standby=True),
        [nats.Nats(n) for n in range(3)],
    )
    for broker in servers:
        # As deploy/nats.conf advises for a busy server.
        broker.argv[1:2] = "GOMAXPROCS=4", "GOGC=2000", "GOMEMLIMIT=1GiB"
    nats.join(*servers)
    for name, value in (
        ("max_connections", 600),
        ("shared_buffers", "2GB"),
        ("max_wal_size", "4GB"),
    ):
        for server in ledger.servers:
            server.sql(f"ALTER SYSTEM SET {name} = '{value}'")
    for server in ledger.standby, ledger.primary:
        server.stop()
        server.start()
    fleet = Fleet(ledger=ledger)
    config.put(fleet.config, "dispatch.nats", [it.url for it in servers])
    fleet.balancer().start()
    nodes, subscriber = start_backends(fleet, backends), Subscriber(servers[0])

    def relay() -> Node:
        turns = [
            (at[14:41], it)
            for it in nodes
            for at in it.process.log().splitlines()
            if RELAYING in at
        ]
        return max(turns, key=lambda it: it[0])[1]

    need(
        until(lambda: any(RELAYING in it.process.log() for it in nodes), 60), "no relay"
    )
    Path("commit.sql").write_text(COMMIT)
    pace = "-n", "-f", "commit.sql", "-c", 128, "-j", 4, "-R", rate, "-T", seconds
    load = threading.Thread(target=run, args=(program("pgbench"), *pace, ledger.url()))
    first, began = relay(), time.time()
    used = cpu_seconds(first)
    load.start()
    time.sleep(seconds / 2)
    cores, killed = (cpu_seconds(first) - used) / (time.time() - began), time.time()
    relay().kill()
    load.join()

    unpublished = "SELECT (SELECT count(*) FROM homing.pending) + numbered - published FROM homing.relay"
    expect(until(lambda: ledger.sql(unpublished) == "0", 120), "events still wait")
    total = int(ledger.sql("SELECT numbered FROM homing.relay"))
    until(lambda: len({it[0] for it in subscriber.events()}) == total, 10)
    events, firsts = subscriber.events(), dict[int, Heard]()
    for event in events:
        firsts.setdefault(event.seq, event)
    expect(sorted(firsts) == [*range(1, total + 1)], f"{len(firsts)} of {total} came")
    state = servers[0].api(
        f"STREAM.INFO.{nats.EVENTS}", subjects_filter="homing.gone.*"
    )["state"]
    kept = state["messages"] - sum(state.get("subjects", {}).values())
    expect(kept == total, f"the stream has {kept} of {total}")
    steady = [it for it in firsts.values() if began + 2 < it.committed < killed - 1]
    longest = max(it.wait for it in firsts.values() if not it.is_hot)
    print(
        f"{backends} backends: {total / seconds:.0f} events/s;",
        f"{percentiles([it for it in steady if not it.is_hot])};",
        f"the eight drivers {percentiles([it for it in steady if it.is_hot])};",
        f"the relay's backend {cores:.2f} cores; its death {longest:.1f} s and {len(events) - total} repeats",
    )


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--backends", type=int, default=8)
parser.add_argument("--rate", type=int, default=8300)
parser.add_argument("--seconds", type=int, default=30)
options = parser.parse_args()
most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
measure(options.backends, options.rate, options.seconds)
