"""A lost ledger is replaced by `recover`. Its server returns, and settings that still name it are used."""

import re
import shutil

from faults.kit.tools import Site
from rig.case import case, expect, given, need, say
from rig.postgres import Ledger


@case()
def create_takes_back_an_abandoned_ledger(control: bool) -> None:
    """The operator runs the command that `check` names. In the control the settings are corrected instead."""
    site = Site(on_minio=True)
    old, new = given(site.fleet.ledger), Ledger()
    site.store("ann", "early", b"photo")
    site.stop()
    old.kill()
    site.put("courier.ledger", new.url())
    site.photos("recover")
    site.start()
    site.store("ann", "parcel", b"first")
    site.stop()

    old.primary.start()
    site.put("courier.ledger", old.url())
    checked = site.fleet.homing("check", check=False)
    say(checked.stderr)
    need(checked.returncode, "check takes the old ledger")
    is_named = re.findall(r"`homing photos (\w+)`", checked.stderr) == ["create"]
    if control or not is_named or site.photos("create", check=False).returncode:
        site.put("courier.ledger", new.url())
    verified = site.photos("verify", check=False)
    # As in a container, whose state does not outlast it.
    shutil.rmtree(site.fleet.home / "state")
    site.start()
    second = site.send("ann", "parcel", b"second")
    need(second != "no answer", "the second photo gets no answer")
    expect(
        second != "receipt",
        f"verify exits with {verified.returncode}, and one delivery has receipts for two photos",
    )
