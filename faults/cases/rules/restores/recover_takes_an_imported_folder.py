"""A fleet has once imported a depot's folder. `recover` is then run with the fleet's ledger and the depot's folder."""

from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger


@case()
def recover_takes_an_imported_folder(control: bool) -> None:
    """In the control the depot has since begun a new folder."""
    depot = Site()
    depot.store("ann", "first", b"porch")
    depot.stop()
    Path("store").mkdir()
    ledger = f"--set=courier.ledger={Ledger().url()}"
    store = f"--set=courier.photos={Path('store').absolute()}"
    depot.photos("create", ledger, store)
    depot.photos("import", depot.folder, ledger, store)
    if control:
        depot.folder.rename("other")
        depot.photos("create")
    depot.start()
    depot.store("ann", "second", b"shed")
    depot.store_item("second", "status", b"delivered")
    depot.stop()
    need(depot.read("ann", "second", "status") == b"delivered", "it is not stored")

    done = depot.photos("recover", ledger, check=False)
    refuses = depot.photos("verify", ledger, store, check=False).returncode == 2
    # The operator sees the slip, and tries both remedies with the depot's own settings.
    depot.photos("create", check=False)
    depot.photos("recover", check=False)
    reads = [
        depot.photos("read", "ann", "second", "status", *more, check=False).stdout
        for more in ([], [ledger])
    ]
    expect(
        done.returncode == 2 and "delivered" in reads and not refuses,
        f"recover exits with {done.returncode}; the depot's small item reads as {reads}; the fleet's own store is refused: {refuses}",
    )


@case()
def recover_takes_an_idle_imported_folder(control: bool) -> None:
    """The depot has given no receipt since. In the control it was never imported."""
    depot = Site()
    depot.store("ann", "first", b"porch")
    depot.stop()
    Path("store").mkdir()
    ledger = f"--set=courier.ledger={Ledger().url()}"
    store = f"--set=courier.photos={Path('store').absolute()}"
    depot.photos("create", ledger, store)
    Path("other/v1/photos/ann").mkdir(parents=True)
    Path("other/v1/photos/ann/first").write_bytes(b"porch")
    for _ in range(2):
        depot.photos("import", "other" if control else depot.folder, ledger, store)

    done = depot.photos("recover", ledger, check=False)
    expect(done.returncode == 2, f"recover exits with {done.returncode}")
    for settings in [], [ledger, store]:
        verified = depot.photos("verify", *settings, check=False)
        expect(verified.returncode == 0, f"a store is refused: {verified.stderr}")
