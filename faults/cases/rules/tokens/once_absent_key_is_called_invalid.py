"""A valid token under a published key is refused as invalid, if its `kid` was ever sought in vain."""

import time

from faults.kit.issuer import Issuer, Key, refusal, trust
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Probe


@case()
def once_absent_key_is_called_invalid(control: bool) -> None:
    """One token comes before its key is published, and Bob's comes 8 s after. In the control none comes early."""
    issuer, fleet, new = Issuer(old := Key("old")), Fleet(), Key("new")
    trust(fleet.config, issuer.url)
    fleet.start(1, 1, PUBLIC, HOMING)
    if not control:
        need(refusal(fleet, new.sign()), "an unpublished key is accepted")
    time.sleep(6)
    issuer.publish(old, new)
    time.sleep(8)
    app = Probe("bare-courier", PUBLIC, fleet.ca, token := new.sign(sub="bob"))
    first = app.ask("upload parcel-1", 20)
    time.sleep(6)
    need(not refusal(fleet, token), "the token is not valid")
    expect(
        first.startswith("ok"),
        f"a valid token gets `{first}`, and 6 s later `{app.ask('upload parcel-2', 20)}`",
    )
