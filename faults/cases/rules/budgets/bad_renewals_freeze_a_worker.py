"""One driver's sessions hand a backend many wrongly signed JWTs at once, as fresh tokens."""

import json
import struct
import time
from pathlib import Path

from faults.kit.logins import Key, encode, trusting
from faults.kit.raw_phones import Phone, pump
from rig.case import case, expect, need, say
from rig.fleet import wait_ready
from rig.process import HOMING

SESSIONS, BYTES = 16, 2_000_000


@case()
def bad_renewals_freeze_a_worker(control: bool) -> None:
    """In the control the same bytes come in messages of an unknown kind."""
    keys = [Key("ES256", "old"), Key("ES256", "new")]
    Path("jwks").write_text(json.dumps({"keys": [it.public for it in keys]}))
    fleet = trusting(str(Path("jwks").absolute()))
    bob = Phone(fleet, keys[0].token(sub="bob"))
    need(
        pump([bob], lambda: len(bob.got[4]) == 32, 10), "the other driver gets no echo"
    )
    wrong = (encode(b'{"alg":"ES256"}') + ".." + keys[0].token().split(".")[2]).encode()
    message = struct.pack(">BI", 99 if control else 10, len(wrong)) + wrong
    phones, gaps = [], []
    for _ in range(SESSIONS):
        phones.append(phone := Phone(fleet, keys[0].token()))
        need(pump([phone], phone.is_settled, 10) and phone.is_welcome(), "no welcome")
        # The first byte is held back, so that the backend gets all the messages at one time.
        stream = phone.quic._streams[0]
        gaps.append(at := stream.sender.highest_offset)
        phone.quic.send_stream_data(0, message * (BYTES // len(message)))
        stream.sender._pending.subtract(at, at + 1)
        phone.is_due = True
        pump([phone], phone.is_settled, 10)
    wait_ready(fleet.backend(program=HOMING).start())
    for phone, at in zip(phones, gaps):
        phone.quic._streams[0].sender._pending.add(at, at + 1)
        phone.tell(99, b"")
    pump(phones, lambda: False, 0.1)
    longest = 0.0
    for count in range(2, 7):
        bob.quic.send_stream_data(4, bytes(32))
        bob.is_due, began = True, time.monotonic()
        is_echoed = pump([bob, *phones], lambda: len(bob.got[4]) == 32 * count, 20)  # noqa: B023
        longest = max(longest, time.monotonic() - began)
        if not is_echoed:
            break
        pump([bob, *phones], lambda: False, 1)
    is_dead = "is silent" in fleet.balancers[0].process.log()
    say(
        got := f"another driver waited {longest:.1f} s for an echo"
        + ", and the worker was declared dead" * is_dead
    )
    expect(longest < 3 and not is_dead, got)
