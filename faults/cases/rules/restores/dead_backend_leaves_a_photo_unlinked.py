"""A backend dies once it has sent a photo's claim, and its phone never returns."""

from pathlib import Path

from faults.cases.store import upload
from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.postgres import Ledger

SLOW_CLAIMS = """
CREATE TABLE homing.go (); GRANT SELECT ON homing.go TO PUBLIC;
CREATE FUNCTION homing.hold() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN WHILE NOT EXISTS (SELECT FROM homing.go) LOOP PERFORM pg_sleep(0.01); END LOOP; RETURN NEW; END';
CREATE CONSTRAINT TRIGGER hold AFTER INSERT ON homing.photos INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION homing.hold()
"""


@case()
def dead_backend_leaves_a_photo_unlinked(control: bool) -> None:
    """The commit is held until the backend is dead. In the control it lives."""
    site = Site(folder=Path("store").absolute(), ledger=(ledger := Ledger()))
    ledger.sql(SLOW_CLAIMS)
    app = upload(site.fleet, "ann", "parcel", 5000)
    held = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
    need(until(lambda: ledger.sql(held), 60), "the claim is not sent")
    if not control:
        site.backend.kill()
        app.kill()
    ledger.sql("INSERT INTO homing.go DEFAULT VALUES")
    need(until(site.listed, 60), "the claim is not committed")
    link = site.folder / "v1/photos/ann/parcel"
    if not control:
        need(not link.exists(), "the backend had made the link")
        site.start()
    expect(until(link.exists, 30), "a photo with a receipt has no link")


@case()
def failed_link_is_never_made(control: bool) -> None:
    """For a while a file stands where the driver's links go. In the control none does."""
    site = Site()
    site.store("bob", "parcel", b"shed")
    links = site.folder / "v1/photos/ann"
    if not control:
        links.touch()
    site.store("ann", "parcel", b"porch")
    if not control:
        links.unlink()
    expect(until((links / "parcel").exists, 30), "a photo with a receipt has no link")
