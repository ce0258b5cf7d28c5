"""Old items of one name are erased, and the photos are kept."""

from faults.kit.tools import Site
from rig.case import case, expect, need, until


@case()
def delete_by_name_drops_other_items_events(control: bool) -> None:
    """`delete --name status --before` runs before the fleet gets dispatch. The control adds `--driver`, and erases the same item."""
    site = Site()
    site.store("ann", "early", b"photo")
    site.store_item("early", "status", b"left on the porch")
    only_ann = ["--driver", "ann"] * control
    erased = site.photos("delete", "--name", "status", "--before", "0s", *only_ann)
    need(erased.stdout.startswith("1 "), "it did not erase just the status")
    site.stop()
    site.add_dispatch()
    site.start()
    site.store("ann", "late", b"photo")
    need(site.read("ann", "early") == b"photo", "the photo is gone")

    def announced() -> list[str]:
        return [it["delivery"] for it in site.events()["events"] if "name" not in it]

    need(until(lambda: "late" in announced(), 20), "a new photo gets no event")
    expect(
        "early" in announced(),
        "a photo that was not erased has lost its event, which was never published",
    )
