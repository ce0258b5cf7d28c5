"""A repeat that meets a wrong bucket points an older receipt away from its photo."""

import time

from faults.kit.buckets import Site
from rig.case import case, expect, need, say


@case(tries=2)
def repeat_in_a_wrong_bucket_hides_a_stored_photo(control: bool) -> None:
    """A stored photo is sent again just after the endpoint is turned. In the control it is not sent again."""
    site = Site()
    need(not site.missing(["first"]), "the photo was never stored")
    site.wait_for_a_look()
    site.turn(site.wrong)
    if not control:
        site.upload("first")
    time.sleep(3)
    site.turn(site.right)
    need(site.upload("last", 30), "receipts do not come back with the right bucket")
    is_missing, got = (
        site.missing(["first"]),
        site.fleet.homing("photos", "read", "ann", "first", check=False),
    )
    need(is_missing or not got.returncode, got.stderr)
    say(
        site.fleet.homing("photos", "verify", check=False).stdout,
        "and then missing:",
        site.missing(["first"]),
    )
    expect(
        not is_missing,
        f"the older receipt's key holds nothing, and `read` says: {got.stderr.strip()}",
    )
