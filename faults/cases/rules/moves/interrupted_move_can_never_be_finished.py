"""`homing photos create` is killed while it moves a folder's own ledger into PostgreSQL."""

from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.postgres import Ledger
from rig.process import HOMING, Process

PHOTOS = 20_000


@case()
def interrupted_move_can_never_be_finished(control: bool) -> None:
    """It is killed once the database has some receipts, and is run again. In the control it ends first."""
    site = Site()
    site.store("ann", "parcel", b"photo")
    site.stop()
    # Photos from before the ledger make the move last a few seconds.
    (earlier := site.folder / "v1/photos/bob").mkdir()
    for number in range(PHOTOS):
        (earlier / str(number)).write_bytes(b"")
    (site.folder / "v1/label").unlink()
    for file in site.folder.glob("v2/ledger.sqlite*"):
        file.unlink()
    site.photos("create")

    ledger = Ledger()
    site.put("courier.ledger", ledger.url())
    move = Process("create", HOMING, "photos", "create", "--config", site.fleet.config)

    def moved() -> int:
        has_table = ledger.sql("SELECT to_regclass('homing.photos')")
        return int(ledger.sql("SELECT count(*) FROM photos")) if has_table else 0

    need(until(moved, 30), "the move does not begin")
    if control:
        need(move.child.wait(90) == 0, "the move fails")
    move.kill()
    need(control or moved() <= PHOTOS, "the move had ended")
    again = site.photos("create", check=False)
    if again.returncode:
        site.photos("recover", check=False)
    expect(
        again.returncode == 0,
        f"create refuses to go on: {again.stderr.split(': ')[-1].strip()}",
    )
    site.start()
    expect(site.read("ann", "parcel") == b"photo", "a receipt is lost")
    site.store("ann", "letter", b"photo")
