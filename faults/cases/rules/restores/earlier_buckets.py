"""What earlier releases left in a bucket."""

from xml.etree import ElementTree

from faults.cases.migrations import OLD, migrate
from faults.cases.upgrades import ask, send
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING


@case()
def hidden_photo_is_listed_once_its_driver_is_named(control: bool) -> None:
    """MinIO has an old photo of the driver `bob__XLDIR__`, with no twin. In the control the driver is `bob`."""
    fleet, driver = Fleet(on_minio=True), "bob" if control else "bob__XLDIR__"
    url = f"{fleet.minio.endpoint}/photos/v1/photos/{driver}/old"
    kind = "-H", "content-type: application/octet-stream"
    ask(url, "a door", *kind, "-X", "PUT", "-d", "a door")
    fleet.homing("photos", "recover")
    for whose in ["--driver", driver], []:
        listed = fleet.homing("photos", "list", *whose).stdout
        expect(driver in listed, "the photo is not listed")
    read = fleet.homing("photos", "read", driver, "old").stdout
    expect(read == "a door", f"the photo reads as {read}")


def odd_keys(fleet: Fleet) -> list[str]:
    """Those under `v1/` at which the crate `object_store` fails a listing."""
    listing = ask(f"{fleet.minio.endpoint}/photos?list-type=2&prefix=v1%2F", "")
    keys = (
        it.text or "" for it in ElementTree.fromstring(listing).iterfind(".//{*}Key")
    )
    return [it for it in keys if not it.isprintable() or "//" in it]


@case()
def fence_spoils_other_programs_listings(control: bool) -> None:
    """A new store is recovered. In the control it is only created."""
    fleet = Fleet(on_minio=True)
    if not control:
        fleet.homing("photos", "recover")
    expect(not odd_keys(fleet), "a key has a control character")


@case()
def last_releases_fence_can_be_deleted(control: bool) -> None:
    """Backends of both releases give receipts afterwards. In the control it stays."""
    fleet = Fleet(on_minio=True, ledger=Ledger(), program=OLD)
    need(odd_keys(fleet), "that release made no fence")
    migrate(fleet)
    if not control:
        fence = "v1/label%09/keeps-earlier-releases-out"
        ask(f"{fleet.minio.endpoint}/photos/{fence}", "", "-XDELETE")
        expect(not odd_keys(fleet), "the fence is left")
    balancer = fleet.balancer(listen=PUBLIC).start()
    for n, program in enumerate([OLD, HOMING]):
        wait_ready(backend := fleet.backend(program=program).start(), balancer)
        answer = send(fleet, "ann", f"parcel{n}", "a porch")
        expect("is stored" in answer, f"{program} says {answer}")
        backend.stop()
