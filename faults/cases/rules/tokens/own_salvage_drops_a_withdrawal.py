"""A folder's ledger is restored from its backup, and the damaged folder is then salvaged by `import`."""

import sqlite3
from contextlib import closing

from faults.kit.issuer import Issuer, Key, refusal, trust
from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.process import run


@case()
def own_salvage_drops_a_withdrawal(control: bool) -> None:
    """In the control no backup of the ledger is put in place, so the new ledger has another ID."""
    issuer, site = Issuer(key := Key("first"), other := Key("other")), Site()
    site.stop()
    trust(site.fleet.config, issuer.url)
    site.start()
    need(not refusal(site.fleet, other.sign()), "no JWT is taken")
    with closing(sqlite3.connect(site.folder / "v2/ledger.sqlite", 30)) as ledger:
        ledger.execute("VACUUM INTO 'backup.sqlite'")
    site.fleet.homing("keys", "withdraw-jwt-key", "first")
    need(until(lambda: refusal(site.fleet, key.sign()), 60), "it is not withdrawn")
    site.stop()

    damaged = site.folder.rename(site.folder.with_name("damaged"))
    (site.folder / "v2").mkdir(parents=True)
    if not control:
        run("cp", "backup.sqlite", site.folder / "v2/ledger.sqlite")
    site.photos("recover", check=False)
    site.photos("import", damaged)
    site.start()
    expect(refusal(site.fleet, key.sign()), "the withdrawn key is served")
