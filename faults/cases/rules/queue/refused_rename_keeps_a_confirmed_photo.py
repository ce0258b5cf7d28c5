"""A phone's disk refuses to rename a photo's file as its receipt comes, as a full one may. The app confirms the receipt."""

from pathlib import Path

from faults.kit.app import TOKEN, App
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, run

SIZE = 100_000


@case()
def refused_rename_keeps_a_confirmed_photo(control: bool) -> None:
    """The queue's directory is read-only until the receipt has come. In the control it never is."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    app = App(fleet)

    def photos() -> list[Path]:
        return [it for it in Path("phone").rglob("*") if it.stat().st_size == SIZE]

    app.do("open ann phone")
    app.do(f"enqueue parcel normal {SIZE} 1")
    [photo] = photos()
    run("mount", "--bind", "-o", "rw" if control else "ro", photo.parent, photo.parent)
    TOKEN.write_text(fleet.token())
    app.do("wake")
    need(app.do("peek-item-outcome", 60).endswith("Ok(())"), "there is no receipt")
    run("umount", "--lazy", photo.parent)
    app.do("confirm-outcome")
    app.do("close")
    expect(not photos(), "the phone keeps a confirmed photo, for its next run to send")
