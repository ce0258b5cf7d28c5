"""As `recover-takes-an-unmounted-folder`, but the fleet's files were made elsewhere and copied to this machine."""

from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect
from rig.process import run


@case()
def recover_takes_a_copied_empty_store(control: bool) -> None:
    """In the control the empty store beneath the volume is where `init` made it."""
    site = Site()
    site.stop()
    if not control:
        run("cp", "-a", site.folder.rename("made-by-init"), site.folder)
    Path("volume").mkdir()
    run("mount", "--bind", "volume", site.folder)
    site.photos("create")
    site.start()
    site.store("ann", "parcel", b"first")
    site.stop()
    run("umount", "--lazy", site.folder)
    if site.photos("recover", check=False).returncode == 0:
        site.start()
        outcome = site.send("ann", "parcel", b"second")
        expect(outcome != "receipt", "two photos of one delivery have receipts")
