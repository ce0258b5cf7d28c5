"""`recover` is run while the store's volume is not mounted, and beneath it lies the empty store that `init` made."""

from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect
from rig.process import run


@case()
def recover_takes_an_unmounted_folder(control: bool) -> None:
    """In the control the volume stays mounted."""
    site = Site()
    site.stop()
    Path("volume").mkdir()
    run("mount", "--bind", "volume", site.folder)
    site.photos("create")
    stated = site.fleet.home / "ledger.id"
    before = stated.read_text()
    if not control:
        run("umount", "--lazy", site.folder)
    done = site.photos("recover", check=False)
    expect(stated.read_text() == before, "the empty store becomes the fleet's")
    expect(bool(done.returncode) != control, f"it exits with {done.returncode}")
