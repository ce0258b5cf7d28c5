"""Saves what a release's own programs write, as the archives that `faults/kit/archives.py` opens.

rig/build-release COMMIT && rig/run faults/stores/make.py COMMIT fleet
"""

import argparse
import shutil
from pathlib import Path

from faults.cases import upgrades
from faults.kit.archives import FIXTURES, PHOTO
from faults.kit.earlier import EarlierSite
from faults.kit.tools import ask
from rig.case import need
from rig.fleet import PUBLIC
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import Probe, Process, release, run
from rig.up import Up


class ReleasedApp(Probe):
    def __init__(self, commit: str, fleet: Up) -> None:
        login = PUBLIC, fleet.ca, fleet.token()
        Process.__init__(self, "app", release(commit, "fault-probe"), "courier", *login)


def fleet(commit: str) -> list[str]:
    """The folder of `homing up` after a rotation, and that of a phone whose photo still waits."""
    url = Nats().start().url
    old = Up(*upgrades.UP, upgrades.FORWARD, "--nats", url, program=release(commit))
    for (driver, delivery), photo in upgrades.PHOTOS.items():
        answer = upgrades.send(old, driver, delivery, photo)
        need("is stored" in answer, answer)
    orders = (upgrades.REVOKED, b""), (upgrades.LIFTED, b""), (upgrades.LIFTED, b"0")
    for sequence, (driver, until_s) in enumerate(orders, 1):
        answer = ask(url, f"revoke.{driver}", until_s, sequence=sequence)["result"]
        need(answer == "revoked", f"{driver} is not revoked: {answer}")
    old.homing("keys", "rotate")
    Path("ann.token").write_bytes(old.homing("token", "ann", "--valid", "36500d"))
    app = ReleasedApp(commit, old)
    app.do("ping")
    old.stop()
    app.do("enqueue waiting")
    app.kill()
    # Certificates expire, so the cases make their own.
    kept = "homing.toml", "fleet.secret", "token.key", "ledger.id", "state", "photos"
    files = [f"fleet/{it}" for it in kept if (old.home / it).exists()]
    return [*files, "queue", "ann.token"]


def with_two_photos(commit: str) -> EarlierSite:
    site = EarlierSite(commit, folder=Path("photos").absolute())
    for driver in "ann", "bob":
        site.store(driver, "parcel", PHOTO)
    site.stop()
    return site


def dump(ledger: Ledger) -> None:
    text = ledger.primary.tool("pg_dump", "--inserts", "--no-owner", "homing")
    lines = (it for it in text.splitlines(True) if not it.startswith(("--", "\\")))
    Path("ledger.sql").write_text("".join(lines))


def moved(commit: str) -> list[str]:
    """A folder's `backup`, and the folder once its ledger has moved into PostgreSQL and Ann has sent `later`."""
    site, ledger = with_two_photos(commit), Ledger()
    run("cp", "-a", "photos", "backup")
    site.put("courier.ledger", ledger.url())
    site.photos("create")
    site.start()
    site.store("ann", "later", PHOTO)
    site.stop()
    dump(ledger)
    return ["backup", "photos", "ledger.sql"]


def imported(commit: str) -> list[str]:
    """A `source` folder, and a new store that has imported it."""
    site, ledger = with_two_photos(commit), Ledger()
    shutil.move("photos", "source")
    site.put("courier.ledger", ledger.url())
    site.photos("create")
    site.photos("import", "source")
    dump(ledger)
    return ["source", "photos", "ledger.sql"]


KINDS = {it.__name__: it for it in (fleet, moved, imported)}
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("commit")
parser.add_argument("kind", choices=KINDS)
args = parser.parse_args()
archive = FIXTURES / f"{args.commit}-{args.kind}.tar.xz"
run("tar", "--create", "--xz", "--file", archive, *KINDS[args.kind](args.commit))
