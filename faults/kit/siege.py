"""A backend under caps on memory and descriptors, and a driver who goes on working while others misbehave."""

import json
import os
import resource
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from faults.kit.logins import Key
from faults.kit.raw_phones import RECEIPT, Phone, heading, memory_mib, pump, service
from faults.kit.services import start_service
from rig import config
from rig.case import expect, say
from rig.fleet import PUBLIC, Fleet
from rig.nats import Nats
from rig.process import HOMING

MEMORY_MIB, FILES = 32, 640
# docs/overload.md: twice the budget, and one driver's part of the store's.
GROWTH_MIB = 2 * MEMORY_MIB + 36
# docs/gateways.md: one client's wide connections, and the narrow ones that the budget covers.
KERNEL_MIB = 72 + MEMORY_MIB
# The cap counts what is mapped and never touched too: a stack for each unfinished photo.
STACKS_MIB = 256 * 2
SOUND, HUNG = 8080, 8081


def kernel_mib() -> int:
    """What waits in the backend's ends of its connections to the services, both ways."""
    rows = [it.split() for it in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    own = {it[9]: it[4] for it in rows if int(it[2][-4:], 16) in (SOUND, HUNG)}
    return sum(int(it, 16) for queues in own.values() for it in queues.split(":")) >> 20


class Siege:
    def __init__(self, control: bool) -> None:
        self.control, self.rounds, self.key = control, 0, Key("ES256", "key")
        # The most that the site had during the last trial.
        self.files = 0
        self.hung = socket.create_server(("127.0.0.1", HUNG), backlog=4096)
        start_service(SOUND)
        nats, self.fleet, jwks = Nats().start(), Fleet(), Path("jwks").absolute()
        jwks.write_text(json.dumps({"keys": [self.key.public]}))
        trust = {"jwks": str(jwks), "issuer": "login", "audience": "homing"}
        config.put(self.fleet.config, "courier.jwt", trust)
        settings = [
            f"backend.memory_mib={MEMORY_MIB}",
            f"dispatch.nats={nats.url}",
            f"services.sound=tcp://127.0.0.1:{SOUND}",
            f"services.hung=tcp://127.0.0.1:{HUNG}",
            f"services.web=http://127.0.0.1:{HUNG}?identity=plain",
            f'http3.to="127.0.0.1:{HUNG}"',
            "http3.identity=plain",
            f'forward.to="127.0.0.1:{SOUND}"',
            "forward.anonymous=true",
        ]
        [self.backend] = self.fleet.start(1, 1, PUBLIC, HOMING, settings).backends
        self.nats, self.token = (nats.host, nats.port), self.fleet.token()
        self.bob = Phone(self.fleet, self.fleet.token("bob"))
        self.work("nothing")
        self.before, pid = memory_mib(self.backend), self.backend.process.child.pid
        mapped = memory_mib(self.backend, "VmData") + STACKS_MIB
        most = (mapped + 2 * MEMORY_MIB + 256) << 20
        resource.prlimit(pid, resource.RLIMIT_DATA, (most, most))
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (FILES, FILES))

    def work(self, beside: str) -> None:
        """Bob sends a photo, uses a service and gets an update."""
        self.rounds += 1
        bob, update = self.bob, f"<route {self.rounds}>"
        photo = bob.ask(heading(str(self.rounds), 100_000) + bytes(100_000), 60)
        expect(photo == RECEIPT, f"beside {beside}, a photo ended with {photo}")
        stream = bob.ask(service("sound") + b"50000\n", 60)
        expect(stream == RECEIPT, f"beside {beside}, a stream ended with {stream}")
        push = f"PUB homing.update.bob answer {len(update)}\r\n{update}\r\n"
        # A full worker answers `backed-up` after 5 s, and a dispatcher then tries again.
        for _ in range(10):
            # NATS soon drops a connection that answers none of its pings.
            with socket.create_connection(self.nats) as link:
                link.sendall(f"CONNECT {{}}\r\n{push}".encode())
                if has_come := pump([bob], lambda: update.encode() in bob.got[0], 6):
                    break
        expect(has_come, f"beside {beside}, an update did not arrive")

    def driver(self) -> Phone:
        return Phone(self.fleet, self.token)

    def stranger(self, alpn: str = "homing/courier") -> Callable[[], Phone]:
        return lambda: Phone(self.fleet, None, alpn)

    def withstand(
        self,
        what: str,
        sessions: int,
        act: Callable[[Phone], object],
        dial: Callable[[], Phone] | None = None,
    ) -> None:
        """Each of so many sessions does `act`. In the control they do nothing."""
        phones: list[Phone] = []
        is_over, kernel, self.files = Event(), 0, 0

        def keep_working() -> None:
            while not is_over.wait(0.5):
                self.work(what)
            self.work(what)

        def settle(some: list[Phone], seconds: float) -> None:
            pump(some, lambda: all(it.is_quiet() for it in some), seconds)

        with ThreadPoolExecutor(1) as pool:
            working = pool.submit(keep_working)
            try:
                while len(phones) < sessions:
                    some = [(dial or self.driver)() for _ in range(5)]
                    settle(some, 10)
                    for phone in () if self.control else some:
                        act(phone)
                        phone.is_due = True
                    settle(some, 1)
                    phones += some
                end = time.monotonic() + 3
                while time.monotonic() < end:
                    pump(phones, lambda: False, 0.5)
                    kernel = max(kernel, kernel_mib())
                    files = sum(len(it[2]) for it in os.walk("."))
                    self.files = max(self.files, files)
            finally:
                is_over.set()
            working.result()
        growth = memory_mib(self.backend, "VmHWM") - self.before
        closed = sum(it.closed is not None for it in phones)
        got = f"after {what}, the peak is up by {growth} MiB, with {kernel} in sockets"
        say(f"{got}, and {closed} of {len(phones)} sessions closed")
        expect(growth <= GROWTH_MIB and kernel <= KERNEL_MIB, got)
        expect(self.backend.get("/live")[0] == 200, f"after {what}, it is not live")
        for phone in phones:
            phone.quic.close()
            phone.step()
            phone.socket.close()
