"""A backend's clock is 20 minutes slow, and its store is a bucket."""

import re

from faults.kit.tools import send
from rig.case import case, expect
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.process import HOMING

FAKETIME = "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1", "DONT_FAKE_MONOTONIC=1"


@case()
def wrong_clock_stops_a_buckets_receipts(control: bool) -> None:
    """In the control it is 5 minutes slow."""
    fleet = Fleet(on_minio=True)
    fleet.balancer(listen=PUBLIC).start()
    backend = fleet.backend(program=HOMING)
    backend.argv = [
        "env",
        f"FAKETIME=-{5 if control else 20}m",
        *FAKETIME,
        *backend.argv,
    ]
    backend.start()
    wait_ready(*fleet.balancers)
    outcome = send(fleet.ca, fleet.token(), "1", bytes(50_000), 25)
    causes = re.findall(r"<Code>(\w+)", backend.process.log())
    expect(outcome == "receipt", f"the photo gets {outcome}: {causes[:1]}")
