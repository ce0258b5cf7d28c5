from faults.cases.uploads import Site
from faults.kit.slow_uploads import kill_during_upload, saved
from rig.case import case, expect, until


@case()
def pieces_outlive_their_items_receipt(control: bool) -> None:
    """An app is killed during `upload`, and uploads the photo again. In the control it is not killed."""
    site = Site()
    if not control:
        kill_during_upload(site)
    site.app.do("upload 1 - photo", seconds=60)
    until(lambda: not site.pieces(), 30)
    expect(
        not site.pieces() and not saved(site),
        f"30 s after its receipt, the photo has {len(site.pieces())} pieces, "
        f"and {saved(site)} bytes of it are listed as unfinished",
    )
