"""One machine's parts in a depot. The judge's gives the others the fleet's files and the time of the start."""

import ipaddress
import json
import os
import resource
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from socketserver import ThreadingMixIn
from typing import Any
from xmlrpc.client import ServerProxy
from xmlrpc.server import SimpleXMLRPCServer

import cores
import ledger
import servers
import verdict
import work
from layout import STEP, Layout

from rig import bucket, config, network, sandbox
from rig.case import need, say, until
from rig.process import HOMING, Process, run

PORT, FLEET = 8100, Path("fleet")
# The streams hold no more, or ten minutes of the target would take 35 GB on each server.
MAX_AGE = "2m"


class Board(ThreadingMixIn, SimpleXMLRPCServer):
    """What the judge's machine knows."""

    daemon_threads, request_queue_size = True, 256

    def __init__(self, host: str) -> None:
        super().__init__((host, PORT), logRequests=False, use_builtin_types=True)
        self.start, self.end, self.is_over = 0, 0, False
        self.readings: dict[tuple[str, int], work.Counts] = {}
        # When each machine's part of the fault ended.
        self.mended: dict[str, float] = {}
        files = {it.name: it.read_bytes() for it in FLEET.iterdir() if it.is_file()}
        self.register_function(lambda: files, "files")
        self.register_function(lambda: self.start, "start")
        self.register_function(lambda: self.is_over, "is_over")
        self.register_function(self.note, "note")
        self.register_function(self.mend, "mend")
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def note(self, host: Any, readings: Any) -> int:
        """Gives the second in which the load ends, or 0."""
        self.readings |= {(host, number): it for number, it in json.loads(readings)}
        return self.end

    def mend(self, host: Any) -> bool:
        self.mended[host] = time.time()
        return True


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
    names = "phones", "ramp", "seconds", "kept", "keyed"
    shared = [f"--{it}={getattr(layout, it)}" for it in names]
    shared += [f"--fleet={FLEET}", "--nats=" + ",".join(layout.nats_urls())]
    shared += ["--periods=" + ",".join(layout.periods()), f"--surge={layout.surge()}"]
    shared += ["--heedless"] * layout.is_heedless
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


def lose(
    layout: Layout, host: str, server: Process, again: Callable[[], Process], at: int
) -> None:
    crash(server, again, at, layout.away)
    ask(layout, "mend", host)


def lose_backends(layout: Layout, host: str, backends: list[Process], at: int) -> None:
    sleep_until(at)
    lost = backends[: max(1, len(backends) // 5)]
    for it in lost:
        it.kill()
    time.sleep(layout.away)
    for number in range(len(lost)):
        servers.backend(host, number)
    ask(layout, "mend", host)


def restart_backends(
    layout: Layout, host: str, backends: list[Process], at: int
) -> None:
    sleep_until(at)
    for number, it in enumerate(backends):
        it.child.terminate()
        it.child.wait()
        servers.backend(host, number)
        until(partial(is_ready, host, number + 1), 60, 0.2)
    ask(layout, "mend", host)


def count(layout: Layout, host: str, start: int) -> None:
    """Returns once the judge has its verdict, or has long been silent."""
    # Namespaces share one kernel.
    used = cores.Meter(os.getpid() != 1 or host == layout.judge)
    done = work.Meter(layout, host)
    unsent: list[tuple[int, work.Counts]] = []

    def send() -> None:
        while True:
            batch = unsent[:]
            end = ask(layout, "note", host, json.dumps(batch)) if batch else None
            if end is not None:
                del unsent[: len(batch)]
            if end:
                Path("end").write_text(str(end))
            time.sleep(0.3)

    in_background(send)
    first = max(0, int((time.time() - start - layout.ramp) / STEP))
    for number in range(first, len(layout.periods()) * layout.seconds // STEP + 1):
        sleep_until(start + layout.ramp + number * STEP)
        if Path("end").exists():
            break
        unsent.append((number, used.read() | done.read()))
    while until(lambda: ask(layout, "is_over") is False, 15, 1):
        time.sleep(1)


def end_of_fault(layout: Layout, board: Board) -> float | None:
    """In seconds since the ramp's end."""
    if layout.fault in ("surge", "none"):
        return layout.seconds + layout.surge()
    parts = {"nats": layout.nats, "ledger": ["ledger"]}.get(
        layout.fault or "", layout.fleet
    )
    if not all(it in board.mended for it in parts):
        return None
    return max(board.mended[it] for it in parts) - board.start - layout.ramp


def watch(
    layout: Layout, board: Board, judging: Process
) -> tuple[verdict.History, float | None]:
    """Prints the timeline, and ends the load once the depot is back or has had its time."""
    last, shown = len(layout.periods()) * layout.seconds, 1
    print(verdict.HEAD)
    while True:
        time.sleep(STEP)
        history = verdict.History(layout, board.readings.copy())
        fault_end = end_of_fault(layout, board)
        for number in range(shown, len(history.readings)):
            print(history.line(number), flush=True)
            shown = number + 1
        if fault_end:
            last = min(last, int(fault_end) + layout.watch)
        is_late = time.time() > board.start + layout.ramp + last + STEP
        is_back = fault_end and history.is_back(fault_end)
        if is_late or is_back or not judging.is_running():
            board.end = int(time.time()) + 2 * STEP
            if fault_end:
                print(f"The fault ended at {fault_end:.0f} s.")
            return history, fault_end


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
    if not layout.fault:
        say(
            f"{cut:.0f} s after it, cut the power of {layout.ledger[0]}, and run this there again"
        )
        say(f"{zone:.0f} s after it, cut off {' '.join(layout.zone())} for 30 s")
    elif layout.fault == "ledger":
        cut = layout.ramp + layout.seconds
        say(f"{cut} s after it, cut the power of {layout.ledger[0]}")
    in_background(ledger.manage_failovers, layout, lambda: board.mend("ledger"))
    in_background(count, layout, layout.judge, start)
    judging = load(
        layout,
        start,
        f"--homing={HOMING}",
        "judge",
        "HOMING",
        "PHOTOS",
        *layout.packs(),
    )
    history, fault_end = watch(layout, board, judging)
    Path("readings.json").write_text(json.dumps(history.readings))
    print(history.table(), flush=True)
    findings = history.findings(fault_end) if fault_end else []
    findings += [(False, "the fault did not end")] * bool(
        layout.fault and not fault_end
    )
    findings += [(not judging.child.wait(), "every check of answers and data")]
    print(judging.log(), *history.dips(fault_end) if fault_end else [], sep="\n")
    for has_passed, finding in findings:
        print("passed" if has_passed else "FAILED", finding, flush=True)
    board.is_over = True
    return int(not all(it[0] for it in findings))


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
        proxy = servers.proxy(layout)
        servers.balancer(host)
        backends = [servers.backend(host, it) for it in range(layout.backends_each)]
    start = await_answer(layout, "start")
    fault_at = start + layout.ramp + layout.seconds
    if host in layout.nats and layout.fault == "nats":
        again = partial(servers.nats, layout, host)
        in_background(lose, layout, host, nats, again, fault_at)
    if host in layout.fleet and layout.fault == "store":
        again = partial(servers.proxy, layout)
        in_background(lose, layout, host, proxy, again, fault_at)
    if host in layout.fleet and layout.fault == "backends":
        in_background(lose_backends, layout, host, backends, fault_at)
    if host in layout.fleet and layout.fault == "restart":
        in_background(restart_backends, layout, host, backends, fault_at)
    if host in layout.nats and not layout.fault:
        turn = 0.9 / len(layout.nats)
        at = layout.time_of("NATS killed", 0.05 + turn * layout.nats.index(host))
        away = layout.seconds * turn / 3
        in_background(crash, nats, lambda: servers.nats(layout, host), start + at, away)
    if host in layout.fleet:
        share = layout.fleet.index(host)
        at = layout.time_of("backends killed", 0.05 + 0.6 * share / len(layout.fleet))
        if not layout.fault:
            again = partial(servers.backend, host, 0)
            in_background(crash, backends[0], again, start + at, layout.away)
        own = f"http://127.0.0.1:{servers.MINIO_PORT}"
        load(layout, start, "share", str(share), servers.PUBLIC, own)
    count(layout, host, start)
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
