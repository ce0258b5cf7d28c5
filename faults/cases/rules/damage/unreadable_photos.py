"""A bucket cannot serve one stored photo."""

import random
from pathlib import Path
from typing import Any

from faults.kit.tools import Site
from rig import photos
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC
from rig.process import Probe
from rig.service import Answer, Objects, Request, Service

PHOTO = random.Random(1).randbytes(500_000)


class Failing(Request):
    unreadable = ""

    def act(self, objects: Objects, key: str, body: bytes) -> Answer:
        if self.command == "GET" and key == self.unreadable:
            return 500, b"<Error><Code>InternalError</Code></Error>"
        return super().act(objects, key, body)


def stored_and_unreadable(control: bool) -> tuple[Service, Site, dict[str, Any]]:
    """Stores one photo, whose reads then fail, except in a control."""
    service = Service()
    service.RequestHandlerClass = Failing
    site = Site(dispatch=True, on_service=True)
    site.store("ann", "parcel", b"porch")
    [photo] = site.listed()
    Failing.unreadable = "" if control else photo["key"]
    return service, site, photo


@case()
def passing_read_error_deletes_an_announced_key(control: bool) -> None:
    """A photo is sent again while reads of it fail. In the control they do not."""
    service, site, photo = stored_and_unreadable(control)
    site.send("ann", "parcel", b"porch", 15)
    Failing.unreadable = ""
    site.store("ann", "parcel", b"porch")
    expect(photo["key"] in service.objects, "a sound photo's key is deleted")
    keys = [it["key"] for it in site.events()["events"]]
    # The receipt takes the copy that could be read, and that is announced too.
    wanted = [*dict.fromkeys([photo["key"], site.listed()[0]["key"]])]
    expect(keys == wanted[: 1 if control else 2], f"the photo's events name {keys}")
    expect(keys[-1] == wanted[-1], "the receipt's key is not announced")
    expect(all(it in service.objects for it in keys), "an announced key is deleted")
    expect(site.read("ann", "parcel") == b"porch", "the photo cannot be read")


@case()
def rewritten_photo_keeps_its_key_and_its_one_event(control: bool) -> None:
    """Reads of it fail until it is written again. In the control they never do."""
    service, site, photo = stored_and_unreadable(control)

    def heal(method: str, key: str) -> None:
        if (method, key) == ("PUT", photo["key"]):
            Failing.unreadable = ""

    service.hold = heal
    site.store("ann", "parcel", b"porch")
    expect(not Failing.unreadable, "it is not written again")
    expect(site.listed() == [photo], "its receipt has changed")
    keys = [it["key"] for it in site.events()["events"]]
    expect(keys == [photo["key"]], f"the photo's events name {keys}")


def rot(site: Site, key: str, is_deleted: bool) -> None:
    [part] = (site.minio.folder / "photos" / key).glob("*/part.1")
    if is_deleted:
        photos.Bucket(site.minio.endpoint).s3.remove_object("photos", key)
    else:
        with part.open("r+b") as file:
            file.seek(8192)
            file.write(bytes(4096))
    need(site.photos("verify", check=False).returncode, "the photo is still whole")


def move_to_a_bucket() -> tuple[Site, str]:
    """Gives the key of the one photo, which the site's folder still has."""
    site = Site()
    site.store("ann", "parcel", PHOTO)
    site.stop()
    site.new_bucket()
    site.name_the_bucket()
    site.photos("create")
    site.photos("import", site.folder)
    return site, site.listed()[0]["key"]


@case()
def import_cannot_mend_a_rotten_photo(control: bool) -> None:
    """MinIO's disk damages a photo. In the control it is deleted."""
    site, key = move_to_a_bucket()
    rot(site, key, control)
    site.photos("import", site.folder, check=False)
    expect(not site.photos("verify", check=False).returncode, "it is not mended")
    expect(site.read("ann", "parcel") == PHOTO, "it has other bytes")


@case()
def verify_cannot_mend_a_rotten_photo(control: bool) -> None:
    """MinIO's disk damages a photo that has a spare copy. In the control it is deleted."""
    site, key = move_to_a_bucket()
    rot(site, key, control)
    spare = key[:-1] + ("1" if key.endswith("0") else "0")
    s3 = photos.Bucket(site.minio.endpoint).s3
    s3.fput_object("photos", spare, str(site.folder / key))
    expect(not site.photos("verify", check=False).returncode, "it is not mended")
    expect(site.read("ann", "parcel") == PHOTO, "it has other bytes")


@case()
def repeats_of_an_unreadable_photo_pile_up(control: bool) -> None:
    """Reads of its key fail for good, and its phone tries three times. In the control they do not fail."""
    service = Service()
    service.RequestHandlerClass = Failing
    site = Site(on_service=True)
    site.store("ann", "parcel", b"porch")
    Failing.unreadable = "" if control else site.listed()[0]["key"]
    written: set[str] = set()
    service.hold = lambda _, key: written.update([key] * ("photos/ann/" in key))
    app = Probe("items", PUBLIC, site.fleet.ca, site.fleet.token())
    Path("item").write_bytes(b"porch")
    app.tell("upload parcel - item")
    until(lambda: len(written) > 3 or app.line(0.1), 120)
    copies = sum("photos/ann/" in it for it in [*service.objects])
    expect(copies < 3, f"each try leaves a copy, and the store has {copies}")
    expect(site.read("ann", "parcel") == b"porch", "the photo stays unreadable")
