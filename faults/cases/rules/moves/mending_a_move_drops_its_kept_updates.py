"""A folder that has lost a photo moves into a bucket, and an older backup is imported to mend that photo."""

import os

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.process import run


@case()
def mending_a_move_drops_its_kept_updates(control: bool) -> None:
    """In the control the folder was not labelled anew after its backup."""
    site = Site(dispatch=True)
    photo = os.urandom(50_000)
    site.store("bob", "parcel", photo)
    answer = site.ask("update.ann", b"old route", sequence=1, keep=86400, key="route")
    need(answer["result"] == "kept", f"the update is not kept: {answer}")
    site.stop()
    run("cp", "-a", site.folder, "backup")
    if not control:
        site.photos("recover")
    site.start()
    answer = site.ask("update.ann", b"new route", sequence=2, keep=86400, key="route")
    need(answer["result"] == "kept", f"the update is not kept: {answer}")
    for file in site.folder.glob("v?/photos/bob/*"):
        file.unlink()

    there = site.new_bucket()
    site.photos("create", *there)
    site.photos("import", site.folder, *there, check=False)
    site.stop()
    site.name_the_bucket()
    site.photos("import", "--final", site.folder, check=False)
    need('"missing"' in site.photos("verify", check=False).stdout, "nothing is lost")
    site.photos("import", "backup")
    need(site.read("bob", "parcel") == photo, "the photo is not mended")
    site.photos("import", "--final", site.folder)
    site.start()

    phone = site.listen("ann")
    shown = [phone.line(15), phone.line(3)]
    need(site.ask("presence.ann")["result"] == "online", "the phone has not arrived")
    expect(
        shown[0] == "0 new route",
        f"the new route was answered `kept`, and the phone shows {shown}",
    )
