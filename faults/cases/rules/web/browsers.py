"""A stock browser finds the fleet by TCP, goes over to HTTP/3, and keeps a download through moves."""

import hashlib
import json
import select
import socket
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any, ClassVar

from faults.kit import chromium, firefox, web
from rig.case import case, expect, expect_soon, say
from rig.fleet import PUBLIC

PAGE = b"""<!doctype html><script type="module">
const found = {page: performance.getEntriesByType("navigation")[0].nextHopProtocol};
const chat = () => new Promise((done, fail) => {
    const socket = new WebSocket(`wss://${location.host}/chat`), heard = [];
    socket.onopen = () => socket.send("hello");
    socket.onmessage = it => heard.push(it.data) == 2 && done(heard);
    socket.onclose = it => fail(`the chat closed with ${it.code}`);
});
const ask = async (path, options) => (await fetch(path, {cache: "no-store", ...options})).json();
try {
    found.chats = [await chat()];
    // Only what comes by UDP goes through the NAT.
    while (!(found.before = await ask("/who"))["x-forwarded-for"].startsWith("127.0.9."))
        await new Promise(it => setTimeout(it, 50));
    const file = await (await fetch("/file")).arrayBuffer();
    found.digest = [...new Uint8Array(await crypto.subtle.digest("SHA-256", file))];
    found.after = await ask("/who", {headers: {authorization: "Bearer TOKEN"}});
    found.item = await ask("/v1/items/parcel/note", {method: "PUT", body: "left", headers: {authorization: "Bearer TOKEN"}});
    found.chats.push(await chat());
    found.file = performance.getEntriesByName(`${location.origin}/file`)[0].nextHopProtocol;
} catch (error) {
    found.error = `${error}`;
}
await fetch("/done", {method: "POST", body: JSON.stringify(found)});
</script>"""

# In bytes sent to the browser.
MOVE_AT = (1_000_000, 2_000_000, 3_000_000)


class Service(web.Service):
    page = PAGE
    found: ClassVar[dict[str, Any]] = {}

    def do_GET(self) -> None:
        if self.path == "/":
            return self.reply(self.page, "text/html")
        super().do_GET()

    def do_POST(self) -> None:
        self.found.update(json.loads(self.body()))
        self.reply(b"")


class Nat:
    """It has the bridge's port on UDP. A move gives the browser a new address, and the old one goes dead.

    What the browser is sent waits once a move is due, so however slowly it runs, each move meets the download.
    """

    def __init__(self, moves_at: tuple[int, ...]) -> None:
        self.moves_at, self.moves = moves_at, 0
        self.inside = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.inside.bind((web.BRIDGE, 443))
        threading.Thread(target=self.run, daemon=True).start()

    def outside(self) -> socket.socket:
        outside = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        outside.bind((f"127.0.9.{self.moves + 1}", 0))
        return outside

    def run(self) -> None:
        host, port = PUBLIC.split(":")
        outsides: dict[tuple[str, int], socket.socket] = {}
        passed = 0
        while True:
            is_due = sum(passed >= it for it in self.moves_at) > self.moves
            heard = [] if is_due else list(outsides.values())
            ready, _, _ = select.select([self.inside, *heard], [], [])
            for browser, outside in outsides.items():
                if outside in ready:
                    passed += self.inside.sendto(outside.recv(2048), browser)
            if self.inside in ready:
                datagram, browser = self.inside.recvfrom(2048)
                if is_due:
                    self.moves += 1
                    while outsides:
                        outsides.popitem()[1].close()
                if browser not in outsides:
                    outsides[browser] = self.outside()
                outsides[browser].sendto(datagram, (host, int(port)))


def visit(start: Callable[[Path, str], None], control: bool) -> None:
    tokens = {"http3.bearer": True, "http3.items": True}
    site = web.Site({"http3.identity": "plain", **tokens}, Service)
    Service.page = PAGE.replace(b"TOKEN", site.fleet.token().encode())
    nat, found = Nat(() if control else MOVE_AT), Service.found
    start(site.fleet.home, web.ORIGIN)
    expect_soon(lambda: found, "the page's report", 240)
    say({key: it for key, it in found.items() if key != "digest"})
    expect("error" not in found, f"the page met {found.get('error')}")
    expect([found["page"], found["file"]] == ["h2", "h3"], "it kept to one protocol")
    expect(found["chats"] == [["nobody", "hello"]] * 2, "a chat went wrong")
    is_right = bytes(found["digest"]) == hashlib.sha256(web.FILE).digest()
    expect(is_right and Service.seen.count("/file") == 1, "the download was not kept")
    before, after = found["before"], found["after"]
    expect(before["homing-session"] == after["homing-session"], "it lost its session")
    expect(nat.moves == len(nat.moves_at), f"it met only {nat.moves} moves")
    last = f"127.0.9.{nat.moves + 1}"
    expect(after["x-forwarded-for"] == last, "the service has an old address")
    expect(after["homing-driver"] == "ann", "the token names nobody")
    is_stored = site.read("ann", "parcel", "note") == b"left"
    expect("receipt" in found["item"] and is_stored, "the item is not stored")


@case()
def chromium_needs_a_flag(control: bool) -> None:
    """It is told only to trust the fleet's certificate, by TCP and by QUIC. The control has no moves."""
    # Under a private root it uses QUIC only for a host of this list. The port is one that it never dials.
    trust = f"--origin-to-force-quic-on={web.HOST}:1"
    visit(lambda home, url: chromium.start(home, url, trust), control)


@case()
def firefox_needs_a_flag(control: bool) -> None:
    """It is told only to trust the fleet's root. The control has no moves."""
    visit(firefox.start, control)
