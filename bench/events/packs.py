"""The most pings a second that one stream of three replicas saves with `sync_interval: always`, alone and in packs.

It stands in for 400 backends, whose messages it copies. Each has one pack on its way, of the 100 pings that a
backend of the target gathers, or else the pings of 20 drivers. Each ping has 200 bytes, and each server two cores.

    rig/run bench/events/packs.py
"""

import os
import socket
import time
from pathlib import Path

from rig import nats
from rig.case import need
from rig.process import run

BACKENDS, SECONDS, MOST_PINGS = 400, 5, 2_500_000
ROW_BYTES = 45


def cpu_us(servers: list[nats.Nats]) -> int:
    stats = (Path(f"/proc/{it.process.child.pid}/stat").read_text() for it in servers)
    ticks = sum(sum(map(int, it.rpartition(")")[2].split()[11:13])) for it in stats)
    return ticks * 1_000_000 // os.sysconf("SC_CLK_TCK")


def message(name: str, number: int, pings: int, body: bytes) -> bytes:
    subject, head = f"{name}.0", f"Nats-Msg-Id: 0123456789abcdef-pings-{number}"
    if pings == 1:
        subject = f"{name}.driver-{number}"
        head += "\r\nHoming-Time-Ms: 1800000000000\r\nNats-Expected-Last-Subject-Sequence: 0"
    head = f"NATS/1.0\r\n{head}\r\n\r\n"
    line = f"HPUB {subject} ack {len(head)} {len(head) + len(body)}\r\n{head}"
    return b"%b%b\r\n" % (line.encode(), body)


def measure(servers: list[nats.Nats], name: str, pings: int) -> None:
    servers[0].add_stream(name, f"{name}.*", replicas=3)
    body = os.urandom(200 if pings == 1 else pings * (200 + ROW_BYTES))
    window = BACKENDS * (20 if pings == 1 else 1)
    with socket.create_connection((servers[0].host, servers[0].port)) as link:
        link.sendall(b'CONNECT {"verbose":false,"headers":true}\r\nSUB ack 1\r\n')
        time.sleep(1)
        began, before, sent, saved, rest = time.monotonic(), cpu_us(servers), 0, 0, b""
        while not sent or saved < sent:
            if time.monotonic() < began + SECONDS and sent * pings < MOST_PINGS:
                numbers, sent = range(sent, saved + window), saved + window
                link.sendall(b"".join(message(name, n, pings, body) for n in numbers))
            came, _, rest = (rest + link.recv(1 << 20)).rpartition(b"\n")
            need(b'"error"' not in came, "the stream refuses a message")
            saved += came.count(b'"seq"')
            link.sendall(b"PONG\r\n" * came.count(b"PING"))
    seconds, used = time.monotonic() - began, cpu_us(servers) - before
    kept = servers[0].api(f"STREAM.INFO.{name}")["state"]["messages"]
    need(kept == saved, f"the stream has {kept} of {saved}")
    rate, cost = saved * pings / seconds, used / saved / pings
    print(f"{pings} in a message: {rate:.0f} pings/s, {cost:.1f} µs each", flush=True)
    servers[0].api(f"STREAM.DELETE.{name}")


def main() -> None:
    run("ip", "link", "set", "lo", "gso_max_segs", 65535)
    synced = 'jetstream {{ store_dir: "js{}", sync_interval: always }}'
    servers = [nats.Nats(n, synced.format(n)) for n in range(3)]
    for it in servers:
        it.argv[1:2] = "GOMAXPROCS=2", "GOGC=2000", "GOMEMLIMIT=2GiB"
    nats.join(*servers)
    for repeat in range(3):
        for pings in 1, 100:
            measure(servers, f"S{repeat}x{pings}", pings)


if __name__ == "__main__":
    main()
