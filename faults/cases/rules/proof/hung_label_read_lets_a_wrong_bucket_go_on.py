"""While reads of the label hang, a backend gives receipts from a wrong bucket for far longer than 2 s."""

import time

from faults.kit.buckets import Site
from rig.case import case, expect, need


@case()
def hung_label_read_lets_a_wrong_bucket_go_on(control: bool) -> None:
    """Only photos from 5 s after the turn count. In the control the wrong bucket answers reads of the label."""
    site, confirmed, last = Site(), [], 0.0
    site.wait_for_a_look()
    site.holds_labels = not control
    site.turn(site.wrong)
    turned = time.monotonic()
    while (age := time.monotonic() - turned) < 60:
        if site.upload(delivery := f"at-{age * 1000:.0f}", 3) and age > 5:
            confirmed.append(delivery)
            last = age
        elif age > last + 15:
            break
        time.sleep(0.5)
    site.holds_labels = False
    site.turn(site.right)
    need(site.upload("last", 45), "receipts do not come back with the right bucket")
    lost = site.missing(confirmed)
    expect(
        not lost,
        f"{len(lost)} photos with receipts are not in the store, the last from {last:.0f} s after the turn",
    )
