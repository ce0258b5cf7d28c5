"""What a saved ping costs NATS and the backends, alone and in packs, with real backends and phones.

The stream has three replicas with `sync_interval: always`, and one subscriber hears every ping. Each RUN is
BACKENDS:PINGS_A_SECOND[:BURST]. A backend of the target has 500 a second. Every ping must end as saved.

    cargo build --release -p homing-cli -p homing-store --bins --examples
    HOMING=target/release/homing rig/run bench/events/pings.py 4:2000
"""

import argparse
import socket
import subprocess
import threading
import time
from collections import Counter
from contextlib import ExitStack, chdir, suppress
from tempfile import TemporaryDirectory

from rig import load, nats
from rig.case import need
from rig.process import run
from rig.up import Up
from rig.usage import threads_us

DRIVERS_A_BACKEND, WARM_UP = 200, 4
SAVED = "homing_dispatch_saved_pings_total"


def listen(server: nats.Nats) -> None:
    with (
        suppress(OSError),
        socket.create_connection((server.host, server.port)) as link,
    ):
        link.sendall(b'CONNECT {"verbose":false,"headers":true}\r\n')
        link.sendall(b"SUB homing.ping.* 1\r\nSUB homing.pings.* 2\r\n")
        while chunk := link.recv(1 << 20):
            link.sendall(b"PONG\r\n" * chunk.count(b"PING\r\n"))


def usage(fleet: Up, servers: list[nats.Nats]) -> Counter[str]:
    used = Counter[str]()
    for backend in fleet.backends:
        threads = threads_us(backend.pid)
        used["dispatch threads"] += threads["dispatch"]
        used["workers"] += threads["homing-worker"]
        used["pings"] += int(backend.metric(SAVED))
    used["NATS"] = sum(threads_us(it.process.child.pid).total() for it in servers)
    return used


def play(form: str, asked: str, seconds: int) -> str:
    backends, rate, burst = map(int, [*asked.split(":"), "1"][:3])
    with ExitStack() as stack:
        stack.enter_context(chdir(stack.enter_context(TemporaryDirectory())))
        synced = 'jetstream {{ store_dir: "js{}", sync_interval: always }}'
        servers = [nats.Nats(n, synced.format(n), events=False) for n in range(3)]
        for it in servers:
            it.argv[1:2] = "GOMAXPROCS=2", "GOGC=2000", "GOMEMLIMIT=2GiB"
            stack.callback(it.kill)
        urls = ",".join(it.url for it in nats.join(*servers))
        stream = 'packs=["P"]' if form == "packed" else "ping=P"
        shape = f"--backends={backends}", "--balancers=1", "--threads=1"
        fleet = Up(*shape, f"--nats={urls}", f"--set=dispatch.streams.{stream}")
        stack.callback(fleet.stop)
        threading.Thread(target=listen, args=[servers[0]], daemon=True).start()
        drivers = DRIVERS_A_BACKEND * backends
        argv = [str(load.LOAD), "pings", *load.logins(fleet, fleet.public, drivers)]
        argv += f"--every-ms={drivers * burst * 1000 / rate}", f"--burst={burst}"
        argv += [f"--seconds={WARM_UP + seconds + 1}"]
        phones = subprocess.Popen(argv, stdout=subprocess.PIPE, text=True)
        time.sleep(WARM_UP)
        before, began = usage(fleet, servers), time.monotonic()
        time.sleep(seconds)
        used, took = usage(fleet, servers) - before, time.monotonic() - began
        sent = sum(map(int, phones.communicate()[0].split()))
        saved = usage(fleet, servers)["pings"]
        need(phones.returncode == 0 and saved == sent, f"{saved} of {sent} are saved")
        state = servers[0].api("STREAM.INFO.P")["state"]
        need(state["bytes"] > 200 * sent, f"the stream has {state}")
    pings = used.pop("pings")
    costs = "; ".join(f"{name} {it / pings:.1f} µs" for name, it in used.items())
    return f"{pings / took:.0f}/s, {sent / state['messages']:.0f} a message; {costs}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", metavar="RUN")
    parser.add_argument("--forms", nargs="+", default=["single", "packed"])
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    run("ip", "link", "set", "lo", "gso_max_segs", 65535)
    for asked in args.runs:
        for form in args.forms * args.repeats:
            print(f"{asked} {form}: {play(form, asked, args.seconds)}", flush=True)


if __name__ == "__main__":
    main()
