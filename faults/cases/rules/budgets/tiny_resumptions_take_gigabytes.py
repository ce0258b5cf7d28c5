"""One driver stores a photo of 32 MB, and then resumes it many times with a size of one byte."""

import hashlib
import random
import re
from pathlib import Path

from faults.kit.raw_courier import Courier, resuming
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet, Node, wait_ready
from rig.process import HOMING, Probe

MEMORY_MIB = 64
# docs/overload.md: twice `memory_mib`, and the store's 256 MiB.
ALLOWED_MIB = 2 * MEMORY_MIB + 256


def peak_mib(node: Node) -> int:
    status = Path(f"/proc/{node.process.child.pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024


@case()
def tiny_resumptions_take_gigabytes(control: bool) -> None:
    """In the control the headings have a digest that no stored photo has."""
    settings = [f"backend.memory_mib={MEMORY_MIB}"]
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    [backend] = fleet.backends
    photo = random.Random(1).randbytes(32_000_000)
    Path("photo").write_bytes(photo)
    app = Probe("items", PUBLIC, fleet.ca, fleet.token())
    app.do("upload 1 - photo", seconds=60)
    app.kill()
    backend.kill()
    wait_ready(backend.start())
    before = peak_mib(backend)
    heading = resuming("1", 1, 1, hashlib.sha256(b"" if control else photo).digest())
    courier = Courier(fleet, fleet.token())
    outcomes = courier.send([heading] * 48, 90)
    need(None not in outcomes, f"some items got no answer: {outcomes}")
    after = peak_mib(backend)
    say(
        f"the peak went from {before} to {after} MiB, and the answers were {set(outcomes)}"
    )
    expect(
        after <= ALLOWED_MIB,
        f"{courier.sent_bytes} bytes from one driver took the backend from {before} to {after} MiB",
    )
