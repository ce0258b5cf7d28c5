"""Pelican's receipts, updates and pings, with the ledger, the bucket and NATS on machines of their own.

Run each command as root, with the repository in $PYTHONPATH, `dispatch-bench` beside $HOMING, and
`nats-server`, `minio`, `nginx` and PostgreSQL's programs on the PATH. LAYOUT is a TOML file of `Layout`'s fields.

1. Run `init LAYOUT` once, and copy the folder `fleet` that it makes beside LAYOUT to every machine.
2. Run `serve LAYOUT HOST` on every machine, in an empty folder. The judge's says when the fleet is ready.
3. Run `load LAYOUT HOST` on every machine at once. After the ramp come four periods.
4. Early in the second period, cut the power of the ledger's first machine, and then `serve` it again.
5. Early in the third, cut off a zone that has the ledger's second machine. Mend that before the period ends.

The judge's `load` prints the figures, and fails if any check does. `depot_rehearsal.py` plays it all on one machine.
"""

import argparse
import os
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

from rig import bucket, config, network
from rig.case import need, say, until
from rig.postgres import AS_USER, program
from rig.process import HOMING, ROOT, Process, Word, run, tool

# The failover manager takes a primary for lost after this long.
SILENCE_S = 3
LEDGER_SETTINGS = """
listen_addresses = '*'
unix_socket_directories = ''
max_connections = 2100
shared_buffers = {buffers}
max_wal_size = 4GB
wal_keep_size = 1GB
wal_compression = lz4
wal_init_zero = off
wal_retrieve_retry_interval = 100ms
dynamic_shared_memory_type = mmap
synchronous_standby_names = 'ANY 1 (server0, server1, server2)'
"""
BUCKET_PROXY = """
daemon off; user root; worker_processes 2; pid proxy.pid;
events { worker_connections 8192; }
http {
    access_log off; client_body_temp_path .; proxy_temp_path .;
    fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
    proxy_http_version 1.1; proxy_set_header Connection ""; proxy_set_header Host $http_host;
    proxy_next_upstream off;
    upstream shares { hash $uri; keepalive 512; %s }
    server { listen %d backlog=4096; location / { proxy_pass http://shares; } }
}
"""


@dataclass
class Layout:
    # Each also has the balancer that its phones use, and their dispatchers.
    phones: list[str]
    backends: list[str]
    backend_network: str
    nats: list[str]
    # For each part, its primary and then its standbys.
    ledger: list[list[str]]
    # No one MinIO keeps up, so each has a share of the keys, and a proxy that leads to them all.
    bucket: list[str]
    # It is also the failover manager of the ledger's first part.
    judge: str
    backends_each: int = 4
    threads: int = 2
    ledger_buffers: str = "8GB"

    def endpoints(self) -> list[str]:
        return [f"http://{it}:{bucket.PORT}" for it in self.bucket]

    def nats_urls(self, port: int = 4222) -> list[str]:
        return [f"nats://{it}:{port}" for it in self.nats]


def start(name: str, *argv: Word) -> Process:
    log = Path(f"{name}.log")
    return Process(name, *argv, log=log, output=log)


def init(layout: Layout, fleet: Path) -> None:
    seeds = [f"--balancer={it}:4434" for it in layout.phones]
    shape = f"--balancers={len(seeds)}", f"--backend-network={layout.backend_network}"
    run(HOMING, "init", "--dir", fleet, "--name=localhost", *shape, *seeds)
    settings = fleet / "homing.toml"
    bucket.name_in(settings, layout.endpoints()[0])
    url = "postgres://homing@{}/postgres?sslmode=disable"
    parts = (url.format(",".join(hosts)) for hosts in layout.ledger)
    config.put(settings, "courier.ledger", " ".join(parts))
    config.put(settings, "dispatch.nats", layout.nats_urls())


def serve_nats(layout: Layout, host: str) -> None:
    server = "nats-server", "-c", ROOT / "deploy/nats.conf", "--http_port=8222"
    own = f"--cluster=nats://{socket.gethostbyname(host)}:6222", "--cluster_name=depot"
    routes = "--no_advertise", "--routes=" + ",".join(layout.nats_urls(6222))
    start("nats", "env", "GOGC=2000", "GOMEMLIMIT=1GiB", *server, *own, *routes)


def serve_bucket(layout: Layout, host: str) -> None:
    Path("bucket/photos").mkdir(parents=True)
    login = f"MINIO_ROOT_USER={bucket.KEY_ID}", f"MINIO_ROOT_PASSWORD={bucket.SECRET}"
    quiet = "MINIO_BROWSER=off", "MINIO_UPDATE=off", "MINIO_CI_CD=1"
    size = "GOGC=800", "MINIO_API_REQUESTS_MAX=4000"
    start("minio", "env", *login, *quiet, *size, tool("minio"), "server", "bucket")
    servers = "".join(f"server {it}:9000 max_fails=0;" for it in layout.bucket)
    Path("proxy.conf").write_text(BUCKET_PROXY % (servers, bucket.PORT))
    start("proxy", "nginx", "-e", "stderr", "-p", Path.cwd(), "-c", "proxy.conf")


def sql(host: str, *statements: str) -> str:
    """Gives nothing if the server fails or is silent."""
    psql = "timeout", "2", program("psql"), "-XAtq", "-Uhoming", "-dpostgres"
    commands = (f"--command={it}" for it in statements)
    return run(*psql, "-h", host, *commands, check=False).stdout.strip()


def is_primary(host: str) -> bool:
    return sql(host, "SELECT pg_is_in_recovery()") == "f"


def serve_ledger(layout: Layout, hosts: list[str], host: str) -> None:
    """A server that has run before comes back as a new standby."""
    data = Path("ledger")
    is_first = host == hosts[0] and not data.exists()
    shutil.rmtree(data, ignore_errors=True)
    run("install", "-d", "-m700", "-o65534", data)
    if is_first:
        run(*AS_USER, program("initdb"), "--no-locale", "-EUTF8", "-Uhoming", data)
        with (data / "postgresql.conf").open("a") as file:
            file.write(LEDGER_SETTINGS.format(buffers=layout.ledger_buffers))
        trust = f"host all,replication all {layout.backend_network} trust\n"
        (data / "pg_hba.conf").write_text(trust)
    else:
        need(until(lambda: any(map(is_primary, hosts)), 300), "there is no primary")
        source = "-Uhoming", "-h", next(filter(is_primary, hosts)), "--max-rate=60M"
        run(*AS_USER, program("pg_basebackup"), *source, "-Rcfast", "-D", data)
    name = f"--cluster_name=server{hosts.index(host)}"
    start("ledger", *AS_USER, program("postgres"), "-D", data, name)


def follow(host: str, source: str | None) -> None:
    link = f"host={source} user=homing" if source else ""
    change = f"ALTER SYSTEM SET primary_conninfo = '{link}'"
    need(until(lambda: sql(host, change, "SELECT pg_reload_conf()"), 300), "no standby")


def fail_over(successor: str, other: str) -> None:
    """Either standby may have confirmed the last commit, so both leave the primary, and the successor catches up."""

    def log_end(host: str) -> int:
        both = "pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()"
        return int(sql(host, f"SELECT greatest({both}) - '0/0'"))

    def have_left() -> bool:
        receivers = "SELECT count(*) FROM pg_stat_wal_receiver"
        return all(sql(it, receivers) == "0" for it in (successor, other))

    follow(successor, None)
    follow(other, None)
    need(until(have_left, 30), "a standby still follows the old primary")
    if log_end(successor) < (end := log_end(other)):
        follow(successor, other)
        need(until(lambda: log_end(successor) >= end, 30), "the successor is behind")
    sql(successor, "SELECT pg_promote(wait => false)")
    need(until(lambda: is_primary(successor), 60), "the successor was not promoted")
    follow(other, successor)


def manage_failovers(hosts: list[str]) -> None:
    while True:
        heard = time.monotonic()
        while time.monotonic() < heard + SILENCE_S:
            if is_primary(hosts[0]):
                heard = time.monotonic()
            time.sleep(0.5)
        say(f"at {time.time():.1f}, {hosts[0]} is taken for lost")
        hosts = [*hosts[1:], hosts[0]]
        fail_over(*hosts[:2])
        say(f"at {time.time():.1f}, {hosts[0]} is the primary")


def create_store(layout: Layout) -> bool:
    stated = (f"--set=courier.s3.endpoint={it}" for it in layout.endpoints())
    runs = (run(HOMING, "photos", "create", it, check=False) for it in stated)
    return all(it.returncode == 0 for it in runs)


def are_backends_ready(layout: Layout) -> bool:
    return all(
        network.get(host, 9000 + n, "/ready")[0] == 200
        for host in layout.backends
        for n in range(layout.backends_each)
    )


def serve(layout: Layout, host: str) -> None:
    ip, endpoints = socket.gethostbyname(host), layout.endpoints()

    def start_node(role: str, n: int, port: int, *more: str) -> None:
        own = f"--tunnel={ip}:{port}", f"--admin={ip}:{9000 + n}"
        size = f"--threads={layout.threads}", f"--state={Path.cwd()}/{role}{n}"
        start(f"{role}{n}", HOMING, role, *own, *size, *more)

    if host in layout.nats:
        serve_nats(layout, host)
    if host in layout.bucket:
        serve_bucket(layout, host)
    for hosts in layout.ledger:
        if host in hosts:
            serve_ledger(layout, hosts, host)
    if host in layout.phones:
        start_node("balancer", 0, 4434, "--listen=127.0.0.1:4433")
    if host in layout.backends:
        for n in range(layout.backends_each):
            number = layout.backends.index(host) * layout.backends_each + n
            endpoint = f"--set=courier.s3.endpoint={endpoints[number % len(endpoints)]}"
            start_node("backend", n, 5000 + n * layout.threads, endpoint)
    if host == layout.judge:
        need(until(lambda: create_store(layout), 120), "the store cannot be created")
        need(until(lambda: are_backends_ready(layout), 120), "a backend is not ready")
        say("the fleet is ready")
        manage_failovers(layout.ledger[0])
    signal.pause()


def load(layout: Layout, fleet: Path, host: str, sizes: list[str]) -> int:
    shared = f"--fleet={fleet}", "--nats=" + ",".join(layout.nats_urls()), *sizes
    if host in layout.phones:
        part = ["share", str(layout.phones.index(host)), "127.0.0.1:4433"]
    elif host == layout.judge:
        part = [f"--homing={HOMING}", "judge", *layout.endpoints()]
    else:
        return 0
    bench = HOMING.with_name("dispatch-bench")
    return subprocess.call([bench, *part, *shared, f"--shares={len(layout.phones)}"])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("command", choices=["init", "serve", "load"])
    parser.add_argument("layout", type=Path)
    parser.add_argument("host", nargs="?")
    parser.add_argument("--phones", type=int, default=2_000_000)
    parser.add_argument("--ramp", type=int, default=70, help="in seconds")
    parser.add_argument("--seconds", type=int, default=40, help="of each period")
    args = parser.parse_args()
    planned = Layout(**tomllib.loads(args.layout.read_text()))
    folder = args.layout.absolute().with_name("fleet")
    os.environ["HOMING_CONFIG"] = str(folder / "homing.toml")
    if args.command == "init":
        init(planned, folder)
    elif args.command == "serve":
        serve(planned, args.host)
    else:
        asked = [f"--{it}={vars(args)[it]}" for it in ("phones", "ramp", "seconds")]
        raise SystemExit(load(planned, folder, args.host, asked))
