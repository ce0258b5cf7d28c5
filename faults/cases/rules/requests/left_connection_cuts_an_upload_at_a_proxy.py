"""A service behind HAProxy answers at once and reads on. The gateway resets the connection that it leaves, and HAProxy drops the rest."""

import contextlib
import socket
import time
from pathlib import Path

from faults.cases.rules.requests import kept_streams
from faults.cases.rules.requests.real_servers import by_http1, clients
from faults.kit import web_servers
from rig import gateway
from rig.case import case, expect, need, until
from rig.process import Process, run

SIZES = [10, 12_000, 300_000, 400_000, 500_000, 600_000, 700_000, 11]
STORED: dict[int, int] = {}


class Site(web_servers.Site):
    def do_POST(self) -> None:
        size, stored = int(self.headers["content-length"]), 0
        if self.path == "/plain":
            return self.reply(b"%d" % len(self.rfile.read(size)))
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65_536)
        self.reply(b"accepted")
        with contextlib.suppress(ConnectionError):
            while piece := self.rfile.read(min(size - stored, 16_384)):
                stored += len(piece)
                time.sleep(0.05)
        STORED[size] = stored


def upload(way: str, control: bool, earlier: int = 0) -> None:
    """The control goes straight to HAProxy."""
    Path("haproxy.cfg").write_text(f"""
        global
            maxconn 100
            nbthread 1
            tune.sndbuf.server 16384
        listen api
            mode tcp
            bind 127.0.0.1:8090
            server only {gateway.serve(Site)}\n""")
    Process("haproxy", "haproxy", "-db", "-f", "haproxy.cfg")
    service = web_servers.once_it_listens(8090)
    ask = by_http1(8090) if control else clients({"api": service})[way][0]
    for _ in range(earlier):
        need(ask("/plain", ["v" * 20_000]) == "20000", "a plain upload failed")
    for size in SIZES:
        need(ask("/", ["v" * size]) == "accepted", "an upload was not accepted")
    need(until(lambda: len(STORED) == len(SIZES), 30), "the service is still reading")
    cut = {size: stored for size, stored in STORED.items() if stored != size}
    expect(not cut, f"accepted uploads were cut: {cut}")


@case()
def left_connection_cuts_an_upload_at_a_proxy(control: bool) -> None:
    upload("api", control)


@case()
def left_connection_cuts_an_http3_upload_at_a_proxy(control: bool) -> None:
    upload("http3", control)


@case()
def busy_gateway_cuts_an_upload_at_a_proxy(control: bool) -> None:
    """The namespace has 400 ports, and a quarter of them wait after earlier uploads."""
    run("sysctl", "net.ipv4.ip_local_port_range=40000 40399")
    upload("api", control, earlier=100)


@case()
def large_posts_use_up_the_backends_ports(control: bool) -> None:
    """The namespace has 200 ports, and reuses none early. In the control the bodies are small."""
    kept_streams.start()
    run("sysctl", "net.ipv4.tcp_tw_reuse=0", "net.ipv4.ip_local_port_range=40000 40199")
    ask = by_http1(8000)
    answers = {ask("/a", ["v" * (8 if control else 20_000)]) for _ in range(300)}
    expect(answers == {"accepted"}, f"not every upload was accepted: {answers}")
