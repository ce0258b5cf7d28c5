"""A queued photo is past its driver's daily quota."""

import random
import time
from pathlib import Path

from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Probe

PHOTO = random.Random(1).randbytes(2_000_000)


@case()
def photo_past_its_quota_is_sent_again_and_again(control: bool) -> None:
    """In the control, it fits."""
    quota = f"courier.daily_quota_mib={10 if control else 1}"
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, [quota])
    Path("photo").write_bytes(PHOTO)
    Probe("items", PUBLIC, fleet.ca, fleet.token()).do("queue 1 - photo")
    time.sleep(40)
    need(
        bool(fleet.homing("photos", "list").stdout) == control,
        "the quota does not hold",
    )
    times = fleet.balancers[0].metric("homing_forwarded_bytes_total") / len(PHOTO)
    expect(
        times < 2,
        f"a photo that should wait on the phone crossed the network {times:.1f} times in 40 s",
    )
