"""A folder is copied as a program that was killed has left it, and the copy cannot be written."""

import os
import sqlite3
from contextlib import closing
from itertools import product
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect
from rig.process import HOMING, run, sh

WHOLE = -1
# SQLite writes the log's header, a frame's header and the frame's page one by one.
LOG_BYTES = None, 0, 32, 56, WHOLE
INDEX_BYTES = None, 0, 3, WHOLE
BOUND_BY_MODES = "setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"


def cut(file: str, length: int | None) -> None:
    if length is None:
        os.unlink(file)
    elif length != WHOLE:
        os.truncate(file, length)


@case()
def read_only_copy_of_a_killed_ledger_is_not_read(control: bool) -> None:
    """Either its mount or its files' modes forbid writing. In the control neither does."""
    site = Site()
    site.store("ann", "parcel", b"porch" * 10_000)
    site.stop()
    with closing(sqlite3.connect(site.folder / "v2/ledger.sqlite")) as ledger:
        ledger.executescript(
            "PRAGMA wal_checkpoint(TRUNCATE); CREATE TABLE aside (it); DROP TABLE aside"
        )
        sh(f"cp -a {site.folder} open")
    states = product(LOG_BYTES, INDEX_BYTES, ["mount", "modes"])
    for number, (log, index, bar) in enumerate(states):
        sh(f"cp -a open {(copy := Path(f'copy{number}').absolute())}")
        cut(f"{copy}/v2/ledger.sqlite-wal", log)
        cut(f"{copy}/v2/ledger.sqlite-shm", index)
        if not control and bar == "mount":
            sh(f"mount --bind -o ro {copy} {copy}")
        elif not control:
            sh(f"chmod -R a-w {copy}")
        words = "--config", site.fleet.config, f"--set=courier.photos={copy}"
        listed = run(*BOUND_BY_MODES, HOMING, "photos", "list", *words, check=False)
        expect(
            len(listed.stdout.splitlines()) == 1,
            f"with a log of {log} and an index of {index}, barred by {bar}: {listed.stderr}",
        )
