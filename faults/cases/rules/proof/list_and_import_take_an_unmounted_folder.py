"""The store's volume is not mounted, and beneath it lies the empty store that `init` made."""

from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.process import run


@case()
def list_and_import_take_an_unmounted_folder(control: bool) -> None:
    """In the control the volume stays mounted."""
    site = Site()
    site.stop()
    Path("volume").mkdir()
    run("mount", "--bind", "volume", site.folder)
    site.photos("create")
    site.start()
    site.store("ann", "parcel", b"porch")
    site.stop()
    run("cp", "-a", "volume", "backup")
    if not control:
        run("umount", "--lazy", site.folder)
    is_refused = site.photos("verify", check=False).returncode != 0
    need(is_refused != control, "`verify` misjudges the folder")

    listed = site.photos("list", check=False)
    read = site.photos("read", "ann", "parcel", check=False)
    imported = site.photos("import", "backup", check=False)
    faults = {
        "`list` prints no photo and exits with 0": not (
            listed.returncode or listed.stdout
        ),
        "`read` says that Ann has no such photo": read.returncode == 1,
        "`import` fills the wrong folder": not (imported.returncode or control),
    }
    expect(not any(faults.values()), ", and ".join(it for it in faults if faults[it]))
