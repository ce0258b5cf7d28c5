"""Commands that meet a second store, or a ledger that has gone back."""

from pathlib import Path

from faults.kit.split import driver_in
from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.postgres import Ledger
from rig.process import sh


@case()
def move_hides_a_restored_ledger(control: bool) -> None:
    """A folder's own ledger goes back, and then moves into PostgreSQL. In the control it does not go back."""
    site, video = Site(), bytes(50_000)
    site.stop()
    sh(f"mkdir backup; cp -a {site.folder}/v2/ledger.sqlite* backup")
    site.start()
    site.store_item("parcel", "video", video)
    need(until((site.folder / "v1/commits").exists, 30), "no count is written")
    site.stop()
    if not control:
        sh(f"rm {site.folder}/v2/ledger.sqlite*; cp -a backup/* {site.folder}/v2")
    site.put("courier.ledger", Ledger().url())
    site.photos("create")
    expect(site.read("ann", "parcel", "video") == video, "a receipt is lost in silence")


@case()
def second_folder_drops_the_firsts_kept_updates(control: bool) -> None:
    """Two folders are imported into a new store. In the control only the first is."""
    site = Site(dispatch=True)
    answer = site.ask("update.ann", b"route", sequence=1, keep=86400)
    need(answer["result"] == "kept", f"the update is not kept: {answer}")
    site.stop()
    other = Path("other").absolute()
    site.photos("create", f"--set=courier.photos={other}")
    site.new_bucket()
    site.name_the_bucket()
    site.photos("create")
    site.photos("import", site.folder, *([] if control else [other]))
    site.start()
    expect(site.listen("ann").line(20) == "0 route", "a kept update is gone")


@case()
def recover_with_a_lost_part_takes_another_store(control: bool) -> None:
    """`recover` is given another fleet's folder. In the control no part is lost."""
    site, first, second = Site(), Ledger(), Ledger()
    site.store(driver_in(1), "parcel", b"porch")
    site.stop()
    other = f"--set=courier.photos={Path('other').absolute()}"
    site.photos("create", other, f"--set=courier.ledger={Ledger().url()}")
    site.put("courier.ledger", f"{first.url()} {second.url()}")
    site.photos("create")
    if not control:
        second.sql("DROP SCHEMA homing CASCADE")
    refusal = site.photos("recover", other, check=False).stderr
    expect("another store's receipts" in refusal, "another fleet's store is taken")
    site.photos("recover")
    site.start()
    site.store(driver_in(2), "parcel", b"porch")
    site.stop()
    first.sql("DROP SCHEMA homing CASCADE")
    site.photos("recover")
    expect(len(site.listed()) == 2, "the fleet's own store is not recovered")
