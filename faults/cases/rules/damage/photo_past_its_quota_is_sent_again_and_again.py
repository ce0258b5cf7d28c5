"""A queued photo is past its driver's daily quota."""

import random
import time
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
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


@case()
def photo_that_asks_goes_on_under_a_higher_quota(control: bool) -> None:
    """Two items of a delivery wait for it, and keep their order. In the control they fit at once."""
    site = Site(ledger=Ledger())
    site.stop()
    site.put("courier.quota_mib", 10 if control else 1)
    site.start()
    Path("photo").write_bytes(PHOTO)
    app = Probe("items", PUBLIC, site.fleet.ca, site.fleet.token())
    app.do("queue 1 - photo", "queue 1 later photo")
    until(
        lambda: control or site.backend.process.log().count("refused a photo") > 3, 60
    )
    need(control or not site.listed(), "the quota does not hold")
    site.stop()
    site.put("courier.quota_mib", 10)
    site.start()
    until(lambda: len(site.listed()) == 2, 120, 1)
    names = [it.get("name") for it in site.listed()]
    expect(names == [None, "later"], f"a higher quota lets in {names}")
    expect(site.read("ann", "1") == PHOTO, "the photo has other bytes")


@case()
def later_item_follows_each_question(control: bool) -> None:
    """A second item of its delivery waits behind it. The control has none."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, ["courier.daily_quota_mib=1"])
    [balancer], [backend] = fleet.balancers, fleet.backends

    def bytes_by_refusal(number: int) -> float:
        def has_come() -> bool:
            return backend.process.log().count("refused a photo") >= number

        need(until(has_come, 60), "the quota does not hold")
        return balancer.metric("homing_forwarded_bytes_total")

    Path("photo").write_bytes(PHOTO)
    app = Probe("items", PUBLIC, fleet.ca, fleet.token())
    app.do("queue 1 - photo", *["queue 1 later photo"] * (not control))
    before = bytes_by_refusal(3)
    kb = (bytes_by_refusal(6) - before) / 1000
    expect(kb < 50, f"three tries that should only ask took {kb:.0f} kB")
