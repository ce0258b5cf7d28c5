"""A browser's download meets 0.4 s with no coverage, and comes back at another address."""

import contextlib
import queue
import time

from faults.kit import chromium
from faults.kit.app import Radio
from rig import gateway
from rig.case import case, expect, need, say, until
from rig.up import Up

SIZE = 1_000_000
PAGE = """<!doctype html><script type="module">
for (;;) {
  await fetch("/next");
  const outcome = await fetch("https://localhost:5433/file", {cache: "no-store"})
      .then(async it => `${(await it.arrayBuffer()).byteLength} ${it.headers.get("x-session")}`, error => `${error}`);
  await fetch("/done", {method: "POST", body: outcome});
}
</script>"""
turns: queue.Queue[None] = queue.Queue()
outcomes: queue.Queue[str] = queue.Queue()


class Control(gateway.Web):
    """The page comes from here by TCP, so that only the download uses the session."""

    def do_GET(self) -> None:
        if self.path == "/next":
            turns.get()
        self.reply(PAGE.encode(), "text/html")

    def do_POST(self) -> None:
        outcomes.put(self.rfile.read(int(self.headers["Content-Length"])).decode())
        self.reply(b"")


class Service(gateway.Web):
    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("Content-Length", str(SIZE))
        self.send_header("X-Session", self.headers["homing-session"])
        self.send_header("Access-Control-Allow-Origin", "*")
        self.send_header("Access-Control-Expose-Headers", "*")
        self.end_headers()
        with contextlib.suppress(OSError):
            self.wfile.write(bytes(SIZE))


def move(radio: Radio, after_bytes: int, rebinds: bool) -> float:
    """Gives the time for which the next download then stands still."""
    start = radio.bytes_down
    turns.put(None)
    need(until(lambda: radio.bytes_down > start + after_bytes, 30), "it did not begin")
    radio.has_coverage = False
    time.sleep(0.4)
    if rebinds:
        radio.rebind()
    before, began, radio.has_coverage = radio.bytes_down, time.monotonic(), True
    until(lambda: radio.bytes_down > before + 20_000 or not outcomes.empty(), 40)
    return time.monotonic() - began


@case()
def browsers_download_stalls_after_a_move(control: bool) -> None:
    """Chromium may by luck have a packet to repeat, so there are ten. The control keeps its address."""
    fleet = Up("--threads=1", "--http3", gateway.serve(Service))
    radio = Radio(0.04, down_kbit=4000, fleet=fleet.public)
    chromium.start(
        fleet.home,
        f"http://{gateway.serve(Control)}/",
        "--host-resolver-rules=MAP localhost 127.0.0.1",
        "--origin-to-force-quic-on=localhost:5433",
    )
    turns.put(None)
    first = outcomes.get(timeout=120)
    need(first.startswith(f"{SIZE} "), f"the first download gave {first}")
    for turn in range(2, 12):
        stall = move(radio, turn * 57_000, not control)
        say(f"it went on after {stall:.1f} s")
        expect(stall < 3, f"a download stood still for {stall:.1f} s after its move")
        outcome = outcomes.get(timeout=60)
        expect(outcome == first, f"the download gave {outcome}, and the first {first}")
