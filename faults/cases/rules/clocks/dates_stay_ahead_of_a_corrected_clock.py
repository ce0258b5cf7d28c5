"""After a fast clock is corrected, receipts' dates must come back to it, though uploads never pause."""

import itertools
import time
from datetime import datetime
from pathlib import Path

from faults.kit.clocks import Clock
from faults.kit.tools import Site
from rig.case import case, expect, until
from rig.fleet import PUBLIC
from rig.process import Probe


@case()
def dates_stay_ahead_of_a_corrected_clock(control: bool) -> None:
    """The clock is 65 s fast for one receipt, which is just past the minute that is ignored. In the control it is right."""
    site = Site()
    site.stop()
    clock = Clock(site.backend, 0 if control else 65)
    site.start()
    site.store("bob", "early", b"gate")
    clock.set(0)
    phone, numbers = (
        Probe("items", PUBLIC, site.fleet.ca, site.fleet.token()),
        itertools.count(),
    )
    Path("status").write_text("left at the porch")

    def next_is_dated_rightly() -> bool:
        for _ in range(20):
            phone.do(f"upload {next(numbers):06} status status")
            time.sleep(0.02)
        stored = site.listed("--driver", "ann")[-1]["stored"]
        return datetime.fromisoformat(stored).timestamp() <= time.time()

    expect(until(next_is_dated_rightly, 60), "the dates stay in the future")
