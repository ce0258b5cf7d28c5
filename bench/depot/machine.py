"""One machine's parts in a depot. The judge's gives the others the fleet's files and the time of the start."""

import ipaddress
import os
import resource
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from socketserver import ThreadingMixIn
from typing import Any
from xmlrpc.client import ServerProxy
from xmlrpc.server import SimpleXMLRPCServer

import cores
import ledger
import servers
from layout import PERIODS, Layout

from rig import bucket, config, network, sandbox
from rig.case import need, say, until
from rig.process import HOMING, Process, run

PORT, FLEET = 8100, Path("fleet")
READINGS_A_PERIOD = 10
# The streams hold no more, or ten minutes of the target would take 35 GB on each server.
MAX_AGE = "2m"


class Board(ThreadingMixIn, SimpleXMLRPCServer):
    """What the judge's machine knows."""

    daemon_threads, request_queue_size = True, 256

    def __init__(self, host: str) -> None:
        super().__init__((host, PORT), logRequests=False, use_builtin_types=True)
        self.start, self.is_over = 0, False
        self.readings: dict[tuple[str, int], dict[str, float]] = {}
        files = {it.name: it.read_bytes() for it in FLEET.iterdir() if it.is_file()}
        self.register_function(lambda: files, "files")
        self.register_function(lambda: self.start, "start")
        self.register_function(self.note, "note")
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def note(self, host: Any, readings: Any) -> bool:
        self.readings |= {(host, number): used for number, used in readings}
        return self.is_over

    def used(self) -> dict[tuple[str, str], float]:
        used = defaultdict[tuple[str, str], float](float)
        for (_, number), parts in [*self.readings.items()]:
            for part, seconds in parts.items():
                used[PERIODS[number // READINGS_A_PERIOD], part] += seconds
        return used


def ask(layout: Layout, call: str, *arguments: object) -> Any:
    """Gives None if the judge's machine does not answer."""
    with suppress(OSError):
        board = ServerProxy(f"http://{layout.judge}:{PORT}", use_builtin_types=True)
        return getattr(board, call)(*arguments)
    return None


def await_answer(layout: Layout, call: str) -> Any:
    need(until(lambda: ask(layout, call), 600, 0.3), f"the judge gives no {call}")
    return ask(layout, call)


def is_own(host: str) -> bool:
    with socket.socket() as probe, suppress(OSError):
        probe.bind((host, 0))
        return True
    return False


def init(layout: Layout) -> None:
    subnet = ipaddress.ip_network(layout.fleet[0])
    while not all(ipaddress.ip_address(it) in subnet for it in layout.fleet):
        subnet = subnet.supernet()
    seeds = [f"--balancer={it}:4434" for it in layout.fleet]
    shape = f"--balancers={len(seeds)}", f"--backend-network={subnet}"
    run(HOMING, "init", "--dir", FLEET, "--name=localhost", *shape, *seeds)
    settings = FLEET / "homing.toml"
    bucket.name_in(settings)
    url = f"postgres://homing@{','.join(layout.ledger)}/postgres?sslmode=disable"
    config.put(settings, "courier.ledger", url)
    config.put(settings, "dispatch.nats", layout.nats_urls())
    config.put(settings, "dispatch.door", {"client_ca": "dispatcher.pem"})
    streams = {"packs": layout.packs(), "photo": "PHOTOS"}
    config.put(settings, "dispatch.streams", streams)


def create(*command: str) -> None:
    until(lambda: not run(HOMING, *command, check=False).returncode, 120, 1)
    run(HOMING, *command)


def is_ready(host: str, number: int) -> bool:
    return network.get(host, servers.ADMIN_PORT + number, "/ready")[0] == 200


def load(layout: Layout, start: int, *part: str) -> Process:
    sizes = (f"--{it}={getattr(layout, it)}" for it in ("phones", "ramp", "seconds"))
    shared = f"--fleet={FLEET}", "--nats=" + ",".join(layout.nats_urls()), *sizes
    sleep_until(start)
    whole = f"--shares={len(layout.fleet)}", f"--start={start}"
    bench = HOMING.with_name("dispatch-bench")
    # Real phones would not wait for the fleet's cores.
    return servers.start("load", bench, *part, *shared, *whole, niceness=0)


def sleep_until(at: float) -> None:
    time.sleep(max(0, at - time.time()))


def in_background(work: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def crash(
    server: Process, again: Callable[[], Process], at: float, away: float
) -> None:
    if at > time.time():
        sleep_until(at)
        server.kill()
        say(f"at {time.time():.1f}, {server.log_file.stem} is killed")
        time.sleep(away)
        again()


def count_cores(layout: Layout, host: str, start: int) -> None:
    """Returns once the judge has its verdict, or has long been silent."""
    meter, step = cores.Meter(os.getpid() != 1), layout.seconds / READINGS_A_PERIOD
    readings: list[tuple[int, dict[str, float]]] = []
    sleep_until(start + layout.ramp)
    first = int((time.time() - start - layout.ramp) / step)
    meter.read()
    for number in range(first, len(PERIODS) * READINGS_A_PERIOD):
        sleep_until(start + layout.ramp + (number + 1) * step)
        readings.append((number, meter.read()))
        in_background(ask, layout, "note", host, readings[:])
    while until(lambda: ask(layout, "note", host, []) is False, 15, 1):
        time.sleep(1)


def judge(layout: Layout) -> int:
    init(layout)
    board = Board(layout.judge)
    servers.minio(layout)
    servers.proxy(layout)
    create("photos", "create")
    create("streams", "create", f"--max-age={MAX_AGE}")
    say("the store and the streams are made")
    for host in layout.fleet:
        for number in range(layout.backends_each + 1):
            waited = until(lambda: is_ready(host, number), 180, 0.2)  # noqa: B023
            need(waited, f"node {number} of {host} is not ready")
    board.start = start = int(time.time()) + 3
    cut, zone = layout.time_of("power cut", 0.1), layout.time_of("zone cut", 0.1)
    say(f"the start is at {start}")
    say(
        f"{cut:.0f} s after it, cut the power of {layout.ledger[0]}, and run this there again"
    )
    say(f"{zone:.0f} s after it, cut off {' '.join(layout.zone())} for 30 s")
    in_background(ledger.manage_failovers, layout.ledger)
    in_background(count_cores, layout, layout.judge, start)
    judging = load(
        layout,
        start,
        f"--homing={HOMING}",
        "judge",
        "HOMING",
        "PHOTOS",
        *layout.packs(),
    )
    end = start + layout.time_of("healed", 1) + 5
    until(lambda: not judging.is_running(), end - time.time(), 1)
    print(cores.table(board.used(), layout.seconds), flush=True)
    status = judging.child.wait()
    print(judging.log(), flush=True)
    board.is_over = True
    return status


def serve(layout: Layout, host: str) -> int:
    if host in layout.nats:
        nats = servers.nats(layout, host)
    if host in layout.ledger:
        ledger.serve(layout, host)
    if host in layout.fleet:
        FLEET.mkdir(exist_ok=True)
        for name, data in await_answer(layout, "files").items():
            (FLEET / name).touch(0o600)
            (FLEET / name).write_bytes(data)
        servers.minio(layout)
        servers.proxy(layout)
        servers.balancer(host)
        backends = [servers.backend(host, it) for it in range(layout.backends_each)]
    start = await_answer(layout, "start")
    if host in layout.nats:
        turn = 0.9 / len(layout.nats)
        at = layout.time_of("NATS killed", 0.05 + turn * layout.nats.index(host))
        away = layout.seconds * turn / 3
        in_background(crash, nats, lambda: servers.nats(layout, host), start + at, away)
    if host in layout.fleet:
        share = layout.fleet.index(host)
        at = layout.time_of("backends killed", 0.05 + 0.6 * share / len(layout.fleet))
        in_background(
            crash, backends[0], lambda: servers.backend(host, 0), start + at, 5
        )
        own = f"http://127.0.0.1:{servers.MINIO_PORT}"
        load(layout, start, "share", str(share), servers.PUBLIC, own)
    count_cores(layout, host, start)
    return 0


def play(layout: Layout) -> int:
    own = [it for it in layout.hosts() if is_own(it)]
    need(len(own) == 1, f"this machine must have one of the addresses, and has {own}")
    if os.getpid() == 1:
        sandbox.begin_session()
    socket.setdefaulttimeout(5)
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    os.environ["HOMING_CONFIG"] = str(FLEET.absolute() / "homing.toml")
    layout.data.mkdir(exist_ok=True, parents=True)
    return judge(layout) if own == [layout.judge] else serve(layout, own[0])
