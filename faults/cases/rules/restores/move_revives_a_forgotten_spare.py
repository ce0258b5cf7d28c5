"""A photo with a spare copy is forgotten, the store moves into a bucket, and an old backup is imported."""

import os

from faults.kit.orphans import crash_before_the_commit
from faults.kit.tools import Site
from rig.case import case, expect
from rig.process import run, sh


@case()
def move_revives_a_forgotten_spare(control: bool) -> None:
    """The backup has `v1/` and `v2/`, and its ledger is kept apart. In the control the store does not move."""
    site, photo = Site(), os.urandom(20_000)
    crash_before_the_commit(site, "parcel", photo)
    site.store("ann", "parcel", photo)
    site.stop()
    run("cp", "-a", "--no-preserve=links", site.folder, "backup")
    sh("rm backup/v2/ledger.sqlite*")
    site.photos("verify")
    site.photos("delete", "--driver", "ann", "--forget")
    if not control:
        site.photos("create", *(bucket := site.new_bucket()))
        site.photos("import", "--final", site.folder, *bucket)
        site.name_the_bucket()
    site.photos("import", "backup", check=False)
    expect(not site.read("ann", "parcel"), "`import` serves the forgotten photo again")
