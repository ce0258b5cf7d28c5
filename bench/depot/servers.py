"""A depot's servers, but for the ledger's."""

import atexit
import os
import tempfile
from pathlib import Path

from layout import Layout

from rig import bucket
from rig.nats import PROGRAM
from rig.process import HOMING, ROOT, Process, Word, tool

MINIO_PORT, ADMIN_PORT, MONITOR_PORT = 9000, 9100, 8222
# NATS holds each subject and recent ID of its streams in memory.
PHONES_A_GIB = 125_000
PUBLIC = "127.0.0.1:4433"
# No one MinIO keeps up, and no link carries the photos. So a driver's keys are on its own machine, which
# the digits before the last five of its name give. The label and the marks are on the judge's.
PROXY = r"""
daemon off; master_process off; user root; pid proxy.pid;
events { worker_connections 8192; }
http {
    access_log off; client_body_temp_path .; proxy_temp_path .;
    fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
    proxy_http_version 1.1; proxy_set_header Connection ""; proxy_set_header Host $http_host;
    proxy_next_upstream off; proxy_request_buffering off; proxy_max_temp_file_size 0;
    client_max_body_size 0; client_body_buffer_size 512k; keepalive_requests 1000000;
    map $request_uri $share {
        "~v2(?:/|%%2F)photos(?:/|%%2F)(?:\.pieces(?:/|%%2F))?(\d+)\d{5}(?:/|%%2F|&|$)" share$1;
        default share0;
    }
    %s
    server { listen 127.0.0.1:%d backlog=4096; location / { proxy_pass http://$share; } }
}
"""


def start(name: str, *argv: Word, niceness: int = 5) -> Process:
    log = Path(f"{name}.log")
    process = Process(name, "nice", f"-n{niceness}", *argv, log=log, output=log)
    atexit.register(process.child.kill)
    return process


def cores(share: int) -> list[str]:
    """A Go program on a machine that is only a namespace keeps to its share of the cores."""
    return [f"GOMAXPROCS={share}"] if os.getpid() == 1 else []


def nats(layout: Layout, host: str) -> Process:
    routes = ", ".join(f'"{it}"' for it in layout.nats_urls(6222))
    Path("nats.conf").write_text(f"""{(ROOT / "deploy/nats.conf").read_text()}
        server_name: "{host.replace(".", "-")}", http_port: {MONITOR_PORT}
        jetstream {{ store_dir: "{layout.data}/streams", sync_interval: always }}
        cluster {{ name: depot, listen: "{host}:6222", no_advertise: true, routes: [{routes}] }}
    """)
    gib = max(1, layout.phones // PHONES_A_GIB)
    size = "GOGC=2000", f"GOMEMLIMIT={gib}GiB", *cores(4)
    return start("nats", "env", *size, PROGRAM, "-c", "nats.conf")


def minio(layout: Layout) -> None:
    folder = tempfile.TemporaryDirectory(dir=layout.photos, ignore_cleanup_errors=True)
    atexit.register(folder.cleanup)
    Path(folder.name, "photos").mkdir()
    login = f"MINIO_ROOT_USER={bucket.KEY_ID}", f"MINIO_ROOT_PASSWORD={bucket.SECRET}"
    quiet = "MINIO_BROWSER=off", "MINIO_UPDATE=off", "MINIO_CI_CD=1"
    size = "GOGC=1000", "GOMEMLIMIT=1500MiB", *cores(3), "MINIO_API_REQUESTS_MAX=4000"
    server = tool("minio"), "server", folder.name, "--config-dir=minio"
    start("minio", "env", *login, *quiet, *size, "MINIO_SCANNER_SPEED=slowest", *server)
    # MinIO keeps what is deleted for five minutes, whatever it is told.
    empty = 'while sleep 1; do find "$0" -mindepth 1 -delete 2>/dev/null; done'
    start("trash", "sh", "-c", empty, f"{folder.name}/.minio.sys/tmp/.trash")


def proxy(layout: Layout) -> Process:
    shares = "".join(
        f"upstream share{n} {{ server {it}:{MINIO_PORT} max_fails=0; keepalive 256; keepalive_requests 1000000; }}"
        for n, it in enumerate([layout.judge, *layout.fleet])
    )
    Path("proxy.conf").write_text(PROXY % (shares, bucket.PORT))
    return start("proxy", "nginx", "-e", "stderr", "-p", Path.cwd(), "-c", "proxy.conf")


def node(role: str, host: str, number: int, *more: str) -> Process:
    """Each machine is a region, so that its phones' packets stay on it."""
    own = (
        f"--admin={host}:{ADMIN_PORT + number}",
        f"--state={Path.cwd()}/{role}{number}",
    )
    region = f"--set=node.region=r{host.replace('.', '-')}"
    return start(f"{role}{number}", HOMING, role, *own, region, *more)


def balancer(host: str) -> Process:
    local = f"--listen={PUBLIC}", "--set=balancer.routes_to=[]"
    return node("balancer", host, 0, f"--tunnel={host}:4434", "--threads=2", *local)


def backend(host: str, number: int) -> Process:
    tunnel = f"--tunnel={host}:{5000 + number}"
    return node("backend", host, number + 1, tunnel, "--threads=1")
