"""The news of a saved piece resets the item's stream on its other session, where a later item waits behind it."""

import os
import time
from pathlib import Path

from rig import network, slow_link
from rig.case import case, expect, need, say, until
from rig.fleet import Fleet, addresses
from rig.process import HOMING, Probe

SIZE, CUT = 300_000, 6


class Varying(slow_link.Direction):
    """A link whose rate can change, and whose queue is short."""

    kbit, drops = 800, True

    def carry(self, kbit: int) -> None:
        while True:
            outlet, data, to = self.waiting.get()
            time.sleep((len(data) + slow_link.HEADERS) * 8 / Varying.kbit / 1000)
            outlet.sendto(data, to)
            while self.waiting.qsize() > 20 and Varying.drops:
                self.waiting.get()


@case(tries=3)
def saved_piece_lets_a_later_item_pass(control: bool) -> None:
    fleet = Fleet().start(1, 1, program=HOMING)
    link = slow_link.SlowLink(("127.0.0.1", 4433), ("127.0.9.1", 4433), kbit=2000)
    link.up = Varying(0)
    app = Probe("items", "127.0.0.1:4433", fleet.ca, fleet.token())
    for name, size in ("hello", 100), ("first", SIZE), ("second", 100):
        Path(name).write_bytes(os.urandom(size))
    app.do("queue hello - hello", "receipt")
    owner, _ = fleet.start(0, 1, program=HOMING).backends
    time.sleep(1)
    stored = fleet.home / "photos/v1/photos/ann"

    app.do("queue first - first", "queue second - second", f"sent {SIZE - 40_000}")
    # A loss just now could hold the phone's progress back until the photo is whole, before the cut.
    Varying.kbit, Varying.drops = 200, False
    # The second has begun by then, since it does once 16 KiB of the first are unsent.
    app.do(f"sent {SIZE - 16_000}")
    Varying.drops = True
    if not control:
        mend = network.cut([owner.ip], addresses(fleet.balancers))
        time.sleep(CUT)
        mend()
    need(until((stored / "second").exists, 60), "the second is not stored")
    since, is_in_order = time.monotonic(), until((stored / "first").exists, 0.5)
    need(until((stored / "first").exists, 60), "the first is not stored")
    late = time.monotonic() - since
    app.do("receipt", "receipt")
    logs = "".join(it.process.log() for it in fleet.backends)
    say(fleet.homing("photos", "list").stdout)
    need("refused a photo" not in logs, "the store failed an item or lost its pieces")
    expect(is_in_order, f"the second photo was stored {late:.1f} s before the first")
