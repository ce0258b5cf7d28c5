"""A backend gives receipts for photos that it wrote to an empty bucket with no label."""

from faults.kit.buckets import Site
from rig.case import case, expect, need, say


@case(tries=2)
def wrong_bucket_gives_receipts(control: bool) -> None:
    """The endpoint is turned to another bucket for a moment. In the control its connections are only cut."""
    site = Site()
    confirmed: list[str] = []
    site.wait_for_a_look()
    site.turn(site.right if control else site.wrong)
    while len(confirmed) < 10 and site.upload(delivery := f"parcel-{len(confirmed)}"):
        confirmed.append(delivery)
    site.turn(site.right)
    need(site.upload("last", 30), "receipts do not come back with the right bucket")
    say(site.fleet.homing("photos", "verify", check=False))
    lost = site.missing(["first", *confirmed, "last"])
    expect(
        not lost,
        f"{len(lost)} of {len(confirmed)} photos with receipts are not in the store",
    )
