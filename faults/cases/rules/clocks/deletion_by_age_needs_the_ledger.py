"""To ask the ledger about an age must not keep `delete` from making room, or from naming its remedy."""

import contextlib
import os
import sqlite3
import time

from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.process import run, sh


def now() -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 1))


@case()
def deletion_by_age_fails_on_a_full_folder(control: bool) -> None:
    """It has its own ledger, and its backend is stopped. In the control `--before` is a time."""
    sh("mkdir -p fleet/photos; mount -t tmpfs -o size=128m,mode=700 none fleet/photos")
    site = Site()
    site.store("ann", "1", os.urandom(1_000_000))
    need(until((site.folder / "v2/ballast").exists, 30), "there is no ballast")
    site.stop()
    # Whoever closes the ledger last removes SQLite's shared memory, which then needs room again.
    with contextlib.closing(sqlite3.connect(site.folder / "v2/ledger.sqlite")) as last:
        last.execute("SELECT * FROM head").fetchall()
    need(not any(site.folder.glob("v2/*-shm")), "the shared memory stays")
    run("dd", "if=/dev/zero", f"of={site.folder}/rest", "bs=4k", check=False)

    done = site.photos("delete", "--before", now() if control else "0s", check=False)
    expect(done.returncode == 0 and not site.listed(), f"`delete` says: {done.stderr}")


@case()
def deletion_by_age_names_no_remedy_for_a_lost_ledger(control: bool) -> None:
    """In the control the commands are given a time."""
    site = Site()
    site.store("ann", "1", b"photo")
    site.stop()
    sh(f"rm {site.folder}/v2/ledger.sqlite*")
    for words in ("delete", "--before"), ("list", "--since"), ("verify", "--since"):
        done = site.photos(*words, now() if control else "90d", check=False)
        expect("recover" in done.stderr, f"`{words[0]}` says: {done.stderr}")
