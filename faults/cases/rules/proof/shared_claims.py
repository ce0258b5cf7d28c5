"""Claims that share their proof and their statements are each judged as if alone."""

import hashlib
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import photos
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import EXAMPLES, HOMING, run

# Each is a quarter of the quota, and counts for a little more.
PHOTO_BYTES, FIT = 256 << 10, 3
DRIVERS = [f"{n} {odd}" for n in range(6) for odd in ["'", '"', "\\", "{,}", "NULL"]]


@case()
def shared_claims_mix_up_drivers(control: bool) -> None:
    """Thirty drivers each send four deliveries from two phones, with rival photos, and the ledger fails over. In the control it does not."""
    fleet = Fleet(ledger=(ledger := Ledger(standby=True)))
    fleet.start(1, 2, PUBLIC, HOMING, ["courier.quota_mib=1"])
    tokens = {it: fleet.token(it) for it in DRIVERS}

    def send(driver: str, phone: int) -> dict[tuple[str, str], str]:
        """Gives the digest of each photo that has a receipt."""
        file, receipts = Path(f"{DRIVERS.index(driver)}-{phone}"), {}
        for delivery in map(str, range(FIT + 1)):
            file.write_bytes(photo := random.randbytes(PHOTO_BYTES))
            words = PUBLIC, "localhost", fleet.ca, tokens[driver], delivery, file
            # A photo that is past the quota waits on its phone.
            limit = "timeout", 90 if int(delivery) < FIT else 5
            if not run(*limit, EXAMPLES / "upload", *words, check=False).returncode:
                receipts[driver, delivery] = hashlib.sha256(photo).hexdigest()
        return receipts

    with ThreadPoolExecutor(2 * len(DRIVERS)) as pool:
        sent = [pool.submit(send, it, phone) for it in DRIVERS for phone in (0, 1)]
        if not control:
            time.sleep(3)
            ledger.fail_over()
    receipts = [each for it in sent for each in it.result().items()]
    counts = Counter(driver for (driver, _), _ in receipts)
    expect(counts == dict.fromkeys(DRIVERS, FIT), f"the receipts are {counts}")
    store, keys = photos.Folder(fleet.home / "photos"), photos.receipts(ledger)
    expect(len(keys) == len(receipts), f"the ledger has {len(keys)} receipts")
    for name, digest in receipts:
        stored = hashlib.sha256(store.read(keys[photos.name_of(*name)]) or b"")
        expect(stored.hexdigest() == digest, f"{name} is another photo")
    commits = int(ledger.sql("SELECT count(DISTINCT xmin::text) FROM homing.photos"))
    say(f"{len(keys)} receipts took {commits} transactions")
    need(commits < len(keys), "no claims were shared")
