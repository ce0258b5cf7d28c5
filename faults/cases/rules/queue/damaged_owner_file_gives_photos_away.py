from pathlib import Path

from faults.kit.app import TOKEN, App
from rig.case import case, expect, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def damaged_owner_file_gives_photos_away(control: bool) -> None:
    """One bit flips in the file that names a folder's driver, and another driver opens the folder. In the control none flips."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    app = App(fleet)
    for command in ("open ann phone", "enqueue parcel normal 5000 1", "close"):
        app.do(command)
    owner = Path("phone/v1/driver")
    data = bytearray(owner.read_bytes())
    data[0] ^= 0 if control else 0x80
    owner.write_bytes(data)
    TOKEN.write_text(fleet.token("bob"))
    opened = app.ask("open bob phone")
    is_bobs = until((fleet.home / "photos/v1/photos/bob/parcel").exists, 4)
    expect(
        not is_bobs,
        f"Bob's open of Ann's folder gave `{opened}`, and her photo is stored as his",
    )
