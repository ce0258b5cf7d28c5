"""`create` is cut short while it moves a folder's own ledger into PostgreSQL, and is run again."""

import os
import sqlite3
from contextlib import closing

from faults.kit.orphans import crash_before_the_commit
from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger

# The new ledger refuses every receipt, so the move ends where a kill during the copying would end it.
REFUSAL = """
CREATE FUNCTION public.refuse() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_identity = 'homing.photos') THEN
        ALTER TABLE homing.photos ADD CONSTRAINT refusal CHECK (false);
    END IF;
END $$;
CREATE EVENT TRIGGER refuse ON ddl_command_end WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION public.refuse();
"""


@case()
def cut_move_gives_an_orphan_a_receipt(control: bool) -> None:
    """Ann's first try at a photo dies with its backend. In the control `create` ends at the first run."""
    site, ledger = Site(), Ledger()
    site.store("ann", "earlier", b"gate")
    crash_before_the_commit(site, "parcel", os.urandom(20_000))
    site.stop()
    site.put("courier.ledger", ledger.url())
    if not control:
        ledger.sql(REFUSAL)
        need(site.photos("create", check=False).returncode, "the move has ended")
        with closing(sqlite3.connect(site.folder / "v2/ledger.sqlite", 30)) as own:
            state = own.execute("SELECT state FROM head").fetchall()
        need(state == [(0,)], "the folder's own ledger is still open")
        ledger.sql("ALTER TABLE homing.photos DROP CONSTRAINT refusal")
    site.photos("create")
    site.start()
    outcome = site.send("ann", "parcel", b"retaken")
    expect(outcome == "receipt", f"the first photo to be confirmed gets: {outcome}")
