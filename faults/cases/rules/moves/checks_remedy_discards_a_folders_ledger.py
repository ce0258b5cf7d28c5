"""A folder with its own ledger is given an empty database, and the operator runs the command that `homing check` names."""

import re

from faults.kit.tools import Site
from rig.case import case, expect, need, say
from rig.postgres import Ledger


@case()
def checks_remedy_discards_a_folders_ledger(control: bool) -> None:
    """That command comes before the manual's `create`. In the control only `create` is run."""
    site = Site(dispatch=True)
    site.store("ann", "parcel", b"photo")
    site.store_item("parcel", "status", b"left on the porch")
    site.revoke("eve")
    site.stop()
    site.put("courier.ledger", Ledger().url())
    checked = site.fleet.homing("check", check=False)
    say(checked.stderr)
    named = re.findall(r"`homing photos (\w+)`", checked.stderr)
    need(checked.returncode and named, "check names no command")
    if not control:
        site.photos(named[0], check=False)
    site.photos("create")
    site.start()
    need(site.read("ann", "parcel") == b"photo", "the photo is gone")
    has_status = site.read("ann", "parcel", "status") is not None
    eve = site.send("eve", "parcel", b"photo")
    expect(
        has_status and eve != "receipt",
        f"after `{named[0]}`, the small item is there: {has_status}; the revoked driver gets: {eve}",
    )
