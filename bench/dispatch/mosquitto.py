"""Mosquitto's CPU for an update of 1 kB to one of many TLS connections, and its answer. It routes nothing between nodes.

    rig/run $PWD/bench/dispatch/mosquitto.py PHONES RATE [CORE]

Two processes each play half of the phones and a dispatcher, which sends a batch every 10 ms. Mosquitto may have a CORE of its own.
"""

import multiprocessing
import os
import random
import resource
import select
import socket
import ssl
import sys
import time
from multiprocessing.sharedctypes import Synchronized
from multiprocessing.synchronize import Barrier
from pathlib import Path

from rig.case import until
from rig.network import listens
from rig.process import Process, run, sh

PLAYERS, PORT, PACE, WINDOW = 2, 4300, 0.01, 800
BODY, ANSWER = bytes(999) + b"\xfe", b'{"result": "read", "sequence": 7}'
SETTINGS = f"""user root
allow_anonymous true
set_tcp_nodelay true
log_dest none
listener {PORT} 127.0.0.1
certfile cert.pem
keyfile key.pem
"""


def packet(kind: int, body: bytes) -> bytes:
    high, low = divmod(len(body), 128)
    return bytes([kind, low + 128, high] if high else [kind, low]) + body


def text(word: bytes) -> bytes:
    return bytes([0, len(word)]) + word


def connect(tls: ssl.SSLContext, name: bytes) -> ssl.SSLSocket:
    plain = socket.create_connection(("127.0.0.1", PORT))
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    link = tls.wrap_socket(plain, server_hostname="localhost")
    hello = packet(16, text(b"MQTT") + b"\4\2\0\0" + text(name))
    link.sendall(hello + packet(130, b"\0\1" + text(name) + b"\0"))
    link.setblocking(False)
    return link


def play(
    player: int, phones: int, rate: float, total: "Synchronized[int]", start: Barrier
) -> None:
    tls, poll = ssl.create_default_context(cafile="cert.pem"), select.epoll()
    own, names = b"p%d" % player, [b"d%d.%d" % (player, it) for it in range(phones)]
    all_links = [connect(tls, it) for it in (own, *names)]
    links, dispatcher = {it.fileno(): it for it in all_links}, all_links[0]
    for link in all_links:
        poll.register(link, select.EPOLLIN)
    updates = [packet(48, text(it) + BODY) for it in names]
    answer, awaited = packet(48, text(own) + ANSWER), 0
    start.wait()
    sent_at = time.monotonic()
    while True:
        if (age := time.monotonic() - sent_at) >= PACE:
            count = min(round(age * rate), WINDOW - awaited)
            sent_at, awaited = sent_at + age, awaited + count
            dispatcher.setblocking(True)
            dispatcher.sendall(b"".join(random.choices(updates, k=count)))
            dispatcher.setblocking(False)
        for number, _ in poll.poll(0.001):
            try:
                while came := links[number].recv(65_536):
                    if links[number] is not dispatcher:
                        links[number].sendall(answer * came.count(BODY[-1:]))
                        break
                    awaited -= (count := came.count(b"}"))
                    with total.get_lock():
                        total.value += count
            except ssl.SSLWantReadError:
                pass


def main(phones: str, rate: str, core: str = "") -> None:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    run("ip", "link", "set", "lo", "gso_max_segs", 65535)
    sh("""openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem \
        -subj /CN=localhost -addext subjectAltName=DNS:localhost""")
    Path("mosquitto.conf").write_text(SETTINGS)
    pid = Process("mosquitto", "mosquitto", "-c", "mosquitto.conf").child.pid
    until(lambda: listens("127.0.0.1", PORT), 10)
    if core:
        os.sched_setaffinity(pid, [int(core)])
        os.sched_setaffinity(0, os.sched_getaffinity(0) - {int(core)})
    total, start = multiprocessing.Value("q"), multiprocessing.Barrier(PLAYERS + 1)
    for player in range(PLAYERS):
        share = player, int(phones) // PLAYERS, int(rate) / PLAYERS, total, start
        multiprocessing.Process(target=play, args=share, daemon=True).start()

    def look() -> tuple[float, int]:
        used_ns = Path(f"/proc/{pid}/schedstat").read_text().split()[0]
        return int(used_ns) / 1000, total.value

    start.wait()
    time.sleep(2)
    for _ in range(3):
        before = look()
        time.sleep(4)
        used_us, count = (b - a for a, b in zip(before, look()))
        print(f"{used_us / count:.1f} us each, at {count / 4:.0f} a second", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
