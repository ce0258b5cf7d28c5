"""Times web clients through a bridge, a balancer and a backend, beside nginx and Caddy as reverse proxies.

    HOMING=target/release/homing rig/run bench/web/run.py [SECONDS [TURNS [LOAD...]]]

Each proxy and each node has one thread, and nginx is the service behind all three. It needs nginx, caddy and h2load.
It prints the median and the range of the turns, and the CPU of everything between the client and the service.
"""

import os
import random
import re
import statistics
import sys
from pathlib import Path

from rig.case import need, until
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.network import listens
from rig.process import HOMING, Process, run

SECONDS = int(sys.argv[1]) if sys.argv[1:] else 4
TURNS = int(sys.argv[2]) if sys.argv[2:] else 3
SIZES = {"small": 1000, "large": 10_000_000, "upload": 0}
UPLOAD = 1_000_000
LOADS = {
    "alone": ("small", "-c1"),
    "small-h2": ("small", "-c50", "-m4"),
    "small-h1": ("small", "-c200", "--h1"),
    "connection": ("small", "-c1000", "-n1000"),
    "download-h2": ("large", "-c4"),
    "download-h1": ("large", "-c4", "--h1"),
    "upload-h2": ("upload", "-c4", "-dsent"),
    "upload-h1": ("upload", "-c4", "-dsent", "--h1"),
}


def nginx(name: str, port: int, body: str) -> Process:
    settings = Path(f"{name}.conf").absolute()
    settings.write_text(f"""
        daemon off; master_process off; pid {settings}.pid; error_log stderr; events {{ worker_connections 8192; }}
        http {{
            access_log off; keepalive_requests 100000000; client_max_body_size 0; client_body_temp_path {name}.bodies;
            upstream service {{ server 127.0.0.1:8080; keepalive 512; keepalive_requests 100000000; }}
            proxy_http_version 1.1; proxy_set_header Connection ""; {body}
        }}""")
    process = Process(name, "nginx", "-e", "stderr", "-p", Path.cwd(), "-c", settings)
    need(until(lambda: listens("127.0.0.1", port), 30), f"{name}: {process.log()}")
    return process


def start() -> dict[str, tuple[str, list[Process]]]:
    """Each contender's address and processes."""
    Path("sent").write_bytes(random.randbytes(UPLOAD))
    for name in "small", "large":
        Path(name).write_bytes(random.randbytes(SIZES[name]))
    # An upload is answered only once it has been read whole.
    sink = 'proxy_pass http://service/empty; proxy_pass_request_body off; proxy_set_header Content-Length ""; proxy_set_header Connection "";'
    routes = f"location /empty {{ return 204; }} location /upload {{ client_body_buffer_size 2m; {sink} }}"
    site = f"listen 127.0.0.1:8080 backlog=4096; root .; sendfile on; open_file_cache max=9; {routes}"
    nginx("service", 8080, f"server {{ {site} }}")

    settings = 'http3.to="127.0.0.1:8080"', 'http3.identity="plain"'
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    wait_ready(bridge := fleet.bridge(*setting(*settings)).start())
    chain, key = fleet.home / "server.pem", fleet.home / "server.key"
    tls = f"ssl_protocols TLSv1.3; ssl_certificate {chain}; ssl_certificate_key {key};"
    unbuffered = (
        "proxy_request_buffering off; proxy_max_temp_file_size 0; proxy_buffers 8 64k;"
    )
    server = f"listen 127.0.0.1:8443 ssl http2 backlog=4096; {tls} location / {{ proxy_pass http://service; {unbuffered} }}"
    proxy = nginx("nginx", 8443, f"server {{ {server} }}")
    Path("Caddyfile").write_text(
        "{\nadmin off\nauto_https off\n}\n"
        f":8444 {{\nbind 127.0.0.1\ntls {chain} {key}\nreverse_proxy 127.0.0.1:8080 {{\n"
        "transport http {\nkeepalive_idle_conns_per_host 512\n}\n}\n}\n"
    )
    caddy = Process(
        "caddy", "env", "GOMAXPROCS=1", f"HOME={Path.cwd()}", "caddy", "run"
    )
    need(until(lambda: listens("127.0.0.1", 8444), 30), f"caddy: {caddy.log()}")
    return {
        "Homing": (f"{bridge.ip}:443", [it.process for it in fleet.nodes]),
        "nginx": ("127.0.0.1:8443", [proxy]),
        "Caddy": ("127.0.0.1:8444", [caddy]),
    }


def cpu_s(process: Process) -> float:
    fields = Path(f"/proc/{process.child.pid}/stat").read_text().rsplit(")")[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def turn(address: str, processes: list[Process], load: str) -> list[float]:
    """Requests a second, and each process's CPU for one, in µs."""
    path, *options = LOADS[load]
    if load != "connection":
        options.append(f"-D{SECONDS}")
    before = list(map(cpu_s, processes))
    report = run("h2load", *options, f"https://{address}/{path}").stdout
    used = [cpu_s(it) - then for it, then in zip(processes, before)]

    def figure(pattern: str) -> float:
        found = re.search(pattern, report)
        assert found, report
        return float(found[1])

    done = figure(r"(\d+) succeeded")
    is_whole = figure(r"\((\d+)\) data") >= done * SIZES[path]
    need(done and is_whole and " 0 failed, 0 errored" in report, report)
    return [figure(r"([\d.]+) req/s"), *(it * 1e6 / done for it in used)]


# The rig turns off the batches that real interfaces have.
run("ip", "link", "set", "lo", "gso_max_segs", 65535)
contenders = start()
for load in sys.argv[3:] or LOADS:
    turns = [
        {it: turn(*contenders[it], load) for it in contenders} for _ in range(TURNS)
    ]
    for name in contenders:
        rates, *parts = zip(*(it[name] for it in turns))
        cpu = [round(statistics.median(it)) for it in parts]
        print(
            f"{load:12} {name:7} {statistics.median(rates):7.0f} a second ({min(rates):.0f} to {max(rates):.0f}),",
            f"{sum(cpu)} µs of CPU each",
            f"(balancer, backend and bridge: {cpu})" if cpu[1:] else "",
            flush=True,
        )
