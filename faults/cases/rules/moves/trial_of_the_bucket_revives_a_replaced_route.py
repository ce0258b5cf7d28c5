"""A backend is tried on the bucket between the two imports of a move, and a kept route is then read and replaced."""

import time

from faults.kit.tools import Site
from rig.case import case, expect, need


@case()
def trial_of_the_bucket_revives_a_replaced_route(control: bool) -> None:
    """In the control no backend is tried."""
    site = Site(dispatch=True)
    site.store("bob", "parcel", b"photo")
    answer = site.ask("update.ann", b"old route", sequence=1, keep=86400, key="route")
    need(answer["result"] == "kept", f"the update is not kept: {answer}")
    there = site.new_bucket()
    site.photos("create", *there)
    site.photos("import", site.folder, *there)
    if not control:
        for argv in [*site.backend.argv, *there], site.backend.argv:
            site.stop()
            site.backend.argv = argv
            site.start()
            time.sleep(2)

    phone = site.listen("ann")
    need(phone.line(15) == "0 old route", "the kept route is not shown")
    answer = site.ask("update.ann", b"new route", sequence=2, keep=86400, key="route")
    need(answer["result"] == "read", f"the new route is not read: {answer}")
    time.sleep(2)
    phone.kill()
    site.stop()
    site.name_the_bucket()
    site.photos("import", "--final", site.folder)
    site.start()

    shown = site.listen("ann").line(8)
    need(site.ask("presence.ann")["result"] == "online", "the phone has not arrived")
    expect(shown is None, f"after the new route was read, the driver is shown: {shown}")
