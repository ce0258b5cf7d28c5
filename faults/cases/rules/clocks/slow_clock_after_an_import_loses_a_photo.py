"""A slow clock dates no receipt for deletion, also if the last event is an old photo's."""

from faults.cases.rules.clocks.deletions_by_age import (
    DAY,
    restart_with_a_clock,
    store,
)
from faults.kit.tools import Site
from rig.case import case, expect


@case()
def slow_clock_after_an_import_loses_a_photo(control: bool) -> None:
    """Another store's old folder is imported, and the backend then starts 95 days slow. The control has no import."""
    clock = restart_with_a_clock(site := Site(), -100)
    site.store("zed", "old", b"old")
    site.stop()
    depot = site.folder.rename(site.folder.with_name("depot"))
    (site.folder / "v2").mkdir(parents=True)
    site.photos("recover")
    site.start()
    for ago in range(100, -1, -4):
        clock.set(-ago * DAY)
        store(site, f"{ago}-days-old")
    site.stop()
    if not control:
        site.photos("import", depot)
    clock.set(-95 * DAY)
    site.start()
    store(site, "during")
    clock.set(0)
    store(site, "after")
    site.photos("delete", "--before", "90d")
    expect(site.read("ann", "during") == b"during", "a photo of today is erased")
