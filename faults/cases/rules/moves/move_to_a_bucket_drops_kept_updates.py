"""`homing photos import` moves a folder with its own ledger into a bucket."""

from faults.kit.kept import keep_through
from faults.kit.tools import Site
from rig.case import case


@case()
def move_to_a_bucket_drops_kept_updates(control: bool) -> None:
    """The store moves while an update is kept. In the control the backend goes on with the folder."""

    def move(site: Site) -> None:
        target = site.new_bucket()
        site.photos("create", *target)
        site.photos("import", site.folder, *target)
        if not control:
            site.name_the_bucket()

    keep_through(move)
