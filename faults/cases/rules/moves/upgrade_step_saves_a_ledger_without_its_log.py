"""A fleet of a895c637 has moved its ledger into PostgreSQL. The operator follows the upgrade's step 4."""

import re
import sqlite3
from contextlib import closing
from pathlib import Path

from faults.kit.earlier import EarlierSite, upgrade_step
from rig.case import case, expect, need
from rig.postgres import Ledger
from rig.process import sh


@case()
def upgrade_step_saves_a_ledger_without_its_log(control: bool) -> None:
    """In the control the operator copies `v2/ledger.sqlite*`, whatever the step says."""
    site = EarlierSite("a895c637", dispatch=True)
    for driver in "ann", "bob", "cat":
        answer = site.ask(f"update.{driver}", b"route", sequence=1, keep=9999)
        need(answer["result"] == "kept", "the update is not kept")
    site.put("courier.ledger", Ledger().url())
    site.photos("create")
    site.stop()
    site.start()

    step = upgrade_step("Save what an earlier move left")
    files = re.findall(r"`(v2/ledger\.sqlite[^`]*)`", step)
    Path("saved").mkdir()
    for name in ["v2/ledger.sqlite*"] if control else files:
        sh(f"cp {site.folder}/{name} saved/")
    site.upgrade()
    need(not [*site.folder.glob("v2/ledger.sqlite*")], "the old ledger is still there")

    with closing(sqlite3.connect("saved/ledger.sqlite")) as saved:
        [[kept]] = saved.execute("SELECT count(*) FROM kept")
    expect(
        kept == 3, f"the saved file has {kept} of 3 kept updates, and the rest is gone"
    )
