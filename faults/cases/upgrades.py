"""What earlier releases wrote, from the fixtures in `faults/stores`. Each JSON file maps a store's keys to their bytes."""

import hashlib
import json
import shutil
import time
from pathlib import Path

from faults.cases.buckets import (
    LABEL,
    copy_of,
    expect_no_second_receipt,
    give_a_receipt,
    running_fleet,
)
from faults.cases.store import have_receipts, upload, wait_for_store
from faults.kit.archives import (
    FIXTURES,
    PHOTO,
    archived_site,
    settle_own_ledger,
    unpack,
)
from rig import bucket, config
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, drain
from rig.postgres import Ledger
from rig.process import HOMING, UPLOAD, Probe, Process, run
from rig.service import Service
from rig.up import Up

PHOTOS = {
    ("ann", "parcel-1"): "a porch\n",
    ("ann", "empty"): "",
    ("Zoë_7", "2027/01-a.jpg"): "a gate\n",
    ("ann", "x__XLDIR__"): "a shed\n",
    ("bob__XLDIR__", "parcel"): "a door\n",
}
REVOKED, LIFTED = "mallory", "bob"
UP, FORWARD = ("--listen", PUBLIC, "--threads=1"), "--forward=127.0.0.1:7007"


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


def start_on_the_folders_of(commit: str) -> None:
    """`homing up` runs where that release's ran, first as a gateway, and an app opens the folder of that release's."""
    run(HOMING, "init", "--dir=fleet", "--name=localhost", "--name=127.0.0.1")
    shutil.rmtree("fleet/photos", ignore_errors=True)
    Path("fleet/ledger.id").unlink(missing_ok=True)
    unpack(f"{commit}-fleet")
    if has_ledger := Path("fleet/ledger.id").exists():
        settle_own_ledger(Path("fleet/photos"))
    label = Path("fleet/photos/v1/label").read_text()
    Up(*UP, FORWARD).stop()
    fleet = Up(*UP)
    is_relabelled = Path("fleet/photos/v1/label").read_text() != label
    expect(is_relabelled != has_ledger, f"the store has a new label: {is_relabelled}")
    epoch = json.loads(fleet.homing("keys", "status", "--json"))["epoch"]
    expect(epoch == 1, f"the state files give the epoch {epoch}")
    expect_all_of_the_old_store(fleet, True)
    app = Probe("courier", PUBLIC, fleet.ca, Path("ann.token").read_text().strip())
    expect(app.does("receipt", 30), "the phone's photo has no receipt")
    waited = fleet.homing("photos", "read", "ann", "waiting")
    expect(waited == b"\x07" * 100_000, "the phone's photo has other bytes")
    expect(not fleet.homing("photos", "verify"), "the store is not whole")


@case()
def fleet_and_phone_of_c18dcb62_open_whole(control: bool) -> None:
    """The settings, secrets, state files, store and queue are that release's. It has no trigger."""
    start_on_the_folders_of("c18dcb62")


@case()
def fleet_and_phone_of_a895c637_open_whole(control: bool) -> None:
    """The same, with the folder's own ledger. It has no trigger."""
    start_on_the_folders_of("a895c637")


@case()
def fleet_and_phone_of_cf46680e_open_whole(control: bool) -> None:
    """The same, with the count of that ledger's commits. It has no trigger."""
    start_on_the_folders_of("cf46680e")


@case()
def database_of_a895c637_opens_whole(control: bool) -> None:
    """Its migration is finished before any backend starts. In the control it is not finished."""
    site, _ = archived_site("a895c637-moved")
    if not control:
        site.photos("migrate", "--finish")
    site.start()
    for names in ("ann", "parcel"), ("bob", "parcel"), ("ann", "later"):
        expect(site.read(*names) == PHOTO, f"{names} is lost")
        expect("different photo" in site.send(*names, b"x"), f"{names} takes a rival")
        expect(site.send(*names, PHOTO) == "receipt", f"{names} takes no repeat")
    expect(not site.photos("verify").stdout, "the store is not whole")


def ask(url: str, body: str, *options: str) -> str:
    login = "--aws-sigv4", "aws:amz:us-east-1:s3", f"-u{bucket.KEY_ID}:{bucket.SECRET}"
    digest = f"-Hx-amz-content-sha256: {hashlib.sha256(body.encode()).hexdigest()}"
    return run("curl", "-fsS", *login, digest, *options, url).stdout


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
