"""The release a895c637 imported a folder into a new store. After the upgrade, that folder is imported to mend a photo."""

from faults.kit.archives import PHOTO, archived_site
from rig.case import case, expect, need
from rig.process import sh


@case()
def backup_revives_what_the_last_release_imported(control: bool) -> None:
    """In the control, the delivery's digest is not forgotten."""
    site, _ = archived_site("a895c637-imported")
    site.photos("delete", "--driver", "ann", *[] if control else ["--forget"])
    need(site.read("ann", "parcel") is None, "the photo is not erased")
    sh(f"rm -r {site.folder}/v?/photos/bob")
    site.photos("import", "source")
    need(site.read("bob", "parcel") == PHOTO, "the other photo is not mended")
    expect(site.read("ann", "parcel") is None, "the forgotten photo is served again")
