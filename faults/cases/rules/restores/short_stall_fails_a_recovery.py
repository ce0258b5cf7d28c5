"""The ledger stalls for 3 s, within the 5 s that a request may wait, while `recover` rebuilds receipts."""

from faults.kit.far import far
from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger

PHOTOS = 128
# The ledger's receipts are of photos that were since forgotten and replaced. Such a receipt takes the most statements
# to rebuild, so that more of them wait at the first write than two round trips take.
ROWS = f"""
INSERT INTO homing.photos (driver, delivery, digest, bytes, object, at_us, erased, extras)
SELECT driver, ('a' || n)::bytea, digest, bytes, overlay(object PLACING ('a' || n)::bytea FROM 15 FOR 5), at_us, erased, extras
FROM homing.photos, generate_series(1, {PHOTOS}) AS n
"""
STALL = """
CREATE SEQUENCE public.writes;
CREATE FUNCTION public.stall() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    IF nextval('public.writes') = 1 THEN PERFORM pg_sleep(3); END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER stall BEFORE INSERT ON homing.photos FOR EACH ROW EXECUTE FUNCTION public.stall();
"""


@case(tries=2)
def short_stall_fails_a_recovery(control: bool) -> None:
    """In the control it does not stall."""
    site = Site(ledger=(ledger := Ledger()))
    site.store("ann", "first", b"parcel" * 5000)
    site.stop()
    ledger.sql(ROWS)
    [first] = (site.folder / "v2/photos/ann").iterdir()
    ending = f"{int(first.suffix[1:], 16) ^ 1:024x}"
    for number in range(1, PHOTOS + 1):
        (write := first.with_name(f"a{number}.{ending}")).write_bytes(bytes(number))
        (site.folder / f"v1/photos/ann/a{number}").hardlink_to(write)
    if not control:
        ledger.sql(STALL)
    # Over a far link, the requests go through their steps side by side.
    place = far(ledger.primary.port, 0.04)
    url = f"postgres://homing@{place}/homing?sslmode=disable&standby=none"
    done = site.photos("recover", f"--set=courier.ledger={url}", check=False)
    expect(not done.returncode, f"`recover` fails: {done.stderr}")
    need(site.read("ann", "a7") == bytes(7), "the receipts were not rebuilt")
