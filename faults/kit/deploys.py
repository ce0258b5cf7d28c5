"""Backends that restart in turn, in front of a service whose every request takes a while and must run once."""

import os
import random
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from typing import ClassVar

from faults.kit.gateways import python_with
from rig import gateway
from rig.case import expect, expect_soon, need, say
from rig.fleet import PUBLIC, Fleet, Node, wait_ready
from rig.process import HOMING, Process

RESTARTS = int(os.environ.get("RESTARTS", "3"))
GRPC_SERVICE = """
import concurrent.futures, grpc, os, random, time

def work(name, _):
    os.write(1, name + b"\\n")
    time.sleep(random.uniform(0, 0.3))
    return name

calls = grpc.method_handlers_generic_handler("Api", {"Work": grpc.unary_unary_rpc_method_handler(work)})
server = grpc.server(concurrent.futures.ThreadPoolExecutor(32), [calls])
server.add_insecure_port("127.0.0.1:8090")
server.start()
print("ready", flush=True)
server.wait_for_termination()
"""
PAGE = b"""<!doctype html><script type="module">
const post = path => fetch(path, {method: "POST", body: "x"}).then(it => it.text(), error => `${error}`);
for (const lane of [1, 2, 3]) (async () => {
    for (let number = 0; ; number++) {
        const name = `chromium/${lane}-${number}`, answer = await post(`/${name}`);
        if (answer != name) await post(`/failed/${encodeURIComponent(name + answer)}`);
    }
})();
</script>"""


class Work(gateway.Web):
    """It answers a POST to `/CLIENT/NUMBER` with that name."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    done: ClassVar[list[str]] = []

    def log_message(self, format: str, *args: object) -> None:
        pass

    def handle(self) -> None:
        with suppress(ConnectionError):
            super().handle()

    def end_headers(self) -> None:
        self.send_header("Connection", "keep-alive")
        super().end_headers()

    def do_GET(self) -> None:
        self.reply(PAGE, "text/html")

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.done.append(self.path[1:])
        time.sleep(random.uniform(0, 0.3))
        self.reply(self.path[1:].encode())


def start(public: str = PUBLIC, work: type[Work] = Work) -> Fleet:
    """Its services are `api`, which HTTP/3 reaches too, and `grpc`."""
    grpc = Process("grpc", python_with("grpc"), "-c", GRPC_SERVICE)
    need(grpc.line(60) == "ready", "there is no gRPC service")

    def follow() -> None:
        while True:
            Work.done.append(grpc.lines.get())

    threading.Thread(target=follow, daemon=True).start()
    api = gateway.serve(work)
    settings = [
        f'services.api="http://{api}?identity=plain"',
        'services.grpc="http://127.0.0.1:8090?identity=plain"',
        f'http3.to="{api}"',
        'http3.identity="none"',
        "backend.drain=5s",
    ]
    return Fleet().start(1, 2, public, HOMING, settings)


def counts() -> Counter[str]:
    return Counter(it.split("/")[0] for it in Work.done[:])


def await_requests(clients: list[str]) -> None:
    before = counts()
    expect_soon(
        lambda: all(counts()[it] > before[it] + 6 for it in clients),
        f"more requests from {clients}, after {dict(before)}",
    )


def roll(
    fleet: Fleet,
    clients: list[str],
    failures: Callable[[], list[str]],
    restarts: int,
    nodes: list[Node] | None = None,
    wait_used: Callable[[Node], None] = wait_ready,
) -> None:
    """Each restart but perhaps the first meets every client, since they have all gone to that node. By default those are the backends."""
    await_requests(clients)
    drains = []
    for number in range(restarts):
        backend, began = (nodes or fleet.backends)[number % 2], time.monotonic()
        need(backend.stop() == 0, "a backend did not drain")
        drains.append(time.monotonic() - began)
        wait_used(backend.start())
        await_requests(clients)
    failed = failures() + [it for it in Work.done[:] if it.startswith("failed/")]
    repeated = [it for it, count in Counter(Work.done[:]).items() if count > 1]
    longest = max(drains, default=0)
    say(f"{restarts} restarts, the longest drain {longest:.1f} s: {dict(counts())}")
    expect(not failed, f"{len(failed)} requests failed: {failed[:20]}")
    expect(not repeated, f"{len(repeated)} requests ran twice: {repeated[:20]}")
