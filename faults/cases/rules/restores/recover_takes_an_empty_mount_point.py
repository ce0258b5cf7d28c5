"""`recover` runs while the folder's volume is not mounted."""

from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect
from rig.process import sh


@case()
def recover_takes_an_empty_mount_point(control: bool) -> None:
    """In the control the mount point is gone too, and `recover` refuses."""
    sh("mkdir volume mnt; mount --bind volume mnt")
    site = Site(folder=Path("mnt").absolute())
    site.store("ann", "1", b"a" * 50_000)
    site.stop()
    sh("umount mnt" + "; rmdir mnt" * control)
    done = site.photos("recover", check=False)
    if done.returncode:
        sh("mkdir -p mnt; mount --bind volume mnt")
    site.start()
    outcome = site.send("ann", "1", b"b" * 50_000)
    expect(
        outcome != "receipt",
        f"another photo gets a second receipt, after `recover` exits with 0 and says {done.stdout + done.stderr!r}",
    )
