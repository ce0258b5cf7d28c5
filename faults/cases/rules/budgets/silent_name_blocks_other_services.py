"""The resolver gives no answer for one service's name, while drivers go on asking for that service."""

import ctypes
import socket
import threading
import time
from pathlib import Path

from faults.kit.raw_phones import RECEIPT, Phone, pump, service
from faults.kit.services import start_service
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, sh

CLONE_NEWNS, DRIVERS, STREAMS_A_SECOND = 0x20000, 20, 100


def resolve(silent: set[bytes]) -> None:
    """A resolver that gives 127.0.0.1 at once for every name whose first label is not in `silent`."""
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.53", 53))
    while True:
        query, asker = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        if question[1 : 1 + question[0]] not in silent:
            is_a = question[-3] == 1
            head = query[:2] + bytes([0x81, 0x80, 0, 1, 0, is_a, 0, 0, 0, 0])
            record = bytes([0xC0, 12, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4, 127, 0, 0, 1])
            server.sendto(head + question + record * is_a, asker)


@case()
def silent_name_blocks_other_services(control: bool) -> None:
    """In the control the name resolves, and the service is as silent."""
    need(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "no mount namespace")
    Path("resolv.conf").write_text("nameserver 127.0.0.53\n")
    sh("mount --make-rprivate /; mount --bind resolv.conf /etc/resolv.conf")
    sh(
        "nft 'table inet t { chain c { type filter hook input priority 0; tcp dport 8081 drop; }; }'"
    )
    threading.Thread(
        target=resolve, args=[set() if control else {b"maps"}], daemon=True
    ).start()
    start_service(8080)
    names = ["services.api=tcp://api.test:8080", "services.maps=tcp://maps.test:8081"]
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, names)
    bob, *others = phones = [
        Phone(fleet, fleet.token(f"d{it}")) for it in range(DRIVERS + 1)
    ]
    need(pump(phones, lambda: all(it.is_welcome() for it in phones), 20), "no welcome")
    need(
        bob.ask(service("api") + b"0\n") == RECEIPT, "the sound service does not answer"
    )
    asked, began = [], time.monotonic()
    for number in range(30 * STREAMS_A_SECOND):
        others[number % DRIVERS].open(service("maps") + b"0\n")
        if number % STREAMS_A_SECOND == 0:
            asked.append(bob.open(service("api") + b"0\n"))
        pump(
            phones, lambda: False, began + number / STREAMS_A_SECOND - time.monotonic()
        )
    pump(phones, lambda: all(it in bob.ends for it in asked), 10)
    ends = [bob.ends.get(it) for it in asked]
    threads = len(
        list(Path(f"/proc/{fleet.backends[0].process.child.pid}/task").iterdir())
    )
    say(
        f"the backend has {threads} threads, and the streams to the sound service ended with {ends}"
    )
    failed = sum(it != RECEIPT for it in ends)
    expect(not failed, f"{failed} of {len(ends)} streams to a sound service failed")
