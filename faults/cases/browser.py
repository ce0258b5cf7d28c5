"""Chromium uploads a photo over HTTP/3 while its NAT rebinds and its balancer is killed."""

import os
import random
import select
import signal
import socket
import threading
import time
from pathlib import Path
from typing import ClassVar

from faults.kit import chromium
from rig import gateway
from rig.case import case, expect, expect_soon, say
from rig.up import Up

PHOTO = random.Random(1).randbytes(5_000_000)
PAGE = b"""<!doctype html><script type="module">
const photo = await (await fetch("/photo")).blob();
const outcome = await fetch("/upload", {method: "POST", body: photo})
    .then(response => response.text(), error => `${error}`);
await fetch("/done", {method: "POST", body: outcome});
</script>"""

# In bytes sent by the browser.
REBIND_AT = (1_000_000, 2_000_000, 4_000_000)
KILL_AT = 3_000_000


class Service(gateway.Web):
    posts: ClassVar[list[tuple[str, dict[str, str], bytes]]] = []

    def do_GET(self) -> None:
        if self.path == "/photo":
            self.reply(PHOTO)
        else:
            self.reply(PAGE, "text/html")

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.posts.append((self.path, dict(self.headers.items()), body))
        self.reply(b"stored")


class Nat:
    """A rebinding gives the browser a new IP address and port, and the old ones go dead."""

    def __init__(self, fleet: Up) -> None:
        host, port = fleet.public.split(":")
        self.public = host, int(port)
        self.balancer_pids = [it.pid for it in fleet.balancers]
        self.inside = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.inside.bind(("127.0.0.1", 0))
        self.rebindings = 0
        self.killed = False
        self.bind_outside()

    def bind_outside(self) -> None:
        self.outside = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.outside.bind((f"127.0.9.{self.rebindings + 1}", 0))
        self.work_before = {pid: cpu_ns(pid) for pid in self.balancer_pids}

    def run(self) -> None:
        browser, sent = None, 0
        while True:
            ready, _, _ = select.select([self.inside, self.outside], [], [])
            if self.outside in ready and browser:
                self.inside.sendto(self.outside.recv(2048), browser)
            if self.inside in ready:
                datagram, browser = self.inside.recvfrom(2048)
                sent += len(datagram)
                self.cause_trouble(sent)
                self.outside.sendto(datagram, self.public)

    def cause_trouble(self, sent: int) -> None:
        if sum(sent >= at for at in REBIND_AT) > self.rebindings:
            self.rebindings += 1
            self.outside.close()
            self.bind_outside()
        if sent >= KILL_AT and not self.killed:
            # The one that has worked hardest since the last rebinding carries the upload.
            pid = max(
                self.work_before, key=lambda pid: cpu_ns(pid) - self.work_before[pid]
            )
            os.kill(pid, signal.SIGKILL)
            self.balancer_pids.remove(pid)
            self.killed = True


def cpu_ns(pid: int) -> int:
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(thread.read_text().split()[0]) for thread in threads)


@case()
def browser_uploads_through_rebindings(control: bool) -> None:
    """It has no trigger to leave out."""
    fleet = Up(
        "--threads=1", "--http3", gateway.serve(Service), "--set=http3.identity=plain"
    )
    nat = Nat(fleet)
    threading.Thread(target=nat.run, daemon=True).start()
    origin = f"127.0.0.1:{nat.inside.getsockname()[1]}"
    chromium.start(
        fleet.home, f"https://{origin}/", f"--origin-to-force-quic-on={origin}"
    )
    expect_soon(lambda: nat.rebindings, "the upload to begin")
    began = time.monotonic()
    expect_soon(
        lambda: any(path == "/done" for path, _, _ in Service.posts), "the upload"
    )

    paths = [path for path, _, _ in Service.posts]
    expect(paths == ["/upload", "/done"], f"the service saw {paths}")
    (_, first, photo), (_, last, outcome) = Service.posts
    expect(photo == PHOTO, "the service got other bytes")
    expect(outcome == b"stored", f"the page saw {outcome!r}")
    expect(nat.rebindings == 3 and nat.killed, "the upload met too little trouble")
    expect(
        first["homing-session"] == last["homing-session"], "the session did not survive"
    )
    addresses = [first["x-forwarded-for"], last["x-forwarded-for"]]
    expect(
        addresses == ["127.0.9.1", "127.0.9.4"], f"the service was told of {addresses}"
    )
    say(
        "browser: one request with the right 5 MB, through 3 rebindings and a killed balancer,"
        f" {time.monotonic() - began:.2f} s after the first rebinding"
    )
