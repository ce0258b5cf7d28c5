"""A photo gets its receipt after a deletion, the ledger goes back, and the operator follows the manual."""

import os
import time
from datetime import UTC, datetime
from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, given
from rig.service import Answer, Objects, Request, Service

PHOTO = os.urandom(50_000)
ERASE = "delete", "--driver", "ann", "--delivery", "parcel"


class SlowClock(Request):
    def act(self, objects: Objects, key: str, body: bytes) -> Answer:
        answer = super().act(objects, key, body)
        if self.command == "PUT":
            objects[key] = objects[key][0], time.time() - 120
        return answer


def forget_and_send(site: Site, photo: bytes) -> str:
    """Gives the time of the deletion, and leaves the backend stopped."""
    ran_at = datetime.now(UTC).isoformat()
    site.photos(*ERASE, "--forget")
    time.sleep(2)
    site.store("ann", "parcel", photo)
    site.stop()
    return ran_at


def expect_after_a_restore(site: Site, backup: Path, ran_at: str, photo: bytes) -> None:
    given(site.fleet.ledger).restore(backup)
    site.photos("recover", check=False)
    site.photos(*ERASE, "--forget", "--before", ran_at)
    done = site.photos("recover", check=False)
    expect(
        site.read("ann", "parcel") == photo,
        f"a photo that got its receipt after the deletion is gone, and recover exits with {done.returncode}",
    )


@case()
def resent_photo_is_cleared_behind_an_erased_row(control: bool) -> None:
    """The backup has the photo as erased. In the control the second has other bytes."""
    Service()
    site, second = Site(on_service=True), os.urandom(50_000) if control else PHOTO
    site.store("ann", "parcel", PHOTO)
    site.photos(*ERASE)
    backup = given(site.fleet.ledger).back_up()
    expect_after_a_restore(site, backup, forget_and_send(site, second), second)


@case()
def stores_slow_clock_erases_a_resent_photo(control: bool) -> None:
    """The bucket's clock is two minutes slow. In the control it is right."""
    Service().RequestHandlerClass = Request if control else SlowClock
    site = Site(on_service=True)
    site.store("bob", "parcel", b"shed")
    backup = given(site.fleet.ledger).back_up()
    site.store("ann", "parcel", b"a thumb")
    expect_after_a_restore(site, backup, forget_and_send(site, PHOTO), PHOTO)


def restore_beside_the_first_write(is_recorded: bool, control: bool) -> None:
    service, site = Service(), Site(on_service=True)
    site.store("ann" if is_recorded else "bob", "parcel", PHOTO)
    backup = given(site.fleet.ledger).back_up()
    site.store("bob" if is_recorded else "ann", "parcel", PHOTO)
    copied = {key: it for key, it in dict(service.objects).items() if "/ann/" in key}
    time.sleep(0.1)
    ran_at = forget_and_send(site, PHOTO)
    if not control:
        service.objects.update(copied)
    expect_after_a_restore(site, backup, ran_at, PHOTO)


@case()
def resent_photo_is_cleared_beside_its_first_write(control: bool) -> None:
    """The store's backup keeps what was deleted, as `aws s3 sync` does. In the control it does not."""
    restore_beside_the_first_write(True, control)


@case()
def resent_photo_is_cleared_beside_an_unrecorded_write(control: bool) -> None:
    """The same, where the ledger's backup is older than both receipts."""
    restore_beside_the_first_write(False, control)
