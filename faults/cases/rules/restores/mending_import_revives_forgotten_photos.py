"""A backup is imported to mend one missing photo."""

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.process import run


@case()
def mending_import_revives_forgotten_photos(control: bool) -> None:
    """Another driver's photo was erased with `--forget` after the backup. In the control it is erased without."""
    site = Site()
    site.store("ann", "parcel", b"a porch")
    site.store("bob", "parcel", b"a gate")
    site.stop()
    run("cp", "-a", site.folder, "backup")
    site.photos("delete", "--driver", "ann", *["--forget"] * (not control))
    need(site.read("ann", "parcel") is None, "the photo is not erased")
    for file in site.folder.glob("v?/photos/bob/*"):
        file.unlink()
    need(site.photos("verify", check=False).returncode == 1, "nothing is missing")
    site.photos("import", "backup", check=False)
    need(site.read("bob", "parcel") == b"a gate", "the photo is not mended")
    expect(site.read("ann", "parcel") is None, "the erased photo is served again")
