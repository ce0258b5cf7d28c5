"""The HTTP/3 gateway, between ngtcp2's client and an ordinary web server."""

import sys
import time
from pathlib import Path

from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process

SERVICE = """
import http.server
http.server.ThreadingHTTPServer.request_queue_size = 4096
http.server.ThreadingHTTPServer(("127.0.0.1", 8080), http.server.SimpleHTTPRequestHandler).serve_forever()
"""


@case(tries=3)
def burst_of_downloads_closes_sessions(control: bool) -> None:
    """20 clients each ask a worker of 32 MiB for 100 large files at once. The control has one client."""
    Path("file").write_bytes(bytes(2_000_000))
    Process("service", sys.executable, "-c", SERVICE)
    settings = (
        "backend.memory_mib=32",
        'http3.to="127.0.0.1:8080"',
        "http3.identity=plain",
    )
    (backend,) = Fleet().start(1, 1, PUBLIC, HOMING, settings).backends
    argv = "gtlsclient", "-q", "--exit-on-all-streams-close", "-n", 100
    clients = [
        Process("client", *argv, *PUBLIC.split(":"), "https://localhost/file")
        for _ in range(1 if control else 20)
    ]

    def evicted() -> float:
        return backend.metric("homing_sessions_evicted_total")

    def have_ended() -> bool:
        return all(it.child.poll() is not None for it in clients)

    def carried() -> int:
        return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])

    # How long 4 GB take depends on the machine, but they never stand still or are sent twice over.
    # Each byte crosses loopback once from the service, and twice for each time that the backend sends it.
    before, deadline = carried(), time.monotonic() + 300
    most = before + (1 + 2 * 2) * len(clients) * 200_000_000
    while not until(lambda: evicted() > 0 or have_ended(), 20):
        need(carried() > before + 10_000_000, "the downloads hang")
        before = carried()
        need(before < most and time.monotonic() < deadline, "the downloads crawl")
    expect(evicted() == 0, "sessions are closed for memory, not made to wait")
