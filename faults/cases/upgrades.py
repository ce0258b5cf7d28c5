"""Stores that earlier releases wrote. `crates/homing-store/e2e/upgrade.py` made the fixtures, with those releases."""

import hashlib
import json
import time
from pathlib import Path
from xml.etree import ElementTree

from faults.cases.buckets import (
    LABEL,
    copy_of,
    expect_no_second_receipt,
    give_a_receipt,
    running_fleet,
)
from faults.cases.store import have_receipts, upload, wait_for_store
from rig import bucket, config
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, drain
from rig.postgres import Ledger
from rig.process import HOMING, ROOT, UPLOAD, Process, run
from rig.service import Service
from rig.up import Up

FIXTURES = ROOT / "faults/stores"
PHOTOS = {
    ("ann", "parcel-1"): "a porch\n",
    ("ann", "empty"): "",
    ("Zoë_7", "2027/01-a.jpg"): "a gate\n",
    ("ann", "x__XLDIR__"): "a shed\n",
    ("bob__XLDIR__", "parcel"): "a door\n",
}
REVOKED, LIFTED = "mallory", "bob"


def send(fleet: Fleet | Up, driver: str, delivery: str, photo: str) -> str:
    """Gives the answer, as the app prints it."""
    Path("photo").write_text(photo)
    login = PUBLIC, "localhost", fleet.ca, fleet.token(driver)
    done = run("timeout", 60, UPLOAD, *login, delivery, "photo", check=False)
    return done.stdout + done.stderr


def expect_all_of_the_old_store(fleet: Fleet | Up, has_revocations: bool) -> None:
    for (driver, delivery), photo in PHOTOS.items():
        rival = send(fleet, driver, delivery, f"not {photo}")
        expect(
            "different photo" in rival, f"a rival for {driver}'s {delivery}: {rival}"
        )
        repeat = send(fleet, driver, delivery, photo)
        expect("is stored" in repeat, f"a repeat of {driver}'s {delivery}: {repeat}")
    expect("is stored" in send(fleet, LIFTED, "new", "x"), "a lift is lost")
    is_refused = not has_revocations or "token" in send(fleet, REVOKED, "new", "x")
    expect(is_refused, "a revocation is lost")


def migrate(name: str) -> None:
    objects: dict[str, str] = json.loads((FIXTURES / f"{name}.json").read_text())
    service, fleet = Service(), Fleet()
    if name.endswith("folder"):
        config.put(fleet.config, "courier.photos", Path("old").absolute())
        for key, text in objects.items():
            Path("old", key).parent.mkdir(parents=True, exist_ok=True)
            Path("old", key).write_text(text, "latin-1")
    else:
        service.objects = {
            key: (it.encode("latin-1"), 0.0) for key, it in objects.items()
        }
        bucket.name_in(fleet.config)
        config.put(fleet.config, "courier.ledger", Ledger().url())
    refusal = fleet.homing("check", check=False).stderr
    expect("earlier release" in refusal, f"the check says: {refusal}")
    for _ in range(2):
        fleet.homing("photos", "create")
    expect_all_of_the_old_store(fleet.start(1, 1, PUBLIC, HOMING), True)
    listed = map(json.loads, fleet.homing("photos", "list").stdout.splitlines())
    old = {(it["driver"], it["delivery"]) for it in listed if it["key"] in objects}
    expect(old == PHOTOS.keys(), f"the photos that stay in place are {old}")
    expect(not fleet.homing("photos", "verify").stdout, "the store is not whole")


@case()
def folder_of_5b1a92a_opens_whole(control: bool) -> None:
    """A folder of release 0.2 is migrated twice. It has no trigger."""
    migrate("5b1a92a-folder")


@case()
def bucket_of_5b1a92a_opens_whole(control: bool) -> None:
    """A bucket of release 0.2, with claims, is migrated twice. It has no trigger."""
    migrate("5b1a92a-service")


@case()
def folder_of_c18dcb62_opens_whole(control: bool) -> None:
    """A folder with steps and marks is migrated twice. It has no trigger."""
    migrate("c18dcb62-folder")


@case()
def bucket_of_c18dcb62_opens_whole(control: bool) -> None:
    """A bucket with ballots, renewals and twins is migrated twice. It has no trigger."""
    migrate("c18dcb62-service")


def ask(url: str, body: str, *options: str) -> str:
    login = "--aws-sigv4", "aws:amz:us-east-1:s3", f"-u{bucket.KEY_ID}:{bucket.SECRET}"
    digest = f"-Hx-amz-content-sha256: {hashlib.sha256(body.encode()).hexdigest()}"
    return run("curl", "-fsS", *login, digest, *options, url).stdout


@case()
def earlier_create_takes_a_bucket_back(control: bool) -> None:
    """The label is read as c18dcb62's `create` does, which deletes one that it can read. The control is the same.

    `e2e/upgrade.py` tries that release's own program.
    """
    fleet = Fleet(on_minio=True)
    url = f"{fleet.minio.endpoint}/photos"
    is_doubted = "text/" in ask(f"{url}/v1/label", "", "-w%{content_type}")
    listing = ask(f"{url}?list-type=2&prefix=v1%2F&start-after=v1%2Flabe", "")
    keys = ElementTree.fromstring(listing).iterfind(".//{*}Key")
    if not is_doubted or all((it.text or "").isprintable() for it in keys):
        ask(f"{url}/v1/label", "", "-XDELETE")
    checked = fleet.homing("check", check=False)
    expect(checked.returncode == 0, "an earlier release takes the bucket back")


@case()
def old_hidden_photo_is_not_listed(control: bool) -> None:
    """MinIO has two photos of the driver `bob__XLDIR__` as release 0.2 left them, which no listing of all shows. In the control it has none."""
    fleet, driver = Fleet(on_minio=True), "bob__XLDIR__"
    for delivery in [] if control else ["old", "older"]:
        url = f"{fleet.minio.endpoint}/photos/v1/photos/{driver}/{delivery}"
        kind = "-H", "content-type: application/octet-stream"
        ask(url, "a door", *kind, "-X", "PUT", "-d", "a door")
    fleet.start(1, 1, PUBLIC, HOMING)
    need("is stored" in send(fleet, driver, "new", "a gate"), "no receipt")
    expect('"new"' in fleet.homing("photos", "list").stdout, "a photo is not listed")
    if not control:
        rival = send(fleet, driver, "old", "a gate")
        expect("different photo" in rival, "one delivery has receipts for two photos")
        for whose in ["--driver", driver], []:
            listed = fleet.homing("photos", "list", *whose).stdout
            expect(listed.count("\n") == 3, "a photo is not listed")


@case()
def upgrade_refuses_a_restored_store(control: bool) -> None:
    """An earlier release's `create` has labelled a whole copy for itself. In the control it has not."""
    service, fleet = Service(), running_fleet()
    [backend] = fleet.backends
    give_a_receipt(fleet)
    drain(backend)
    service.objects = copy_of(service.objects)
    if not control:
        service.objects[LABEL] = b"create-if-absent\n", time.time()
        service.objects["v1/checks/operator/1"] = b"", time.time()
    fleet.homing("photos", "create")
    backend.start()
    is_used = until(lambda: backend.metric("homing_photo_store_ready"), 60)
    expect(is_used, "the store that an earlier release accepted is refused")
    expect_no_second_receipt(fleet)


@case()
def migration_is_cut_short(control: bool) -> None:
    """`create` is killed while it lists an old bucket's photos, and backends run. In the control it ends."""
    objects = json.loads((FIXTURES / "c18dcb62-service.json").read_text())
    service, fleet = Service(), Fleet()
    service.objects = {key: (it.encode("latin-1"), 0.0) for key, it in objects.items()}
    bucket.name_in(fleet.config)
    config.put(fleet.config, "courier.ledger", Ledger().url())
    fleet.balancer(listen=PUBLIC).start()
    backend = fleet.backend(program=HOMING).start()
    if not control:

        def is_listing() -> bool:
            return ("v1/photos/", "") in service.listed

        service.hold = lambda _, key: key or until(lambda: not is_listing(), 600)
        create = Process("create", HOMING, "photos", "create", "-c", fleet.config)
        need(until(is_listing, 60), "the photos are not listed")
        create.kill()
        service.hold = lambda *_: None
        rival = upload(fleet, "ann", "parcel-1", 5000)
        expect(not have_receipts([rival], 5), "a half-imported ledger gives receipts")
    fleet.homing("photos", "create")
    wait_for_store(backend)
    expect_all_of_the_old_store(fleet, True)
