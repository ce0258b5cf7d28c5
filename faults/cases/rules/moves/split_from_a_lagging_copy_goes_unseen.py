"""A ledger is split, and the standby that becomes its second part lacks the last receipt."""

import time

from faults.kit.split import driver_in
from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.postgres import Ledger, Postgres, program
from rig.process import ROOT, run


@case()
def split_from_a_lagging_copy_goes_unseen(control: bool) -> None:
    """In the control, the same standby becomes the first part, and the backend notices."""
    ledger, copy = Ledger(), Postgres()
    site, driver = Site(ledger=ledger), driver_in(1 if control else 2)
    copy.follow(ledger.primary)
    copy.set("primary_conninfo", "")
    need(
        until(lambda: not ledger.sql("SELECT 1 FROM pg_stat_replication"), 30),
        "it still follows",
    )
    site.store(driver, "1", b"a" * 50_000)
    site.stop()

    copy.promote()
    servers = (copy, ledger.primary) if control else (ledger.primary, copy)
    urls = [f"postgres://homing@127.0.0.1:{it.port}/homing" for it in servers]
    for part, url in enumerate(urls, 1):
        words = "-v", "ON_ERROR_STOP=1", "-v", f"part={part}", "-v", "parts=2"
        run(program("psql"), url, *words, "-f", ROOT / "deploy/split-ledger.sql")
    site.put("courier.ledger", " ".join(f"{it}?standby=none" for it in urls))
    site.backend.start()
    time.sleep(2)
    outcome = site.send(driver, "1", b"b" * 50_000, 8)
    verified = site.photos("verify", check=False).returncode
    expect(
        outcome != "receipt",
        f"another photo gets a second receipt from a backend that kept its state, and `verify` exits with {verified}",
    )
    need(
        not control or "lost commits" in site.backend.process.log(),
        "the control notices nothing",
    )
