"""A move into a bucket fails, is given up as the manual says, and is made later."""

import time

from faults.kit.tools import Site
from rig.case import case, expect, need


@case()
def second_try_of_a_move_revives_a_read_update(control: bool) -> None:
    """In the control the first try ends before `import --final`."""
    site = Site(dispatch=True)
    site.store("ann", "parcel", b"photo")
    answer = site.ask("update.bob", b"old route", sequence=1, keep=86400)
    need(answer["result"] == "kept", f"the update is not kept: {answer}")
    target = site.new_bucket()
    site.photos("create", *target)
    site.photos("import", site.folder, *target)
    site.stop()
    if not control:
        (stray := site.folder / "v1/photos/notes.txt").write_text("not a photo")
        done = site.photos("import", "--final", site.folder, *target, check=False)
        need(done.returncode == 2, "the move has ended")
        stray.unlink()
    site.photos("create")
    site.start()
    phone = site.listen("bob")
    need(phone.line(15) == "0 old route", "the update does not come")
    time.sleep(3)
    phone.kill()

    site.backend.stop()
    site.photos("import", "--final", site.folder, *target)
    site.name_the_bucket()
    site.start()
    shown = site.listen("bob").line(8)
    need(site.ask("presence.bob")["result"] == "online", "the phone has not arrived")
    expect(shown is None, f"an update that was read before the move is back: {shown}")
