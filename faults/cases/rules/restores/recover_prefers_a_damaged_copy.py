"""A damaged item is mended by a repeat, and the ledger is later lost."""

import os
import time
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger


@case()
def recover_prefers_a_damaged_copy(control: bool) -> None:
    """The item's file is cut short before it is mended. In the control it is deleted."""
    site = Site(folder=Path("store").absolute(), ledger=Ledger())
    names, signature = ("ann", "parcel", "signature"), os.urandom(20_000)
    site.store_item("parcel", "signature", signature)
    file = site.folder / site.listed()[0]["key"]
    if control:
        file.unlink()
    else:
        os.truncate(file, 8192)
    need(site.photos("verify", check=False).returncode == 1, "the harm is not seen")
    time.sleep(1)
    site.store_item("parcel", "signature", signature)
    site.photos("verify")
    need(site.read(*names) == signature, "the item is not mended")
    site.stop()
    site.put("courier.ledger", Ledger().url())
    recovered = site.photos("recover", check=False)
    served = site.read(*names) or b""
    expect(
        served == signature,
        f"recover exits with {recovered.returncode}, and read gives {len(served)} of {len(signature)} bytes",
    )
